#include "loopback.hpp"

#include <linux/filter.h>

#include <asio/write.hpp>
#include <filesystem>
#include <thread>

namespace lifeline::detail {

using asio::ip::tcp;
using std::chrono::steady_clock;

TestProcess::TestProcess(const TransportOptions& options) {
  const auto make_recorder = [this](const std::string& kind) {
    return [this, kind](const Address& peer, const auto&...) { failures.push_back(kind + " " + peer); };
  };
  transport.emplace(io_context, options,
                    TransportCallbacks{
                        .on_message =
                            [this](const Address& source, BytesView message) {
                              messages.emplace_back(message);
                              sources.push_back(source);
                              if (is_echoing) {
                                transport->send(source, Bytes(message), Lane::control);
                              }
                            },
                        .on_connection_lost = make_recorder("lost"),
                        .on_connection_closed = [this](const Address& peer) { closed_peers.push_back(peer); },
                        .on_connection_refused = make_recorder("refused"),
                        .on_authentication_failure = make_recorder("unauthenticated"),
                        .on_other_job = make_recorder("other_job"),
                        .on_unreachable = make_recorder("unreachable")});
}

TestProcess& LoopbackTest::add_node(const Address& bind_address, const std::string& host) {
  TestProcess& node = add_client();
  node.address = node.transport->listen(bind_address, host);
  return node;
}

void LoopbackTest::poll_processes() {
  std::size_t handler_count = 0;
  for (TestProcess& process : processes_) {
    if (!process.is_paused) {
      process.io_context.restart();
      handler_count += process.io_context.poll_one();
    }
  }
  if (handler_count == 0) {
    std::this_thread::sleep_for(std::chrono::microseconds(100));
  }
}

bool LoopbackTest::run_until(const std::function<bool()>& condition) {
  const auto deadline = steady_clock::now() + std::chrono::seconds(30);
  while (!condition()) {
    if (steady_clock::now() > deadline) {
      return false;
    }
    poll_processes();
  }
  return true;
}

void LoopbackTest::run_for(Duration duration) {
  const auto deadline = steady_clock::now() + duration;
  while (steady_clock::now() < deadline) {
    poll_processes();
  }
}

bool LoopbackTest::deliver_message(TestProcess& sender, TestProcess& receiver, const Bytes& message) {
  const std::size_t previous_count = receiver.messages.size();
  sender.transport->send(receiver.address, message, Lane::control);
  return run_until([&] { return receiver.messages.size() > previous_count; }) &&
         receiver.messages.back() == message;
}

Address LoopbackTest::reserve_closed_address() {
  const tcp::endpoint any_port(asio::ip::address_v4::loopback(), 0);
  return get_address(raw_sockets_.emplace_back(raw_io_context_, any_port).local_endpoint());
}

tcp::socket& LoopbackTest::connect_raw(const TestProcess& node, BytesView bytes) {
  tcp::socket& socket = raw_sockets_.emplace_back(raw_io_context_);
  socket.connect({asio::ip::address_v4::loopback(), parse_address(node.address).value().port});
  asio::write(socket, asio::buffer(bytes));
  return socket;
}

Address get_address(const tcp::endpoint& endpoint) {
  return format_address({endpoint.address().to_string(), endpoint.port()});
}

Bytes make_pattern(std::size_t size) {
  Bytes bytes(size, '\0');
  for (std::size_t index = 0; index < size; ++index) {
    bytes[index] = static_cast<char>(index % 251);
  }
  return bytes;
}

namespace {

int attach_filter(int descriptor, bool discards_packets) {
  sock_filter instruction = BPF_STMT(BPF_RET | BPF_K, discards_packets ? 0 : UINT32_MAX);
  const sock_fprog program{.len = 1, .filter = &instruction};
  return setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program));
}

}  // namespace

bool can_partition() {
  asio::io_context io_context;
  tcp::socket socket(io_context, tcp::v4());
  return attach_filter(socket.native_handle(), true) == 0 || errno != EPERM;
}

void set_partitioned(const Address& node_address, bool is_partitioned) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    for (const auto get_name : {getsockname, getpeername}) {
      tcp::endpoint endpoint;
      auto size = static_cast<socklen_t>(endpoint.capacity());
      if (get_name(descriptor, endpoint.data(), &size) == 0 && endpoint.data()->sa_family == AF_INET &&
          get_address(endpoint) == node_address) {
        ASSERT_EQ(attach_filter(descriptor, is_partitioned), 0);
      }
    }
  }
}

}  // namespace lifeline::detail
