#include <asio/write.hpp>

#include "lifeline/detail/codec.hpp"
#include "loopback.hpp"
#include "transport/frame.hpp"
#include "transport/tls.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;
using testing::ElementsAre;
using testing::IsEmpty;

Bytes make_frame(FrameKind kind, BytesView payload) {
  Bytes record;
  append_frame(record, kind, payload);
  return record;
}

class Admission : public LoopbackTest {
 protected:
  Bytes make_client_hello() {
    Bytes output;
    BytesView no_input;
    TlsSession(tls_context_, TlsRole::client, output).continue_handshake(no_input);
    return output;
  }

  /// Completes a TLS handshake with `node` and then sends `record`.
  void send_authenticated_record(const TestProcess& node, BytesView record) {
    Bytes output;
    TlsSession session(tls_context_, TlsRole::client, output);
    tcp::socket& socket = connect_raw(node);
    ASSERT_TRUE(run_until([&] {
      Bytes received(socket.available(), '\0');
      BytesView input(received.data(), socket.read_some(asio::buffer(received)));
      const bool is_complete = session.continue_handshake(input);
      asio::write(socket, asio::buffer(std::exchange(output, {})));
      return is_complete;
    }));
    RecordCipher(session.get_record_secret(TlsRole::client)).encrypt_record(record, output);
    asio::write(socket, asio::buffer(output));
  }

  bool wait_for_refusals(const TestProcess& node, std::uint64_t count) {
    return run_until([&] { return node.get_counters().refused_handshake_count >= count; });
  }

  TlsContext tls_context_{options_.token};
};

TEST_F(Admission, EmptyTokenIsRejected) {
  options_.token.clear();
  EXPECT_THROW(add_client(), std::invalid_argument);
}

TEST_F(Admission, WrongTokenIsRefusedAndReported) {
  const TestProcess& node = add_node();
  options_.token = "another secret";
  TestProcess& client = add_client();
  client.transport->send(node.address, "message", Lane::control);
  ASSERT_TRUE(run_until([&] { return !client.failures.empty(); }));
  EXPECT_THAT(client.failures, ElementsAre("unauthenticated " + node.address));
  EXPECT_THAT(node.messages, IsEmpty());
  EXPECT_EQ(node.get_counters().refused_handshake_count, 1);
}

TEST_F(Admission, DialerSendsNoMessageToAServerOfAnotherProtocol) {
  tcp::acceptor acceptor(raw_io_context_, {asio::ip::address_v4::loopback(), 0});
  TestProcess& client = add_client();
  client.transport->send(get_address(acceptor.local_endpoint()), "message", Lane::control);
  ASSERT_TRUE(run_until([&] { return client.get_counters().sent_bytes > 0; }));
  tcp::socket socket = acceptor.accept();
  asio::write(socket, asio::buffer("HTTP/1.1 400 Bad Request\r\n\r\n"));
  ASSERT_TRUE(run_until([&] { return !client.failures.empty(); }));
  EXPECT_THAT(client.failures, ElementsAre("unauthenticated " + get_address(acceptor.local_endpoint())));
  EXPECT_EQ(client.get_counters().sent_message_count, 0);
}

TEST_F(Admission, PlaintextAndOversizedHandshakesAreRefusedAtOnce) {
  const TestProcess& node = add_node();
  connect_raw(node, "GET / HTTP/1.1\r\n\r\n");
  connect_raw(node, BytesView("\x16\x03\x01\x40\x00", 5));                  // A record of 16 KiB.
  connect_raw(node, BytesView("\x16\x03\x01\x00\x04\x01\x01\xff\xff", 9));  // A ClientHello of 128 KiB.
  ASSERT_TRUE(wait_for_refusals(node, 3));
  EXPECT_EQ(node.get_counters().open_connection_count, 0);
}

TEST_F(Admission, ClientHelloMayArriveInPieces) {
  const TestProcess& node = add_node();
  const Bytes client_hello = make_client_hello();
  tcp::socket& socket = connect_raw(node, client_hello.substr(0, 3));
  ASSERT_TRUE(run_until([&] { return node.get_counters().received_bytes == 3; }));
  asio::write(socket, asio::buffer(client_hello.substr(3)));
  ASSERT_TRUE(run_until([&] { return socket.available() > 0; }));
  EXPECT_EQ(node.get_counters().refused_handshake_count, 0);
}

TEST_F(Admission, IncompleteHandshakeTimesOut) {
  options_.handshake_timeout = 50ms;
  const TestProcess& node = add_node();
  connect_raw(node, "\x16");
  connect_raw(node, make_client_hello());
  ASSERT_TRUE(wait_for_refusals(node, 2));
  EXPECT_EQ(node.get_counters().open_connection_count, 0);
}

