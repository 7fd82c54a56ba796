#include "transport/tls.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <utility>

namespace lifeline::detail {
namespace {

class Tls : public testing::Test {
 protected:
  /// Exchanges the three flights of a handshake. Returns whether both ends completed it.
  bool run_handshake(TlsSession& server) {
    bool is_complete = false;
    for (TlsSession* const session : {&client_, &server, &client_, &server}) {
      const Bytes flight = std::exchange(wire_, {});
      BytesView input = flight;
      is_complete = session->continue_handshake(input);
    }
    return is_complete;
  }

  Bytes read_record(TlsSession& session, BytesView input) {
    return Bytes(session.read_record(input, plaintext_));
  }

  Bytes wire_;
  Bytes plaintext_ = Bytes(16384, '\0');
  TlsContext context_{"secret"};
  TlsSession client_{context_, TlsRole::client, wire_};
  TlsSession server_{context_, TlsRole::server, wire_};
};

TEST_F(Tls, RecordIsEncryptedAndCannotBeReplayed) {
  ASSERT_TRUE(run_handshake(server_));
  client_.write_record("confidential");
  const Bytes record = wire_;
  EXPECT_THAT(record, testing::Not(testing::HasSubstr("confidential")));
  EXPECT_EQ(read_record(server_, record), "confidential");
  EXPECT_THROW(read_record(server_, record), TlsError);
}

TEST_F(Tls, UnrelatedErrorOfTheThreadDoesNotFailAPartialRecord) {
  ASSERT_TRUE(run_handshake(server_));
  client_.write_record("message");
  const Bytes record = wire_;
  ERR_raise(ERR_LIB_PEM, ERR_R_PEM_LIB);
  EXPECT_EQ(read_record(server_, record.substr(0, 8)), "");
  EXPECT_EQ(read_record(server_, record.substr(8)), "message");
}

TEST_F(Tls, ModifiedRecordIsRejected) {
  ASSERT_TRUE(run_handshake(server_));
  client_.write_record("message");
  Bytes record = wire_;
  ++record[6];
  EXPECT_THROW(read_record(server_, record), TlsError);
}

TEST_F(Tls, ServerThatOffersACertificateInsteadOfTheKeyIsRejected) {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"), &EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), &X509_free);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  X509_set_pubkey(certificate.get(), key.get());
  ASSERT_GT(X509_sign(certificate.get(), key.get(), nullptr), 0);

  const TlsContext server_context("unused");
  SSL_CTX_set_psk_server_callback(server_context.get_handle(), nullptr);
  ASSERT_EQ(SSL_CTX_use_cert_and_key(server_context.get_handle(), certificate.get(), key.get(), nullptr, 1),
            1);
  TlsSession server(server_context, TlsRole::server, wire_);
  EXPECT_THAT([&] { run_handshake(server); },
              testing::ThrowsMessage<TlsError>(testing::HasSubstr("certificate verify failed")));
}

}  // namespace
}  // namespace lifeline::detail
