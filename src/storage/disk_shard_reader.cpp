#include "storage/disk_shard_reader.hpp"

#include <condition_variable>
#include <deque>
#include <mutex>

#include "lifeline/detail/codec.hpp"
#include "os/signals.hpp"
#include "storage/replay_plan.hpp"
#include "storage/snapshot_catalog.hpp"
#include "storage/snapshot_files.hpp"
#include "storage/value_file.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t max_queued_size = std::size_t{4} << 20U;

}  // namespace

class DiskShardReader::EventQueue {
 public:
  /// Waits while the queue is full. Throws std::runtime_error once the load is cancelled.
  void push_part(LoadEvent event) {
    if (!push_event(std::move(event))) {
      throw std::runtime_error("the load is cancelled");
    }
  }

  /// The same, but returns false instead.
  bool push_event(LoadEvent event) {
    std::unique_lock lock(mutex_);
    has_capacity_.wait(lock, [this] { return is_cancelled_ || size_ < max_queued_size; });
    if (is_cancelled_) {
      return false;
    }
    size_ += event.get_size();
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
    size_ -= event.get_size();
    has_capacity_.notify_one();
    return event;
  }

  void cancel_load() {
    const std::scoped_lock lock(mutex_);
    is_cancelled_ = true;
    has_capacity_.notify_one();
  }

 private:
  std::mutex mutex_;
  std::condition_variable has_capacity_;
  std::deque<LoadEvent> events_;
  std::size_t size_ = 0;
  bool is_cancelled_ = false;
};

/// Used on the reading thread only. It reads the manifest and the replay plan once.
class DiskShardReader::Source {
 public:
  Source(const JobDirectory& directory, std::uint32_t run_number)
      : directory_(&directory), run_number_(run_number) {}

  /// Pushes the pieces and the records, and returns the last event.
  LoadEvent load_shard(const RestoredSnapshot& snapshot, ShardId id, EventQueue& events) {
    const std::filesystem::path path =
        SnapshotCatalog(*directory_).get_snapshot_path({snapshot.run_number, snapshot.id});
    try {
      if (id < snapshot.first_empty_shard.value_or(ShardId::none)) {
        read_pieces(path, id, events);
      }
      return read_replay(snapshot, id, events);
    } catch (const DecodeError& error) {
      // If the mark exists, the founder has found this shard intact, and so would the next one.
      return {.kind = mark_suspect_shard(path, id) ? LoadEvent::Kind::damage : LoadEvent::Kind::error,
              .bytes = SharedBytes(error.what())};
    } catch (const std::exception& error) {
      return {.kind = LoadEvent::Kind::error, .bytes = SharedBytes(error.what())};
    }
  }

 private:
  void read_pieces(const std::filesystem::path& snapshot_path, ShardId id, EventQueue& events) {
    if (!reader_) {
      reader_ = SnapshotReader::open_snapshot(snapshot_path);
    }
    if (!reader_) {
      throw DecodeError("the manifest is missing");
    }
    reader_->read_shard(id, [&events](Bytes piece) {
      events.push_part({.kind = LoadEvent::Kind::piece, .bytes = SharedBytes(std::move(piece))});
    });
  }

  LoadEvent read_replay(const RestoredSnapshot& snapshot, ShardId id, EventQueue& events) {
    if (!log_reader_) {
      const std::filesystem::path path = directory_->get_run_path(run_number_) / replay_plan_name;
      std::optional<ReplayPlan> plan = read_value_file<ReplayPlan>(path);
      if (!plan) {
        throw std::runtime_error(path.string() + " is missing or damaged");
      }
      journals_ = std::move(plan->journals);
      log_reader_.emplace(directory_->get_run_path(snapshot.run_number), std::move(plan->log_sources));
    }
    log_reader_->read_records(id, [&events](std::vector<ClientLogRecord> records) {
      events.push_part({.kind = LoadEvent::Kind::records, .records = std::move(records)});
    });
    LoadEvent event{.kind = LoadEvent::Kind::end};
    std::ranges::copy_if(journals_, std::back_inserter(event.journals),
                         [id](const SavedJournal& journal) { return journal.shard == id; });
    return event;
  }

  const JobDirectory* directory_;
  std::uint32_t run_number_;
  std::optional<SnapshotReader> reader_;
  std::optional<ShardLogReader> log_reader_;
  std::vector<SavedJournal> journals_;
};

DiskShardReader::DiskShardReader(BackgroundThread& thread, const JobDirectory& directory,
                                 std::uint32_t run_number)
    : thread_(&thread), source_(std::make_shared<Source>(directory, run_number)) {}

DiskShardReader::~DiskShardReader() {
  cancel_load();
}

void DiskShardReader::cancel_load() {
  if (events_) {
    events_->cancel_load();
  }
}

void DiskShardReader::begin_load(const RestoredSnapshot& snapshot, ShardId shard) {
  cancel_load();
  events_ = std::make_shared<EventQueue>();
  thread_->post_operation([source = source_, events = events_, snapshot, shard] {
    events->push_event(source->load_shard(snapshot, shard, *events));
  });
}

std::optional<LoadEvent> DiskShardReader::take_event() {
  return events_->pop_event();
}

}  // namespace lifeline::detail
