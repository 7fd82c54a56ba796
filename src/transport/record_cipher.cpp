// The records of an established connection.
//
// - Secrets: 64 bytes from the TLS exporter (RFC 8446, section 7.5), label `EXPORTER-lifeline-records`: 32
//   for the dialer's records, then 32 for the acceptor's.
// - Key and nonce: The first 16 bytes of the secret; the next 12, XOR the record's big-endian number under
//   that key.
// - Record: The plaintext's size in two bytes, at most 16,384; the ciphertext; a tag of 16 bytes.
// - Key update: After every 2^20 records, the secret becomes its HMAC-SHA256 of `lifeline key update`.
// - Errors: A changed, repeated, reordered or reflected record ends the connection. There are no alerts.
#include "transport/record_cipher.hpp"

#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <algorithm>

#include "lifeline/detail/codec.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t key_size = 16;
constexpr int tag_size = 16;

/// Fetching the algorithm for each connection would search OpenSSL's providers each time.
const EVP_CIPHER* get_algorithm() {
  static const EVP_CIPHER* const algorithm = EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr);
  return algorithm;
}

}  // namespace

RecordCipher::RecordCipher(const RecordSecret& secret, std::uint64_t records_per_key)
    : handle_(EVP_CIPHER_CTX_new()), secret_(secret), records_per_key_(records_per_key) {
  install_key();
}

void RecordCipher::install_key() {
  check_invariant(
      handle_ && EVP_EncryptInit_ex2(handle_.get(), get_algorithm(), secret_.data(), nullptr, nullptr) == 1,
      "the cipher of the handshake is available");
}

RecordCipher::Nonce RecordCipher::take_nonce() {
  if (record_count_ == records_per_key_) {
    constexpr BytesView label = "lifeline key update";
    const RecordSecret old_secret = secret_;
    check_invariant(HMAC(EVP_sha256(), old_secret.data(), static_cast<int>(old_secret.size()),
                         reinterpret_cast<const unsigned char*>(label.data()), label.size(), secret_.data(),
                         nullptr) != nullptr,
                    "the hash of the handshake is available");
    install_key();
    record_count_ = 0;
  }
  Nonce nonce;
  std::copy_n(secret_.begin() + key_size, nonce.size(), nonce.begin());
  for (std::size_t index = 0; index < sizeof(record_count_); ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<unsigned char>(record_count_ >> (8 * index));
  }
  ++record_count_;
  return nonce;
}

bool RecordCipher::process_record(bool is_encryption, BytesView input, char* output, char* tag) {
  const Nonce nonce = take_nonce();
  EVP_CIPHER_CTX* const handle = handle_.get();
  auto* const destination = reinterpret_cast<unsigned char*>(output);
  int size = 0;
  // The tag covers the size of the ciphertext, so the header needs no protection of its own.
  return EVP_CipherInit_ex2(handle, nullptr, nullptr, nonce.data(), is_encryption ? 1 : 0, nullptr) == 1 &&
         EVP_CipherUpdate(handle, destination, &size, reinterpret_cast<const unsigned char*>(input.data()),
                          static_cast<int>(input.size())) == 1 &&
         (is_encryption || EVP_CIPHER_CTX_ctrl(handle, EVP_CTRL_AEAD_SET_TAG, tag_size, tag) == 1) &&
         EVP_CipherFinal_ex(handle, destination, &size) == 1 &&
         (!is_encryption || EVP_CIPHER_CTX_ctrl(handle, EVP_CTRL_AEAD_GET_TAG, tag_size, tag) == 1);
}

void RecordCipher::encrypt_record(BytesView plaintext, Bytes& output) {
  check_invariant(plaintext.size() <= max_record_size, "a record is within its size limit");
  Encoder(output).write(static_cast<std::uint16_t>(plaintext.size()));
  const std::size_t offset = output.size();
  output.resize(offset + plaintext.size() + tag_size);
  check_invariant(process_record(true, plaintext, &output[offset], &output[offset + plaintext.size()]),
                  "encryption with a valid key succeeds");
}

BytesView RecordCipher::decrypt_record(std::span<char> record) {
  const std::span<char> text = record.subspan(header_size, record.size() - header_size - tag_size);
  const BytesView view(text.data(), text.size());
  if (!process_record(false, view, text.data(), record.last(tag_size).data())) {
    throw TlsError("a record is not authentic");
  }
  return view;
}

std::size_t RecordCipher::get_record_size(BytesView prefix) {
  if (prefix.size() < header_size) {
    return header_size;
  }
  const std::size_t size = Decoder(prefix).read<std::uint16_t>();
  if (size > max_record_size) {
    throw TlsError("a record exceeds its size limit");
  }
  return header_size + size + tag_size;
}

}  // namespace lifeline::detail
