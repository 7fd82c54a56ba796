#pragma once

#include "instances/instance_file.hpp"
#include "node/timeline_sampler.hpp"
#include "os/background_thread.hpp"
#include "runtime/node_log.hpp"
#include "storage/timeline_file.hpp"

namespace lifeline::detail {

/// Keeps the samples that this process has seen, downsampled to a fixed number, and stores them. In a shared
/// job directory the node that took a sample stores it; a node with a private directory stores all that it
/// sees. The arguments, and the recorder itself, must live until the process exits.
class TimelineRecorder final : public TimelineObserver {
 public:
  TimelineRecorder(const JobDirectory& directory, bool is_directory_shared, NodeLog& log)
      : directory_(&directory), is_directory_shared_(is_directory_shared), log_(&log) {}

  [[nodiscard]] std::uint64_t get_unix_time_ns() const override;
  void on_sample(const TimelineSample& sample, bool is_own) override;
  void on_search_report(const ProgressReport& report) override;
  [[nodiscard]] SharedBytes get_stored_result() const override;

  /// Waits briefly for the write of the latest report.
  void flush_search_report();

  [[nodiscard]] const Timeline& get_timeline() const { return timeline_; }

 private:
  /// Runs on the disk thread.
  void write_report(ProgressReport report);

  /// `consequence` starts the warning if `write_file` throws.
  void post_write(std::function<void()> write_file, const char* consequence);

  const JobDirectory* directory_;
  bool is_directory_shared_;
  NodeLog* log_;
  Timeline timeline_;
  mutable std::mutex report_mutex_;
  std::optional<ProgressReport> unwritten_report_;
  SharedBytes stored_result_;
  std::optional<InstanceFile> instance_file_;  ///< Disk thread only.
  std::atomic<bool> has_search_report_ = false;
  bool has_reported_error_ = false;  ///< Disk thread only.
  BackgroundThread disk_thread_;     ///< Its own, so that it never delays the contact file.
};

}  // namespace lifeline::detail
