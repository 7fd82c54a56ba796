// Compares the transport with raw TCP on loopback. Each variant has a client thread and an echo thread.
// Usage: transport-benchmark [ROUND_COUNT]. Use taskset to choose the cores.
#include <fmt/format.h>
#include <malloc.h>
#include <sys/epoll.h>

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/post.hpp>
#include <asio/write.hpp>
#include <ctime>
#include <list>
#include <thread>

#include "transport/record_cipher.hpp"
#include "transport/transport.hpp"

namespace lifeline::detail {
namespace {

using asio::ip::tcp;

constexpr std::size_t small_size = 64;
constexpr std::size_t bulk_thread_count = 4;
constexpr int round_trip_count = 50'000;

struct Timing {
  double wall_seconds = 0;
  double cpu_seconds = 0;
  double thread_cpu_seconds = 0;  ///< Of the client's event loop.
};

double read_thread_cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return to_seconds(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
}

template <typename Function>
Timing measure_time(const Function& function) {
  const auto start_time = std::chrono::steady_clock::now();
  const std::clock_t start_clock = std::clock();
  const double start_thread_seconds = read_thread_cpu_seconds();
  function();
  return {std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count(),
          static_cast<double>(std::clock() - start_clock) / CLOCKS_PER_SEC,
          read_thread_cpu_seconds() - start_thread_seconds};
}

void print_cost(std::string_view name, Timing timing, double count) {
  fmt::print("{:<52}{:>9.2f} us{:>9.2f} us CPU{:>9.2f} us CPU of the client thread\n", name,
             timing.wall_seconds / count * 1e6, timing.cpu_seconds / count * 1e6,
             timing.thread_cpu_seconds / count * 1e6);
}

/// A socket that waits in epoll, as any event loop must, or else in recv.
class RawEndpoint {
 public:
  RawEndpoint(tcp::socket socket, bool uses_epoll) : socket_(std::move(socket)) {
    socket_.set_option(tcp::no_delay(true));
    if (uses_epoll) {
      epoll_descriptor_ = epoll_create1(0);
      epoll_event event{.events = EPOLLIN};
      epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, socket_.native_handle(), &event);
    }
  }
  ~RawEndpoint() { close(epoll_descriptor_); }
  RawEndpoint(const RawEndpoint&) = delete;
  RawEndpoint& operator=(const RawEndpoint&) = delete;

  void write(std::size_t size) { asio::write(socket_, asio::buffer(buffer_, size)); }

  void read(std::size_t size) {
    while (size > 0) {
      if (epoll_event event{}; epoll_descriptor_ >= 0) {
        epoll_wait(epoll_descriptor_, &event, 1, -1);
      }
      size -= socket_.read_some(asio::buffer(buffer_, size));
    }
  }

 private:
  tcp::socket socket_;
  int epoll_descriptor_ = -1;
  Bytes buffer_ = Bytes(std::size_t{1} << 20U, 'x');
};

/// The client writes `request_count` blocks of `size` bytes and reads a small reply, `count` times.
Timing measure_raw(bool uses_epoll, std::size_t size, int request_count, int count) {
  asio::io_context io_context;
  tcp::acceptor acceptor(io_context, {asio::ip::address_v4::loopback(), 0});
  tcp::socket socket(io_context);
  socket.connect(acceptor.local_endpoint());
  RawEndpoint client(std::move(socket), uses_epoll);
  RawEndpoint server(acceptor.accept(), uses_epoll);
  return measure_time([&] {
    const std::jthread server_thread([&] {
      for (int index = 0; index < count; ++index) {
        server.read(size * request_count);
        server.write(small_size);
      }
    });
    for (int index = 0; index < count; ++index) {
      for (int request = 0; request < request_count; ++request) {
        client.write(size);
      }
      client.read(small_size);
    }
  });
}

/// Answers each message with a small one, on its own thread.
class EchoServer {
 public:
  EchoServer() = default;
  ~EchoServer() { io_context_.stop(); }
  EchoServer(const EchoServer&) = delete;
  EchoServer& operator=(const EchoServer&) = delete;

  [[nodiscard]] const Address& get_address() const { return address_; }

 private:
  asio::io_context io_context_{1};
  Transport transport_{io_context_,
                       {.token = "benchmark", .bulk_thread_count = bulk_thread_count},
                       {.on_message = [this](const Address& source, BytesView) {
                         transport_.send(source, Bytes(small_size, 'x'), Lane::control);
                       }}};
  Address address_ = transport_.listen("127.0.0.1:0", "127.0.0.1");
  std::jthread thread_{[this] { io_context_.run(); }};
};

class Client {
 public:
  /// Sends `count` messages of `size` bytes, to each of `addresses` in turn, with at most `window`
  /// unanswered.
  Timing exchange_messages(const std::vector<Address>& addresses, std::size_t size, int window, int count) {
    int unsent_count = count;
    int unanswered_count = count;
    const auto send_next = [&] {
      if (unsent_count-- > 0) {
        transport_.send(addresses[unsent_count % addresses.size()], Bytes(size, 'x'), Lane::data);
      }
    };
    on_reply_ = [&] {
      send_next();
      if (--unanswered_count == 0) {
        io_context_.stop();
      }
    };
    return measure_time([&] {
      for (int index = 0; index < window; ++index) {
        send_next();
      }
      io_context_.restart();
      io_context_.run();
    });
  }

