#include "snapshots/shard_saver.hpp"

#include "lifeline/detail/codec.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

const CaptureRecord& get_capture_record(const Primary& primary) {
  return primary.get_replica().get_held_capture()->record;
}

}  // namespace

ShardSaver::ShardSaver(MemberContext& context, Replication& replication, SnapshotStore* store)
    : context_(context), replication_(replication), store_(store) {
  replication.set_serving_handler([this](Primary& primary) { append_capture(primary); });
}

void ShardSaver::on_view() {
  const View& view = context_.get_view();
  const SnapshotId snapshot = view.recovery.has_running_snapshot() ? view.recovery.started_snapshot : 0;
  if (snapshot != snapshot_) {
    snapshot_ = snapshot;
    write_.reset();
    syncing_shards_.clear();
  }
  if (write_ && view.get_shard(write_->shard).get_primary() != context_.get_self()) {
    context_.trace_branch("shard_write_abandoned");
    write_.reset();
  }
  primaries_.clear();
  for (const ShardKind kind : all_shard_kinds) {
    for (Primary* primary : replication_.get_primaries(kind)) {
      if (snapshot_ != 0 && primary->get_config().id < view.snapshot_origin.next_shard_id) {
        primaries_.push_back(primary);
        append_capture(*primary);
      }
    }
  }
}

// A log without the capture has no entry of a primary that knew the snapshot, whatever terms it spans.
void ShardSaver::append_capture(Primary& primary) {
  const SnapshotOrigin& origin = context_.get_view().snapshot_origin;
  if (!primary.is_serving() || get_capture_record(primary).snapshot >= snapshot_ ||
      primary.get_config().id >= origin.next_shard_id) {
    return;
  }
  if (context_.get_view().epoch > origin.epoch) {
    context_.trace_branch(primary.get_config().term > origin.epoch ? "captured_in_later_term"
                                                                   : "captured_after_snapshot_epoch");
  }
  primary.append_entry({.kind = LogEntry::Kind::capture, .sequence = snapshot_}, Urgency::immediate);
}

bool ShardSaver::is_saved(const Primary& primary) const {
  const CaptureRecord& record = get_capture_record(primary);
  return record.snapshot == snapshot_ && !record.receipt.empty();
}

std::optional<std::string> ShardSaver::poll() {
  bool has_waiting_shard = false;
  for (auto primary = primaries_.begin(); primary != primaries_.end() && !write_; ++primary) {
    if (!is_saved(**primary) && !syncing_shards_.contains((*primary)->get_config().id)) {
      if (store_ == nullptr) {
        return unshared_directory_error;
      }
      has_waiting_shard |= !begin_write(**primary);
    }
  }
  if (write_) {
    continue_write(*write_);
  } else if (needs_sync_ && !has_waiting_shard) {
    needs_sync_ = false;
    store_->sync_shards();
  }
  return std::nullopt;
}

/// Returns false while the capture is not committed, or not yet readable.
bool ShardSaver::begin_write(const Primary& primary) {
  const std::shared_ptr<const HeldCapture> held = primary.get_replica().get_held_capture();
  if (!primary.is_serving() || primary.get_replica().get_commit_index() < held->record.index) {
    return false;
  }
  check_invariant(held->record.snapshot == snapshot_ && held->state,
                  "every replica holds the capture until it is stored");
  if (!context_.retry_unless_ready(held->state->is_ready())) {
    return false;
  }
  const ShardId shard = primary.get_config().id;
  write_ = {.shard = shard, .capture = held->state->clone()};
  needs_sync_ = true;
  store_->begin_shard({.run_id = context_.get_view().run_id, .snapshot = snapshot_, .shard = shard},
                      context_.get_self());
  return true;
}

// One poll encodes a bounded amount, because a fast store is never congested.
void ShardSaver::continue_write(Write& write) {
  while (true) {
    if (store_->is_congested() || budget_.is_exhausted(context_)) {
      return;
    }
    std::optional<Bytes> piece = write.capture->read_piece();
    if (!piece) {
      store_->end_shard();
      syncing_shards_.insert(write.shard);
      write_.reset();
      break;
    }
    budget_.add_bytes(piece->size());
    store_->append_piece(std::move(*piece));
  }
  context_.wake_at(context_.get_time());
}

void ShardSaver::on_completion(const StoreCompletion& completion) {
  // A failed shard stays in `syncing_shards_` until the snapshot is settled, so it is not written again.
  if (completion.snapshot != snapshot_ || completion.error || syncing_shards_.erase(completion.shard) == 0) {
    return;
  }
  if (Primary* primary = replication_.find_serving_primary(completion.shard);
      primary != nullptr && !is_saved(*primary)) {
    primary->append_entry({.kind = LogEntry::Kind::capture_receipt,
                           .sequence = snapshot_,
                           .bytes = SharedBytes(encode(completion.section))},
                          Urgency::immediate);
  }
}

std::optional<std::vector<SavedShard>> ShardSaver::list_shards_if_saved() const {
  if (!std::ranges::all_of(primaries_, [this](const Primary* primary) { return is_saved(*primary); })) {
    return std::nullopt;
  }
  std::vector<SavedShard> shards;
  for (const Primary* primary : primaries_) {
    const CaptureRecord& record = get_capture_record(*primary);
    shards.push_back({.id = primary->get_config().id,
                      .kind = primary->get_config().kind,
                      .section = decode<FileSection>(record.receipt.get_view()),
                      .size = record.size,
                      .parent = primary->get_config().parent});
  }
  return shards;
}

}  // namespace lifeline::detail