TEST_F(Admission, FloodIsBoundedAndDoesNotEvictAPeerInItsHandshake) {
  options_.max_unauthenticated_connections = 8;
  TestProcess& node = add_node();
  TestProcess& peer = add_node();
  node.is_paused = true;
  peer.transport->send(node.address, "message", Lane::control);
  ASSERT_TRUE(run_until([&] { return peer.get_counters().sent_bytes > 0; }));
  peer.is_paused = true;
  node.is_paused = false;
  for (int index = 0; index < 100; ++index) {
    connect_raw(node);
    connect_raw(node, "\x16");
    poll_processes();
    ASSERT_LE(node.get_counters().open_connection_count, 8 + 1);
  }
  ASSERT_TRUE(wait_for_refusals(node, 100 - 8));
  peer.is_paused = false;
  EXPECT_TRUE(run_until([&] { return node.messages.size() == 1; }));
  EXPECT_EQ(peer.get_counters().dial_count, 1);
  EXPECT_TRUE(deliver_message(add_client(), node));
}

TEST_F(Admission, ReplayedClientHellosDoNotLockOutAPeer) {
  TestProcess& client = add_client();
  options_.max_unauthenticated_connections = 4;
  options_.stall_timeout = 200ms;
  TestProcess& node = add_node();
  const Bytes client_hello = make_client_hello();
  for (int index = 0; index < 10; ++index) {
    connect_raw(node, client_hello);
  }
  EXPECT_TRUE(deliver_message(client, node));
  EXPECT_LE(node.get_counters().open_connection_count, 4 + 1);
}

TEST_F(Admission, ReplaysOfDistinctClientHellosDoNotLockOutAPeer) {
  TestProcess& client = add_client();
  options_.max_unauthenticated_connections = 4;
  options_.stall_timeout = 200ms;
  TestProcess& node = add_node();
  for (int index = 0; index < 10; ++index) {
    connect_raw(node, make_client_hello());
  }
  EXPECT_TRUE(deliver_message(client, node));
  EXPECT_LE(node.get_counters().open_connection_count, 4 + 1);
}

TEST_F(Admission, EachRecordedClientHelloHoldsOneSlotOnce) {
  constexpr std::size_t hello_count = 3;
  constexpr std::size_t round_count = 30;
  TestProcess& client = add_client();
  options_.max_unauthenticated_connections = hello_count + 1;
  options_.stall_timeout = options_.handshake_timeout = 1h;  // No slot becomes free by a timeout.
  TestProcess& node = add_node();
  for (std::size_t index = 0; index < hello_count; ++index) {
    const Bytes client_hello = make_client_hello();
    for (std::size_t round = 0; round < round_count; ++round) {
      connect_raw(node, client_hello);
    }
  }
  ASSERT_TRUE(wait_for_refusals(node, hello_count * (round_count - 1)));
  EXPECT_EQ(node.get_counters().open_connection_count, hello_count);
  EXPECT_TRUE(deliver_message(client, node));
}

TEST_F(Admission, BurstOfRealPeersAboveTheLimitLosesNothing) {
  options_.max_unauthenticated_connections = 4;
  const TestProcess& node = add_node();
  for (int index = 0; index < 50; ++index) {
    add_client().transport->send(node.address, "message", Lane::control);
  }
  EXPECT_TRUE(run_until([&] { return node.messages.size() == 50; }));
  EXPECT_EQ(node.get_counters().refused_handshake_count, 0);
}

TEST_F(Admission, MalformedFramesCloseOnlyTheirConnection) {
  TestProcess& node = add_node();
  const Bytes hello = make_frame(FrameKind::hello, encode(Hello{}));
  const Bytes message = make_frame(FrameKind::message, "message");
  const std::vector<Bytes> records = {
      message,
      hello + hello,
      hello + make_frame(FrameKind::close, {}) + message,
      hello + make_frame(FrameKind::message_start, encode(MessageStart{Lane::data, max_message_size + 1})),
      make_frame(FrameKind::hello, encode(Hello{.advertised_address = make_client_address(1)})),
  };
  for (const Bytes& record : records) {
    send_authenticated_record(node, record);
  }
  ASSERT_TRUE(run_until([&] { return node.get_counters().protocol_error_count == records.size(); }));
  EXPECT_EQ(node.get_counters().open_connection_count, 0);
  EXPECT_THAT(node.messages, IsEmpty());
  send_authenticated_record(node, hello + message);
  EXPECT_TRUE(run_until([&] { return node.messages.size() == 1; }));
}

}  // namespace
}  // namespace lifeline::detail