  void disconnect(const Address& address) { transport_.drop_connection(address); }

 private:
  asio::io_context io_context_{1};
  std::function<void()> on_reply_;
  Transport transport_{io_context_,
                       {.token = "benchmark", .redial_interval = {}, .bulk_thread_count = bulk_thread_count},
                       {.on_message = [this](const Address&, BytesView) { on_reply_(); }}};
};

/// Encrypts and decrypts `count` records in memory.
Timing measure_tls_records(std::size_t size, int count) {
  const TlsContext context("benchmark");
  Bytes wire;
  TlsSession client(context, TlsRole::client, wire);
  TlsSession server(context, TlsRole::server, wire);
  for (TlsSession* const session : {&client, &server, &client, &server}) {
    const Bytes flight = std::exchange(wire, {});
    BytesView input = flight;
    session->continue_handshake(input);
  }
  const Bytes message(size, 'x');
  RecordCipher sender(client.get_record_secret(TlsRole::client));
  RecordCipher receiver(server.get_record_secret(TlsRole::client));
  return measure_time([&] {
    for (int index = 0; index < count; ++index) {
      sender.encrypt_record(message, wire);
      receiver.decrypt_record(wire);
      wire.clear();
    }
  });
}

void print_memory_per_connection() {
  constexpr int connection_count = 200;
  // Every address of 127/8 is an alias of a wildcard listener, and gets its own connection.
  asio::io_context io_context(1);
  int message_count = 0;
  Transport server(io_context, {.token = "benchmark"}, {.on_message = [&](auto&&...) { ++message_count; }});
  Transport client(io_context, {.token = "benchmark"}, {});
  const std::uint16_t port = parse_address(server.listen("0.0.0.0:0", "127.0.0.1")).value().port;
  std::size_t initial_size = 0;
  for (int index = 0; index <= connection_count; ++index) {
    client.send(format_address({fmt::format("127.0.0.{}", index + 1), port}), "x", Lane::control);
    while (message_count <= index) {
      io_context.run_one();
    }
    initial_size = index == 0 ? mallinfo2().uordblks : initial_size;
  }
  fmt::print("heap per end of an idle connection: {} bytes\n",
             (mallinfo2().uordblks - initial_size) / (2 * connection_count));
}

/// Sends 2 GiB.
Timing measure_fan_out(Client& client) {
  const std::array<EchoServer, 8> servers;
  std::vector<Address> addresses;
  std::ranges::transform(servers, std::back_inserter(addresses), &EchoServer::get_address);
  return client.exchange_messages(addresses, std::size_t{32} << 10U, 512, 1 << 16U);
}

void run_round() {
  const EchoServer server;
  const Address& address = server.get_address();
  Client client;
  constexpr int handshake_count = 500;
  print_cost("connect, handshake and first round trip", measure_time([&] {
               for (int index = 0; index < handshake_count; ++index) {
                 client.disconnect(address);
                 client.exchange_messages({address}, small_size, 1, 1);
               }
             }),
             handshake_count);
  print_cost("round trip, raw TCP, blocking recv", measure_raw(false, small_size, 1, round_trip_count),
             round_trip_count);
  print_cost("round trip, raw TCP, epoll", measure_raw(true, small_size, 1, round_trip_count),
             round_trip_count);
  print_cost("round trip, transport", client.exchange_messages({address}, small_size, 1, round_trip_count),
             round_trip_count);
  print_cost("request and reply, transport, 1,000 pipelined",
             client.exchange_messages({address}, small_size, 1000, 2'000'000), 2'000'000);
  print_cost("TLS alone, encrypt and decrypt 64 bytes", measure_tls_records(small_size, 200'000), 200'000);
  constexpr std::size_t mebibyte = std::size_t{1} << 20U;
  print_cost("1 MiB, TLS alone, encrypt and decrypt", measure_tls_records(16384, 64 * 256), 256);
  print_cost("1 MiB, raw TCP", measure_raw(true, mebibyte, 1024, 1), 1024);
  print_cost("1 MiB, transport, messages of 1 MiB", client.exchange_messages({address}, mebibyte, 8, 1024),
             1024);
  print_cost("1 MiB, transport, messages of 32 KiB to 8 peers", measure_fan_out(client), 2048);
  print_cost("1 MiB, transport, one message of 1 GiB",
             client.exchange_messages({address}, std::size_t{1} << 30U, 1, 1), 1024);
  fmt::print("\n");
}

}  // namespace
}  // namespace lifeline::detail

int main(int argc, char** argv) {
  using namespace lifeline::detail;
  print_cost("first TLS context of the process", measure_time([] { const TlsContext context("benchmark"); }),
             1);
  print_memory_per_connection();
  for (int round = argc > 1 ? std::stoi(argv[1]) : 3; round > 0; --round) {
    run_round();
  }
}
