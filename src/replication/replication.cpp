#include "replication/replication.hpp"

#include "topology/copy_order.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t copy_window_piece_count = 16;

/// Each running copy keeps a piece in transit, so this bounds the bytes that the copies of a node queue.
constexpr std::size_t max_first_piece_bytes = 8 * piece_bytes;
/// The copy of a shard up to this size never waits for another.
constexpr std::size_t max_immediate_copy_bytes = piece_bytes / 16;

/// A byte of a request costs its home several times as much CPU time as a byte of a copy.
constexpr std::size_t copied_bytes_per_request_byte = 8;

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
    shard.shares_node_with_priority_copy =
        std::ranges::any_of(config.replicas, [&](NodeId id) { return priority_copy_nodes.contains(id); });
    primaries_by_kind_.at(to_number(config.kind)).push_back(&shard.primary);
  }
  update_throttles();
}

// R52: a copy that has not started retains no log. So the copies start a few at a time, in order of the
// staying replicas and copies that precede them, and the first ones end early.
void Replication::admit_copies() {
  std::vector<std::pair<std::size_t, HostedShard*>> copies;
  for (HostedShard& shard : std::views::values(hosted_shards_)) {
    shard.max_copy_count = 0;
    const std::size_t holder_count = shard.staying_replica_count + shard.primary.get_config().learners.size();
    for (std::size_t count = shard.primary.count_unfinished_copies(); count > 0; --count) {
      copies.emplace_back(holder_count - count, &shard);
    }
  }
  std::ranges::stable_sort(copies, {}, [](const auto& copy) { return copy.first; });
  std::uint64_t first_piece_bytes = 0;
  for (HostedShard* shard : std::views::values(copies)) {
    const std::uint64_t byte_count = shard->primary.get_replica().get_state_bytes();
    if (first_piece_bytes < max_first_piece_bytes || byte_count <= max_immediate_copy_bytes) {
      first_piece_bytes += std::min<std::uint64_t>(byte_count, piece_bytes);
      ++shard->max_copy_count;
    } else {
      context_.trace_branch("copy_awaits_earlier_copies");
    }
  }
}

// R53: keys yield to the copies of shards with one staying replica by a rule of their own, in KeyService.
void Replication::update_throttles() {
  const std::size_t replica_count = context_.get_settings().replica_count;
  const std::size_t min_staying_count = std::min<std::size_t>(2, replica_count);
  const bool sends_urgent_copy =
      std::ranges::any_of(std::views::values(hosted_shards_), [&](const HostedShard& shard) {
        return (shard.staying_replica_count < min_staying_count ||
                shard.primary.get_config().replicas.size() < replica_count) &&
               shard.primary.is_copying();
      });
  for (HostedShard& shard : std::views::values(hosted_shards_)) {
    const ShardKind kind = shard.primary.get_config().kind;
    const bool is_throttled = (kind != ShardKind::tasks && shard.shares_node_with_priority_copy) ||
                              (kind == ShardKind::objects && sends_urgent_copy);
    shard.primary.set_throttled(is_throttled ? get_primaries(kind).size() : 0);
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
      copy_window_piece_count / std::clamp<std::size_t>(copy_count, 1, max_first_piece_bytes / piece_bytes);
  if (copy_count > 0) {
    admit_copies();
  }
  for (auto& [id, shard] : hosted_shards_) {
    shard.primary.poll(shard.staying_replica_count <= fewest_staying_count ? piece_count : 1, copy_budget_,
                       shard.max_copy_count);
    shard.channels.poll();
  }
  if (copy_count > 0) {
    update_throttles();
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
  Primary* primary = find_primary(reply.target);
  if (primary == nullptr) {
    return;
  }
  // R53: requests keep a share of the copies' rate, so a large copy does not stop the job.
  const std::size_t byte_count = primary->on_copy_reply(sender.id, reply);
  for (HostedShard& shard : std::views::values(hosted_shards_)) {
    if (!shard.shares_node_with_priority_copy) {
      shard.primary.add_throttle_credit(byte_count / copied_bytes_per_request_byte);
    }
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
