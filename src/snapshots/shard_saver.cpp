// R19: Every replica holds a capture until its receipt, and a learner's copy includes it. A primary whose log
// lacks the capture appends it first. Without it, each change of a primary aborts the snapshot.
//
// R21: While at most a quarter of the members stay, the leavers remain primaries until a snapshot is settled
// or their time is short. Without it, the last node gets its notice, and must write the whole job alone.
//
// R165: A former primary finishes the write that it has begun, even without a replica, and repeats its
// receipt to the current primary. It stops if the shard gets a receipt, or if R21 or R79 applies. Without it,
// each move to a joiner discards the write.
//
// R166: A backup with nothing to write writes a shard whose primary it has seen change three times during the
// snapshot, unless R21 or R79 applies. Without it, a shard that moves from joiner to joiner is never saved,
// although its backups stay.
#include "snapshots/shard_saver.hpp"

#include "lifeline/detail/codec.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

/// One leave can change a primary twice: to a backup, and then to the new owner.
constexpr unsigned min_change_count_for_backup_write = 3;

const CaptureRecord& get_capture_record(const Primary& primary) {
  return primary.get_replica().get_held_capture()->record;
}

bool is_capture_committed(const Primary& primary) {
  return primary.is_serving() &&
         primary.get_replica().get_commit_index() >= get_capture_record(primary).index;
}

/// Whether the snapshot must be saved within the notice of leavers. Only primaries write then (R21).
bool is_limited_by_notice(const View& view) {
  return view.leave_snapshot != 0 || view.is_vacating;
}

}  // namespace

ShardSaver::ShardSaver(MemberContext& context, Messenger& messenger, Replication& replication,
                       StorageClient& storage)
    : context_(context), messenger_(messenger), replication_(replication), storage_(storage) {
  messenger.register_handler(this, &ShardSaver::on_receipt);
  replication.set_serving_handler([this](Primary& primary) { append_capture(primary); });
}

