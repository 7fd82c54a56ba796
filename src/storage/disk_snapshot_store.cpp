#include "storage/disk_snapshot_store.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <mutex>
#include <system_error>

#include "lifeline/detail/codec.hpp"
#include "os/files.hpp"
#include "os/signals.hpp"
#include "storage/record_file.hpp"
#include "storage/snapshot_files.hpp"

namespace lifeline::detail {
namespace {

/// Bounds the memory of queued pieces, and keeps the queue far below BackgroundThread::max_pending_count.
constexpr std::size_t max_queued_piece_count = 16;

/// The most that one sync flushes. It keeps slow storage distinguishable from stalled storage, and lets
/// ended shards complete while later ones are written.
constexpr std::uint64_t max_unsynced_size = std::uint64_t{8} << 20U;

/// Returns the message of the exception that `operation` throws, if any.
template <typename Operation>
std::optional<std::string> capture_error(const Operation& operation) {
  try {
    operation();
    return std::nullopt;
  } catch (const std::exception& error) {
    return error.what();
  }
}

}  // namespace

/// The shard functions run on the snapshot thread only.
class DiskSnapshotStore::Writer {
 public:
  Writer(const JobDirectory& directory, std::uint32_t run_number, std::string problem_fingerprint)
      : directory_(&directory),
        files_(directory),
        run_number_(run_number),
        run_nonce_(directory.read_run_nonce(run_number)),
        problem_fingerprint_(std::move(problem_fingerprint)) {}

  void begin_shard(const ShardHeader& header, NodeId writer) {
    const std::filesystem::path snapshot_path =
        files_.get_catalog().get_snapshot_path({run_number_, header.snapshot});
    if (std::filesystem::path path = get_node_file_path(snapshot_path, writer); path != path_) {
      sync_shards();
      path_ = std::move(path);
      size_ = synced_size_ = completed_size_ = 0;
      error_.reset();
    }
    shard_ = {
        .snapshot = header.snapshot, .shard = header.shard, .section = {.writer = writer, .offset = size_}};
    attempt_write([&] {
      if (!file_) {
        directory_->check_run_is_unmixed(run_number_);  // The file may be that of the other job.
        check_run_is_own();
      }
      if (header.shard == root_shard) {
        files_.get_catalog().delete_failed_snapshots({run_number_, header.snapshot});
      }
      if (!file_) {
        create_directory_exclusively(snapshot_path);
        file_.emplace(path_, O_WRONLY | O_CREAT | (size_ == 0 ? O_TRUNC : O_APPEND));
      }
      write_bytes(encoder_.encode_header());
    });
    write_record(encode(header));
  }

  void write_record(BytesView payload) {
    attempt_write([&] {
      write_bytes(encoder_.encode_record_prefix(payload));
      write_bytes(payload);
    });
  }

  void end_shard() {
    attempt_write([&] { write_bytes(encoder_.encode_trailer()); });
    shard_.section.size = size_ - shard_.section.offset;
    unsynced_shards_.push_back(shard_);
    if (error_) {
      complete_shards();
    }
  }

  void sync_shards() {
    if (file_) {
      attempt_write([&] { sync_file(); });
      file_.reset();
    }
    complete_shards();
  }

  void write_manifest(const SnapshotManifest& manifest) {
    const std::optional<std::string> error = capture_error([&] {
      check_run_is_own();
      files_.publish_snapshot(run_number_, manifest, problem_fingerprint_);
    });
    add_completion({.kind = StoreCompletion::Kind::manifest, .snapshot = manifest.id, .error = error});
    if (!error) {  // The next snapshot repeats a failed deletion.
      capture_error(
          [&] { first_log_run_number_ = files_.delete_covered_logs(run_number_, first_log_run_number_); });
    }
  }

  void write_unlogged_marker(SnapshotId snapshot, NodeId writer) {
    const std::optional<std::string> error = capture_error([&] {
      check_run_is_own();
      files_.write_unlogged_marker({run_number_, snapshot}, writer, problem_fingerprint_);
    });
    add_completion({.kind = StoreCompletion::Kind::marker, .snapshot = snapshot, .error = error});
  }

  std::vector<StoreCompletion> take_completions() {
    const std::lock_guard lock(mutex_);
    return std::exchange(completions_, {});
  }

  std::atomic<std::size_t>& get_queued_piece_count() { return queued_piece_count_; }
  [[nodiscard]] std::uint64_t get_progress_count() const { return progress_count_; }

 private:
  /// The job directory may have been deleted or moved, and its path given to a new job (R71).
  void check_run_is_own() const {
    const std::vector<std::uint64_t> nonces = directory_->list_run_nonces(run_number_);
    if (!nonces.empty() && std::ranges::count(nonces, run_nonce_) == 0) {
      throw std::runtime_error(
          fmt::format("{} now belongs to another job", directory_->get_run_path(run_number_).string()));
    }
  }

