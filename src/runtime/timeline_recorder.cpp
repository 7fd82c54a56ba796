#include "runtime/timeline_recorder.hpp"

#include <fmt/format.h>

#include <utility>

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
  const auto write_report = [this, exchange_report] {
    if (const std::optional<ProgressReport> latest_report = exchange_report(std::nullopt)) {
      write_progress_file(*directory_, *latest_report);
    }
  };
  post_write(write_report, "the stored incumbent is outdated");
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
