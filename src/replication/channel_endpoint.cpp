#include "replication/channel_endpoint.hpp"

#include <algorithm>
#include <set>

#include "lifeline/detail/codec.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t max_early_message_count = 256;
constexpr std::uint64_t window_item_count = 64;

/// Every task shard may flush to every object shard. The other channels have few peers.
bool is_all_to_all(const ShardConfig& target) {
  return target.kind == ShardKind::objects;
}

template <typename Message>
void send_on_channel(Messenger& messenger, const ShardConfig& target, NodeId recipient,
                     const Message& message) {
  if (is_all_to_all(target)) {
    messenger.send_indirectly(recipient, message);
  } else {
    messenger.send(recipient, message);
  }
}

}  // namespace

bool ChannelEndpoint::accepts_data() const {
  return primary_.is_serving() && !primary_.get_replica().get_split_state().is_sealed;
}

void ChannelEndpoint::on_data(NodeId sender, ChannelData data) {
  if (!accepts_data()) {
    if (early_data_.size() < max_early_message_count) {
      early_data_.emplace_back(sender, std::move(data));
    }
    return;
  }
  // R16: the count of this channel may be erased, so a late copy of its first payload would look new.
  if (context_.get_view().is_shard_deleted(data.source)) {
    context_.trace_branch("payload_of_deleted_shard_refused");
    return;
  }
  // R87: an object shard passes some payloads on, and so also the back pressure of their homes.
  const bool has_backlog =
      primary_.get_config().kind == ShardKind::objects &&
      std::ranges::any_of(primary_.get_replica().get_channels().outboxes,
                          [](const auto& entry) { return entry.second.size() >= window_item_count; });
  if (has_backlog || primary_.is_congested()) {
    return;  // The sender's next probe finds the gap.
  }
  std::uint64_t sequence = primary_.get_replica().get_channels().get_received_count(data.source);
  if (data.position.previous < sequence && !data.payloads.empty()) {
    context_.trace_branch("duplicate_payload_ignored");
  }
  const StreamReceipt receipt =
      receive_items(data.position, data.payloads, sequence, [&](SplicedBytes payload) {
        primary_.append_entry({.kind = LogEntry::Kind::delivery,
                               .peer = data.source,
                               .sequence = ++sequence,
                               .bytes = std::move(payload)},
                              Urgency::deferred);
      });
  const ChannelReply reply{.source = data.source, .target = data.target, .receipt = receipt};
  primary_.call_after_commit(
      [this, sender, reply] { send_on_channel(messenger_, primary_.get_config(), sender, reply); });
}

void ChannelEndpoint::deliver_early_data() {
  if (!early_data_.empty() && accepts_data()) {
    for (auto& [sender, data] : std::exchange(early_data_, {})) {
      on_data(sender, std::move(data));
    }
  }
}

void ChannelEndpoint::on_reply(const ChannelReply& reply) {
  const auto route = routes_.find(reply.target);
  if (route == routes_.end()) {
    return;
  }
  fork_channels();
  SendWindow& window = route->second.window;
  const std::uint64_t previous = window.get_acknowledged();
  window.record_receipt(context_, reply.receipt);
  if (window.get_acknowledged() > previous) {
    primary_.append_entry({.kind = LogEntry::Kind::acknowledgement,
                           .peer = reply.target,
                           .sequence = window.get_acknowledged()},
                          Urgency::lazy);
    if (!primary_.get_replica().get_channels().outboxes.contains(reply.target)) {
      routes_.erase(route);
    }
  }
}

// R49: a parent acknowledges a payload that its child lacks only in a view that has the child.
void ChannelEndpoint::fork_channels() {
  const View& view = context_.get_view();
  if (primary_.get_config().kind != ShardKind::tasks || !primary_.is_serving() ||
      checked_shard_id_ == view.next_shard_id) {
    return;
  }
  checked_shard_id_ = view.next_shard_id;
  ChannelFork fork{.next_forked_shard = view.next_shard_id};
  const Replica& replica = primary_.get_replica();
  for (auto shard = std::ranges::lower_bound(view.shards, replica.get_split_state().next_forked_shard, {},
                                             &ShardConfig::id);
       shard != view.shards.end(); ++shard) {
    if (shard->parent != ShardId::none) {
      fork.parents_and_children.emplace_back(shard->parent, shard->id);
      if (replica.get_channels().outboxes.contains(shard->parent)) {
        context_.trace_branch("outbox_forked");
      }
    }
  }
  if (!fork.parents_and_children.empty()) {
    primary_.append_entry({.kind = LogEntry::Kind::fork, .bytes = SharedBytes(encode(fork))},
                          Urgency::immediate);
  }
}

