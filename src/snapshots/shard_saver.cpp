#include "snapshots/shard_saver.hpp"

namespace lifeline::detail {

ShardSaver::ShardSaver(MemberContext& context, Replication& replication, SnapshotStore* store)
    : context_(context), replication_(replication), store_(store) {
  replication.set_serving_handler([this](const Primary& primary) { capture_shard(primary); });
}

void ShardSaver::on_view() {
  const View& view = context_.get_view();
  const bool is_new = snapshot_ != view.recovery.started_snapshot;
  snapshot_ = view.recovery.started_snapshot;
  if (is_new || view.recovery.settled_snapshot == snapshot_) {
    uncaptured_shards_.clear();
    pending_shards_.clear();
    syncing_shard_count_ = 0;
    summary_ = {};
  }
  const auto can_capture = [&](ShardId id) {
    const ShardConfig& config = *view.find_shard(id);
    return config.get_primary() == context_.get_self() && config.term <= view.snapshot_origin.epoch;
  };
  std::erase_if(uncaptured_shards_, [&](ShardId id) { return !can_capture(id); });
  if (is_new && store_ != nullptr && view.recovery.settled_snapshot < snapshot_) {
    const auto ids = view.shards | std::views::transform(&ShardConfig::id);
    std::ranges::copy_if(ids, std::inserter(uncaptured_shards_, uncaptured_shards_.end()), can_capture);
  }
  for (const ShardId id : std::set(uncaptured_shards_)) {
    if (const Primary* primary = replication_.find_serving_primary(id)) {
      capture_shard(*primary);
    }
  }
}

void ShardSaver::capture_shard(const Primary& primary) {
  const ShardConfig& config = primary.get_config();
  if (uncaptured_shards_.erase(config.id) == 0) {
    return;
  }
  if (context_.get_view().epoch > context_.get_view().snapshot_origin.epoch) {
    context_.trace_branch("captured_after_snapshot_epoch");
  }
  const Replica& replica = primary.get_replica();
  pending_shards_.push_back({.shard = config.id,
                             .term = config.term,
                             .index = replica.get_last_index(),
                             .capture = replica.capture_state()});
}

void ShardSaver::poll() {
  while (!pending_shards_.empty() && write_shard(pending_shards_.front())) {
    pending_shards_.pop_front();
  }
}

/// Returns whether `pending` needs no further call.
bool ShardSaver::write_shard(PendingShard& pending) {
  if (!pending.is_begun) {
    Primary* primary = replication_.find_serving_primary(pending.shard);
    if (primary == nullptr || primary->get_config().term != pending.term) {
      context_.trace_branch("capture_abandoned");
      return true;
    }
    if (primary->get_replica().get_commit_index() < pending.index) {
      primary->release_entries();
      return false;
    }
    if (!context_.retry_unless_ready(pending.capture->is_ready())) {
      return false;
    }
    pending.is_begun = true;
    store_->begin_shard(context_.get_view().run_id, snapshot_, pending.shard);
  }
  while (!store_->is_congested()) {
    std::optional<Bytes> piece = pending.capture->read_piece();
    if (!piece) {
      store_->end_shard();
      ++syncing_shard_count_;
      return true;
    }
    store_->append_piece(std::move(*piece));
  }
  return false;
}

void ShardSaver::on_completion(const StoreCompletion& completion) {
  if (completion.snapshot != snapshot_ || syncing_shard_count_ == 0) {
    return;
  }
  --syncing_shard_count_;
  if (completion.error) {
    summary_.error = completion.error;
  } else {
    ++summary_.saved_shard_count;
  }
}

std::optional<SaveSummary> ShardSaver::summarize_if_done() const {
  const bool is_done = uncaptured_shards_.empty() && pending_shards_.empty() && syncing_shard_count_ == 0;
  return is_done ? std::optional(summary_) : std::nullopt;
}

}  // namespace lifeline::detail
