#include "node/pool_splitter.hpp"

#include <algorithm>
#include <map>

#include "topology/copy_order.hpp"

namespace lifeline::detail {
namespace {

/// With fewer, one shard more or less changes the load of a member by over a quarter.
constexpr std::size_t shards_per_member = 4;

/// The resulting size stays below that of the largest shard whose silent replica is replaced (R282).
constexpr std::size_t max_split_threshold_factor = 8;

/// Every task shard may flush to every object shard, so a small and quiet one is better left whole. A split
/// also stalls the batches of all members, so it must gain more in a large job (journal/slow-shards.md).
bool is_worth_splitting(const ShardConfig& shard, const JobSettings& settings, std::size_t member_count) {
  const std::uint64_t threshold =
      settings.min_split_bytes *
      std::clamp<std::size_t>(member_count / std::max(settings.max_direct_reporter_count, 1U), 1,
                              max_split_threshold_factor);
  return shard.kind != ShardKind::objects || shard.memory_bytes >= threshold ||
         shard.request_bytes_per_second >= threshold;
}

/// Such a partition is split by its next primary. The founder of a growing job would otherwise serve
/// thousands of partitions, each with its own batches and copies, and have no time left to hand them over.
bool awaits_new_primary(const ShardConfig& shard) {
  return shard.kind == ShardKind::keys && shard.owner != NodeId::none && shard.owner != shard.get_primary();
}

}  // namespace

void PoolSplitter::on_view() {
  const View& view = context_.get_view();
  const JobSettings& settings = context_.get_settings();
  due_shards_.clear();
  if (view.recovery.suspension || view.has_unloaded_shard()) {
    return;
  }
  std::map<ShardKind, std::size_t> root_counts;
  for (const ShardConfig& shard : view.shards) {
    // The object shards after the roots serve chosen homes.
    const bool is_root =
        shard.kind != ShardKind::tasks && shard.parent == ShardId::none &&
        (shard.kind != ShardKind::objects || root_counts[shard.kind] < settings.object_shard_count);
    root_counts[shard.kind] += is_root ? 1 : 0;
    if ((is_root || shard.parent != ShardId::none) && shard.get_primary() == context_.get_self()) {
      due_shards_.push_back(shard.id);
    }
  }
  const auto staying_count =
      static_cast<std::size_t>(std::ranges::count(view.members, false, &Member::is_leaving));
  std::erase_if(due_shards_, [&](ShardId id) {
    const ShardConfig& shard = view.get_shard(id);
    // R59: a leaver would have to hand over the child too.
    return has_leaving_replica(view, shard) || awaits_new_primary(shard) ||
           root_counts[shard.kind] << shard.range.depth >= shards_per_member * staying_count ||
           shard.range.depth == HashRange::max_depth || !is_worth_splitting(shard, settings, staying_count);
  });
}

void PoolSplitter::poll() {
  std::erase_if(due_shards_, [this](ShardId id) {
    Primary* primary = replication_.find_serving_primary(id);
    // R53: the child would need a copy of its own.
    if (primary == nullptr || primary->is_congested() || primary->is_throttled() ||
        !primary->get_replica().get_machine().can_split()) {
      return false;
    }
    context_.trace_branch("shard_sealed");
    primary->append_entry({.kind = LogEntry::Kind::seal}, Urgency::immediate);
    return true;
  });
}

}  // namespace lifeline::detail
