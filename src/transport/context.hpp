#pragma once

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <unordered_set>
#include <vector>

#include "transport/bulk_threads.hpp"
#include "transport/frame.hpp"
#include "transport/host_resolver.hpp"
#include "transport/tls.hpp"
#include "transport/transport.hpp"

namespace lifeline::detail {

class Connection;
class Peer;

enum class CloseCause : std::uint8_t {
  agreed,
  closed,       ///< Ended by a FIN without agreement, after it was established. The peer has exited.
  lost,         ///< Reset by the peer, or a protocol error, after it was established.
  interrupted,  ///< Closed or reset by the peer before it was established.
  refused,
  authentication_failed,
  other_job,
  unreachable,  ///< A timeout, a stall or a routing error.
};

/// The state that all parts of one Transport share.
struct TransportContext {
  TransportContext(asio::io_context& io, TransportOptions transport_options,
                   TransportCallbacks user_callbacks);

  /// Wraps an Asio handler so that it does not run after the Transport is destroyed.
  template <typename Handler>
  auto guard_handler(Handler handler) const {
    return [lifetime = std::weak_ptr(lifetime_token_),
            handler = std::move(handler)](auto&&... arguments) mutable {
      if (!lifetime.expired()) {
        handler(arguments...);
      }
    };
  }

  /// Runs `handle_event`, which may call callbacks, and then writes the messages that those sent.
  template <typename Function>
  void run_event(const Function& handle_event) {
    is_in_event_ = true;
    try {
      handle_event();
    } catch (...) {
      is_in_event_ = false;
      throw;
    }
    is_in_event_ = false;
    end_event();
  }

  void deliver_message(const Address& source, BytesView message);

  /// Calls on_batch_end if a message was delivered, and flushes.
  void end_batch();

  /// Flushes the peers that schedule_flush() named.
  void flush();

  /// Calls on_connection_closed if the end of `connection` shows that its peer has exited.
  void report_exit(const Address& address, const Connection& connection, CloseCause cause) const;

  /// Calls the callback that corresponds to `cause`.
  void report_failure(const Address& address, CloseCause cause, const std::string& detail) const;

  /// Makes sure that `peer` is flushed at the end of the current event, or else by a posted handler.
  void schedule_flush(Peer& peer);

  /// Makes sure that on_event_end runs soon.
  void schedule_event_end();

  [[nodiscard]] bool is_out_of_sockets() const { return connections.size() > max_socket_count; }

  /// Frees a socket by resetting the longest idle connection between a client and a node, among those that
  /// are at least `min_age` old. The client dials again. Calls callbacks. Returns false if there is none.
  [[nodiscard]] bool evict_client_connection(Duration min_age) const;

  asio::io_context& io_context;
  const TransportOptions options;
  const TransportCallbacks callbacks;
  const TlsContext tls;

  /// Timeouts are counted in ticks of this period, not read from a clock. So the message path reads no clock,
  /// and a process that was itself paused does not time out its peers.
  const Duration tick_period;
  const std::size_t max_socket_count;

  HostResolver resolver;
  Address advertised_address;  ///< Empty for a client.
  JobId job_id = options.job_id;
  TransportCounters counters;
  bool is_closing = false;  ///< Transport::close() or the destructor was called.

  std::unordered_set<std::shared_ptr<Connection>> connections;  ///< All that are not closed.
  std::function<void()> on_event_end;  ///< Runs after the flush that ends each event.

  BulkThreads bulk_threads;

 private:
  void end_event();

  std::vector<Peer*> dirty_peers_;
  std::shared_ptr<int> lifetime_token_ = std::make_shared<int>();
  bool is_in_event_ = false;
  bool is_event_end_posted_ = false;
  bool has_delivered_message_ = false;
};

}  // namespace lifeline::detail
