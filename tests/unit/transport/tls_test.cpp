#include "transport/tls.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <set>
#include <utility>

#include "transport/record_reader.hpp"

namespace lifeline::detail {
namespace {

class Tls : public testing::Test {
 protected:
  /// Exchanges the three flights of a handshake. Returns whether both ends completed it.
  bool run_handshake(TlsSession& client, TlsSession& server) {
    bool is_complete = false;
    for (TlsSession* const session : {&client, &server, &client, &server}) {
      const Bytes flight = std::exchange(wire_, {});
      BytesView input = flight;
      is_complete = session->continue_handshake(input);
    }
    return is_complete;
  }

  /// Returns a record with one message.
  static Bytes encrypt_message(RecordCipher& cipher, BytesView message) {
    Bytes frames;
    append_frame(frames, FrameKind::message, message);
    Bytes record;
    cipher.encrypt_record(frames, record);
    return record;
  }

  /// Returns the concatenation of the messages that `input` completes.
  static Bytes read_messages(RecordReader& reader, Bytes input) {
    Bytes messages;
    for (std::span<char> unread_input = input; const auto frame = reader.read_frame(unread_input);) {
      messages += frame->payload;
    }
    return messages;
  }

  Bytes wire_;
  TlsContext context_{"secret"};
  TlsSession client_{context_, TlsRole::client, wire_};
  TlsSession server_{context_, TlsRole::server, wire_};
};

TEST_F(Tls, RecordIsEncryptedAndCannotBeReplayedOrReflected) {
  ASSERT_TRUE(run_handshake(client_, server_));
  RecordCipher sender(client_.get_record_secret(TlsRole::client));
  RecordReader server_reader(RecordCipher(server_.get_record_secret(TlsRole::client)));
  RecordReader client_reader(RecordCipher(client_.get_record_secret(TlsRole::server)));
  const Bytes record = encrypt_message(sender, "confidential");
  EXPECT_THAT(record, testing::Not(testing::HasSubstr("confidential")));
  EXPECT_EQ(read_messages(server_reader, record), "confidential");
  EXPECT_THROW(read_messages(server_reader, record), TlsError);
  EXPECT_THROW(read_messages(client_reader, record), TlsError);
}

TEST_F(Tls, EachSessionHasItsOwnKeys) {
  ASSERT_TRUE(run_handshake(client_, server_));
  TlsSession other_client(context_, TlsRole::client, wire_);
  TlsSession other_server(context_, TlsRole::server, wire_);
  ASSERT_TRUE(run_handshake(other_client, other_server));
  RecordCipher sender(client_.get_record_secret(TlsRole::client));
  RecordReader reader(RecordCipher(other_server.get_record_secret(TlsRole::client)));
  EXPECT_THROW(read_messages(reader, encrypt_message(sender, "message")), TlsError);
}

TEST_F(Tls, KeyIsReplacedAfterItsRecordLimit) {
  constexpr std::uint64_t records_per_key = 3;
  const RecordSecret secret{1, 2, 3};
  RecordCipher sender(secret, records_per_key);
  RecordReader reader(RecordCipher(secret, records_per_key));
  RecordReader first_key_reader{RecordCipher(secret)};
  std::set<Bytes> records;
  for (std::uint64_t index = 0; index < 4 * records_per_key; ++index) {
    const Bytes record = encrypt_message(sender, "message");
    EXPECT_TRUE(records.insert(record).second) << "a key and nonce repeat at record " << index;
    EXPECT_EQ(read_messages(reader, record), "message");
    if (index < records_per_key) {
      EXPECT_EQ(read_messages(first_key_reader, record), "message");
    } else if (index == records_per_key) {
      EXPECT_THROW(read_messages(first_key_reader, record), TlsError);
    }
  }
}

TEST_F(Tls, UnrelatedErrorOfTheThreadDoesNotFailAHandshake) {
  ERR_raise(ERR_LIB_PEM, ERR_R_PEM_LIB);
  EXPECT_TRUE(run_handshake(client_, server_));
}

TEST_F(Tls, RecordsMayArriveInPiecesOfAnySize) {
  ASSERT_TRUE(run_handshake(client_, server_));
  RecordCipher sender(client_.get_record_secret(TlsRole::client));
  RecordReader reader(RecordCipher(server_.get_record_secret(TlsRole::client)));
  for (std::size_t piece_size = 1; piece_size < 60; ++piece_size) {
    Bytes records = encrypt_message(sender, "first");
    records += encrypt_message(sender, "second");
    Bytes messages;
    for (std::size_t offset = 0; offset < records.size(); offset += piece_size) {
      messages += read_messages(reader, records.substr(offset, piece_size));
    }
    ASSERT_EQ(messages, "firstsecond");
  }
}

TEST_F(Tls, ModifiedRecordIsRejected) {
  ASSERT_TRUE(run_handshake(client_, server_));
  RecordCipher sender(client_.get_record_secret(TlsRole::client));
  const Bytes record = encrypt_message(sender, "message");
  for (std::size_t index = 0; index < record.size(); ++index) {
    RecordReader reader(RecordCipher(server_.get_record_secret(TlsRole::client)));
    Bytes input = record + Bytes(max_record_size, 'x');
    ++input[index];
    std::span<char> unread_input = input;
    EXPECT_THROW(reader.read_frame(unread_input), TlsError) << index;
  }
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
  EXPECT_THAT([&] { run_handshake(client_, server); },
              testing::ThrowsMessage<TlsError>(testing::HasSubstr("certificate verify failed")));
}

}  // namespace
}  // namespace lifeline::detail
