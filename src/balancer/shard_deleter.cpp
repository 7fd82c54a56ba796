#include "balancer/shard_deleter.hpp"

namespace lifeline::detail {
namespace {

/// Every member handles each wave and each deleting view, so deletions are batched.
constexpr int waves_per_lease = 8;

}  // namespace

void ShardDeleter::on_view(const TreePosition& position) {
  wave_.on_view(position, 0);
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
      start_view_ = context_.get_view_pointer();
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
  Summary summary;
  std::vector<ShardId> targets = tasks_.list_pending_targets();
  for (const Primary* primary : primaries) {
    std::ranges::copy(std::views::keys(primary->get_replica().get_channels().outboxes),
                      std::back_inserter(targets));
    const ShardId id = primary->get_config().id;
    summary.visited_shards.insert(id);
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
    total.visited_shards.merge(summary.visited_shards);
    total.referenced_shards.merge(summary.referenced_shards);
    total.empty_shards.merge(summary.empty_shards);
  }
  return total;
}

void ShardDeleter::on_wave_complete(const Query& /*query*/, const Summary& summary) {
  const View& view = context_.get_view();
  const ViewPointer start_view = std::exchange(start_view_, nullptr);
  context_.wake_at(context_.get_time());
  for (const auto& [id, totals] : summary.empty_shards) {
    if (!view.is_shard_deleted(id)) {
      coordinator_.request_deletion(id, totals);
    }
  }
  // A later shard has known from its start which of these shards are retiring.
  if (std::ranges::any_of(start_view->shards, [&](const ShardConfig& shard) {
        return shard.kind != ShardKind::objects && !summary.visited_shards.contains(shard.id) &&
               !view.is_shard_deleted(shard.id);
      })) {
    // The shard's outboxes are unknown. It has moved past the wave, or is unavailable until another view.
    context_.trace_branch("deletion_wave_missed_shard");
    needs_wave_ = view.epoch > start_view->epoch;
    next_wave_time_ = needs_wave_ ? Time{} : next_wave_time_;
    return;
  }
  for (const ShardConfig& shard : start_view->shards) {
    if (shard.is_retiring() && !view.is_shard_deleted(shard.id) &&
        !summary.referenced_shards.contains(shard.id) && unreferenced_shards_.insert(shard.id).second) {
      next_wave_time_ = {};  // Only a wave that would repeat this one's question needs a delay.
    }
  }
}

}  // namespace lifeline::detail