void ChannelEndpoint::poll() {
  if (!accepts_data()) {
    return;
  }
  close_channels();
  for (const auto& [target, outbox] : primary_.get_replica().get_channels().outboxes) {
    const ShardConfig& config = context_.get_view().get_shard(target);
    if (config.get_primary() != NodeId::none) {
      poll_outbox(config, outbox);
    }
  }
}

void ChannelEndpoint::close_channels() {
  const View& view = context_.get_view();
  const std::size_t deleted_shard_count = to_number(view.next_shard_id) - view.shards.size();
  if (deleted_shard_count == deleted_shard_count_) {
    return;
  }
  deleted_shard_count_ = deleted_shard_count;
  const ChannelState& channels = primary_.get_replica().get_channels();
  std::set<ShardId> deleted_peers;
  for (const auto* counts : {&channels.sent_counts, &channels.received_counts}) {
    std::ranges::copy_if(std::views::keys(*counts), std::inserter(deleted_peers, deleted_peers.end()),
                         [&](ShardId peer) { return view.is_shard_deleted(peer); });
  }
  for (const ShardId peer : deleted_peers) {
    context_.trace_branch(channels.outboxes.contains(peer) ? "outbox_closed" : "channel_closed");
    primary_.append_entry({.kind = LogEntry::Kind::closure, .peer = peer}, Urgency::lazy);
    routes_.erase(peer);
  }
}

void ChannelEndpoint::poll_outbox(const ShardConfig& target, const std::deque<OutboxItem>& outbox) {
  Route& route = routes_[target.id];
  if (route.target_term != target.term) {
    route = {.target_term = target.term, .window = SendWindow(outbox.front().sequence - 1)};
  }
  SendWindow& window = route.window;
  const LogIndex commit_index = primary_.get_replica().get_commit_index();
  const std::size_t end = std::min<std::size_t>(outbox.size(), window_item_count);
  for (std::size_t index = window.get_sent() - window.get_acknowledged();
       index < end && outbox[index].log_index <= commit_index;) {
    std::vector<SplicedBytes> payloads;
    for (std::size_t byte_count = 0;
         index < end && outbox[index].log_index <= commit_index && byte_count < piece_bytes; ++index) {
      std::optional<SplicedBytes> payload = poll_payload(target, route, outbox[index]);
      if (!payload) {
        break;
      }
      byte_count += payloads.emplace_back(std::move(*payload)).size();
    }
    if (payloads.empty()) {
      break;
    }
    send_payloads(target, window, std::move(payloads));
  }
  const NodeId hop = is_all_to_all(target)
                         ? messenger_.choose_first_hop(target.get_primary(), ChannelData::type)
                         : target.get_primary();
  if (window.is_commit_probe_due(context_, messenger_.get_flow_control(), hop)) {
    send_payloads(target, window, {});
  }
}

/// A delivery must be contiguous. The transport makes it so, and the executor does for a target on this node.
std::optional<SplicedBytes> ChannelEndpoint::poll_payload(const ShardConfig& target, Route& route,
                                                          const OutboxItem& item) {
  if (item.payload.splices.empty() || target.get_primary() != context_.get_self()) {
    return item.payload;
  }
  if (!route.pending_join || route.joined_sequence != item.sequence) {
    context_.trace_branch("local_payload_joined");
    route.pending_join = start_join(context_.get_environment().get_executor(), item.payload);
    route.joined_sequence = item.sequence;
  }
  std::optional<SharedBytes> payload = route.pending_join();
  if (payload) {
    route.pending_join = {};
  }
  return payload;
}

void ChannelEndpoint::send_payloads(const ShardConfig& target, SendWindow& window,
                                    std::vector<SplicedBytes> payloads) {
  const StreamPosition position = window.record_send(context_, payloads.size());
  send_on_channel(messenger_, target, target.get_primary(),
                  ChannelData{.source = primary_.get_config().id,
                              .target = target.id,
                              .position = position,
                              .payloads = std::move(payloads)});
}

}  // namespace lifeline::detail
