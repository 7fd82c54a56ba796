#include "storage/disk_client_log.hpp"

#include <atomic>
#include <mutex>

#include "os/backoff.hpp"
#include "os/signals.hpp"
#include "storage/log_file.hpp"
#include "storage/run_fence.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

constexpr Duration first_retry_delay = std::chrono::milliseconds(10);
constexpr Duration max_retry_delay = std::chrono::milliseconds(500);

}  // namespace

class DiskClientLog::Writer {
 public:
  Writer(const JobDirectory& directory, std::uint32_t run_number,
         decltype(Callbacks::report_error) report_error)
      : run_path_(directory.get_run_path(run_number)),
        report_error_(std::move(report_error)),
        fence_(directory, run_number, directory.read_run_nonce(run_number)) {}

  /// Returns whether the caller must start commit_groups().
  bool enqueue_records(std::vector<ClientLogRecord> records) {
    const std::scoped_lock lock(mutex_);
    std::ranges::move(records, std::back_inserter(queued_records_));
    return !std::exchange(is_committing_, true);
  }

  /// Runs on the log's thread until the queue is empty. If the run is superseded, it never runs again.
  void commit_groups(NodeId writer_id) {
    for (std::vector<ClientLogRecord> group; take_group(group) && commit_group(group, writer_id);) {
      durable_count_ += group.size();
      send_notification();
    }
  }

  [[nodiscard]] std::uint64_t get_durable_count() const { return durable_count_; }
  void stop_retries() { is_closed_ = true; }

 private:
  bool take_group(std::vector<ClientLogRecord>& group) {
    group.clear();
    const std::scoped_lock lock(mutex_);
    group.swap(queued_records_);
    is_committing_ = !group.empty();
    return is_committing_;
  }

  bool commit_group(std::span<const ClientLogRecord> group, NodeId writer_id) {
    // Only a failure of the file repeats the write, so that a lasting failure of the index or the fence does
    // not fill the disk with copies.
    bool is_written = false;
    return retry_step([&] {
      if (!is_written || !file_) {
        write_group(group, writer_id);
        is_written = true;
      }
      name_file();
      fence_.check_successor();
      confirm_size();  // A founder that reads the file before the fence has passed would report damage.
    });
  }

  /// Returns false if the run is superseded, or if its session has ended.
  template <typename Step>
  bool retry_step(const Step& run_step) {
    Backoff backoff(first_retry_delay, max_retry_delay);
    for (bool has_failed = false; !is_closed_; has_failed = true) {
      try {
        run_step();
        if (has_failed) {
          report_error_(std::nullopt);
        }
        return true;
      } catch (const SupersededError&) {
        break;
      } catch (const std::exception& error) {
        if (!has_failed) {
          report_error_(error.what());
        }
      }
      fence_.close_file();
      get_platform().sleep_for(backoff.take_delay());
    }
    return false;
  }

  /// An exception closes the file, here and in confirm_size().
  void write_group(std::span<const ClientLogRecord> group, NodeId writer_id) {
    std::unique_ptr<LogFileWriter> file = std::exchange(file_, nullptr);
    const SnapshotId covering_snapshot =
        std::max(name_.covering_snapshot,
                 std::ranges::max_element(group, {}, &ClientLogRecord::covering_snapshot)->covering_snapshot);
    if (file && covering_snapshot == name_.covering_snapshot) {
      file->append_group(group);
      file_ = std::move(file);
    } else {
      start_file(
          {.covering_snapshot = covering_snapshot, .writer = writer_id, .sequence_number = ++attempt_count_},
          group);
    }
  }

  void start_file(const LogFileName& name, std::span<const ClientLogRecord> first_group) {
    fence_.close_file();
    fence_.check_successor();  // The path may now be that of another job (R71).
    try {
      auto file = std::make_unique<LogFileWriter>(run_path_, name, name_);
      file->append_group(first_group);
      sync_path(run_path_);
      file_ = std::move(file);
      name_ = name;
    } catch (const std::system_error&) {
      discard_files(run_path_ / format_log_file_name(name));
      throw;
    }
  }

  void name_file() {
    if (indexed_name_ != name_) {
      write_latest_file_entry(run_path_, name_);
      indexed_name_ = name_;
    }
  }

  void confirm_size() {
    std::unique_ptr<LogFileWriter> file = std::exchange(file_, nullptr);
    file->confirm_size();
    file_ = std::move(file);
  }

  std::filesystem::path run_path_;
  decltype(Callbacks::report_error) report_error_;
  std::atomic<std::uint64_t> durable_count_ = 0;
  std::atomic<bool> is_closed_ = false;

  std::mutex mutex_;
  std::vector<ClientLogRecord> queued_records_;
  bool is_committing_ = false;

  // Only the log's thread uses these.
  RunFence fence_;
  std::unique_ptr<LogFileWriter> file_;
  LogFileName name_;  ///< Of the latest file whose first group is durable.
  LogFileName indexed_name_;
  std::uint32_t attempt_count_ = 0;
};

DiskClientLog::DiskClientLog(const JobDirectory& directory, std::uint32_t run_number,
                             BackgroundThread& thread, Callbacks callbacks)
    : writer_(std::make_shared<Writer>(directory, run_number, std::move(callbacks.report_error))),
      thread_(&thread),
      get_node_id_(std::move(callbacks.get_node_id)) {}

DiskClientLog::~DiskClientLog() {
  writer_->stop_retries();
  if (appended_count_ > 0) {
    thread_->post_operation([writer = std::move(writer_)] {});  // Closing the files may block.
  }
}

std::uint64_t DiskClientLog::append_records(std::vector<ClientLogRecord> records) {
  appended_count_ += records.size();
  if (!records.empty() && writer_->enqueue_records(std::move(records))) {
    thread_->post_operation(
        [writer = writer_, writer_id = get_writer_id()] { writer->commit_groups(writer_id); });
  }
  return appended_count_;
}

std::uint64_t DiskClientLog::get_durable_count() const {
  return writer_->get_durable_count();
}

NodeId DiskClientLog::get_writer_id() {
  if (writer_id_ == NodeId::none) {
    writer_id_ = get_node_id_();
    check_invariant(writer_id_ != NodeId::none, "only a member writes to the client log");
  }
  return writer_id_;
}

}  // namespace lifeline::detail
