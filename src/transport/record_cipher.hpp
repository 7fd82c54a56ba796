// The encryption of an established connection. A record is two bytes of plaintext size, the ciphertext, and a
// tag. The cipher and the nonces are those of TLS 1.3. journal/transport.md says why OpenSSL's record layer
// is not used.
#pragma once

#include <array>
#include <memory>
#include <span>

#include "transport/tls.hpp"

namespace lifeline::detail {

inline constexpr std::size_t max_record_size = 16384;  ///< Of the plaintext.

/// One direction of a connection, at one of its ends. The two directions share no state.
class RecordCipher {
 public:
  static constexpr std::size_t header_size = 2;

  /// RFC 8446, section 5.5, allows 2^24.5 full records for each key.
  static constexpr std::uint64_t default_records_per_key = std::uint64_t{1} << 20U;

  /// Both ends replace the secret by a hash of it after every `records_per_key` records, without a message.
  explicit RecordCipher(const RecordSecret& secret, std::uint64_t records_per_key = default_records_per_key);

  /// Appends `plaintext`, of at most max_record_size bytes, to `output` as the next record.
  void encrypt_record(BytesView plaintext, Bytes& output);

  /// Decrypts the next record in place, and returns its plaintext. Throws TlsError unless it is authentic.
  BytesView decrypt_record(std::span<char> record);

  /// Returns the size of the record that starts with `prefix`, or `header_size` if `prefix` is shorter than
  /// that. Throws TlsError if it exceeds the limit.
  static std::size_t get_record_size(BytesView prefix);

 private:
  using Nonce = std::array<unsigned char, 12>;

  void install_key();
  Nonce take_nonce();

  /// Returns whether the tag is authentic, or was written.
  bool process_record(bool is_encryption, BytesView input, char* output, char* tag);

  std::unique_ptr<EVP_CIPHER_CTX, OpenSslDeleter> handle_;
  RecordSecret secret_;  ///< Starts with the key and the base nonce.
  std::uint64_t records_per_key_;
  std::uint64_t record_count_ = 0;  ///< Under the current key.
};

}  // namespace lifeline::detail
