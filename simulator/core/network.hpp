#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "core/event_queue.hpp"
#include "core/packet.hpp"
#include "core/queued_links.hpp"
#include "core/random.hpp"
#include "wire/resource_usage.hpp"

namespace lifeline::detail::simulator {

struct NetworkConditions {
  Duration minimum_delay = 50us;  ///< One way.
  Duration maximum_jitter = 50us;
  double bytes_per_second = 1.25e9;  ///< Of each endpoint's outgoing data lane.
  double loss_probability = 0;
  double duplication_probability = 0;
  double reordering_probability = 0;
  Duration maximum_reordering_delay = 20ms;  ///< Also of a duplicate.
  /// The CPU time of sending or receiving one message. An endpoint handles its messages one after another.
  Duration message_cpu_time{};
  Duration byte_cpu_time{};  ///< The same for each byte.
  double cpu_share = 1;      ///< The share of a core that an endpoint gets for its messages.
  /// The kernel resets the connections of an ended process that have unread data, and closes the others.
  double unread_data_probability = 0;
  std::optional<LinkCapacity> link_capacity;  ///< If present, each packet first passes QueuedLinks.
};

/// Receives what arrives at an endpoint.
class NetworkListener {
 public:
  virtual ~NetworkListener() = default;
  virtual void on_packet(const Packet& packet) = 0;
  /// A loss in which the peer has sent a FIN.
  virtual void on_connection_closed(EndpointIndex peer) { on_connection_lost(peer); }
  virtual void on_connection_lost(EndpointIndex peer) = 0;
  virtual void on_connection_refused(EndpointIndex peer) = 0;
};

/// How peers perceive an endpoint whose process has ended.
enum class CloseMode : std::uint8_t {
  reset,   ///< The host is up: it closes or resets open connections, and refuses new ones.
  silent,  ///< The host is down.
};

/// Stops the packets for which `matches` returns true.
struct PacketBlock {
  std::function<bool(const Packet&)> matches;
  /// The packets arrive when the block is removed, as after TCP retransmission. Otherwise they are lost.
  bool retains_packets = false;
  bool rejects_packets = false;  ///< A firewall answers each packet with a TCP reset.
};

class Network {
 public:
  using BlockId = std::uint64_t;
  using Interceptor = std::function<void(Packet&)>;

  /// A connection without traffic for this long is closed, and the next packet needs a new handshake.
  static constexpr Duration idle_connection_timeout = 10s;

  Network(EventQueue& events, Random& random);
  Network(const Network&) = delete;
  Network& operator=(const Network&) = delete;

  NetworkConditions& get_conditions() { return conditions_; }

  EndpointIndex add_endpoint();
  void bind_endpoint(EndpointIndex endpoint, NetworkListener& listener);
  void close_endpoint(EndpointIndex endpoint, CloseMode mode);
  [[nodiscard]] bool is_bound(EndpointIndex endpoint) const {
    return endpoints_[endpoint].listener != nullptr;
  }
  [[nodiscard]] const Address& get_address(EndpointIndex endpoint) const {
    return endpoints_[endpoint].address;
  }
  [[nodiscard]] bool has_endpoint(const Address& address) const {
    return endpoint_by_address_.contains(address);
  }
  [[nodiscard]] EndpointIndex get_endpoint(const Address& address) const;

  void send_packet(Packet packet);

  /// Closes the connection between two running processes, and tells both.
  void reset_connection(EndpointIndex first, EndpointIndex second);

  /// Limits both directions of the link of `endpoint` until `end_time`.
  void limit_link(EndpointIndex endpoint, double bytes_per_second, Time end_time);
  [[nodiscard]] Time get_limit_end_time(EndpointIndex endpoint) const {
    return endpoints_[endpoint].outbound_link.limit_end_time;
  }

  /// Returns the bytes that have passed the link of `endpoint`.
  [[nodiscard]] ResourceUsage get_link_usage(EndpointIndex endpoint) const;

  BlockId add_block(PacketBlock block);
  void remove_block(BlockId id);

  /// `interceptor` sees each packet when it is sent, and may change it.
  void add_interceptor(Interceptor interceptor) { interceptors_.push_back(std::move(interceptor)); }

  /// Closes the idle connections of `endpoint`, and returns the number of peers that remain connected.
  std::size_t count_connections(EndpointIndex endpoint);

  /// Delays the messages of `endpoint` by other work of its network thread, if messages take CPU time.
  void add_cpu_work(EndpointIndex endpoint, Duration cpu_time);

  /// Returns the CPU time that all endpoints have spent on messages, handshakes, plans and views.
  [[nodiscard]] Duration get_cpu_time() const { return cpu_time_; }
  [[nodiscard]] Duration get_cpu_time(EndpointIndex endpoint) const { return endpoints_[endpoint].cpu_time; }

 private:
  struct Connection {
    Time last_use_time{};
    std::array<Time, 2> last_arrival_times{};  ///< By lane.
    Time send_completion_time{};
    Time receive_completion_time{};
  };

  /// One direction of an endpoint's link.
  struct Link {
    double bytes_per_second = 0;
    Time limit_end_time{};
    Time free_time{};
    std::uint64_t byte_count = 0;  ///< Includes the bytes that are still queued.

    /// Returns when `packet`, which reaches the link at `time`, has passed it.
    Time pass_packet(const Packet& packet, Time time);
    [[nodiscard]] std::uint64_t count_passed_bytes(Time now) const;
  };

  struct Endpoint {
    Address address;
    NetworkListener* listener = nullptr;
    CloseMode close_mode = CloseMode::silent;
    Link outbound_link;
    Link inbound_link;
    Time data_lane_free_time{};
    Time cpu_free_time{};
    Duration cpu_time{};
    boost::unordered_flat_map<EndpointIndex, Connection> connections;
  };

  struct ActiveBlock {
    PacketBlock block;
    std::vector<Packet> retained_packets;
  };

  Duration draw_delay();
  /// Queues the work of `packet` on the CPU of `endpoint`, and updates the `completion_time` of its
  /// connection. A message shares the system call and the packet of an earlier one that is still queued.
  void charge_cpu(Endpoint& endpoint, const Packet& packet, Time& completion_time);
  void occupy_cpu(Endpoint& endpoint, Duration cpu_time);
  void propagate_packet(Packet packet);
  Time compute_arrival_time(Packet& packet);
  void schedule_arrival(Time time, Packet packet);
  void deliver_packet(Packet packet);
  ActiveBlock* find_block(const Packet& packet);
  /// Calls `notification` on the listener of `destination` after one delay, unless the link is blocked.
  void notify_listener(EndpointIndex source, EndpointIndex destination,
                       void (NetworkListener::*notification)(EndpointIndex));
  void reject_packet(const Packet& packet);

  EventQueue* events_;
  Random* random_;
  NetworkConditions conditions_;
  QueuedLinks queued_links_;
  Duration cpu_time_{};
  std::deque<Endpoint> endpoints_;
  boost::unordered_flat_map<Address, EndpointIndex> endpoint_by_address_;
  std::map<BlockId, ActiveBlock> blocks_;
  BlockId next_block_id_ = 0;
  std::vector<Interceptor> interceptors_;
  std::vector<Packet> packets_in_flight_;
  std::vector<std::size_t> free_packet_indices_;
};

}  // namespace lifeline::detail::simulator
