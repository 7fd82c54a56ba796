#include "balancer/shard_deleter.hpp"

namespace lifeline::detail {
namespace {

/// Every member handles each wave and each deleting view, so deletions are batched.
constexpr int waves_per_lease = 8;

}  // namespace

void ShardDeleter::on_view(const TreePosition& position) {
  wave_.on_view(position);
  std::erase_if(unreferenced_shards_,
                [this](ShardId id) { return context_.get_view().is_shard_deleted(id); });
  needs_wave_ = true;
}

void ShardDeleter::poll() {
  if (needs_wave_ && coordinator_.is_active() && !wave_.is_running() && context_.is_due(next_wave_time_)) {
    needs_wave_ = std::ranges::any_of(context_.get_view().shards, [this](const ShardConfig& shard) {
      return shard.is_retiring() && !coordinator_.has_deletion_request(shard.id);
    });
    if (needs_wave_) {
      next_wave_time_ = context_.schedule_after(context_.get_settings().lease / waves_per_lease);
      wave_.start_wave({.unreferenced_shards = unreferenced_shards_});
    }
  }
  wave_.poll();
}

std::optional<ShardDeleter::Summary> ShardDeleter::summarize_node(const Query& query) const {
  std::vector<Primary*> primaries = replication_.get_primaries(ShardKind::tasks);
  std::ranges::copy(replication_.get_primaries(ShardKind::keys), std::back_inserter(primaries));
  if (!std::ranges::all_of(primaries, &Primary::is_serving)) {
    return std::nullopt;  // A backup may have a transfer that its new primary has not adopted yet.
  }
  Summary summary{.shard_count = primaries.size()};
  std::vector<ShardId> targets = tasks_.list_pending_targets();
  for (const Primary* primary : primaries) {
    std::ranges::copy(std::views::keys(primary->get_replica().get_channels().outboxes),
                      std::back_inserter(targets));
    const ShardId id = primary->get_config().id;
    if (query.unreferenced_shards.contains(id) && tasks_.is_shard_empty(*primary)) {
      summary.empty_shards[id] = get_task_machine(*primary).get_summary().totals;
    }
  }
  for (const ShardId id : targets) {
    if (const ShardConfig* target = context_.get_view().find_shard(id);
        target != nullptr && target->is_retiring()) {
      context_.trace_branch("retiring_shard_referenced");
      summary.referenced_shards.insert(id);
    }
  }
  return summary;
}

ShardDeleter::Summary ShardDeleter::combine_summaries(std::vector<Summary> summaries) {
  Summary total;
  for (Summary& summary : summaries) {
    total.shard_count += summary.shard_count;
    total.referenced_shards.merge(summary.referenced_shards);
    total.empty_shards.merge(summary.empty_shards);
  }
  return total;
}

void ShardDeleter::on_wave_complete(const Query& /*query*/, const Summary& summary) {
  const View& view = context_.get_view();
  for (const auto& [id, totals] : summary.empty_shards) {
    coordinator_.request_deletion(id, totals);
  }
  if (summary.shard_count != view.count_shards_with_tasks()) {
    needs_wave_ = false;  // A shard is unavailable until another view, and its outboxes are unknown.
    return;
  }
  for (const ShardConfig& shard : view.shards) {
    if (shard.is_retiring() && !summary.referenced_shards.contains(shard.id) &&
        unreferenced_shards_.insert(shard.id).second) {
      next_wave_time_ = {};  // Only a wave that would repeat this one's question needs a delay.
    }
  }
  context_.wake_at(context_.get_time());
}

}  // namespace lifeline::detail
