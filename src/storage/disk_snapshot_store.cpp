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

namespace lifeline::detail {
namespace {

/// Bounds the memory of queued pieces, and keeps the queue far below BackgroundThread::max_pending_count.
constexpr std::size_t max_queued_piece_count = 16;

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
      : files_(directory), run_number_(run_number), problem_fingerprint_(std::move(problem_fingerprint)) {}

  void begin_shard(const ShardFileHeader& header) {
    snapshot_ = header.snapshot;
    path_ = files_.get_shard_path(run_number_, header.snapshot, header.shard);
    error_ = capture_error([&] {
      if (header.shard == root_shard) {
        files_.delete_failed_snapshots(run_number_, header.snapshot);
      }
      std::filesystem::create_directory(path_.parent_path());
      file_.emplace(path_, O_WRONLY | O_CREAT | O_TRUNC);
      write_bytes(encoder_.encode_header());
    });
    write_record(encode(header));
  }

  void write_record(BytesView payload) {
    if (!error_) {
      error_ = capture_error([&] {
        write_bytes(encoder_.encode_record_prefix(payload));
        write_bytes(payload);
      });
    }
  }

  void end_shard() {
    if (!error_) {
      error_ = capture_error([&] {
        write_bytes(encoder_.encode_trailer());
        check_result(file_ && ::fsync(file_->get_number()) == 0);
      });
    }
    file_.reset();
    if (error_) {
      std::error_code ignored;
      std::filesystem::remove(path_, ignored);
    }
    add_completion({.kind = StoreCompletion::Kind::shard, .snapshot = snapshot_, .error = error_});
  }

  void write_manifest(const SnapshotManifest& manifest) {
    add_completion({.kind = StoreCompletion::Kind::manifest,
                    .snapshot = manifest.id,
                    .error = capture_error(
                        [&] { files_.publish_snapshot(run_number_, manifest, problem_fingerprint_); })});
  }

  void write_marker(SnapshotId snapshot) {
    add_completion(
        {.kind = StoreCompletion::Kind::marker,
         .snapshot = snapshot,
         .error = capture_error([&] { files_.write_marker(run_number_, snapshot, problem_fingerprint_); })});
  }

  std::vector<StoreCompletion> take_completions() {
    const std::lock_guard lock(mutex_);
    return std::exchange(completions_, {});
  }

  std::atomic<std::size_t>& get_queued_piece_count() { return queued_piece_count_; }

 private:
  void write_bytes(BytesView bytes) { check_result(file_ && write_fully(file_->get_number(), bytes)); }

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

  RecoveryFiles files_;
  std::uint32_t run_number_;
  std::string problem_fingerprint_;
  std::atomic<std::size_t> queued_piece_count_ = 0;
  std::mutex mutex_;
  std::vector<StoreCompletion> completions_;

  SnapshotId snapshot_ = 0;
  std::filesystem::path path_;
  std::optional<FileDescriptor> file_;
  RecordEncoder encoder_;
  std::optional<std::string> error_;
};

DiskSnapshotStore::DiskSnapshotStore(const JobDirectory& directory, std::uint32_t run_number,
                                     std::string problem_fingerprint, BackgroundThread& snapshot_thread,
                                     BackgroundThread& marker_thread)
    : writer_(std::make_shared<Writer>(directory, run_number, std::move(problem_fingerprint))),
      snapshot_thread_(&snapshot_thread),
      marker_thread_(&marker_thread) {}

void DiskSnapshotStore::begin_shard(RunId run_id, SnapshotId snapshot, ShardId shard) {
  snapshot_thread_->post_operation(
      [writer = writer_, header = ShardFileHeader{run_id, snapshot, shard}] { writer->begin_shard(header); });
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

bool DiskSnapshotStore::is_congested() const {
  return writer_->get_queued_piece_count() >= max_queued_piece_count;
}

void DiskSnapshotStore::write_manifest(SnapshotManifest manifest) {
  snapshot_thread_->post_operation(
      [writer = writer_, manifest = std::move(manifest)] { writer->write_manifest(manifest); });
}

void DiskSnapshotStore::write_marker(SnapshotId snapshot) {
  marker_thread_->post_operation([writer = writer_, snapshot] { writer->write_marker(snapshot); });
}

std::vector<StoreCompletion> DiskSnapshotStore::take_completions() {
  return writer_->take_completions();
}

}  // namespace lifeline::detail
