#include "core/queued_links.hpp"

namespace lifeline::detail::simulator {
namespace {

constexpr std::size_t max_segment_size = 60'000;
/// The minimum congestion window of BBR, to which the connections of a saturated link fall.
constexpr std::size_t window_segment_count = 4;
/// One for TCP and one for TLS 1.3.
constexpr int handshake_round_trip_count = 2;
constexpr Duration min_retransmission_timeout = 200ms;

}  // namespace

void QueuedLinks::send_packet(Packet packet, bool is_connected) {
  Stream& stream = streams_[{packet.source, packet.destination}];
  stream.source = packet.source;
  stream.destination = packet.destination;
  if (!is_connected && stream.unacknowledged_count == 0) {
    stream.handshake_round_trip_count = handshake_round_trip_count;
  }
  std::deque<Packet>& lane = stream.lanes.at(to_number(packet.lane));
  lane.push_back(std::move(packet));
  // The messages of one poll share a segment.
  if (lane.size() == 1) {
    events_->schedule_after(0s, [this, &stream] { send_segments(stream); });
  }
}

void QueuedLinks::send_segments(Stream& stream) {
  const bool is_handshaking = stream.handshake_round_trip_count > 0;
  while (stream.unacknowledged_count < (is_handshaking ? 1 : window_segment_count) &&
         !(stream.lanes[0].empty() && stream.lanes[1].empty())) {
    ++stream.unacknowledged_count;
    Segment& segment = stream.segments.emplace_back(is_handshaking ? Segment() : take_segment(stream));
    transmit_segment(stream.source, stream.destination,
                     {segment.size, [this, &stream, &segment] { on_segment(stream, segment); }},
                     min_retransmission_timeout);
  }
}

QueuedLinks::Segment QueuedLinks::take_segment(Stream& stream) {
  Segment segment;
  for (const Lane lane : {Lane::control, Lane::data}) {
    std::deque<Packet>& packets = stream.lanes.at(to_number(lane));
    std::size_t& sent_size = stream.sent_sizes.at(to_number(lane));
    while (!packets.empty() && segment.size < max_segment_size) {
      const std::size_t size =
          std::min(packets.front().message.size() - sent_size, max_segment_size - segment.size);
      segment.size += size;
      sent_size += size;
      if (sent_size == packets.front().message.size()) {
        sent_size = 0;
        segment.completed_packets.push_back(std::move(packets.front()));
        packets.pop_front();
      }
    }
  }
  return segment;
}

void QueuedLinks::on_segment(Stream& stream, Segment& segment) {
  segment.has_arrived = true;
  for (; !stream.segments.empty() && stream.segments.front().has_arrived; stream.segments.pop_front()) {
    for (Packet& packet : stream.segments.front().completed_packets) {
      on_arrival_(std::move(packet));
    }
  }
  const auto on_acknowledgement = [this, &stream] {
    --stream.unacknowledged_count;
    stream.handshake_round_trip_count = std::max(stream.handshake_round_trip_count - 1, 0);
    send_segments(stream);
  };
  // NOLINTNEXTLINE(readability-suspicious-call-argument): it takes the opposite direction.
  transmit_segment(stream.destination, stream.source, {0, on_acknowledgement}, min_retransmission_timeout);
}

void QueuedLinks::transmit_segment(EndpointIndex source, EndpointIndex destination, const QueueEntry& entry,
                                   Duration retransmission_timeout) {
  const auto retransmit = [=, this] {
    events_->schedule_after(retransmission_timeout, [=, this] {
      transmit_segment(source, destination, entry, 2 * retransmission_timeout);
    });
  };
  const auto forward = [=, this] {
    if (!push_entry(inbound_queues_[destination], entry)) {
      retransmit();
    }
  };
  if (!push_entry(outbound_queues_[source], {entry.size, forward})) {
    retransmit();
  }
}

bool QueuedLinks::push_entry(Queue& queue, const QueueEntry& entry) {
  if (queue.size() >=
      capacity_->value_or(LinkCapacity{.max_queued_segment_count = SIZE_MAX}).max_queued_segment_count) {
    return false;
  }
  queue.push_back(entry);
  if (queue.size() == 1) {
    serve_queue(queue);
  }
  return true;
}

void QueuedLinks::serve_queue(Queue& queue) {
  const LinkCapacity capacity = capacity_->value_or(LinkCapacity());
  const double seconds = (static_cast<double>(queue.front().size) / capacity.bytes_per_second) +
                         (1 / capacity.segments_per_second);
  events_->schedule_after(from_seconds(seconds), [this, &queue] {
    queue.front().on_passed();
    queue.pop_front();
    if (!queue.empty()) {
      serve_queue(queue);
    }
  });
}

}  // namespace lifeline::detail::simulator
