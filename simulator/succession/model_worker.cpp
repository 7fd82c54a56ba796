#include "succession/model_worker.hpp"

#include <fmt/format.h>

#include "lifeline/detail/codec.hpp"
#include "os/system.hpp"

namespace lifeline::detail::succession {
namespace {

constexpr RunId run_id{1};
constexpr SnapshotId first_snapshot = 1;

}  // namespace

void ModelWorker::perform_step(NodeId id) {
  if (!run_->state) {
    if (store_ != nullptr) {
      poll_restore();
    }
    return;
  }
  if (++run_->state->task_count >= world_->total_task_count) {
    return run_->end_run(RunState::finished);
  }
  if (world_->random->draw_boolean(world_->update_probability)) {
    execute_update();
  }
  if (store_ != nullptr) {
    log_records(id);
    take_completions();
    poll_snapshot(id);
  }
}

void ModelWorker::poll_restore() {
  const bool has_snapshot = run_->restored_snapshot.id > 0;
  if (!std::exchange(loading_state_, loading_state_.value_or(JobState{})) && has_snapshot) {
    store_->begin_load(run_->restored_snapshot, root_shard);
  }
  while (const std::optional<LoadEvent> event =
             has_snapshot ? store_->take_load_event() : LoadEvent{.kind = LoadEvent::Kind::end}) {
    if (event->kind == LoadEvent::Kind::piece) {
      loading_state_ = decode<JobState>(event->bytes.get_view());
    } else if (event->kind == LoadEvent::Kind::records) {
      replay_records(event->records);
    } else if (event->kind == LoadEvent::Kind::end) {
      run_->state = loading_state_;
      world_->trace_event(fmt::format("restores {} tasks and {} updates", run_->state->task_count,
                                      run_->state->updates.size()));
      return world_->checker->on_restore(run_->job.run_number, *run_->state);
    } else {
      world_->trace_event("fails to load: " + std::string(event->bytes.get_view()));
      return run_->end_run(RunState::lost, true);
    }
  }
}

/// R205: the replay stops at a gap.
void ModelWorker::replay_records(const std::vector<ClientLogRecord>& records) {
  for (const ClientLogRecord& record : records) {
    if (record.number == loading_state_->updates.size() + 1) {
      loading_state_->updates.push_back(decode<std::uint64_t>(record.payload.get_view()));
    }
  }
}

/// R201: some replies depend on tasks, and so on the next snapshot.
void ModelWorker::execute_update() {
  std::vector<std::uint64_t>& updates = run_->state->updates;
  updates.push_back(++world_->update_count);
  const SnapshotId next_snapshot = run_->started_snapshot + 1;
  run_->unacknowledged_records[updates.size()].record = {
      .shard = root_shard,
      .number = updates.size(),
      .covering_snapshot = next_snapshot,
      .barrier = first_snapshot,
      .required_snapshot = world_->random->draw_boolean(0.05) ? next_snapshot : first_snapshot,
      .payload = SharedBytes(encode(updates.back()))};
}

/// R203: the records of a departed member are written again.
void ModelWorker::log_records(NodeId id) {
  for (auto& [number, pending] : run_->unacknowledged_records) {
    if (!pending.is_durable && run_->find_member(pending.writer) == nullptr) {
      pending.writer = id;
      record_numbers_[store_->get_client_log().append_records({pending.record})] = number;
    }
  }
}

void ModelWorker::release_replies() {
  std::map<std::uint64_t, PendingRecord>& records = run_->unacknowledged_records;
  while (!record_numbers_.empty() &&
         record_numbers_.begin()->first <= store_->get_client_log().get_durable_count()) {
    if (const auto record = records.find(record_numbers_.extract(record_numbers_.begin()).mapped());
        record != records.end()) {
      record->second.is_durable = true;
    }
  }
  while (!records.empty() && records.begin()->second.is_durable &&
         records.begin()->second.record.required_snapshot <= run_->saved_snapshot) {
    const std::uint64_t number = records.extract(records.begin()).key();
    ++world_->acknowledgement_count;
    world_->trace_event(fmt::format("acknowledges update {} of run {}", number, run_->job.run_number));
    world_->checker->on_acknowledgement(run_->job.run_number, std::span(run_->state->updates).first(number));
  }
}

void ModelWorker::take_completions() {
  std::optional<RunningSnapshot>& snapshot = run_->running_snapshot;
  for (const StoreCompletion& completion : store_->take_completions()) {
    if (!snapshot || completion.snapshot != snapshot->id) {
      continue;
    }
    if (completion.error) {
      world_->trace_event(fmt::format("snapshot {} fails: {}", to_number(snapshot->id), *completion.error));
      snapshot.reset();
    } else if (completion.kind == StoreCompletion::Kind::section) {
      snapshot->extent = completion.extent;
      snapshot->writer = world_->random->draw_boolean(0.5) ? NodeId::none : snapshot->writer;
    } else {
      world_->trace_event(
          fmt::format("saves snapshot {} of run {}", to_number(snapshot->id), run_->job.run_number));
      run_->saved_snapshot = snapshot->id;
      run_->update_view();
      world_->checker->on_saved_snapshot(run_->job.run_number, snapshot->state.task_count);
      snapshot.reset();
    }
  }
}

/// One member writes the section, and the same or another one the manifest.
void ModelWorker::poll_snapshot(NodeId id) {
  std::optional<RunningSnapshot>& snapshot = run_->running_snapshot;
  const Time now = get_monotonic_time();
  if (snapshot && snapshot->extent &&
      (snapshot->writer == id || run_->find_member(snapshot->writer) == nullptr)) {
    snapshot->writer = id;
    store_->write_manifest(
        {.run_id = run_id,
         .id = snapshot->id,
         .shards = {{.id = root_shard, .extents = {*std::exchange(snapshot->extent, {})}}}});
  } else if (snapshot && run_->find_member(snapshot->writer) == nullptr) {
    snapshot.reset();
  } else if (!snapshot && now >= run_->next_snapshot_time) {
    run_->next_snapshot_time = now + world_->random->draw_duration({}, run_->job.settings.snapshot_interval);
    snapshot = {.id = ++run_->started_snapshot, .state = *run_->state, .writer = id};
    store_->begin_snapshot(snapshot->id, 0);
    store_->write_section({.run_id = run_id, .snapshot = snapshot->id, .shard = root_shard}, id,
                          {SharedBytes(encode(snapshot->state))});
    store_->sync_sections();
  }
}

}  // namespace lifeline::detail::succession
