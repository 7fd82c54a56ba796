#include "node/client_recorder.hpp"

#include <algorithm>
#include <utility>

#include "objects/object_machine.hpp"

namespace lifeline::detail {
namespace {

ObjectMachine& get_machine(Replica& replica) {
  return static_cast<ObjectMachine&>(replica.get_machine());
}

/// Whether a journal of `shard` from an earlier view may lack the replies that follow `view`.
bool outdates_journals(const View* previous, const View& view, const ShardConfig& shard) {
  const ShardConfig* config =
      previous != nullptr && previous->epoch + 1 == view.epoch ? previous->find_shard(shard.id) : nullptr;
  return config == nullptr || config->is_pending || config->get_primary() != shard.get_primary() ||
         (previous->is_vacating && !view.is_vacating) ||
         !std::ranges::all_of(config->replicas, [&](NodeId node) { return shard.has_replica(node); });
}

}  // namespace

void ClientRecorder::on_view(const MemberContext& context) {
  if (context.get_view().find_member(context.get_self()) == nullptr) {
    return;
  }
  const ViewPointer previous = std::exchange(view_, context.get_view_pointer());
  const RecoveryState& recovery = view_->recovery;
  self_ = context.get_self();
  const bool has_new_snapshot = previous && previous->recovery.saved_snapshot < recovery.saved_snapshot;
  bool has_outdated_journal = false;
  for (const ShardConfig& shard : view_->shards) {
    if (shard.kind != ShardKind::objects || shard.is_pending) {
      continue;
    }
    if (shard.get_primary() == self_ && outdates_journals(previous.get(), *view_, shard)) {
      reply_epochs_[shard.id] = view_->epoch;
      has_outdated_journal = true;
    }
    if (has_new_snapshot && replicas_.contains(shard.id)) {
      get_machine(*replicas_.at(shard.id)).discard_client_steps_before(recovery.saved_snapshot);
    }
  }
  if (store_ == nullptr) {
    return;
  }
  if (!view_->has_shared_directory()) {
    if (std::exchange(unshared_snapshot_, recovery.started_snapshot) != recovery.started_snapshot) {
      write_record({});
    }
  } else if ((view_->is_vacating && !(previous && previous->is_vacating)) ||
             (has_outdated_journal && are_journals_final())) {
    write_primary_journals();
  }
}

void ClientRecorder::stop_replies() {
  if (store_ != nullptr && !std::exchange(has_stopped_replies_, true) && !view_->is_vacating) {
    write_primary_journals();
  }
}

// R79: a primary executes no request of a client while its view is vacating.
bool ClientRecorder::are_journals_final() const {
  return view_->is_vacating || has_stopped_replies_;
}

void ClientRecorder::write_primary_journals() {
  if (JournalCaptures captures = has_unsaved_replies() ? capture_journals(false) : JournalCaptures();
      !captures.empty()) {
    write_record(std::move(captures));
  }
}

bool ClientRecorder::permits_reply(MemberContext& context, ShardId shard) {
  // A backup whose run has ended may acknowledge an entry after it has captured its journals.
  if (has_stopped_replies_ || view_->has_ended()) {
    return false;
  }
  if (store_ == nullptr || reply_epochs_.at(shard) <= synced_epoch_) {
    return true;
  }
  if (write_error_.valid()) {
    if (write_error_.wait_for(Duration{}) != std::future_status::ready) {
      return false;
    }
    if (const std::optional<std::string> error = write_error_.get()) {
      context.get_environment().log_event("marker_failed", *error);
      retry_time_ = context.get_time() + context.get_settings().lease / 2;
    } else if (synced_epoch_ = written_epoch_; reply_epochs_.at(shard) <= synced_epoch_) {
      return true;
    }
  }
  if (context.is_due(retry_time_)) {
    write_record(view_->is_vacating ? capture_journals(false) : JournalCaptures());
  }
  return false;
}

bool ClientRecorder::has_unsaved_replies() const {
  return view_->recovery.requested_marker >= view_->recovery.saved_snapshot;
}

bool ClientRecorder::save_journals() {
  if (store_ == nullptr || !view_ || view_->outcome.state == RunState::finished || !has_unsaved_replies()) {
    return false;
  }
  JournalCaptures captures = capture_journals(true);
  if (captures.empty()) {
    return false;
  }
  write_record(std::move(captures));
  return true;
}

JournalCaptures ClientRecorder::capture_journals(bool includes_backups) const {
  JournalCaptures captures;
  for (const ShardConfig& shard : view_->shards) {
    if (shard.kind == ShardKind::objects && replicas_.contains(shard.id) &&
        (includes_backups ? shard.has_replica(self_) : shard.get_primary() == self_)) {
      captures[shard.id] = get_machine(*replicas_.at(shard.id)).capture_client_journal(false);
    }
  }
  return captures;
}

void ClientRecorder::write_record(JournalCaptures captures) {
  ClientRecord record{.epoch = view_->epoch,
                      .reply_epochs = reply_epochs_,
                      .has_unshared_member = unshared_snapshot_ == view_->recovery.started_snapshot};
  if (!captures.empty()) {
    record.extents = list_extents(view_->shards);
    for (const auto& [shard, extent] : record.extents) {
      if (view_->get_shard(shard).is_pending) {
        record.journals[shard] = {};
      }
    }
  }
  written_epoch_ = view_->epoch;
  write_error_ =
      store_->write_client_record(view_->recovery.started_snapshot, view_->find_member(self_)->process.nonce,
                                  std::move(record), std::move(captures));
}

}  // namespace lifeline::detail
