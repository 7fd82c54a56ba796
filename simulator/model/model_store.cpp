#include "model/model_store.hpp"

#include <ranges>

#include "core/check.hpp"
#include "model/transient_write_error.hpp"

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
  has_lost_logs_ = false;
  latest_snapshot_.state.snapshot.is_loss_accepted |= accepts_loss;
  return ++run_count_;
}

bool JobDirectory::needs_restart_command() const {
  const RestoredSnapshot& previous = previous_snapshot_.state.snapshot;
  const auto needs_later_snapshot = [&](const StoredRecord& stored) {
    return std::pair(stored.run_number, stored.record.required_snapshot) >
           std::pair(previous.run_number, previous.id);
  };
  return has_lost_logs_ || (has_found_damage_ && std::ranges::any_of(records_, needs_later_snapshot));
}

RestoredState JobDirectory::make_start_state() const {
  return latest_snapshot_.state;
}

void JobDirectory::store_section(const StoreCompletion& section, std::vector<Bytes> pieces) {
  sections_[section.snapshot][{section.extent.writer, section.extent.offset}] = {
      .shard = section.shard, .size = section.extent.size, .pieces = std::move(pieces)};
}

std::vector<Bytes> JobDirectory::read_pieces(const SavedShard& shard) {
  std::vector<Bytes> pieces;
  for (const FileExtent& extent : shard.extents) {
    const auto& sections = sections_[extent.snapshot];
    for (std::uint64_t offset = extent.offset; offset < extent.offset + extent.size;) {
      const auto section = sections.find({extent.writer, offset});
      check_property(section != sections.end() && section->second.shard == shard.id, "snapshot",
                     "a manifest precedes a section of shard {} in snapshot {}", to_number(shard.id),
                     to_number(extent.snapshot));
      pieces.insert(pieces.end(), section->second.pieces.begin(), section->second.pieces.end());
      offset += section->second.size;
    }
  }
  return pieces;
}

void JobDirectory::store_manifest(const SnapshotManifest& manifest) {
  if (manifest.id <= latest_snapshot_id_) {
    return;
  }
  StoredSnapshot snapshot{.state = make_restored_state(run_count_, manifest)};
  for (const SavedShard& shard : manifest.shards) {
    snapshot.pieces[shard.id] = read_pieces(shard);
    for (const FileExtent& extent : shard.extents) {
      snapshot.files.emplace(extent.snapshot, extent.writer);
      check_property(
          !latest_snapshot_.files.contains({extent.snapshot, extent.writer}) || latest_snapshot_id_ == 0,
          "snapshot", "snapshot {} shares a file with its predecessor", to_number(manifest.id));
    }
  }
  std::erase_if(sections_, [&](const auto& entry) {
    const auto has_file = [&](const StoredSnapshot& kept) {
      return std::ranges::count(std::views::keys(kept.files), entry.first) > 0;
    };
    return entry.first < manifest.id && !has_file(snapshot) && !has_file(latest_snapshot_);
  });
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
    if (random_->draw_boolean(0.5) && !directory_->get_conditions().skips_log_syncs) {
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
  // The mutation loses only the end of the log, which leaves no gap that a replay could notice.
  constexpr std::uint64_t max_stored_record_count = 20;
  for (; record_count > 0; --record_count, ++durable_count_, unsynced_records_.pop_front()) {
    if (!conditions.skips_log_syncs || durable_count_ < max_stored_record_count) {
      directory_->store_record(run_number, std::move(unsynced_records_.front()), run_number + 1);
    }
  }
  start_sync();
  wake_node_();
}

// The rest of the queued sections is not written. Their completions belong to a settled snapshot.
void ModelStore::begin_snapshot(SnapshotId /*snapshot*/, std::uint64_t /*required_space*/) {
  unsynced_sections_.clear();
  if (std::exchange(is_congested_, false)) {
    last_completion_time_ = std::min(last_completion_time_, events_->get_time() + max_queue_duration);
  }
}

void ModelStore::write_section(const ShardHeader& header, NodeId writer, std::vector<SharedBytes> pieces) {
  check_property(!is_congested_, "store interface", "write_section on a congested store");
  FileExtent extent{.snapshot = header.snapshot, .writer = writer, .offset = written_size_};
  std::vector<Bytes> stored_pieces;
  for (const SharedBytes& piece : pieces) {
    extent.size += piece.size();
    occupy_disk(get_transfer_time(stored_pieces.emplace_back(piece.get_view())));
  }
  written_size_ += extent.size;
  unsynced_sections_.emplace_back(
      StoreCompletion{.snapshot = header.snapshot, .shard = header.shard, .extent = extent},
      std::move(stored_pieces));
  const Time end_time = random_->draw_boolean(directory_->get_conditions().congestion_probability)
                            ? draw_completion_time() + max_queue_duration
                            : last_completion_time_;
  if (end_time >= events_->get_time() + max_queue_duration) {
    is_congested_ = true;
    events_->schedule_at(last_completion_time_, [this] {
      is_congested_ = false;
      ++progress_count_;
      wake_node_();
    });
  }
  if (random_->draw_boolean(0.5)) {
    sync_sections();
  }
}

void ModelStore::sync_sections() {
  for (auto& section : std::exchange(unsynced_sections_, {})) {
    const StoreCompletion completion = section.first;
    start_write(completion, [this, section = std::move(section)] {
      directory_->store_section(section.first, section.second);
    });
  }
}

void ModelStore::write_manifest(SnapshotManifest manifest) {
  start_write({.kind = StoreCompletion::Kind::manifest, .snapshot = manifest.id},
              [this, manifest] { directory_->store_manifest(manifest); });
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
    load_events_.emplace_back(occupy_disk(get_transfer_time(piece)), LoadEvent{.bytes = SharedBytes(piece)});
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
  const DiskConditions& conditions = directory_->get_conditions();
  const bool fails_always =
      conditions.failure_probability >= 1 ||
      (completion.kind == StoreCompletion::Kind::section && conditions.fails_shard_writes);
  if (random_->draw_boolean(conditions.failure_probability) || fails_always) {
    completion.error = fails_always ? "no space left on the simulated device"
                                    : format_transient_write_error(completion.snapshot);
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
