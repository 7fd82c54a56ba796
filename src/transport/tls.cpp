#include "transport/tls.hpp"

#include <openssl/err.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>

#include <algorithm>

namespace lifeline::detail {
namespace {

/// Sent in clear as the key's identity. A new format of frames or of tools' messages must change it.
constexpr BytesView protocol_name = "lifeline/4";

[[noreturn]] void throw_tls_error() {
  const auto error = ERR_get_error();
  ERR_clear_error();
  // An acceptor sends this alert if it does not know `protocol_name`, and another one for a wrong key.
  if (ERR_GET_LIB(error) == ERR_LIB_SSL && ERR_GET_REASON(error) == SSL_R_SSLV3_ALERT_HANDSHAKE_FAILURE) {
    throw TlsError(other_version_cause);
  }
  const char* const reason = ERR_reason_error_string(error);
  throw TlsError(std::string("TLS failure: ") + (reason != nullptr ? reason : "the session was shut down"));
}

void check_success(bool is_success) {
  if (!is_success) {
    throw_tls_error();
  }
}

/// SSL_get_error() takes any queued error for the session's own, and a Client shares its thread with the
/// program's other uses of OpenSSL.
void clear_stale_errors() {
  if (ERR_peek_error() != 0) {
    ERR_clear_error();
  }
}

unsigned copy_key(SSL* session, unsigned char* destination) {
  const auto& key = *static_cast<const TlsContext::Key*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(session)));
  std::ranges::copy(key, destination);
  return key.size();
}

unsigned get_client_key(SSL* session, const char* /*hint*/, char* identity, unsigned /*identity_capacity*/,
                        unsigned char* key, unsigned /*key_capacity*/) {
  *std::ranges::copy(protocol_name, identity).out = '\0';
  return copy_key(session, key);
}

unsigned get_server_key(SSL* session, const char* identity, unsigned char* key, unsigned /*key_capacity*/) {
  return identity == protocol_name ? copy_key(session, key) : 0;
}

TlsSession::Buffers& get_buffers(BIO* bio) {
  return *static_cast<TlsSession::Buffers*>(BIO_get_data(bio));
}

int read_input(BIO* bio, char* destination, std::size_t capacity, std::size_t* size) {
  BytesView& input = *get_buffers(bio).input;
  BIO_clear_retry_flags(bio);
  if (input.empty()) {
    BIO_set_retry_read(bio);
    return 0;
  }
  *size = input.copy(destination, capacity);
  input.remove_prefix(*size);
  return 1;
}

int write_output(BIO* bio, const char* source, std::size_t size, std::size_t* written_size) {
  get_buffers(bio).output->append(source, size);
  *written_size = size;
  return 1;
}

/// A BIO over TlsSession::Buffers. OpenSSL's memory BIOs would keep two buffers per connection.
const BIO_METHOD* get_buffer_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* const created = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "lifeline buffers");
    check_success(created != nullptr);
    BIO_meth_set_read_ex(created, read_input);
    BIO_meth_set_write_ex(created, write_output);
    BIO_meth_set_ctrl(created,
                      [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return created;
  }();
  return method;
}

}  // namespace

void OpenSslDeleter::operator()(SSL_CTX* context) const {
  SSL_CTX_free(context);
}

void OpenSslDeleter::operator()(SSL* session) const {
  SSL_free(session);
}

void OpenSslDeleter::operator()(EVP_CIPHER_CTX* cipher) const {
  EVP_CIPHER_CTX_free(cipher);
}

TlsContext::TlsContext(BytesView token) {
  // Every setting is fixed below, so that nodes agree whatever their openssl.cnf says.
  check_success(OPENSSL_init_ssl(OPENSSL_INIT_NO_LOAD_CONFIG | OPENSSL_INIT_NO_ATEXIT, nullptr) == 1);
  const Bytes key_material = Bytes(protocol_name).append(token);
  SHA256(reinterpret_cast<const unsigned char*>(key_material.data()), key_material.size(), key_.data());

  handle_.reset(SSL_CTX_new(TLS_method()));
  SSL_CTX* const context = handle_.get();
  check_success(context != nullptr);
  check_success(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1);
  check_success(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1);
  check_success(SSL_CTX_set1_groups_list(context, "X25519") == 1);
  check_success(SSL_CTX_set_app_data(context, &key_) == 1);
  SSL_CTX_set_psk_client_callback(context, get_client_key);
  SSL_CTX_set_psk_server_callback(context, get_server_key);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
}

TlsSession::TlsSession(const TlsContext& context, TlsRole role, Bytes& output)
    : buffers_{.output = &output}, handle_(SSL_new(context.get_handle())) {
  check_success(handle_ != nullptr);
  BIO* const bio = BIO_new(get_buffer_method());
  check_success(bio != nullptr);
  BIO_set_data(bio, &buffers_);
  SSL_set_bio(handle_.get(), bio, bio);
  if (role == TlsRole::client) {
    // No authority is trusted, so a server that offers a certificate instead of the key is rejected.
    SSL_set_verify(handle_.get(), SSL_VERIFY_PEER, nullptr);
    SSL_set_connect_state(handle_.get());
  } else {
    SSL_set_accept_state(handle_.get());
  }
}

bool TlsSession::continue_handshake(BytesView& input) {
  buffers_.input = &input;
  clear_stale_errors();
  const int result = SSL_do_handshake(handle_.get());
  if (result != 1) {
    check_success(SSL_get_error(handle_.get(), result) == SSL_ERROR_WANT_READ);
    return false;
  }
  constexpr BytesView label = "EXPORTER-lifeline-records";
  check_success(SSL_export_keying_material(handle_.get(), reinterpret_cast<unsigned char*>(&secrets_),
                                           sizeof(secrets_), label.data(), label.size(), nullptr, 0, 0) == 1);
  return true;
}

bool TlsSession::has_accepted_key() const {
  return SSL_session_reused(handle_.get()) == 1;
}

std::uint64_t TlsSession::get_client_random() const {
  std::uint64_t random = 0;
  SSL_get_client_random(handle_.get(), reinterpret_cast<unsigned char*>(&random), sizeof(random));
  return random;
}

std::size_t get_tls_record_size(BytesView input) {
  if (input.size() < SSL3_RT_HEADER_LENGTH) {
    return 0;
  }
  return SSL3_RT_HEADER_LENGTH + 256U * static_cast<std::uint8_t>(input[3]) +
         static_cast<std::uint8_t>(input[4]);
}

}  // namespace lifeline::detail
