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

  /// Takes the key of the records that `sender` sends from `session`, whose handshake is complete.
  RecordCipher(const TlsSession& session, TlsRole sender);

  /// Appends `plaintext`, of at most max_record_size bytes, to `output` as the next record.
  void encrypt_record(BytesView plaintext, Bytes& output);

  /// Decrypts the next record in place, and returns its plaintext. Throws TlsError unless it is authentic.
  BytesView decrypt_record(std::span<char> record);

  /// Returns the size of the record that starts with `prefix`, or `header_size` if `prefix` is shorter than
  /// that. Throws TlsError if it exceeds the limit.
  static std::size_t get_record_size(BytesView prefix);

 private:
  using Nonce = std::array<unsigned char, 12>;

  /// Returns whether the tag is authentic, or was written.
  bool process_record(bool is_encryption, BytesView input, char* output, char* tag);

  std::unique_ptr<EVP_CIPHER_CTX, OpenSslDeleter> handle_;
  Nonce base_nonce_{};
  std::uint64_t record_count_ = 0;
};

}  // namespace lifeline::detail
