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
  if (std::exchange(has_found_damage_, false)) {
    latest_snapshot_ = std::exchange(previous_snapshot_, {});
    damaged_shard_ = ShardId::none;
  }
  latest_snapshot_id_ = 0;
  marker_.reset();
  client_records_.clear();
  return ++run_count_;
}

bool JobDirectory::adopt_client_journals() {
  return append_journals(latest_snapshot_.replay, list_client_records(), latest_snapshot_id_,
                         latest_snapshot_.state);
}

RestoredState JobDirectory::make_start_state() const {
  RestoredState state = latest_snapshot_.state;
  if (const std::uint32_t count = latest_snapshot_.replay.base_shard_count; count > 0) {
    enable_replay(state, count);
  }
  return state;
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
  if (on_snapshot_) {
    on_snapshot_(latest_snapshot_);
  }
}

std::vector<ClientRecord> JobDirectory::list_client_records() const {
  std::vector<ClientRecord> records;
  for (const auto& [name, record] : client_records_) {
    if (name.first >= latest_snapshot_id_) {
      records.push_back(record);
    }
  }
  return records;
}

std::uint64_t JobDirectory::get_latest_snapshot_size() const {
  std::uint64_t size = 0;
  for (const Bytes& piece : latest_snapshot_.pieces | std::views::values | std::views::join) {
    size += piece.size();
  }
  return size;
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

void ModelStore::write_marker(SnapshotId snapshot) {
  start_write({.kind = StoreCompletion::Kind::marker, .snapshot = snapshot},
              [this, snapshot] { directory_->store_marker(snapshot); });
}

// The record has a thread of its own, and its process waits for it.
void ModelStore::write_client_record(SnapshotId snapshot, ClientRecord record, JournalCaptures captures) {
  run_pending_jobs_();
  read_journals(captures, record);
  directory_->store_client_record(snapshot, std::move(record));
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
  if (shard < snapshot.first_empty_shard.value_or(ShardId::none)) {
    for (const Bytes& piece : stored.pieces.at(shard)) {
      load_events_.emplace_back(occupy_disk(get_transfer_time(piece)), LoadEvent{.bytes = piece});
    }
  }
  const bool is_damaged = shard == directory_->get_damaged_shard();
  load_events_.emplace_back(draw_completion_time(),
                            LoadEvent{.kind = is_damaged ? LoadEvent::Kind::damage : LoadEvent::Kind::end});
  std::ranges::copy_if(stored.replay.journals, std::back_inserter(load_events_.back().second.journals),
                       [shard](const SavedJournal& journal) { return journal.shard == shard; });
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
