#include "runtime/timeline_recorder.hpp"

#include <fmt/format.h>

#include <utility>

#include "os/system.hpp"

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
  disk_thread_.post_operation([this, sample] {
    try {
      append_to_timeline(*directory_, sample);
    } catch (const std::exception& error) {
      if (!std::exchange(has_reported_error_, true)) {
        log_->write_diagnostic(fmt::format("warning: `lifeline report` will lack samples: {}", error.what()));
      }
    }
  });
}

}  // namespace lifeline::detail
