#include "storage/disk_snapshot_store.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <atomic>
#include <mutex>
#include <system_error>

#include "lifeline/detail/codec.hpp"
#include "os/file_system.hpp"
#include "os/files.hpp"
#include "os/quantities.hpp"
#include "os/signals.hpp"
#include "storage/record_file.hpp"
#include "storage/snapshot_files.hpp"

namespace lifeline::detail {
namespace {

/// Bounds the memory of queued sections, which have about a piece each.
constexpr std::size_t max_queued_section_count = 16;

/// The most that one sync flushes. It keeps slow storage distinguishable from stalled storage, and lets
/// sections complete while later ones are written.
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

/// The section functions run on the snapshot thread only.
class DiskSnapshotStore::Writer {
 public:
  Writer(JobDirectory directory, std::uint32_t run_number, std::string problem_fingerprint)
      : directory_(std::move(directory)),
        files_(directory_),
        run_number_(run_number),
        problem_fingerprint_(std::move(problem_fingerprint)) {}

  void write_section(const ShardHeader& header, NodeId writer, const std::vector<SharedBytes>& pieces) {
    const std::filesystem::path snapshot_path =
        files_.get_catalog().get_snapshot_path({run_number_, header.snapshot});
    if (std::filesystem::path path = get_node_file_path(snapshot_path, writer); path != path_) {
      sync_sections();
      path_ = std::move(path);
      size_ = synced_size_ = completed_size_ = 0;
      error_.reset();
    }
    const std::uint64_t offset = size_;
    attempt_write([&] {
      if (header.snapshot < latest_snapshot_) {  // R32: its successor may have little time.
        throw std::runtime_error("a later snapshot has started");
      }
      prepare_file(snapshot_path, header);
      RecordEncoder encoder;
      write_bytes(encoder.encode_header());
      write_record(encoder, encode(header));
      for (const SharedBytes& piece : pieces) {
        write_record(encoder, piece.get_view());
      }
      write_bytes(encoder.encode_trailer());
    });
    unsynced_sections_.push_back(
        {.snapshot = header.snapshot,
         .shard = header.shard,
         .extent = {
             .snapshot = header.snapshot, .writer = writer, .offset = offset, .size = size_ - offset}});
    if (error_) {
      complete_sections();
    }
  }

  void sync_sections() {
    if (file_) {
      attempt_write([&] { sync_file(); });
      file_.reset();
    }
    complete_sections();
  }

  void write_manifest(const SnapshotManifest& manifest) {
    const std::optional<std::string> error = capture_error([&] {
      if (!has_synced_run_) {
        files_.sync_run(run_number_, problem_fingerprint_);
        has_synced_run_ = true;
      }
      files_.publish_snapshot(run_number_, manifest, problem_fingerprint_);
    });
    add_completion({.kind = StoreCompletion::Kind::manifest, .snapshot = manifest.id, .error = error});
    if (!error) {  // The next snapshot repeats a failed deletion.
      capture_error([&] {
        files_.get_catalog().delete_failed_snapshots({run_number_, manifest.id});
        first_log_run_number_ = files_.delete_covered_logs(run_number_, first_log_run_number_);
      });
    }
  }

  std::vector<StoreCompletion> take_completions() {
    const std::lock_guard lock(mutex_);
    return std::exchange(completions_, {});
  }

  void begin_snapshot(SnapshotId snapshot, std::uint64_t required_space) {
    latest_snapshot_ = snapshot;
    required_space_ = required_space;
  }

  std::atomic<std::size_t>& get_queued_section_count() { return queued_section_count_; }
  [[nodiscard]] std::uint64_t get_progress_count() const { return progress_count_; }

 private:
  void prepare_file(const std::filesystem::path& snapshot_path, const ShardHeader& header) {
    if (!file_) {
      directory_.check_run_is_unmixed(run_number_);  // The file may be that of the other job.
    }
    const std::uint64_t required_space = size_ == 0 ? required_space_.load() : 0;
    if ((header.shard == root_shard || required_space > 0) &&
        std::exchange(cleaned_snapshot_, header.snapshot) != header.snapshot) {
      files_.get_catalog().delete_failed_snapshots({run_number_, header.snapshot});
    }
    if (required_space > 0) {
      check_free_space(required_space);
    }
    if (!file_) {
      create_directory_exclusively(snapshot_path);
      file_.emplace(path_, O_WRONLY | O_CREAT | (size_ == 0 ? O_TRUNC : O_APPEND));
    }
  }

