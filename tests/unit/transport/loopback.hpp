// A fixture that runs several transports on loopback in one thread.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <list>
#include <optional>
#include <vector>

#include "transport/transport.hpp"

namespace lifeline::detail {

/// One process: a transport with its own event loop, and a record of its callbacks.
struct TestProcess {
  explicit TestProcess(const TransportOptions& options);

  [[nodiscard]] TransportCounters get_counters() const { return transport->get_counters(); }

  asio::io_context io_context;
  std::optional<Transport> transport;
  Address address;
  bool is_paused = false;
  bool is_echoing = false;
  std::vector<Bytes> messages;
  std::vector<Address> sources;
  std::vector<Address> closed_peers;
  std::vector<std::string> failures;  ///< Such as "refused 127.0.0.1:7".
};

class LoopbackTest : public testing::Test {
 protected:
  TestProcess& add_client() { return processes_.emplace_back(options_); }
  TestProcess& add_node(const Address& bind_address = "127.0.0.1:0", const std::string& host = "127.0.0.1");

  /// Runs the ready handlers of each process that is not paused.
  void poll_processes();

  /// Returns false if `condition` still does not hold after 30 s.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition);
  void run_for(Duration duration);

  /// Sends one message and returns whether it arrived.
  [[nodiscard]] bool deliver_message(TestProcess& sender, TestProcess& receiver,
                                     const Bytes& message = "ping");

  /// Returns an address at which nothing listens for the rest of the test.
  Address reserve_closed_address();

  /// Opens a plain TCP connection to `node` and writes `bytes`.
  asio::ip::tcp::socket& connect_raw(const TestProcess& node, BytesView bytes = {});

  /// Long timeouts, so that a loaded machine cannot trigger them. Tests shorten the one they are about. Every
  /// large read and write goes to a bulk thread.
  TransportOptions options_{.token = "secret",
                            .handshake_timeout = std::chrono::seconds(60),
                            .stall_timeout = std::chrono::seconds(60),
                            .idle_timeout = std::chrono::seconds(60),
                            .bulk_thread_count = 2,
                            .min_bulk_bytes_per_second = 0,
                            .posts_single_stream = true};
  asio::io_context raw_io_context_;

 private:
  std::list<TestProcess> processes_;
  std::list<asio::ip::tcp::socket> raw_sockets_;
};

/// For large messages, which take another path with bulk threads. The parameter is their count.
template <typename Fixture>
class WithBulkThreadCount : public Fixture, public testing::WithParamInterface<std::size_t> {
 protected:
  WithBulkThreadCount() { this->options_.bulk_thread_count = this->GetParam(); }
};

Address get_address(const asio::ip::tcp::endpoint& endpoint);

/// Returns `size` bytes that depend on their position.
Bytes make_pattern(std::size_t size);

/// Makes every open socket with an endpoint at `node_address` discard incoming packets, as in a partition.
void set_partitioned(const Address& node_address, bool is_partitioned);

/// Some kernels let only root attach the filter of set_partitioned to a TCP socket.
bool can_partition();

}  // namespace lifeline::detail
