// R32: A final snapshot starts with the last notice. It waits for no task, and replaces a running snapshot if
// the notice is likely to suffice. Without it, the notice ends before the snapshot, and acknowledged updates
// are lost.
//
// R92: Leavers wait for the evicted replicas of a shard until 95% of their notice. Without it, the run
// suspends without a snapshot just before they return.
#include "snapshots/snapshot_service.hpp"

#include <fmt/format.h>

namespace lifeline::detail {
namespace {

/// Whether the job directory holds the run's whole state. Requires that no snapshot is running.
bool is_saved(const View& view) {
  const std::size_t unloaded_count = view.count_unloaded_shards();
  return view.has_final_snapshot() ||
         (unloaded_count > 0 && unloaded_count == view.restored_snapshot.shard_count);
}

}  // namespace

SnapshotService::SnapshotService(MemberContext& context, Messenger& messenger, Coordinator& coordinator,
                                 Replication& replication, StorageClient& storage, StorageServer& server,
                                 InputCheckStarter start_input_check)
    : context_(context),
      coordinator_(coordinator),
      storage_(storage),
      server_(server),
      start_input_check_(std::move(start_input_check)),
      saver_(context, messenger, replication, storage),
      wave_(context, messenger, *this),
      last_recovery_(context.get_view().recovery),
      start_time_(context.get_time()),
      saved_start_time_(start_time_),
      // A joiner does not know the age of the last snapshot. If it comes to coordinate, it takes one early.
      next_start_time_(context.get_time() + (context.get_view().epoch == 1
                                                 ? context.get_settings().snapshot_interval
                                                 : Duration{})) {}

void SnapshotService::on_view(const TreePosition& position) {
  const View& view = context_.get_view();
  const RecoveryState& recovery = view.recovery;
  const JobSettings& settings = context_.get_settings();
  const Time now = context_.get_time();
  saver_.on_view();
  // A receipt stays valid in later views, so the waves that collect them do too.
  wave_.on_view(position, recovery.has_running_snapshot() ? view.snapshot_origin.epoch : view.epoch);
  if (recovery.get_running_snapshot() != last_recovery_.get_running_snapshot()) {
    saved_shards_.clear();
  }
  can_save_ = view.find_snapshot_blocker() == nullptr;
  if (recovery.saved_snapshot > last_recovery_.saved_snapshot) {
    saved_start_time_ = start_time_;
  }
  if (recovery.started_snapshot > last_recovery_.started_snapshot) {
    start_time_ = now;
    next_start_time_ = now + settings.snapshot_interval;
  }
  if (recovery.settled_snapshot > last_recovery_.settled_snapshot) {
    own_report_.failure = {};
    schedule_next_snapshot();
  }
  is_stopping_ = view.is_stopping();
  if (!view.has_started_final_snapshot() && (!can_save_ || recovery.settled_snapshot >= stop_snapshot_)) {
    stop_snapshot_ = 0;
  }
  last_recovery_ = recovery;
}

void SnapshotService::schedule_next_snapshot() {
  const JobSettings& settings = context_.get_settings();
  const Time now = context_.get_time();
  // On slow storage the interval stretches, so that snapshots run for at most half of the time.
  const Duration duration = now - start_time_;
  const Time earliest_time = now + duration;
  // A single long snapshot has probably waited for a silent node, which must not delay clients twice.
  const Duration shorter_duration = std::min(duration, std::exchange(previous_duration_, duration));
  early_start_time_ = now + std::min(duration, shorter_duration * 3 / 2);
  failure_count_ = context_.get_view().recovery.is_snapshot_failing() ? failure_count_ + 1 : 0;
  if (failure_count_ > 0) {
    const Duration retry_delay = settings.get_retry_interval() * (1 << std::min(failure_count_ - 1, 12U));
    next_start_time_ = std::min(next_start_time_, now + retry_delay);
    early_start_time_ = std::max(earliest_time, now + std::min(retry_delay, settings.lease));
    if (is_stopping_) {
      final_retry_time_ = early_start_time_;
    }
  }
  next_start_time_ = std::max(next_start_time_, earliest_time);
}

SnapshotId SnapshotService::request_snapshot() {
  own_report_.started_snapshot = context_.get_view().recovery.started_snapshot + 1;
  return own_report_.started_snapshot;
}

void SnapshotService::request_early_snapshot() {
  const RecoveryState& recovery = context_.get_view().recovery;
  if (can_save_ && !is_stopping_ && !recovery.has_running_snapshot() && context_.is_due(early_start_time_)) {
    context_.trace_branch("early_snapshot_requested");
    request_snapshot();
  }
}

void SnapshotService::poll(RecoveryState& report, const std::function<bool()>& may_end_run) {
  for (const SnapshotOutcome& outcome : server_.take_outcomes()) {
    settle_snapshot(outcome.snapshot, outcome.error);
  }
  saver_.poll();
  if (coordinator_.is_active()) {
    if (context_.get_view().recovery.has_running_snapshot()) {
      poll_running_snapshot();
    } else {
      poll_schedule(may_end_run);
    }
  }
  wave_.poll();
  const RecoveryState& decided = context_.get_view().recovery;
  report.merge(own_report_);
  report.discard_late_save(decided);
  if (decided.has_running_snapshot()) {
    report.started_snapshot = decided.started_snapshot + (must_replace_running_snapshot() ? 1 : 0);
  }
}

// R32: the notice may not last for the rest of a snapshot that is not final and for the final one.
bool SnapshotService::must_replace_running_snapshot() const {
  const View& view = context_.get_view();
  return is_stopping_ && can_save_ && coordinator_.is_active() && !view.has_started_final_snapshot() &&
         manifest_snapshot_ < view.recovery.started_snapshot && view.is_vacating &&
         coordinator_.get_notices().has_time_for_new_snapshot(context_.get_time());
}

void SnapshotService::poll_running_snapshot() {
  const SnapshotId snapshot = context_.get_view().recovery.started_snapshot;
  if (storage_.get_writer() == NodeId::none) {
    settle_snapshot(snapshot, context_.get_view().find_snapshot_blocker());
  } else if (own_report_.settled_snapshot < snapshot && manifest_snapshot_ < snapshot &&
             !wave_.is_running()) {
    wave_.start_wave({.snapshot = snapshot});
  }
}

void SnapshotService::poll_schedule(const std::function<bool()>& may_end_run) {
  const View& view = context_.get_view();
  const RecoveryState& recovery = view.recovery;
  if (recovery.suspension && recovery.suspension->kind == Suspension::Kind::cancellation &&
      (!can_save_ || recovery.is_snapshot_failing())) {
    return end_suspended_run(*recovery.suspension);
  }
  const bool may_wait = !recovery.suspension || recovery.suspension->may_continue();
  if (view.has_final_snapshot() && view.snapshot_origin.has_finishing_leaver && can_save_ && may_wait) {
    // R32: the final snapshot did not wait for the running tasks, so one more saves those that have finished.
    if (!view.has_finishing_leaver()) {
      context_.trace_branch("finished_tasks_saved");
      request_snapshot();
    }
    return;
  }
  // R32: leavers stop their workers themselves, and their notice permits no delay.
  const bool may_stop_workers = is_stopping_ && !view.is_vacating && !view.is_saving_leave_snapshot();
  if (view.has_final_snapshot() && retried_snapshot_ == recovery.started_snapshot && can_save_ &&
      may_stop_workers) {
    return start_worker_stop();  // One more snapshot saves the tasks since the last checkpoints.
  }
  if (view.has_started_final_snapshot() || !can_save_) {
    // A run that cannot be saved goes on, unless its nodes must exit anyway. R92: they wait for frozen
    // holders as long as their notice permits.
    if (recovery.suspension &&
        (is_saved(view) ? may_end_run()
                        : recovery.suspension->may_continue() && view.list_evicted_replicas().empty())) {
      end_suspended_run(*recovery.suspension);
    }
    return;
  }
  if (!view.is_saving_leave_snapshot() &&
      !context_.is_due(is_stopping_ ? final_retry_time_ : next_start_time_)) {
    return;
  }
  if (!may_stop_workers) {
    request_snapshot();
  } else if (final_retry_time_ != Time{} && recovery.is_snapshot_failing()) {
    // A stop before each retry would interrupt all long tasks for as long as the disk is full.
    retried_snapshot_ = request_snapshot();
  } else {
    start_worker_stop();
  }
}

void SnapshotService::start_worker_stop() {
  const SnapshotId started_snapshot = context_.get_view().recovery.started_snapshot;
  if (!wave_.is_running() && own_report_.started_snapshot <= started_snapshot) {
    wave_.start_wave({.snapshot = started_snapshot + 1, .stops_workers = true});
  }
}

void SnapshotService::end_suspended_run(const Suspension& suspension) {
  if (!coordinator_.has_outcome()) {
    coordinator_.propose_outcome({.state = suspension.kind == Suspension::Kind::cancellation
                                               ? RunState::cancelled
                                               : RunState::suspended,
                                  .text = SharedBytes(suspension.cause),
                                  .may_continue = suspension.may_continue()});
  }
}

void SnapshotService::on_wave_request(const Query& query) {
  if (query.stops_workers) {
    stop_snapshot_ = query.snapshot;
  }
}

std::optional<SnapshotService::Summary> SnapshotService::summarize_node(const Query& query) {
  if (query.stops_workers) {
    return is_stop_complete_ ? std::optional(Summary()) : std::nullopt;
  }
  return poll_input_check(query.snapshot) ? saver_.list_shards_if_saved() : std::nullopt;
}

// Tasks update objects after a check of cached attributes only, which can miss a write to a remote file. The
// captures hold no update that this member has sent since it knows the snapshot (R14).
bool SnapshotService::poll_input_check(SnapshotId snapshot) {
  if (std::exchange(checked_snapshot_, snapshot) != snapshot) {
    input_check_ = start_input_check_();
    input_error_.reset();
  }
  if (!input_error_) {
    input_error_ = context_.retry_unless_ready(input_check_());
  }
  if (input_error_ && !input_error_->empty()) {
    settle_snapshot(snapshot, input_error_);
  }
  return input_error_ && input_error_->empty();
}

SnapshotService::Summary SnapshotService::combine_summaries(const std::vector<Summary>& summaries) {
  const auto shards = std::views::join(summaries);
  return {shards.begin(), shards.end()};
}

void SnapshotService::on_wave_complete(const Query& query, Summary shards) {
  if (query.stops_workers) {
    context_.trace_branch("workers_stopped_for_snapshot");
    request_snapshot();
    context_.wake_at(context_.get_time());
    return;
  }
  const View& view = context_.get_view();
  const SnapshotOrigin& origin = view.snapshot_origin;
  for (SavedShard& shard : shards) {
    saved_shards_.insert_or_assign(shard.id, std::move(shard));
  }
  if (saved_shards_.size() != origin.shard_count) {
    if (std::ranges::any_of(view.shards, [&](const ShardConfig& shard) {
          return shard.replicas.empty() && view.is_in_running_snapshot(shard.id) &&
                 !saved_shards_.contains(shard.id);
        })) {
      return settle_snapshot(query.snapshot, "a shard has no reachable replica");
    }
    // A shard or a member has moved past the wave, so the next poll starts another.
    context_.trace_branch("snapshot_wave_repeated");
    return context_.wake_at(context_.get_time());
  }
  const auto saved_shards = std::views::values(saved_shards_);
  manifest_snapshot_ = query.snapshot;
  storage_.write_manifest(
      {.run_id = view.run_id,
       .id = query.snapshot,
       .phase = origin.phase,
       .next_shard_id = origin.next_shard_id,
       .deleted_totals = origin.deleted_totals,
       .starting_shard = origin.starting_shard,
       .shards = {saved_shards.begin(), saved_shards.end()},
       .search_fingerprint = {context_.get_job().search_fingerprint, context_.get_job().fingerprints.program},
       .member_memory = origin.member_memory});
}

void SnapshotService::settle_snapshot(SnapshotId snapshot, const std::optional<std::string>& error) {
  if (error &&
      std::max(own_report_.settled_snapshot, context_.get_view().recovery.settled_snapshot) >= snapshot) {
    return;
  }
  own_report_.merge(
      error ? RecoveryState{.settled_snapshot = snapshot, .failure = {.snapshot = snapshot, .cause = *error}}
            : RecoveryState{.settled_snapshot = snapshot, .saved_snapshot = snapshot});
  context_.wake_at(context_.get_time());
  context_.get_environment().log_event(error ? "snapshot_failed" : "snapshot_saved",
                                       error ? fmt::format("snapshot {}: {}", to_number(snapshot), *error)
                                             : fmt::format("snapshot {}", to_number(snapshot)));
}

}  // namespace lifeline::detail
