// The handshake of TLS 1.3 with a pre-shared key and no certificates, between memory buffers.
#pragma once

#include <openssl/types.h>

#include <array>
#include <memory>
#include <stdexcept>

#include "wire/types.hpp"

namespace lifeline::detail {

/// The peer has another key, does not speak TLS 1.3, or sent a corrupt record.
class TlsError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The message of a dialer's TlsError if the acceptor has another protocol.
inline constexpr const char* other_version_cause =
    "it runs another version of lifeline, or another program; use the tool and the program of the job's "
    "version";

struct OpenSslDeleter {
  void operator()(SSL_CTX* context) const;
  void operator()(SSL* session) const;
  void operator()(EVP_CIPHER_CTX* cipher) const;
};

/// The settings and the key that all sessions of one Transport share.
class TlsContext {
 public:
  using Key = std::array<unsigned char, 32>;

  explicit TlsContext(BytesView token);
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;

  [[nodiscard]] SSL_CTX* get_handle() const { return handle_.get(); }

 private:
  Key key_{};
  std::unique_ptr<SSL_CTX, OpenSslDeleter> handle_;
};

using RecordSecret = std::array<unsigned char, 32>;

enum class TlsRole : std::uint8_t { client, server };

/// One end of a handshake.
class TlsSession {
 public:
  struct Buffers {
    BytesView* input = nullptr;
    Bytes* output = nullptr;
  };

  /// `context` and `output` must outlive the session.
  TlsSession(const TlsContext& context, TlsRole role, Bytes& output);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  /// Consumes the start of `input`, and appends to the constructor's `output`. Returns whether the handshake
  /// is complete. If it is not, all of `input` was consumed. Throws TlsError, after appending an alert for
  /// the peer.
  bool continue_handshake(BytesView& input);

  /// Whether this server has verified a ClientHello that was made with the key.
  [[nodiscard]] bool has_accepted_key() const;

  /// Returns the first bytes of the ClientHello's random field, which the proof of the key covers.
  [[nodiscard]] std::uint64_t get_client_random() const;

  /// Returns secret bytes, the same at both ends, for the records that `sender` sends after the handshake.
  [[nodiscard]] const RecordSecret& get_record_secret(TlsRole sender) const {
    return secrets_.at(to_number(sender));
  }

 private:
  std::array<RecordSecret, 2> secrets_{};
  Buffers buffers_;
  std::unique_ptr<SSL, OpenSslDeleter> handle_;
};

/// Returns the size of the TLS record at the start of `input`, header included, or 0 if the header is
/// incomplete.
std::size_t get_tls_record_size(BytesView input);

}  // namespace lifeline::detail
