#include "runtime/timeline_recorder.hpp"

#include <fmt/format.h>

#include <utility>

#include "instances/instance_results.hpp"
#include "os/system.hpp"
#include "storage/progress_file.hpp"

namespace lifeline::detail {

std::uint64_t TimelineRecorder::get_unix_time_ns() const {
  return detail::get_unix_time_ns();
}

void TimelineRecorder::on_sample(const TimelineSample& sample, bool is_own) {
  constexpr std::size_t max_sample_count = 1024;
  timeline_.push_back(sample);
  if (timeline_.size() == max_sample_count) {
    sort_timeline(timeline_);
    downsample_timeline(timeline_, max_sample_count / 2);
  }
  if (!is_own && is_directory_shared_) {
    return;
  }
  post_write([this, sample] { append_to_timeline(*directory_, sample); },
             "`lifeline report` will lack samples");
}

void TimelineRecorder::on_search_report(const ProgressReport& report) {
  const auto exchange_report = [this](std::optional<ProgressReport> next_report) {
    const std::scoped_lock lock(report_mutex_);
    return std::exchange(unwritten_report_, std::move(next_report));
  };
  exchange_report(report);
  has_search_report_ = true;
  const auto write_latest_report = [this, exchange_report] {
    if (std::optional<ProgressReport> latest_report = exchange_report(std::nullopt)) {
      write_report(std::move(*latest_report));
    }
  };
  post_write(write_latest_report, report.progress.instances.empty() ? "the stored incumbent is outdated"
                                                                    : "instances.jsonl is outdated");
}

void TimelineRecorder::write_report(ProgressReport report) {
  const std::string lines = std::exchange(report.progress.ended_instances, {});
  if (!report.progress.instances.empty() && is_directory_shared_) {  // R71
    InstanceFile& file = instance_file_ ? *instance_file_ : instance_file_.emplace(*directory_);
    file.append_lines(lines);
    SharedBytes stored_result(encode_stored_instances(file.get_stored_flags()));
    const std::scoped_lock lock(report_mutex_);
    stored_result_ = std::move(stored_result);
  }
  write_progress_file(*directory_, report);
}

SharedBytes TimelineRecorder::get_stored_result() const {
  const std::scoped_lock lock(report_mutex_);
  return stored_result_;
}

void TimelineRecorder::flush_search_report() {
  if (has_search_report_) {
    disk_thread_.wait_until_idle(std::chrono::milliseconds(200));
  }
}

void TimelineRecorder::post_write(std::function<void()> write_file, const char* consequence) {
  disk_thread_.post_operation([this, write_file = std::move(write_file), consequence] {
    try {
      write_file();
    } catch (const std::exception& error) {
      if (!std::exchange(has_reported_error_, true)) {
        log_->write_diagnostic(fmt::format("warning: {}: {}", consequence, error.what()));
      }
    }
  });
}

}  // namespace lifeline::detail
