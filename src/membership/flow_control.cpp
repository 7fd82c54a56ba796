#include "membership/flow_control.hpp"

#include <fmt/format.h>

#include <functional>

#include "wire/invariant.hpp"
#include "wire/message_names.hpp"

namespace lifeline::detail {
namespace {

/// The cost of a burst beyond its bytes. It limits the number of small packets in transit.
constexpr std::size_t packet_cost = 8 << 10U;
constexpr std::size_t burst_bytes = 128 << 10U;
constexpr std::size_t max_late_link_cost = std::size_t{256} << 10U;

/// The bytes of a burst of this size cost several times as much as its packet.
constexpr std::size_t full_packet_bytes = 48 << 10U;
/// Beyond this size, a queue drops further messages, as that of the transport does.
constexpr std::size_t max_queue_bytes = std::size_t{256} << 20U;

/// The small bundles for one peer are this many of its round trips apart, so that a peer to which all relays
/// send gets fewer packets as it gets slower.
constexpr int round_trips_per_bundle = 3;
constexpr Duration max_bundle_interval = std::chrono::milliseconds(100);

/// A peer is slow once its queue has exceeded this, plus four usual round trips, for `min_slow_duration`,
/// which one stall does not cause. Each change of a route can reorder messages, so it then stays slow for a
/// while.
constexpr Duration min_slow_delay = std::chrono::milliseconds(15);
constexpr Duration min_slow_duration = std::chrono::milliseconds(100);
constexpr Duration slow_hold_time = std::chrono::seconds(2);

/// For this long after a full packet, a receiver measures the delay of its thread.
constexpr Duration delay_measurement_time = std::chrono::milliseconds(250);

/// An acknowledgement waits this long for a message that can carry it. A large job has so many packets that
/// it also waits for a receipt, which follows a commit.
Duration get_acknowledgement_delay(const MemberContext& context) {
  return std::chrono::milliseconds(context.uses_group_commit() ? 10 : 2);
}

/// The same for a lazy one. It precedes the first probe of a stream, and the packet without data that TCP
/// sends after 40 ms.
Duration get_lazy_acknowledgement_delay(const MemberContext& context) {
  return std::min<Duration>(std::chrono::milliseconds(30),
                            context.get_settings().get_retry_interval() * 3 / 4);
}

enum class TrafficClass : std::uint8_t {
  membership,  ///< Never waits, since views and probes resolve what the others wait for.
  call,        ///< Bulk if it is large.
  stream,      ///< Always bulk, since its sender probes only when nothing is in transit.
  all_to_all,  ///< A stream that every pair of members has. It yields to the other, *direct*, traffic.
};

TrafficClass get_traffic_class(MessageType type) {
  switch (type) {
    case MessageType::relay_bundle:
    case MessageType::key_data:
    case MessageType::key_receipt:
      return TrafficClass::all_to_all;
    case MessageType::append:
    case MessageType::copy_piece:
    case MessageType::channel_data:
    case MessageType::speculative_transfer:
    case MessageType::value_pieces:
    case MessageType::storage_request:
    case MessageType::storage_reply:
      return TrafficClass::stream;
    default:
      return type < MessageType::sync_request ? TrafficClass::membership : TrafficClass::call;
  }
}

bool is_all_to_all(MessageType type) {
  return get_traffic_class(type) == TrafficClass::all_to_all;
}

/// Whether the two messages have the same epoch and body, and share their large values.
bool is_repetition(const OutgoingMessage& first, const OutgoingMessage& second) {
  const auto get_address = [](const Splice& splice) { return splice.bytes.get_view().data(); };
  const std::size_t header_size = encode(first.header).size();
  return first.header.type == second.header.type && first.header.epoch == second.header.epoch &&
         std::ranges::equal(first.splices, second.splices, {}, get_address, get_address) &&
         BytesView(first.bytes).substr(header_size) == BytesView(second.bytes).substr(header_size);
}

std::uint32_t to_header_time(Time time) {
  return static_cast<std::uint32_t>(std::chrono::duration_cast<std::chrono::microseconds>(time).count());
}

std::uint32_t to_header_microseconds(Duration duration) {
  return static_cast<std::uint32_t>(std::min<std::int64_t>(
      std::chrono::duration_cast<std::chrono::microseconds>(duration).count(), UINT32_MAX));
}

std::pair<NodeId, Address> make_link_id(NodeId node, const Address& address) {
  return {node, node == NodeId::none ? address : Address()};
}

}  // namespace

void transmit_message(Environment& environment, const Address& address, OutgoingMessage message) {
  if (message.splices.empty()) {
    environment.send(address, std::move(message.bytes), message.lane);
  } else {
    environment.send_spliced(address, std::move(message.bytes), message.splices, message.lane);
  }
}

const FlowControl::Link* FlowControl::find_link(NodeId node, const Address& address) const {
  const auto entry = links_.find(make_link_id(node, address));
  return entry == links_.end() ? nullptr : &entry->second;
}

FlowControl::Link& FlowControl::get_link(NodeId node, const Address& address) {
  const auto [entry, is_new] = links_.try_emplace(make_link_id(node, address));
  if (is_new) {
    entry->second.node = node;
    entry->second.address = address;
  }
  return entry->second;
}

template <typename Predicate>
void FlowControl::erase_links(Predicate predicate) {
  for (auto* list : {&all_to_all_links_, &direct_links_}) {
    std::erase_if(*list, [&](const Link* link) { return predicate(*link); });
  }
  for (auto* queue : {&all_to_all_turns_, &direct_turns_, &acknowledgements_}) {
    std::erase_if(*queue, [&](const auto& entry) { return predicate(*entry.second); });
  }
  std::erase_if(links_, [&](const auto& entry) {
    const Link& link = entry.second;
    if (!predicate(link)) {
      return false;
    }
    queued_bytes_ -= link.queued_bytes;
    total_cost_ -= link.cost;
    late_cost_ -= link.is_late ? link.cost : 0;
    return true;
  });
}

template <typename Message>
OutgoingMessage FlowControl::make_message(const Link& link) const {
  return encode_message(context_.make_header(Message::type, link.node), Message{});
}

void FlowControl::on_view() {
  const View& view = context_.get_view();
  erase_links([&](const Link& link) {
    return link.node != NodeId::none && link.node <= view.last_node_id &&
           view.find_member(link.node) == nullptr;
  });
}

bool FlowControl::has_capacity(NodeId node, const Address& address) const {
  const Link* link = find_link(node, address);
  return link == nullptr || link->queued_bytes < burst_bytes;
}

bool FlowControl::is_in_transit(Time time, NodeId node, const Address& address) const {
  const Link* link = find_link(node, address);
  if (link == nullptr) {
    return false;
  }
  // Only a member answers the probes that end the transit of a lost burst.
  const bool may_be_lost = link->is_late && node == NodeId::none;
  return (!link->bursts.empty() && link->bursts.front().queue_time <= time && !may_be_lost) ||
         (!link->queue.empty() && link->queue.front().queue_time <= time);
}

bool FlowControl::is_silent(NodeId node) const {
  const Link* link = find_link(node, {});
  return link != nullptr && !link->bursts.empty() &&
         context_.get_time() - link->bursts.front().send_time >= context_.get_settings().lease / 4;
}

bool FlowControl::is_slow(NodeId node) const {
  const Link* link = find_link(node, {});
  return link != nullptr && context_.get_time() < link->slow_end_time;
}

/// Whether `message` waits for the window. A small call blocks a task or a wave, so it waits only to keep the
/// order of its type. Clients send no acknowledgements.
bool FlowControl::is_bulk(const Link* link, const OutgoingMessage& message) const {
  const MessageHeader& header = message.header;
  const TrafficClass traffic_class = get_traffic_class(header.type);
  if (traffic_class == TrafficClass::call) {
    return header.recipient != NodeId::none &&
           (message.get_size() >= packet_cost ||
            (link != nullptr && link->message_counts.contains(header.type)));
  }
  // A receipt needs no acknowledgement, since the sender of the keys probes for it.
  return traffic_class != TrafficClass::membership && header.type != MessageType::key_receipt;
}

std::uint64_t FlowControl::send_message(const Address& address, OutgoingMessage message) {
  const MessageHeader& header = message.header;
  const Link* known_link = find_link(header.recipient, address);
  const bool needs_window = is_bulk(known_link, message);
  if (!needs_window && known_link == nullptr) {
    ++write_count_;
    count_and_transmit(address, std::move(message));
    return 0;
  }
  Link& link = get_link(header.recipient, address);
  const bool was_congested = is_congested();
  std::uint64_t sequence = 0;
  const bool can_wait = link.ready_list != nullptr || (context_.uses_group_commit() && may_send(link));
  if (needs_window || (can_wait && is_all_to_all(header.type))) {
    link.address = address;
    sequence = queue_message(link, std::move(message), needs_window);
  } else {
    send_with_acknowledgement(link, address, std::move(message));
  }
  schedule_link(link);
  grant_turns();
  if (!was_congested) {
    send_bursts();
  }
  return sequence;
}

std::uint64_t FlowControl::queue_message(Link& link, OutgoingMessage message, bool needs_window) {
  MessageHeader& header = message.header;
  const bool is_large_call = !message.splices.empty() && get_traffic_class(header.type) == TrafficClass::call;
  if (link.queued_bytes >= max_queue_bytes ||
      (is_large_call &&
       std::ranges::any_of(link.large_calls, std::bind_front(is_repetition, std::cref(message))))) {
    context_.trace_branch("bulk_message_dropped");
    return link.last_sequence;
  }
  const std::uint64_t sequence = header.flow_sequence = needs_window ? ++link.last_sequence : 0;
  if (is_large_call) {
    link.large_calls.push_back(message);
  }
  link.direct_count += is_all_to_all(header.type) ? 0 : 1;
  ++link.message_counts[header.type];
  link.queued_bytes += message.get_size();
  queued_bytes_ += message.get_size();
  link.queue.push_back({.message = std::move(message), .queue_time = context_.get_time()});
  check_time_ = std::min(check_time_, context_.get_time() + get_check_interval());
  context_.wake_at(check_time_);
  return sequence;
}

void FlowControl::count_and_transmit(const Address& address, OutgoingMessage message) {
  Traffic& traffic = traffic_[message.header.type];
  ++traffic.message_count;
  traffic.byte_count += message.get_size();
  transmit_message(context_.get_environment(), address, std::move(message));
}

std::string FlowControl::describe_traffic() const {
  std::string text;
  for (const auto& [type, traffic] : traffic_) {
    text += fmt::format("{}{} {} {}", text.empty() ? "" : "; ", get_message_name(type), traffic.message_count,
                        traffic.byte_count);
  }
  return fmt::format("{}{}writes {} 0", text, text.empty() ? "" : "; ", write_count_);
}

bool FlowControl::may_send(const Link& link) const {
  if (link.direct_count > 0) {
    return !link.is_late || link.cost < max_late_link_cost || link.node == NodeId::none;
  }
  return !link.is_late && (!link.is_hot_spot || link.bursts.empty());
}

bool FlowControl::needs_turn(const Link& link) const {
  return context_.uses_group_commit() && !link.has_turn && link.write_time != context_.get_time() &&
         link.queued_bytes < full_packet_bytes;
}

void FlowControl::schedule_link(Link& link) {
  const bool is_waiting = !link.queue.empty() && may_send(link);
  const bool is_direct = link.direct_count > 0;
  // A link that has waited for the window keeps its position.
  const bool is_ready = is_waiting && (link.ready_list != nullptr || !needs_turn(link));
  TurnQueue& turn_queue = is_direct ? direct_turns_ : all_to_all_turns_;
  set_turn_queue(link, is_waiting && !is_ready ? &turn_queue : nullptr);
  std::deque<Link*>* list = is_direct ? &direct_links_ : &all_to_all_links_;
  list = is_ready ? list : nullptr;
  if (link.ready_list == list) {
    return;
  }
  if (link.ready_list != nullptr) {
    std::erase(*link.ready_list, &link);
  }
  if (list != nullptr) {
    list->push_back(&link);
  }
  link.ready_list = list;
}

void FlowControl::set_turn_queue(Link& link, TurnQueue* queue) {
  if (link.turn_queue == queue) {
    return;
  }
  if (link.turn_queue != nullptr) {
    link.turn_queue->erase(link.turn_entry);
  }
  link.turn_queue = queue;
  if (queue != nullptr) {
    const Duration interval =
        queue == &all_to_all_turns_ && link.message_counts.contains(MessageType::relay_bundle)
            ? std::min(round_trips_per_bundle * link.last_round_trip, max_bundle_interval)
            : Duration{};
    link.turn_entry = queue->emplace(std::max(context_.get_time(), link.burst_time + interval), &link);
  }
}

/// A node has few direct peers, whose commits all other traffic waits for. They get one turn in three.
void FlowControl::grant_turns() {
  while (true) {
    const bool is_all_to_all_due =
        !all_to_all_turns_.empty() && context_.is_due(all_to_all_turns_.begin()->first);
    if ((!is_all_to_all_due && direct_turns_.empty()) || !context_.is_due(budget_.get_next_time())) {
      return;
    }
    const bool is_direct_turn = !is_all_to_all_due || (!direct_turns_.empty() && ++turn_count_ % 3 == 0);
    Link& link = *(is_direct_turn ? direct_turns_ : all_to_all_turns_).begin()->second;
    budget_.count_packet(context_.get_time());
    link.has_turn = true;
    schedule_link(link);
  }
}

/// Keys cause log entries, so those and copies get seven bursts in eight once they fill one, and otherwise
/// one in three.
FlowControl::Link& FlowControl::take_next_link() {
  const bool has_backlog = !direct_links_.empty() && direct_links_.front()->queued_bytes >= burst_bytes;
  ++burst_count_;
  const bool is_direct =
      has_backlog ? burst_count_ % 8 != 0 : !direct_links_.empty() && burst_count_ % 3 == 0;
  std::deque<Link*>& list = is_direct || all_to_all_links_.empty() ? direct_links_ : all_to_all_links_;
  Link& link = *list.front();
  list.pop_front();
  link.ready_list = nullptr;
  return link;
}

void FlowControl::send_bursts() {
  while (is_congested() && total_cost_ - late_cost_ < window_.get_size()) {
    Link& link = take_next_link();
    send_burst(link);
    schedule_link(link);
  }
}

void FlowControl::send_burst(Link& link) {
  const std::size_t max_byte_count =
      link.is_hot_spot && link.direct_count == 0 ? full_packet_bytes : burst_bytes;
  std::size_t byte_count = 0;
  for (; !link.queue.empty() && byte_count < max_byte_count; link.queue.pop_front()) {
    QueuedMessage& queued = link.queue.front();
    const MessageType type = queued.message.header.type;
    byte_count += queued.message.get_size();
    link.direct_count -= is_all_to_all(type) ? 0 : 1;
    if (--link.message_counts.at(type) == 0) {
      link.message_counts.erase(type);
    }
    if (queued.message.header.flow_sequence != 0) {
      send_bulk_message(link, std::move(queued));
    } else {
      send_with_acknowledgement(link, link.address, std::move(queued.message));
    }
  }
  link.queued_bytes -= byte_count;
  queued_bytes_ -= byte_count;
  link.has_turn = false;
  link.burst_time = context_.get_time();
}

void FlowControl::send_bulk_message(Link& link, QueuedMessage queued) {
  const Time now = context_.get_time();
  MessageHeader& header = queued.message.header;
  // A message that filled the window alone would leave the link idle during its acknowledgement.
  std::size_t cost = std::min(queued.message.get_size(), window_.get_size() / 2);
  // Lazy acknowledgements hold at most half of the window, so no message waits for their timer.
  header.allows_lazy_acknowledgement = context_.uses_group_commit() && !link.is_hot_spot &&
                                       total_cost_ - late_cost_ + cost < window_.get_size() / 2;
  if (link.bursts.empty() || link.bursts.back().send_time != now || link.bursts.back().cost >= burst_bytes) {
    link.bursts.push_back({.queue_time = queued.queue_time,
                           .send_time = now,
                           .thread_delay = delay_meter_.get_total_delay(now)});
    cost += header.allows_lazy_acknowledgement ? 0 : packet_cost;
  }
  Burst& burst = link.bursts.back();
  burst.last_sequence = header.flow_sequence;
  burst.cost += cost;
  burst.is_lazy &= header.allows_lazy_acknowledgement;
  link.cost += cost;
  total_cost_ += cost;
  late_cost_ += link.is_late ? cost : 0;
  send_with_acknowledgement(link, link.address, std::move(queued.message));
}

void FlowControl::send_with_acknowledgement(Link& link, const Address& address, OutgoingMessage message) {
  const Time now = context_.get_time();
  // A large message would delay the acknowledgement, and the transport finds its duplicates by their bytes.
  if (message.splices.empty() && link.received_sequence > 0) {
    message.header.flow_acknowledgement = link.received_sequence;
    message.header.flow_hold_us = to_header_microseconds(now - link.receive_time);
    message.header.flow_read_delay_us = to_header_microseconds(link.read_delay);
    message.header.flow_read_time_us = to_header_time(link.receive_time);
    link.acknowledgement_time = never;
  }
  write_count_ += std::exchange(link.write_time, now) != now ? 1 : 0;
  std::ranges::copy(encode(message.header), message.bytes.begin());
  count_and_transmit(address, std::move(message));
}

bool FlowControl::on_header(const Address& source, const MessageHeader& header, std::size_t body_size) {
  if (header.flow_sequence == 0 && header.flow_acknowledgement == 0) {
    return false;
  }
  Link& link = get_link(header.sender, source);
  if (header.flow_sequence > 0) {
    record_arrival(link, header, body_size);
  }
  return record_acknowledgement(link, header);
}

void FlowControl::record_arrival(Link& link, const MessageHeader& header, std::size_t body_size) {
  const Time now = context_.get_time();
  if (header.flow_sequence > link.received_sequence) {
    link.received_sequence = header.flow_sequence;
    link.receive_time = now;
    link.read_delay = delay_meter_.get_current_delay(now);
  }
  if (body_size >= full_packet_bytes) {
    large_message_time_ = now;
  }
  const Time time = now + (header.allows_lazy_acknowledgement ? get_lazy_acknowledgement_delay(context_)
                                                              : get_acknowledgement_delay(context_));
  if (time < link.acknowledgement_time) {
    link.acknowledgement_time = time;
    acknowledgements_.emplace(time, &link);
  }
}

void FlowControl::record_receipt(const Address& address, std::uint64_t sequence) {
  record_acknowledgement(get_link(NodeId::none, address), {.flow_acknowledgement = sequence});
}

void FlowControl::close_link(const Address& address) {
  erase_links([&](const Link& link) { return link.node == NodeId::none && link.address == address; });
}

bool FlowControl::record_acknowledgement(Link& link, const MessageHeader& header) {
  const std::uint64_t sequence = header.flow_acknowledgement;
  if (link.bursts.empty() || link.bursts.front().last_sequence > sequence) {
    return false;
  }
  set_late(link, false);
  while (!link.large_calls.empty() && link.large_calls.front().header.flow_sequence <= sequence) {
    link.large_calls.pop_front();
  }
  Burst last_burst;
  std::size_t cost = 0;
  for (; !link.bursts.empty() && link.bursts.front().last_sequence <= sequence; link.bursts.pop_front()) {
    last_burst = link.bursts.front();
    cost += link.bursts.front().cost;
  }
  check_invariant(cost <= link.cost && link.cost <= total_cost_, "the costs are the sums of their bursts");
  add_sample(link, last_burst, cost, header);
  link.cost -= cost;
  total_cost_ -= cost;
  link.probe_time = never;
  set_late(link, is_overdue(link));
  schedule_link(link);
  return true;
}

/// The result lies between 0 and the excess of `round_trip`, so each short round trip corrects the offset of
/// the clocks. A process without a node id reports no time.
Duration FlowControl::measure_forward_delay(Link& link, const Burst& burst, Duration round_trip,
                                            const MessageHeader& header) {
  const Duration max_delay = round_trip - std::min(round_trip, link.min_round_trip);
  if (link.node == NodeId::none) {
    return max_delay;
  }
  const std::uint32_t difference_us = header.flow_read_time_us - to_header_time(burst.send_time);
  const Duration delay = std::clamp<Duration>(
      std::chrono::microseconds(static_cast<std::int32_t>(difference_us - link.clock_offset_us)), {},
      max_delay);
  link.clock_offset_us = difference_us - to_header_microseconds(delay);
  return delay;
}

void FlowControl::update_slowness(Link& link, const Burst& burst, Duration round_trip) const {
  const Time now = context_.get_time();
  const bool is_slow_sample =
      round_trip - link.min_round_trip > min_slow_delay + (4 * budget_.get_round_trip());
  link.slow_start_time = is_slow_sample ? std::min(link.slow_start_time, now) : never;
  if (is_slow_sample && burst.send_time - link.slow_start_time >= min_slow_duration) {
    link.slow_end_time = now + slow_hold_time;
  }
}

void FlowControl::add_sample(Link& link, const Burst& burst, std::size_t cost, const MessageHeader& header) {
  const Time now = context_.get_time();
  const Time end_time = std::max(now - std::chrono::microseconds(header.flow_hold_us), burst.send_time);
  const CongestionWindow::Sample sample{
      .round_trip = end_time - burst.send_time,
      .thread_delay = delay_meter_.get_total_delay(now) - burst.thread_delay +
                      std::chrono::microseconds(header.flow_read_delay_us),
      .forward_delay = measure_forward_delay(link, burst, end_time - burst.send_time, header),
      .min_round_trip = link.min_round_trip,
      .acknowledged_cost = cost,
      .total_cost = total_cost_,
      .is_window_limited = is_congested() || (context_.uses_group_commit() &&
                                              total_cost_ - late_cost_ >= window_.get_size() / 2)};
  // The limit keeps one peer that resumes from a pause from dominating the mean.
  delivery_time_ +=
      std::min(end_time - burst.queue_time - delivery_time_, delivery_time_ + window_.get_timeout()) / 16;
  link.is_hot_spot = window_.is_hot_spot(sample);
  link.last_round_trip = sample.round_trip;
  link.min_round_trip = std::min(link.min_round_trip, sample.round_trip);
  update_slowness(link, burst, sample.round_trip);
  window_.add_sample(sample);
  budget_.add_sample(sample.round_trip, link.min_round_trip);
}

bool FlowControl::is_overdue(const Link& link) const {
  if (link.bursts.empty()) {
    return false;
  }
  const Time now = context_.get_time();
  const Burst& burst = link.bursts.front();
  return now - burst.send_time - (delay_meter_.get_total_delay(now) - burst.thread_delay) >=
         window_.get_timeout() + (burst.is_lazy ? get_lazy_acknowledgement_delay(context_) : Duration{});
}

Duration FlowControl::get_check_interval() const {
  return std::min(window_.get_timeout(), context_.get_settings().get_retry_interval()) / 2;
}

void FlowControl::set_late(Link& link, bool is_late) {
  late_cost_ -= link.is_late ? link.cost : 0;
  link.is_late = is_late;
  late_cost_ += link.is_late ? link.cost : 0;
}

void FlowControl::poll() {
  if (total_cost_ == 0 && queued_bytes_ == 0) {
    check_time_ = never;
    probed_nodes_.clear();
  } else if (context_.is_due(check_time_)) {
    check_timeouts();
  }
  const bool was_congested = is_congested();
  grant_turns();
  send_bursts();
  send_acknowledgements();
  if (was_congested && !is_congested()) {
    context_.wake_at(context_.get_time());  // For the producers that wait for has_capacity().
  }
  delay_meter_.poll(context_, total_cost_ - late_cost_ >= full_packet_bytes ||
                                  context_.get_time() < large_message_time_ + delay_measurement_time);
}

void FlowControl::send_acknowledgements() {
  for (; !acknowledgements_.empty(); acknowledgements_.erase(acknowledgements_.begin())) {
    const auto [time, link] = *acknowledgements_.begin();
    if (link->acknowledgement_time != time) {
      continue;
    }
    if (!context_.is_due(time)) {
      return;
    }
    // The packet leaves in any case, so a burst that waits for its turn can be in it.
    link->has_turn = link->has_turn || link->turn_queue != nullptr;
    schedule_link(*link);
    send_bursts();
    if (link->acknowledgement_time == time) {
      send_with_acknowledgement(*link, link->address, make_message<FlowAcknowledgement>(*link));
    }
  }
}

void FlowControl::check_timeouts() {
  check_time_ = context_.schedule_after(get_check_interval());
  probed_nodes_.clear();
  for (auto& [id, link] : links_) {
    set_late(link, link.is_late || is_overdue(link));
    if (link.is_late && link.node != NodeId::none) {
      probe_link(link);
    }
    schedule_link(link);
  }
}

void FlowControl::probe_link(Link& link) {
  const Time now = context_.get_time();
  const JobSettings& settings = context_.get_settings();
  const Time start_time = link.bursts.front().send_time;
  const Time previous_time = link.probe_time == never ? start_time : link.probe_time;
  // All members may be probing the same overloaded peer, so the interval doubles up to a limit that grows
  // with their number.
  const Duration max_interval = settings.get_retry_interval() *
                                std::clamp<Duration::rep>(std::ssize(context_.get_view().members) / 8, 1, 8);
  if (now - previous_time >= std::clamp(std::max(previous_time - start_time, 2 * link.last_round_trip),
                                        settings.get_retry_interval(), max_interval)) {
    context_.trace_branch("link_probed");
    link.probe_time = now;
    OutgoingMessage probe = make_message<FlowProbe>(link);
    probe.header.flow_sequence = link.bursts.back().last_sequence;
    send_with_acknowledgement(link, link.address, std::move(probe));
  }
  if (link.probe_time != never) {
    probed_nodes_.push_back(link.node);
  }
}

}  // namespace lifeline::detail
