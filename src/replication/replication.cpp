#include "replication/replication.hpp"

#include "topology/copy_order.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t copy_window_piece_count = 16;

}  // namespace

Replication::HostedShard::HostedShard(Replication& layer, const ShardConfig& config)
    : primary(layer.context_, layer.messenger_, *layer.replicas_.at(config.id), config),
      channels(layer.context_, layer.messenger_, primary) {}

Replication::Replication(MemberContext& context, Messenger& messenger, FailureDetector& detector,
                         ReplicaStore& replicas, MachineFactory make_machine)
    : context_(context),
      messenger_(messenger),
      detector_(detector),
      replicas_(replicas),
      make_machine_(std::move(make_machine)),
      followers_(context, messenger, detector, replicas, make_machine_) {
  messenger.register_handler(this, &Replication::on_sync_reply);
  messenger.register_handler(this, &Replication::on_append_reply);
  messenger.register_handler(this, &Replication::on_copy_reply);
  messenger.register_handler(this, &Replication::on_channel_data);
  messenger.register_handler(this, &Replication::on_channel_reply);
}

void Replication::on_view() {
  const View& view = context_.get_view();
  std::erase_if(hosted_shards_, [&](const auto& entry) {
    const ShardConfig* config = view.find_shard(entry.first);
    return config == nullptr || config->term != entry.second.primary.get_config().term;
  });
  followers_.on_view();
  primaries_by_kind_ = {};
  pending_shards_.clear();
  const std::set<NodeId> priority_copy_nodes = find_priority_copy_nodes(view);
  for (const ShardConfig& config : view.shards) {
    if (config.get_primary() != context_.get_self()) {
      continue;
    }
    HostedShard& shard = hosted_shards_.try_emplace(config.id, *this, config).first->second;
    if (shard.primary.get_config().version != config.version) {
      shard.primary.apply_config(config);
    }
    if (config.is_pending) {
      pending_shards_.push_back(config.id);
    }
    shard.staying_replica_count = count_staying_replicas(view, config);
    shard.primary.set_throttled(
        config.kind != ShardKind::tasks &&
        std::ranges::any_of(config.replicas, [&](NodeId id) { return priority_copy_nodes.contains(id); }));
    primaries_by_kind_.at(to_number(config.kind)).push_back(&shard.primary);
  }
}

void Replication::process_commits() {
  sealed_shards_.clear();
  for (auto& [id, shard] : hosted_shards_) {
    shard.channels.fork_channels();
    shard.channels.deliver_early_data();
    shard.primary.update_commit_index();
    if (shard.primary.get_replica().get_split_state().is_sealed && shard.primary.is_serving()) {
      continue_split(shard.primary);
    }
  }
}

void Replication::continue_split(Primary& primary) {
  const std::uint32_t depth = primary.get_replica().get_split_state().range.depth;
  if (primary.get_config().range.depth > depth) {
    primary.append_entry({.kind = LogEntry::Kind::narrowing}, Urgency::immediate);
    context_.wake_at(context_.get_time());
  } else if (primary.is_fully_committed()) {
    sealed_shards_.push_back({.shard = primary.get_config().id, .depth = depth});
  }
}

void Replication::poll() {
  followers_.poll();
  // The sets with the fewest staying members get most of the bandwidth.
  std::size_t fewest_staying_count = SIZE_MAX;
  std::size_t copy_count = 0;
  for (const auto& [id, shard] : hosted_shards_) {
    if (!shard.primary.get_config().learners.empty() && shard.primary.is_copying()) {
      fewest_staying_count = std::min(fewest_staying_count, shard.staying_replica_count);
    }
    copy_count += shard.primary.get_config().learners.empty() ? 0 : 1;
  }
  // The copies share one window, because log entries queue behind their pieces.
  const std::size_t piece_count =
      std::max<std::size_t>(1, copy_window_piece_count / std::max<std::size_t>(1, copy_count));
  for (auto& [id, shard] : hosted_shards_) {
    shard.primary.poll(shard.staying_replica_count <= fewest_staying_count ? piece_count : 1, copy_budget_);
    shard.channels.poll();
  }
}

std::vector<Promotion> Replication::get_promotions() const {
  std::vector<Promotion> promotions;
  for (const auto& [id, shard] : hosted_shards_) {
    shard.primary.add_promotions(promotions);
  }
  return promotions;
}

Primary* Replication::find_serving_primary(ShardId shard) {
  const auto entry = hosted_shards_.find(shard);
  return entry != hosted_shards_.end() && entry->second.primary.is_serving() ? &entry->second.primary
                                                                             : nullptr;
}

Primary* Replication::find_primary(ShardTerm target) {
  const auto entry = hosted_shards_.find(target.shard);
  if (entry == hosted_shards_.end() || entry->second.primary.get_config().term != target.term) {
    messenger_.count_rejection();
    return nullptr;
  }
  return &entry->second.primary;
}

void Replication::on_sync_reply(const Sender& sender, SyncReply reply) {
  if (Primary* primary = find_primary(reply.target)) {
    primary->on_sync_reply(sender.id, std::move(reply));
    if (on_serving_ && primary->is_serving()) {
      on_serving_(*primary);
    }
  }
}

void Replication::on_append_reply(const Sender& sender, const AppendReply& reply) {
  if (Primary* primary = find_primary(reply.target)) {
    primary->on_append_reply(sender.id, reply);
    detector_.record_round_trip(sender.id);
  }
}

void Replication::on_copy_reply(const Sender& sender, const CopyReply& reply) {
  if (Primary* primary = find_primary(reply.target)) {
    primary->on_copy_reply(sender.id, reply);
  }
}

void Replication::on_channel_data(const Sender& sender, ChannelData data) {
  if (const auto entry = hosted_shards_.find(data.target); entry != hosted_shards_.end()) {
    entry->second.channels.on_data(sender.id, std::move(data));
  } else {
    messenger_.reject_outdated(sender);
  }
}

void Replication::on_channel_reply(const Sender& /*sender*/, const ChannelReply& reply) {
  if (const auto entry = hosted_shards_.find(reply.source); entry != hosted_shards_.end()) {
    entry->second.channels.on_reply(reply);
  }
}

}  // namespace lifeline::detail
