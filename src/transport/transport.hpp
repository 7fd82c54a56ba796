// Authenticated, encrypted, message-oriented connections between the processes of one job.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "transport/address.hpp"
#include "wire/job_id.hpp"
#include "wire/types.hpp"

namespace asio {
class io_context;  // NOLINT(readability-identifier-naming)
}

namespace lifeline::detail {

inline constexpr std::size_t max_message_size = std::size_t{1} << 40U;

struct TransportOptions {
  /// The job's secret, from which the TLS 1.3 pre-shared key is derived. Must not be empty.
  std::string token;

  /// R70: no message passes between two processes whose ids are known and differ. See also adopt_job_id().
  JobId job_id;

  /// Limit for the TLS handshake and the hello of one connection, in either direction.
  Duration handshake_timeout = std::chrono::seconds(10);

  /// A connection is dropped, with its queued messages, when the peer's kernel has acknowledged nothing for
  /// this long while a TCP connect or sent data is pending. The next send() dials again. A paused process
  /// does not trigger this, because its kernel still acknowledges.
  Duration stall_timeout = std::chrono::seconds(1);

  /// A connection between two listening processes closes by agreement after this long without a message.
  Duration idle_timeout = std::chrono::seconds(15);

  /// Minimum time between two dials of one address. Messages wait in the queue meanwhile.
  Duration redial_interval = std::chrono::milliseconds(50);

  /// send() drops a message when this many bytes are already queued in its lane for its peer.
  std::size_t max_queued_bytes = std::size_t{256} << 20U;

  /// Limit for accepted connections that have not yet proved that they hold the token. It is lower in a
  /// process with few descriptors.
  std::size_t max_unauthenticated_connections = 256;

  /// How many connected nodes get a second, silent connection, so that a crash causes on_connection_closed.
  std::size_t sentinel_count = 2;

  /// No sentinel is dialed before start_sentinels(). Otherwise those of all joiners would end on their
  /// contact.
  bool defers_sentinels = false;

  /// The threads that make the large reads and writes, with their encryption, while this process sends and
  /// receives at least `min_bulk_bytes_per_second` in all. They start at their first use.
  std::size_t bulk_thread_count = 0;
  double min_bulk_bytes_per_second = 200e6;

  /// Uses them also while only one connection carries much data, in one direction. That frees the network
  /// thread, but the stream gets a quarter slower (journal/transport.md). Tests turn it on.
  bool posts_single_stream = false;
};

/// Each callback is optional, runs on the thread of the io_context and never from inside send() or flush().
/// It may call any function of the Transport except the destructor.
struct TransportCallbacks {
  /// `source` is the address that this process dialed, else the dialer's advertised address, else a
  /// pseudo-address (see is_client_address) that send() accepts for as long as the connection lasts. Both
  /// arguments are valid only during the call.
  std::function<void(const Address& source, BytesView message)> on_message;

  /// Follows the on_message calls of one socket read. Messages sent up to its return are written at once.
  std::function<void()> on_batch_end;

  /// The peer closed or reset an established connection without agreement. For a connection between a client
  /// and a node, either end also reports an agreed close.
  std::function<void(const Address& address)> on_connection_lost;

  /// An established connection ended because the peer has closed its Transport or exited. Neither a packet
  /// filter nor a Transport that continues can cause this (R30). Precedes on_connection_lost.
  std::function<void(const Address& address)> on_connection_closed;

  /// A dial was answered by a TCP reset: no process listens at `address`, or a packet filter imitates that.
  /// The queued messages were dropped.
  std::function<void(const Address& address)> on_connection_refused;

  /// The process at `address`, which this one dialed, has another token or speaks another protocol.
  std::function<void(const Address& address, const std::string& cause)> on_authentication_failure;

  /// The process at `address` has the token, but another job id. The queued messages were dropped.
  std::function<void(const Address& address)> on_other_job;

