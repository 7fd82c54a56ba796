#include "storage/disk_shard_reader.hpp"

#include <condition_variable>
#include <deque>
#include <mutex>

#include "lifeline/detail/codec.hpp"
#include "os/signals.hpp"
#include "storage/client_files.hpp"
#include "storage/snapshot_files.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t max_queued_size = std::size_t{4} << 20U;

}  // namespace

class DiskShardReader::EventQueue {
 public:
  /// Waits while the queue is full. Returns false once the load is cancelled.
  bool push_event(LoadEvent event) {
    std::unique_lock lock(mutex_);
    has_room_.wait(lock, [this] { return is_cancelled_ || size_ < max_queued_size; });
    if (is_cancelled_) {
      return false;
    }
    size_ += event.bytes.size();
    events_.push_back(std::move(event));
    if (events_.size() == 1) {
      send_notification();
    }
    return true;
  }

  std::optional<LoadEvent> pop_event() {
    const std::scoped_lock lock(mutex_);
    if (events_.empty()) {
      return std::nullopt;
    }
    LoadEvent event = std::move(events_.front());
    events_.pop_front();
    size_ -= event.bytes.size();
    has_room_.notify_one();
    return event;
  }

  void cancel_load() {
    const std::scoped_lock lock(mutex_);
    is_cancelled_ = true;
    has_room_.notify_one();
  }

 private:
  std::mutex mutex_;
  std::condition_variable has_room_;
  std::deque<LoadEvent> events_;
  std::size_t size_ = 0;
  bool is_cancelled_ = false;
};

/// Used on the reading thread only. It reads the manifest once.
class DiskShardReader::Source {
 public:
  explicit Source(std::filesystem::path replay_path) : replay_path_(std::move(replay_path)) {}

  /// Returns the last event of shard `id` in a run that replays client journals.
  LoadEvent read_journals(ShardId id) {
    try {
      if (!replay_) {
        replay_ = read_replay_file(replay_path_);
      }
      if (!replay_) {
        return {.kind = LoadEvent::Kind::error, .bytes = replay_path_.string() + " is missing or damaged"};
      }
      LoadEvent event{.kind = LoadEvent::Kind::end};
      std::ranges::copy_if(replay_->replay.journals, std::back_inserter(event.journals),
                           [id](const SavedJournal& journal) { return journal.shard == id; });
      return event;
    } catch (const std::exception& error) {
      return {.kind = LoadEvent::Kind::error, .bytes = error.what()};
    }
  }

  /// Pushes the pieces, and returns the last event.
  LoadEvent read_shard(const std::filesystem::path& snapshot_path, ShardId id, EventQueue& events) {
    try {
      if (!reader_) {
        reader_ = SnapshotReader::open_snapshot(snapshot_path);
      }
      if (!reader_) {
        throw DecodeError("the manifest is missing");
      }
      reader_->read_shard(id, [&events](Bytes piece) {
        if (!events.push_event({.kind = LoadEvent::Kind::piece, .bytes = std::move(piece)})) {
          throw std::runtime_error("the load is cancelled");
        }
      });
      return {.kind = LoadEvent::Kind::end};
    } catch (const DecodeError& error) {
      // If the mark exists, the founder has found this shard intact, and so would the next one.
      return {
          .kind = mark_suspect_shard(snapshot_path, id) ? LoadEvent::Kind::damage : LoadEvent::Kind::error,
          .bytes = error.what()};
    } catch (const std::exception& error) {
      return {.kind = LoadEvent::Kind::error, .bytes = error.what()};
    }
  }

 private:
  std::optional<SnapshotReader> reader_;
  std::filesystem::path replay_path_;
  std::optional<StoredReplay> replay_;
};

DiskShardReader::DiskShardReader(BackgroundThread& thread, std::filesystem::path replay_path)
    : thread_(&thread), source_(std::make_shared<Source>(std::move(replay_path))) {}

DiskShardReader::~DiskShardReader() {
  cancel_load();
}

void DiskShardReader::cancel_load() {
  if (events_) {
    events_->cancel_load();
  }
}

void DiskShardReader::begin_load(std::filesystem::path snapshot_path, ShardId shard,
                                 std::optional<ShardId> first_empty_shard) {
  cancel_load();
  events_ = std::make_shared<EventQueue>();
  thread_->post_operation(
      [source = source_, events = events_, path = std::move(snapshot_path), shard, first_empty_shard] {
        LoadEvent event = first_empty_shard && shard >= *first_empty_shard
                              ? LoadEvent{.kind = LoadEvent::Kind::end}
                              : source->read_shard(path, shard, *events);
        if (first_empty_shard && event.kind == LoadEvent::Kind::end) {
          event = source->read_journals(shard);
        }
        events->push_event(std::move(event));
      });
}

std::optional<LoadEvent> DiskShardReader::take_event() {
  return events_->pop_event();
}

}  // namespace lifeline::detail