void ShardSaver::on_view() {
  const View& view = context_.get_view();
  const SnapshotId snapshot = view.recovery.get_running_snapshot();
  if (snapshot != snapshot_) {
    snapshot_ = snapshot;
    write_.reset();
    syncing_shards_.clear();
    receipts_.clear();
    receipt_indices_.clear();
    primary_histories_.clear();
  }
  receipt_send_time_ = {};
  if (write_ && is_limited_by_notice(view) &&
      view.get_shard(write_->shard).get_primary() != context_.get_self()) {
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
  select_backup_shards();
}

void ShardSaver::select_backup_shards() {
  const View& view = context_.get_view();
  backup_shards_.clear();
  for (const auto& [shard, replica] : replication_.get_replicas()) {
    const ShardConfig& config = view.get_shard(shard);
    if (!view.is_in_running_snapshot(shard) || !config.has_replica(context_.get_self())) {
      continue;
    }
    const NodeId primary = config.get_primary();
    PrimaryHistory& history =
        primary_histories_.try_emplace(shard, PrimaryHistory{.primary = primary}).first->second;
    history.change_count += std::exchange(history.primary, primary) != primary ? 1 : 0;
    if (history.change_count >= min_change_count_for_backup_write && primary != context_.get_self() &&
        !is_limited_by_notice(view)) {
      backup_shards_.push_back(shard);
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
    context_.trace_branch(primary.get_config().term > make_term(origin.epoch)
                              ? "captured_in_later_term"
                              : "captured_after_snapshot_epoch");
  }
  primary.append_entry({.kind = LogEntry::Kind::capture, .sequence = to_number(snapshot_)},
                       Urgency::immediate);
}

bool ShardSaver::is_saved(const Primary& primary) const {
  const CaptureRecord& record = get_capture_record(primary);
  return record.snapshot == snapshot_ && !record.receipt.empty();
}

/// Whether this node's replica of `shard` has a receipt, or a capture other than the one at `index`.
bool ShardSaver::is_obsolete(ShardId shard, LogIndex index) const {
  const auto replica = replication_.get_replicas().find(shard);
  if (replica == replication_.get_replicas().end()) {
    return false;
  }
  const CaptureRecord& record = replica->second->get_held_capture()->record;
  return record.snapshot == snapshot_ && (record.index != index || !record.receipt.empty());
}

void ShardSaver::poll() {
  collect_receipts();
  send_receipts();
  if (write_ && is_obsolete(write_->shard, write_->index)) {
    write_.reset();
  }
  bool has_waiting_shard = false;
  for (auto primary = primaries_.begin(); primary != primaries_.end() && !write_; ++primary) {
    const ShardId shard = (*primary)->get_config().id;
    if (!is_saved(**primary) && !syncing_shards_.contains(shard) && !receipts_.contains(shard)) {
      has_waiting_shard |= !begin_primary_write(**primary);
    }
  }
  if (!write_ && syncing_shards_.empty() && !has_waiting_shard) {
    begin_backup_write();
  }
  if (write_) {
    continue_write(*write_);
  } else if (needs_sync_ && !has_waiting_shard) {
    needs_sync_ = false;
    storage_.sync_shards();
  }
}

/// Returns false while the capture is not committed, or not yet readable.
bool ShardSaver::begin_primary_write(const Primary& primary) {
  if (!is_capture_committed(primary)) {
    return false;
  }
  const std::shared_ptr<const HeldCapture> held = primary.get_replica().get_held_capture();
  check_invariant(held->record.snapshot == snapshot_ && held->state,
                  "every replica holds the capture until it is stored");
  return begin_write(primary.get_config().id, *held);
}

void ShardSaver::begin_backup_write() {
  for (const ShardId shard : backup_shards_) {
    const std::shared_ptr<const HeldCapture> held = replication_.get_replicas().at(shard)->get_held_capture();
    if (held->record.snapshot == snapshot_ && held->state && !receipts_.contains(shard) &&
        begin_write(shard, *held)) {
      context_.trace_branch("backup_writes_shard");
      return;
    }
  }
}

/// Returns false while the capture is not readable. A readable one outlives its replica.
bool ShardSaver::begin_write(ShardId shard, const HeldCapture& held) {
  if (!context_.retry_unless_ready(held.state->is_ready())) {
    return false;
  }
  write_ = {.shard = shard, .index = held.record.index, .capture = held.state->clone()};
  needs_sync_ = true;
  storage_.begin_shard(shard);
  return true;
}

// One poll encodes a bounded amount, because a fast store is never congested.
void ShardSaver::continue_write(Write& write) {
  while (true) {
    if (storage_.is_congested() || budget_.is_exhausted(context_)) {
      return;
    }
    if (!write.next_piece) {
      std::optional<SplicedBytes> spliced_piece = write.capture->read_piece();
      if (!spliced_piece) {
        storage_.end_shard();
        syncing_shards_.emplace(write.shard, write.index);
        write_.reset();
        break;
      }
      write.next_piece = start_join(context_.get_environment().get_executor(), std::move(*spliced_piece));
    }
    std::optional<SharedBytes> piece = write.next_piece();
    if (!piece) {
      return;
    }
    write.next_piece = {};
    budget_.add_bytes(piece->size());
    storage_.append_piece(std::move(*piece));
  }
  context_.wake_at(context_.get_time());
}

// A failed shard stays in `syncing_shards_` until the snapshot is settled, so it is not written again.
void ShardSaver::collect_receipts() {
  for (WrittenShard& written : storage_.take_written_shards()) {
    receipts_[written.shard] = {.snapshot = snapshot_,
                                .shard = written.shard,
                                .index = syncing_shards_.at(written.shard),
                                .extents = std::move(written.extents)};
    syncing_shards_.erase(written.shard);
    receipt_send_time_ = {};
  }
}

void ShardSaver::send_receipts() {
  std::erase_if(receipts_,
                [this](const auto& entry) { return is_obsolete(entry.first, entry.second.index); });
  if (receipts_.empty() || !context_.is_due(receipt_send_time_)) {
    return;
  }
  for (const auto& [shard, receipt] : receipts_) {
    messenger_.send(context_.get_view().get_shard(shard).get_primary(), receipt);
  }
  receipt_send_time_ = context_.schedule_after(context_.get_settings().get_retry_interval());
}

// R167: a backup may have written a capture that was lost before its commit. The log that a successor
// captures is a prefix of the lost one (R14), so captures at the same index hold the same state.
void ShardSaver::on_receipt(const Sender& sender, const CaptureReceipt& receipt) {
  Primary* primary = replication_.find_serving_primary(receipt.shard);
  if (receipt.snapshot != snapshot_ || primary == nullptr || !is_capture_committed(*primary) ||
      is_obsolete(receipt.shard, receipt.index)) {
    return;
  }
  if (sender.id != context_.get_self()) {
    context_.trace_branch("remote_capture_receipt_accepted");
  } else {
    storage_.confirm_shard(receipt.shard);
  }
  primary->append_entry({.kind = LogEntry::Kind::capture_receipt,
                         .sequence = to_number(snapshot_),
                         .bytes = SharedBytes(encode(receipt.extents))},
                        Urgency::immediate);
}

// A wave outlives terms. If the next primary lacked a receipt that the wave has collected, it would write the
// shard again, and a later snapshot would reuse extents that the manifest does not name (R215).
bool ShardSaver::poll_receipt_commit(Primary& primary) {
  if (!primary.is_serving() || !is_saved(primary)) {
    return false;
  }
  const ShardConfig& config = primary.get_config();
  const auto [entry, is_new] =
      receipt_indices_.try_emplace({config.id, config.term}, primary.get_replica().get_last_index());
  if (is_new) {
    primary.release_entries();
  }
  return primary.get_replica().get_commit_index() >= entry->second;
}

std::optional<std::vector<SavedShard>> ShardSaver::list_shards_if_saved() {
  if (std::ranges::count_if(primaries_, [this](Primary* primary) { return !poll_receipt_commit(*primary); }) >
      0) {
    return std::nullopt;
  }
  std::vector<SavedShard> shards;
  for (const Primary* primary : primaries_) {
    const CaptureRecord& record = get_capture_record(*primary);
    shards.push_back({.id = primary->get_config().id,
                      .kind = primary->get_config().kind,
                      .extents = decode<std::vector<FileExtent>>(record.receipt.get_view()),
                      .size = record.size,
                      .parent = primary->get_config().parent});
  }
  return shards;
}

}  // namespace lifeline::detail
