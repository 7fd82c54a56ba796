#include "instances/task_write_detector.hpp"

#include "os/system.hpp"
#include "program/instance_verification.hpp"

namespace lifeline::detail {

TaskWriteDetector::TaskWriteDetector() : values_(StaticVariables::record_values()) {
  if (values_) {
    values_->restrict_to_shared_memory();
  }
}

void TaskWriteDetector::verify_variables() const {
  constexpr int interval_factor = 100;
  constexpr Duration negligible_duration = std::chrono::milliseconds(1);
  if (!values_ || get_monotonic_time() < next_check_time_.load()) {
    return;
  }
  const Duration start_cpu_time = get_thread_cpu_time();
  if (const std::optional<std::string> variable = values_->find_changed_variable()) {
    InstanceVerification::refuse_instances(*variable + " has changed in a task");
  }
  if (const Duration duration = get_thread_cpu_time() - start_cpu_time; duration > negligible_duration) {
    next_check_time_ = get_monotonic_time() + (interval_factor * duration);
  }
}

}  // namespace lifeline::detail
