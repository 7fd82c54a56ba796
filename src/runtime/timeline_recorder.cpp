#include "runtime/timeline_recorder.hpp"

#include <fmt/format.h>

#include <utility>

#include "instances/instance_report.hpp"
#include "os/system.hpp"
#include "storage/job_stamp.hpp"
#include "storage/progress_file.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t max_sample_count = 1024;

}  // namespace

std::uint64_t TimelineRecorder::get_unix_time_ns() const {
  return detail::get_unix_time_ns();
}

void TimelineRecorder::set_job(const JobDefinition& job) {
  job_id_ = job.fingerprints.job_id;
  search_fingerprint_ = job.search_fingerprint;
}

void TimelineRecorder::on_sample(const TimelineSample& sample, bool is_own) {
  timeline_.push_back(sample);
  if (timeline_.size() == max_sample_count) {
    sort_timeline(timeline_);
    downsample_timeline(timeline_, max_sample_count / 2);
  }
  if (is_own || !is_directory_shared_) {
    post_write([this, sample](JobId job_id) { write_sample(job_id, sample); },
               "`lifeline report` may lack samples");
  }
  if (is_own) {
    post_report_write();
  }
}

void TimelineRecorder::write_sample(JobId job_id, const TimelineSample& sample) {
  if (unwritten_samples_.size() == max_sample_count) {
    unwritten_samples_.pop_front();
  }
  for (unwritten_samples_.push_back(sample); !unwritten_samples_.empty(); unwritten_samples_.pop_front()) {
    try {
      append_to_timeline(*directory_, unwritten_samples_.front(), job_id);
    } catch (const SupersededError&) {  // NOLINT(bugprone-empty-catch): the later run rewrites the file.
    }
  }
}

void TimelineRecorder::on_search_report(const ProgressReport& report) {
  {
    auto copy = std::make_shared<const ProgressReport>(report);
    const std::scoped_lock lock(report_mutex_);
    latest_report_.swap(copy);
  }
  post_report_write();
}

std::shared_ptr<const ProgressReport> TimelineRecorder::get_latest_report() const {
  const std::scoped_lock lock(report_mutex_);
  return latest_report_;
}

void TimelineRecorder::post_report_write() {
  const std::shared_ptr<const ProgressReport> report = get_latest_report();
  if (!report) {
    return;
  }
  post_write(
      [this, search_fingerprint = search_fingerprint_, write_number = ++report_write_count_](JobId job_id) {
        if (write_number == report_write_count_) {  // Otherwise a later write is queued.
          write_report(job_id, search_fingerprint, *get_latest_report());
        }
      },
      report->progress.instances.empty() ? "the stored incumbent is outdated"
                                         : "instances.jsonl is outdated");
}

void TimelineRecorder::write_report(JobId job_id, std::optional<std::uint64_t> search_fingerprint,
                                    ProgressReport report) {
  const std::string lines = std::exchange(report.progress.ended_instances, {});
  if (!report.progress.instances.empty() && is_directory_shared_) {  // R71
    directory_->check_run_is_latest(report.run_number);
    InstanceFile& file =
        instance_file_ ? *instance_file_ : instance_file_.emplace(*directory_, job_id, search_fingerprint);
    file.append_lines(lines);
    SharedBytes stored_result(encode_report_feedback(file.get_stored_flags(), report.progress.instances));
    const std::scoped_lock lock(report_mutex_);
    stored_result_ = std::move(stored_result);
  }
  store_progress_report(*directory_, job_id, report);
}

SharedBytes TimelineRecorder::get_stored_result() const {
  const std::scoped_lock lock(report_mutex_);
  return stored_result_;
}

void TimelineRecorder::flush_search_report() {
  if (get_latest_report()) {
    post_report_write();
    disk_thread_.wait_until_idle(std::chrono::milliseconds(200));
  }
}

void TimelineRecorder::post_write(std::function<void(JobId)> write_file, std::string_view consequence) {
  disk_thread_.post_operation([this, write_file = std::move(write_file), consequence, job_id = job_id_] {
    try {
      if (!holds_other_job(*directory_, job_id)) {
        write_file(job_id);
      }
    } catch (const SupersededError&) {  // NOLINT(bugprone-empty-catch): the later run writes the files.
    } catch (const std::exception& error) {
      if (reported_consequences_.insert(consequence).second) {
        log_->write_diagnostic(fmt::format("warning: {}: {}", consequence, error.what()));
      }
    }
  });
}

}  // namespace lifeline::detail