  /// After an error the file takes no further shard. It keeps the completed ones, which a manifest may name.
  template <typename Operation>
  void attempt_write(const Operation& operation) {
    if (error_) {
      return;
    }
    error_ = capture_error(operation);
    if (error_ && (file_ || size_ > 0)) {  // Otherwise the file is not this writer's.
      file_.reset();
      std::error_code ignored;
      std::filesystem::resize_file(path_, completed_size_, ignored);
    }
  }

  void write_bytes(BytesView bytes) {
    while (!bytes.empty()) {
      const BytesView slice = bytes.substr(0, 2 * piece_bytes);
      check_result(file_ && write_fully(file_->get_number(), slice));
      bytes.remove_prefix(slice.size());
      size_ += slice.size();
      ++progress_count_;
      if (size_ - synced_size_ >= max_unsynced_size) {
        sync_file();
        complete_shards();
      }
    }
  }

  void sync_file() {
    check_result(file_ && ::fsync(file_->get_number()) == 0);
    synced_size_ = size_;
    ++progress_count_;
  }

  void complete_shards() {
    for (StoreCompletion& shard : std::exchange(unsynced_shards_, {})) {
      shard.error = error_;
      completed_size_ = error_ ? completed_size_ : shard.section.offset + shard.section.size;
      add_completion(std::move(shard));
    }
  }

  void check_result(bool is_success) const {
    if (!is_success) {
      throw std::system_error(errno, std::generic_category(), fmt::format("cannot write {}", path_.string()));
    }
  }

  void add_completion(StoreCompletion completion) {
    {
      const std::lock_guard lock(mutex_);
      completions_.push_back(std::move(completion));
    }
    send_notification();
  }

  const JobDirectory* directory_;
  RecoveryFiles files_;
  std::uint32_t run_number_;
  std::uint64_t run_nonce_;
  std::string problem_fingerprint_;
  std::atomic<std::size_t> queued_piece_count_ = 0;
  std::atomic<std::uint64_t> progress_count_ = 0;
  std::mutex mutex_;
  std::vector<StoreCompletion> completions_;

  std::uint32_t first_log_run_number_ = 1;  ///< The earlier runs have no logs left.
  std::filesystem::path path_;
  std::optional<FileDescriptor> file_;
  std::uint64_t size_ = 0;
  std::uint64_t synced_size_ = 0;
  std::uint64_t completed_size_ = 0;
  StoreCompletion shard_;
  std::vector<StoreCompletion> unsynced_shards_;
  RecordEncoder encoder_;
  std::optional<std::string> error_;
};

DiskSnapshotStore::DiskSnapshotStore(const JobDirectory& directory, std::uint32_t run_number,
                                     std::string problem_fingerprint, StoreThreads threads,
                                     DiskClientLog::Callbacks log_callbacks)
    : writer_(std::make_shared<Writer>(directory, run_number, std::move(problem_fingerprint))),
      snapshot_thread_(threads.snapshot_thread),
      marker_thread_(threads.marker_thread),
      client_log_(directory, run_number, *threads.log_thread, std::move(log_callbacks)),
      reader_(*threads.snapshot_thread, directory, run_number) {}

void DiskSnapshotStore::begin_shard(const ShardHeader& header, NodeId writer) {
  snapshot_thread_->post_operation([state = writer_, header, writer] { state->begin_shard(header, writer); });
}

void DiskSnapshotStore::append_piece(Bytes piece) {
  ++writer_->get_queued_piece_count();
  snapshot_thread_->post_operation([writer = writer_, bytes = SharedBytes(std::move(piece))] {
    writer->write_record(bytes.get_view());
    if (writer->get_queued_piece_count()-- == max_queued_piece_count) {
      send_notification();
    }
  });
}

void DiskSnapshotStore::end_shard() {
  snapshot_thread_->post_operation([writer = writer_] { writer->end_shard(); });
}

void DiskSnapshotStore::sync_shards() {
  snapshot_thread_->post_operation([writer = writer_] { writer->sync_shards(); });
}

std::uint64_t DiskSnapshotStore::get_progress_count() const {
  return writer_->get_progress_count();
}

bool DiskSnapshotStore::is_congested() const {
  return writer_->get_queued_piece_count() >= max_queued_piece_count;
}

void DiskSnapshotStore::write_manifest(SnapshotManifest manifest) {
  snapshot_thread_->post_operation(
      [writer = writer_, manifest = std::move(manifest)] { writer->write_manifest(manifest); });
}

void DiskSnapshotStore::write_unlogged_marker(SnapshotId snapshot) {
  marker_thread_->post_operation([writer = writer_, snapshot, id = client_log_.get_writer_id()] {
    writer->write_unlogged_marker(snapshot, id);
  });
}

void DiskSnapshotStore::begin_load(const RestoredSnapshot& snapshot, ShardId shard) {
  reader_.begin_load(snapshot, shard);
}

std::vector<StoreCompletion> DiskSnapshotStore::take_completions() {
  return writer_->take_completions();
}

}  // namespace lifeline::detail
