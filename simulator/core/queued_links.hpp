#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "core/event_queue.hpp"
#include "core/packet.hpp"

namespace lifeline::detail::simulator {

/// Of each direction of each endpoint's link. A segment occupies it for the sum of both times.
struct LinkCapacity {
  double bytes_per_second = 1.25e9;
  double segments_per_second = 1e6;
  std::size_t max_queued_segment_count = 1000;

  friend bool operator==(const LinkCapacity&, const LinkCapacity&) = default;
};

/// TCP connections over links with one finite FIFO queue in each direction. The messages that wait at a
/// sender share segments, and the control lane goes first. Handshakes and acknowledgements are segments too.
/// A full queue drops a segment, which is then retransmitted with exponential backoff.
class QueuedLinks {
 public:
  /// `capacity` must outlive this object. While it is empty, the queues drain at once.
  QueuedLinks(EventQueue& events, const std::optional<LinkCapacity>& capacity,
              std::function<void(Packet)> on_arrival)
      : events_(&events), capacity_(&capacity), on_arrival_(std::move(on_arrival)) {}

  /// Calls `on_arrival` once `packet` has passed the links of both endpoints.
  void send_packet(Packet packet, bool is_connected);

 private:
  struct Segment {
    std::size_t size = 0;
    std::vector<Packet> completed_packets;
    bool has_arrived = false;
  };

  /// One direction of a connection.
  struct Stream {
    EndpointIndex source = 0;
    EndpointIndex destination = 0;
    std::array<std::deque<Packet>, 2> lanes;
    std::array<std::size_t, 2> sent_sizes{};  ///< Of the first packet of each lane.
    std::deque<Segment> segments;             ///< Sent, and not yet delivered in order.
    std::size_t unacknowledged_count = 0;
    int handshake_round_trip_count = 0;  ///< That remain.
  };

  struct QueueEntry {
    std::size_t size = 0;
    EventQueue::Callback on_passed;
  };
  using Queue = std::deque<QueueEntry>;

  void send_segments(Stream& stream);
  static Segment take_segment(Stream& stream);
  void on_segment(Stream& stream, Segment& segment);
  void transmit_segment(EndpointIndex source, EndpointIndex destination, const QueueEntry& entry,
                        Duration retransmission_timeout);
  /// Returns false if `queue` is full.
  bool push_entry(Queue& queue, const QueueEntry& entry);
  void serve_queue(Queue& queue);

  EventQueue* events_;
  const std::optional<LinkCapacity>* capacity_;
  std::function<void(Packet)> on_arrival_;
  std::map<std::pair<EndpointIndex, EndpointIndex>, Stream> streams_;
  std::map<EndpointIndex, Queue> outbound_queues_;
  std::map<EndpointIndex, Queue> inbound_queues_;
};

}  // namespace lifeline::detail::simulator
