#include "membership/flow_control.hpp"

#include <fmt/format.h>

#include "wire/invariant.hpp"
#include "wire/message_names.hpp"

namespace lifeline::detail {
namespace {

/// The cost of a burst beyond its bytes. It limits the number of small packets in transit.
constexpr std::size_t packet_cost = 8 << 10U;
constexpr std::size_t burst_bytes = 128 << 10U;
constexpr std::size_t max_late_link_cost = std::size_t{256} << 10U;

/// An acknowledgement waits this long for a message that can carry it. A large job has so many packets that
/// it also waits for a receipt, which follows a commit.
Duration get_acknowledgement_delay(const MemberContext& context) {
  return std::chrono::milliseconds(context.uses_group_commit() ? 10 : 2);
}

bool is_object_message(MessageType type) {
  return type == MessageType::object_request || type == MessageType::object_reply;
}

bool is_always_bulk(MessageType type) {
  return type == MessageType::append || type == MessageType::copy_piece ||
         type == MessageType::channel_data || type == MessageType::speculative_transfer ||
         type == MessageType::key_data || type == MessageType::value_pieces ||
         type == MessageType::storage_request || type == MessageType::storage_reply ||
         type == MessageType::page_reply || type == MessageType::relay_bundle;
}

/// Whether messages of `type` join a burst that is already waiting, instead of taking a packet of their own.
bool is_deferrable(MessageType type) {
  return type == MessageType::key_receipt;
}

bool is_key_message(MessageType type) {
  return type == MessageType::key_data || type == MessageType::key_receipt ||
         type == MessageType::relay_bundle;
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
  for (auto* list : {&key_links_, &replication_links_}) {
    std::erase_if(*list, [&](const Link* link) { return predicate(*link); });
  }
  std::erase_if(acknowledgements_, [&](const auto& entry) { return predicate(*entry.second); });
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

/// Whether `message` waits for the window. A small request or reply of objects blocks a task, so it waits
/// only to keep their order. Clients send no acknowledgements.
bool FlowControl::is_bulk(const Address& address, const OutgoingMessage& message) const {
  const MessageHeader& header = message.header;
  if (!is_object_message(header.type) || header.recipient == NodeId::none) {
    return is_always_bulk(header.type);
  }
  const Link* link = find_link(header.recipient, address);
  return message.get_size() >= packet_cost || (link != nullptr && link->object_message_count > 0);
}

std::uint64_t FlowControl::send_message(const Address& address, OutgoingMessage message) {
  MessageHeader& header = message.header;
  const bool needs_window = is_bulk(address, message);
  if (!needs_window && find_link(header.recipient, address) == nullptr) {
    count_and_transmit(address, std::move(message));
    return 0;
  }
  Link& link = get_link(header.recipient, address);
  if (!needs_window && (link.ready_list == nullptr || !is_deferrable(header.type))) {
    send_with_acknowledgement(link, address, std::move(message));
    return 0;
  }
  const std::uint64_t sequence = header.flow_sequence = needs_window ? ++link.last_sequence : 0;
  link.address = address;
  link.replication_count += is_key_message(header.type) ? 0 : 1;
  link.object_message_count += is_object_message(header.type) ? 1 : 0;
  link.queued_bytes += message.get_size();
  queued_bytes_ += message.get_size();
  link.queue.push_back({.message = std::move(message), .queue_time = context_.get_time()});
  const bool was_congested = is_congested();
  schedule_link(link);
  if (!was_congested) {
    send_bursts();
  }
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
  return text;
}

bool FlowControl::may_send(const Link& link) const {
  if (link.replication_count > 0) {
    return !link.is_late || link.cost < max_late_link_cost || link.node == NodeId::none;
  }
  return !link.is_late && (link.pacing_interval == Duration{} ||
                           (link.bursts.empty() && context_.get_time() >= link.pacing_end_time));
}

void FlowControl::schedule_link(Link& link) {
  std::deque<Link*>* list = link.replication_count > 0 ? &replication_links_ : &key_links_;
  list = link.queue.empty() || !may_send(link) ? nullptr : list;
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

/// Keys cause log entries, so those and copies get seven turns in eight once they fill a burst, and otherwise
/// one in three.
FlowControl::Link& FlowControl::take_next_link() {
  const bool has_backlog =
      !replication_links_.empty() && replication_links_.front()->queued_bytes >= burst_bytes;
  ++turn_count_;
  const bool is_replication_turn =
      has_backlog ? turn_count_ % 8 != 0 : !replication_links_.empty() && turn_count_ % 3 == 0;
  std::deque<Link*>& list = is_replication_turn || key_links_.empty() ? replication_links_ : key_links_;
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
  std::size_t byte_count = 0;
  for (; !link.queue.empty() && byte_count < burst_bytes; link.queue.pop_front()) {
    QueuedMessage& queued = link.queue.front();
    byte_count += queued.message.get_size();
    link.replication_count -= is_key_message(queued.message.header.type) ? 0 : 1;
    link.object_message_count -= is_object_message(queued.message.header.type) ? 1 : 0;
    if (queued.message.header.flow_sequence != 0) {
      send_bulk_message(link, std::move(queued));
    } else {
      send_with_acknowledgement(link, link.address, std::move(queued.message));
    }
  }
  link.queued_bytes -= byte_count;
  queued_bytes_ -= byte_count;
}

void FlowControl::send_bulk_message(Link& link, QueuedMessage queued) {
  const Time now = context_.get_time();
  // A message that filled the window alone would leave the link idle during its acknowledgement.
  std::size_t cost = std::min(queued.message.get_size(), window_.get_size() / 2);
  if (link.bursts.empty() || link.bursts.back().send_time != now || link.bursts.back().cost >= burst_bytes) {
    link.bursts.push_back({.queue_time = queued.queue_time, .send_time = now});
    cost += packet_cost;
  }
  link.bursts.back().last_sequence = queued.message.header.flow_sequence;
  link.bursts.back().cost += cost;
  link.cost += cost;
  total_cost_ += cost;
  late_cost_ += link.is_late ? cost : 0;
  send_with_acknowledgement(link, link.address, std::move(queued.message));
}

void FlowControl::send_with_acknowledgement(Link& link, const Address& address, OutgoingMessage message) {
  // A large message would delay the acknowledgement, and the transport finds its duplicates by their bytes.
  if (message.splices.empty()) {
    message.header.flow_acknowledgement = link.received_sequence;
    link.acknowledgement_time = never;
  }
  std::ranges::copy(encode(message.header), message.bytes.begin());
  count_and_transmit(address, std::move(message));
}

bool FlowControl::on_header(const Address& source, const MessageHeader& header) {
  if (header.flow_sequence == 0 && header.flow_acknowledgement == 0) {
    return false;
  }
  Link& link = get_link(header.sender, source);
  if (header.flow_sequence > 0) {
    link.received_sequence = std::max(link.received_sequence, header.flow_sequence);
    if (link.acknowledgement_time == never) {
      link.acknowledgement_time = context_.get_time() + get_acknowledgement_delay(context_);
      acknowledgements_.emplace_back(link.acknowledgement_time, &link);
    }
  }
  return record_acknowledgement(link, header.flow_acknowledgement);
}

void FlowControl::record_receipt(const Address& address, std::uint64_t sequence) {
  record_acknowledgement(get_link(NodeId::none, address), sequence);
}

void FlowControl::close_link(const Address& address) {
  erase_links([&](const Link& link) { return link.node == NodeId::none && link.address == address; });
}

bool FlowControl::record_acknowledgement(Link& link, std::uint64_t sequence) {
  if (link.bursts.empty() || link.bursts.front().last_sequence > sequence) {
    return false;
  }
  set_late(link, false);
  Burst last_burst;
  std::size_t cost = 0;
  for (; !link.bursts.empty() && link.bursts.front().last_sequence <= sequence; link.bursts.pop_front()) {
    last_burst = link.bursts.front();
    cost += link.bursts.front().cost;
  }
  check_invariant(cost <= link.cost && link.cost <= total_cost_, "the costs are the sums of their bursts");
  add_sample(link, last_burst, cost);
  link.cost -= cost;
  total_cost_ -= cost;
  link.probe_time = never;
  set_late(link, is_overdue(link));
  schedule_link(link);
  return true;
}

void FlowControl::add_sample(Link& link, const Burst& burst, std::size_t cost) {
  const Time now = context_.get_time();
  const CongestionWindow::Sample sample{.round_trip = now - burst.send_time,
                                        .min_round_trip = link.min_round_trip,
                                        .acknowledged_cost = cost,
                                        .total_cost = total_cost_,
                                        .is_window_limited = is_congested()};
  // The limit keeps one peer that resumes from a pause from dominating the mean.
  delivery_time_ +=
      std::min(now - burst.queue_time - delivery_time_, delivery_time_ + window_.get_timeout()) / 16;
  // Only a burst that was sent after the interval's latest change shows its effect. The bursts that one stall
  // of the peer has delayed would otherwise each double it, up to a limit that grows with the members. A
  // small job has a low limit, and the rule is unmeasured on its slow links
  // (journal/record-home-overload.md).
  if (!context_.uses_group_commit() || link.pacing_interval == Duration{} ||
      burst.send_time >= link.pacing_end_time - link.pacing_interval) {
    link.pacing_interval =
        window_.adapt_pacing_interval(link.pacing_interval, sample, context_.get_view().members.size());
    link.pacing_end_time = now + link.pacing_interval;
  }
  link.min_round_trip = std::min(link.min_round_trip, sample.round_trip);
  window_.add_sample(sample);
}

bool FlowControl::is_overdue(const Link& link) const {
  return !link.bursts.empty() && context_.get_time() - link.bursts.front().send_time >= window_.get_timeout();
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
  send_bursts();
  if (was_congested && !is_congested()) {
    context_.wake_at(context_.get_time());  // For the producers that wait for has_capacity().
  }
  send_acknowledgements();
}

void FlowControl::send_acknowledgements() {
  for (; !acknowledgements_.empty(); acknowledgements_.pop_front()) {
    const auto [time, link] = acknowledgements_.front();
    if (link->acknowledgement_time != time) {
      continue;
    }
    if (!context_.is_due(time)) {
      return;
    }
    send_with_acknowledgement(*link, link->address, make_message<FlowAcknowledgement>(*link));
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
  if (now - previous_time >=
      (2 * link.pacing_interval) +
          std::clamp(previous_time - start_time, settings.get_retry_interval(), max_interval)) {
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
