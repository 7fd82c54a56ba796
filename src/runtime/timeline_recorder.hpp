#pragma once

#include <deque>
#include <set>

#include "instances/instance_file.hpp"
#include "node/timeline_sampler.hpp"
#include "os/background_thread.hpp"
#include "runtime/node_log.hpp"
#include "storage/timeline_file.hpp"

namespace lifeline::detail {

/// Keeps the samples that this process has seen, downsampled to a fixed number, and stores them. In a shared
/// job directory the node that took a sample stores it; a node with a private directory stores all that it
/// sees. Each of its own samples, and its exit, also make it repeat the failed writes and verify the files of
/// its latest report. The arguments, and the recorder itself, must live until the process exits.
class TimelineRecorder final : public TimelineObserver {
 public:
  TimelineRecorder(const JobDirectory& directory, bool is_directory_shared, NodeLog& log)
      : directory_(&directory), is_directory_shared_(is_directory_shared), log_(&log) {}

  [[nodiscard]] std::uint64_t get_unix_time_ns() const override;
  void set_job(const JobDefinition& job) override;
  void on_sample(const TimelineSample& sample, bool is_own) override;
  void on_search_report(const ProgressReport& report) override;
  [[nodiscard]] SharedBytes get_stored_result() const override;

  /// Waits briefly for the write of the latest report.
  void flush_search_report();

  [[nodiscard]] const Timeline& get_timeline() const { return timeline_; }

 private:
  /// Returns null before the first report.
  [[nodiscard]] std::shared_ptr<const ProgressReport> get_latest_report() const;
  void post_report_write();

  // Both run on the disk thread.
  void write_sample(JobId job_id, const TimelineSample& sample);
  void write_report(JobId job_id, std::optional<std::uint64_t> search_fingerprint, ProgressReport report);

  /// Skips `write_file` if the directory holds another job. The literal `consequence` starts the warning if
  /// it throws.
  void post_write(std::function<void(JobId)> write_file, std::string_view consequence);

  const JobDirectory* directory_;
  bool is_directory_shared_;
  NodeLog* log_;
  JobId job_id_;
  std::optional<std::uint64_t> search_fingerprint_;
  Timeline timeline_;
  mutable std::mutex report_mutex_;
  std::shared_ptr<const ProgressReport> latest_report_;
  SharedBytes stored_result_;
  std::atomic<std::uint64_t> report_write_count_ = 0;

  // Disk thread only.
  std::deque<TimelineSample> unwritten_samples_;
  std::optional<InstanceFile> instance_file_;
  std::set<std::string_view> reported_consequences_;

  BackgroundThread disk_thread_;  ///< Its own, so that it never delays the contact file.
};

}  // namespace lifeline::detail
