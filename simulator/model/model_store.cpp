#include "model/model_store.hpp"

#include <ranges>

#include "core/check.hpp"

namespace lifeline::detail::simulator {
namespace {

/// The store is congested while its queued writes last longer than this.
constexpr Duration max_queue_duration = 20ms;

}  // namespace

std::uint32_t JobDirectory::begin_run() {
  busy_end_time_ = {};
  sections_.clear();
  const bool accepts_loss = needs_restart_command();
  if (std::exchange(has_found_damage_, false)) {
    latest_snapshot_ = std::exchange(previous_snapshot_, {});
    damaged_shard_ = ShardId::none;
  }
  latest_snapshot_id_ = 0;
  marker_.reset();
  latest_snapshot_.state.snapshot.is_loss_accepted |= accepts_loss;
  return ++run_count_;
}

bool JobDirectory::needs_restart_command() const {
  const RestoredSnapshot& previous = previous_snapshot_.state.snapshot;
  const auto needs_later_snapshot = [&](const StoredRecord& stored) {
    return std::pair(stored.run_number, stored.record.required_snapshot) >
           std::pair(previous.run_number, previous.id);
  };
  return has_found_damage_ ? std::ranges::any_of(records_, needs_later_snapshot)
                           : marker_ >= latest_snapshot_id_;
}

RestoredState JobDirectory::make_start_state() const {
  return latest_snapshot_.state;
}

void JobDirectory::store_shard(const StoreCompletion& shard, std::vector<Bytes> pieces) {
  sections_[shard.snapshot][{shard.shard, shard.section.writer, shard.section.offset}] = std::move(pieces);
}

void JobDirectory::store_manifest(const SnapshotManifest& manifest) {
  if (manifest.id <= latest_snapshot_id_) {
    return;
  }
  StoredSnapshot snapshot{.state = make_restored_state(run_count_, manifest)};
  auto& sections = sections_[manifest.id];
  for (const SavedShard& shard : manifest.shards) {
    const auto section = sections.find({shard.id, shard.section.writer, shard.section.offset});
    check_property(section != sections.end(), "snapshot",
                   "the manifest of snapshot {} precedes the section of shard {}", manifest.id,
                   to_number(shard.id));
    snapshot.pieces[shard.id] = std::move(section->second);
  }
  sections_.erase(sections_.begin(), sections_.upper_bound(manifest.id));
  previous_snapshot_ = std::exchange(latest_snapshot_, std::move(snapshot));
  latest_snapshot_id_ = manifest.id;
  std::erase_if(records_, [&previous = previous_snapshot_.state.snapshot](const StoredRecord& stored) {
    return std::pair(stored.run_number, stored.record.covering_snapshot) <=
           std::pair(previous.run_number, previous.id);
  });
  if (on_snapshot_) {
    on_snapshot_(latest_snapshot_);
  }
}

void JobDirectory::store_record(std::uint32_t run_number, ClientLogRecord record,
                                std::uint32_t first_reading_run) {
  records_.push_back(
      {.run_number = run_number, .first_reading_run = first_reading_run, .record = std::move(record)});
}

std::vector<ClientLogRecord> JobDirectory::list_records(std::uint32_t run_number, ShardId shard) const {
  std::vector<ClientLogRecord> records;
  for (const StoredRecord& stored : records_) {
    if (stored.run_number == run_number && stored.record.shard == shard &&
        stored.first_reading_run <= run_count_) {
      records.push_back(stored.record);
    }
  }
  std::ranges::stable_sort(records, {}, &ClientLogRecord::number);
  return records;
}

std::uint64_t JobDirectory::get_latest_snapshot_size() const {
  std::uint64_t size = 0;
  for (const Bytes& piece : latest_snapshot_.pieces | std::views::values | std::views::join) {
    size += piece.size();
  }
  return size;
}

std::uint64_t ModelClientLog::append_records(std::vector<ClientLogRecord> records) {
  const bool was_idle = unsynced_records_.empty();
  const std::uint32_t run_number = directory_->get_run_count();
  for (ClientLogRecord& record : records) {
    if (random_->draw_boolean(0.5)) {
      directory_->store_record(run_number, record, run_number + random_->draw_element({1U, 1U, 2U}));
    }
    unsynced_records_.push_back(std::move(record));
  }
  if (was_idle) {
    start_sync();
  }
  return durable_count_ + unsynced_records_.size();
}

void ModelClientLog::start_sync() {
  if (unsynced_records_.empty()) {
    return;
  }
  const DiskConditions& conditions = directory_->get_conditions();
  Duration duration = random_->draw_log_uniform_duration(100us, conditions.maximum_write_time);
  for (const ClientLogRecord& record : unsynced_records_) {
    duration += from_seconds(static_cast<double>(record.payload.size()) / conditions.log_bytes_per_second);
  }
  directory_->record_operation(events_->get_time() + duration);
  events_->schedule_after(duration,
                          [this, record_count = unsynced_records_.size()] { finish_sync(record_count); });
}

void ModelClientLog::finish_sync(std::size_t record_count) {
  if (is_shut_down_) {
    return;
  }
  const DiskConditions& conditions = directory_->get_conditions();
  if (conditions.fails_log_writes || random_->draw_boolean(conditions.failure_probability)) {
    return start_sync();
  }
  const std::uint32_t run_number = directory_->get_run_count();
  for (durable_count_ += record_count; record_count > 0; --record_count, unsynced_records_.pop_front()) {
    if (!conditions.skips_log_syncs) {
      directory_->store_record(run_number, std::move(unsynced_records_.front()), run_number + 1);
    }
  }
  start_sync();
  wake_node_();
}

void ModelStore::begin_shard(const ShardHeader& header, NodeId writer) {
  shard_ = {.snapshot = header.snapshot,
            .shard = header.shard,
            .section = {.writer = writer, .offset = written_size_}};
  pieces_.clear();
}

void ModelStore::append_piece(Bytes piece) {
  check_property(!is_congested_, "store interface", "append_piece on a congested store");
  const DiskConditions& conditions = directory_->get_conditions();
  written_size_ += piece.size();
  Time end_time = occupy_disk(get_transfer_time(piece));
  pieces_.push_back(std::move(piece));
  if (random_->draw_boolean(conditions.congestion_probability)) {
    end_time = draw_completion_time();
  } else if (end_time < events_->get_time() + max_queue_duration) {
    return;
  }
  is_congested_ = true;
  events_->schedule_at(end_time, [this] {
    is_congested_ = false;
    ++progress_count_;
    wake_node_();
  });
}

void ModelStore::end_shard() {
  shard_.section.size = written_size_ - shard_.section.offset;
  unsynced_shards_.emplace_back(shard_, std::exchange(pieces_, {}));
  if (random_->draw_boolean(0.5)) {
    sync_shards();
  }
}

void ModelStore::sync_shards() {
  for (auto& shard : std::exchange(unsynced_shards_, {})) {
    const StoreCompletion completion = shard.first;
    start_write(completion,
                [this, shard = std::move(shard)] { directory_->store_shard(shard.first, shard.second); });
  }
}

void ModelStore::write_manifest(SnapshotManifest manifest) {
  start_write({.kind = StoreCompletion::Kind::manifest, .snapshot = manifest.id},
              [this, manifest] { directory_->store_manifest(manifest); });
}

void ModelStore::write_unlogged_marker(SnapshotId snapshot) {
  start_write({.kind = StoreCompletion::Kind::marker, .snapshot = snapshot},
              [this, snapshot] { directory_->store_marker(snapshot); });
}

void ModelStore::begin_load(const RestoredSnapshot& snapshot, ShardId shard) {
  const StoredSnapshot& stored = directory_->read_latest_snapshot();
  load_events_.clear();
  if (directory_->get_conditions().loses_loads) {
    return;
  }
  if (snapshot.run_number != stored.state.snapshot.run_number || snapshot.id != stored.state.snapshot.id) {
    // Only a loader that was evicted can ask for a snapshot that a later one has replaced.
    load_events_.emplace_back(events_->get_time(), LoadEvent{.kind = LoadEvent::Kind::error});
    return;
  }
  for (const Bytes& piece : stored.pieces.at(shard)) {
    load_events_.emplace_back(occupy_disk(get_transfer_time(piece)), LoadEvent{.bytes = piece});
  }
  for (ClientLogRecord& record : directory_->list_records(snapshot.run_number, shard)) {
    if (load_events_.back().second.records.empty() || random_->draw_boolean(0.1)) {
      load_events_.emplace_back(occupy_disk(10us), LoadEvent{.kind = LoadEvent::Kind::records});
    }
    load_events_.back().second.records.push_back(std::move(record));
  }
  const bool is_damaged = shard == directory_->get_damaged_shard();
  load_events_.emplace_back(draw_completion_time(),
                            LoadEvent{.kind = is_damaged ? LoadEvent::Kind::damage : LoadEvent::Kind::end});
  for (const auto& [time, event] : load_events_) {
    events_->schedule_at(time, wake_node_);
  }
}

std::optional<LoadEvent> ModelStore::take_load_event() {
  if (load_events_.empty() || load_events_.front().first > events_->get_time()) {
    return std::nullopt;
  }
  LoadEvent event = std::move(load_events_.front().second);
  load_events_.pop_front();
  if (event.kind == LoadEvent::Kind::damage) {
    directory_->mark_damage();
  }
  return event;
}

Duration ModelStore::get_transfer_time(const Bytes& piece) const {
  return from_seconds(static_cast<double>(piece.size()) / directory_->get_conditions().bytes_per_second);
}

Time ModelStore::draw_completion_time() {
  return occupy_disk(
      random_->draw_log_uniform_duration(100us, directory_->get_conditions().maximum_write_time));
}

/// Returns the end of an operation that follows all earlier ones.
Time ModelStore::occupy_disk(Duration duration) {
  last_completion_time_ = std::max(last_completion_time_, events_->get_time()) + duration;
  directory_->record_operation(last_completion_time_);
  return last_completion_time_;
}

void ModelStore::start_write(StoreCompletion completion, std::function<void()> make_durable) {
  if (random_->draw_boolean(directory_->get_conditions().failure_probability) ||
      (completion.kind == StoreCompletion::Kind::shard && directory_->get_conditions().fails_shard_writes)) {
    completion.error = "no space left on the simulated device";
  }
  events_->schedule_at(draw_completion_time(), [this, completion, make_durable = std::move(make_durable)] {
    if ((!completion.error && !is_shut_down_) || random_->draw_boolean(0.5)) {
      make_durable();
    }
    completions_.push_back(completion);
    ++progress_count_;
    wake_node_();
  });
}

}  // namespace lifeline::detail::simulator