  /// A dial or a connection failed in a way that says nothing about the peer process: a timeout, a stall, no
  /// route, or a host name that does not resolve. `cause` is for error messages.
  std::function<void(const Address& address, const std::string& cause)> on_unreachable;
};

/// The cause of on_other_job, for error messages.
inline constexpr const char* other_job_cause = "the process there belongs to another job";

struct TransportCounters {
  std::uint64_t open_connection_count = 0;  ///< Sockets now open, handshakes included.
  std::uint64_t peer_count = 0;             ///< Addresses for which any state is now held.
  std::uint64_t dial_count = 0;
  std::uint64_t established_connection_count = 0;
  std::uint64_t refused_handshake_count = 0;  ///< Accepted connections that failed to authenticate.
  std::uint64_t protocol_error_count = 0;     ///< Authenticated connections closed for a malformed frame.
  std::uint64_t stalled_connection_count = 0;
  std::uint64_t idle_close_count = 0;
  std::uint64_t sent_message_count = 0;
  std::uint64_t received_message_count = 0;
  std::uint64_t dropped_message_count = 0;  ///< Dropped before they were written.
  std::uint64_t sent_bytes = 0;             ///< Written to sockets.
  std::uint64_t received_bytes = 0;         ///< Read from sockets.
  std::uint64_t bulk_operation_count = 0;   ///< Reads and writes that a bulk thread made.
};

enum class ProbeResult : std::uint8_t {
  reachable,    ///< The peer connected to the advertised address and reached this process.
  unreachable,  ///< The peer tried and failed, or reached another process.
  no_answer,    ///< The peer itself could not be reached. A callback of TransportCallbacks may say why.
};

/// Not thread-safe: every function must be called on the one thread that runs the io_context (or before that
/// thread starts). The io_context must outlive the Transport. A Transport on which listen() was never called
/// is a client: it can send to nodes, and they reply to its pseudo-address.
class Transport {
 public:
  /// Throws std::invalid_argument if `options.token` is empty.
  Transport(asio::io_context& io_context, TransportOptions options, TransportCallbacks callbacks);

  /// Closes all sockets at once and calls no callback.
  ~Transport();
  Transport(const Transport&) = delete;
  Transport& operator=(const Transport&) = delete;

  /// Listens at `bind_address` (port 0 selects a free port) and returns the advertised address, which is
  /// `advertised_host` with the bound port. Call it at most once, before the first send(). Throws
  /// std::invalid_argument for a malformed address and std::system_error if binding fails.
  Address listen(const Address& bind_address, const std::string& advertised_host);

  /// Also listens at `port` of the same interface, from the time at which it is free. Requires listen().
  void add_alias_port(std::uint16_t port);

  /// Queues `message` and dials `address` if needed. Never blocks. Messages of one lane arrive in order and
  /// at most once; they are lost only if the connection fails or the queue is full. The process's own address
  /// is allowed. Returns false if the message was dropped at once. Throws std::length_error above
  /// max_message_size.
  bool send(const Address& address, Bytes message, Lane lane, const Splices& splices = {});

  /// Writes queued messages now. Without this call they are written by a posted handler, or at the end of the
  /// current batch of on_message calls, so that one turn of the event loop makes one write per peer.
  void flush();

  /// If the job id is unknown, takes that of the process at `source`, from which a message has just arrived.
  /// That also applies to the connections that are open already.
  void adopt_job_id(const Address& source);
  [[nodiscard]] JobId get_job_id() const;

  /// Ends `defers_sentinels`, after as long again as it has lasted, but at most 500 ms.
  void start_sentinels();

  /// Restarts the idle timeout of the established connection to `address`. Returns false if there is none.
  bool keep_connection_open(const Address& address);

  /// Discards the connection to `address` and its queued messages, with no callback. The peer may see
  /// on_connection_lost. The next send() dials again.
  void drop_connection(const Address& address);

  /// Asks the node at `peer` to dial this process's advertised address. Calls `on_result` once, within
  /// `timeout`.
  void probe_advertised_address(const Address& peer, Duration timeout,
                                std::function<void(ProbeResult)> on_result);

  /// Stops listening, delivers the queued messages, and closes every connection by agreement. Calls
  /// `on_closed` once that is complete or after `timeout`. No other callback runs after close(), later
  /// messages are dropped, and after `on_closed` the Transport leaves no work in the io_context.
  void close(Duration timeout, std::function<void()> on_closed);

  /// Returns the memory of the messages that wait in all lanes.
  [[nodiscard]] std::size_t count_queued_bytes() const;

  [[nodiscard]] TransportCounters get_counters() const;

 private:
  std::unique_ptr<class Router> router_;
};

}  // namespace lifeline::detail