  void check_free_space(std::uint64_t required_space) const {
    // A file system that reports no sizes has a capacity of 0.
    if (const std::filesystem::space_info space = std::filesystem::space(directory_.get_path());
        space.capacity > 0 && space.available < required_space) {
      throw std::runtime_error(fmt::format("it may need {}B, and {} has {}B of free space",
                                           format_quantity(static_cast<double>(required_space)),
                                           directory_.get_path().string(),
                                           format_quantity(static_cast<double>(space.available))));
    }
  }

  void write_record(RecordEncoder& encoder, BytesView payload) {
    write_bytes(encoder.encode_record_prefix(payload));
    write_bytes(payload);
  }

  /// After an error the file takes no further section. It keeps the completed ones, which a manifest may
  /// name.
  template <typename Operation>
  void attempt_write(const Operation& operation) {
    if (error_) {
      return;
    }
    error_ = capture_error(operation);
    if (error_ && (file_ || size_ > 0)) {  // Otherwise the file is not this writer's.
      file_.reset();
      capture_error([this] { FileDescriptor(path_, O_WRONLY).set_size(completed_size_); });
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
        complete_sections();
      }
    }
  }

  void sync_file() {
    check_result(file_ && get_file_system().flush_file(file_->get_number(), FlushMode::all) == 0);
    synced_size_ = size_;
    ++progress_count_;
  }

  void complete_sections() {
    for (StoreCompletion& section : std::exchange(unsynced_sections_, {})) {
      section.error = error_;
      completed_size_ = error_ ? completed_size_ : section.extent.offset + section.extent.size;
      add_completion(std::move(section));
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

  JobDirectory directory_;
  RecoveryFiles files_;
  std::uint32_t run_number_;
  std::string problem_fingerprint_;
  std::atomic<std::size_t> queued_section_count_ = 0;
  std::atomic<std::uint64_t> progress_count_ = 0;
  std::atomic<SnapshotId> latest_snapshot_;
  std::atomic<std::uint64_t> required_space_ = 0;
  std::mutex mutex_;
  std::vector<StoreCompletion> completions_;

  std::uint32_t first_log_run_number_ = 1;  ///< The earlier runs have no logs left.
  std::filesystem::path path_;
  std::optional<FileDescriptor> file_;
  std::uint64_t size_ = 0;
  std::uint64_t synced_size_ = 0;
  std::uint64_t completed_size_ = 0;
  bool has_synced_run_ = false;
  SnapshotId cleaned_snapshot_ = 0;  ///< The failed snapshots before it are deleted.
  std::vector<StoreCompletion> unsynced_sections_;
  std::optional<std::string> error_;
};

DiskSnapshotStore::DiskSnapshotStore(const JobDirectory& directory, std::uint32_t run_number,
                                     std::string problem_fingerprint, StoreThreads threads,
                                     DiskClientLog::Callbacks log_callbacks)
    : writer_(std::make_shared<Writer>(directory, run_number, std::move(problem_fingerprint))),
      snapshot_thread_(threads.snapshot_thread),
      client_log_(directory, run_number, *threads.log_thread, std::move(log_callbacks)),
      reader_(*threads.snapshot_thread, directory, run_number) {}

void DiskSnapshotStore::begin_snapshot(SnapshotId snapshot, std::uint64_t required_space) {
  writer_->begin_snapshot(snapshot, required_space);
}

void DiskSnapshotStore::write_section(const ShardHeader& header, NodeId writer,
                                      std::vector<SharedBytes> pieces) {
  ++writer_->get_queued_section_count();
  snapshot_thread_->post_operation([state = writer_, header, writer, pieces = std::move(pieces)] {
    state->write_section(header, writer, pieces);
    if (state->get_queued_section_count()-- == max_queued_section_count) {
      send_notification();
    }
  });
}

void DiskSnapshotStore::sync_sections() {
  snapshot_thread_->post_operation([writer = writer_] { writer->sync_sections(); });
}

std::uint64_t DiskSnapshotStore::get_progress_count() const {
  return writer_->get_progress_count();
}

bool DiskSnapshotStore::is_congested() const {
  return writer_->get_queued_section_count() >= max_queued_section_count;
}

void DiskSnapshotStore::write_manifest(SnapshotManifest manifest) {
  snapshot_thread_->post_operation(
      [writer = writer_, manifest = std::move(manifest)] { writer->write_manifest(manifest); });
}

void DiskSnapshotStore::begin_load(const RestoredSnapshot& snapshot, ShardId shard) {
  reader_.begin_load(snapshot, shard);
}

std::vector<StoreCompletion> DiskSnapshotStore::take_completions() {
  return writer_->take_completions();
}

}  // namespace lifeline::detail
