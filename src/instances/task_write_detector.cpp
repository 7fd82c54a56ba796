#include "instances/task_write_detector.hpp"

#include "os/system.hpp"
#include "program/instance_verification.hpp"

namespace lifeline::detail {
namespace {

constexpr std::string_view waiver = "lifeline::ignore_task_writes";

std::atomic<std::uint64_t> detector_count = 0;

struct ThreadValues {
  std::uint64_t detector_id = 0;
  StaticVariables values;
};
thread_local ThreadValues thread_values;

StaticVariables record_known_variables() {
  std::optional<StaticVariables> values = StaticVariables::record_values();
  if (!values) {
    InstanceVerification::refuse_instances(
        "the executable is stripped or statically linked, so a task's write to one cannot be seen", waiver);
  }
  return *std::move(values);
}

void require_no_change(const StaticVariables& values) {
  if (const std::optional<std::string> variable = values.find_changed_variable()) {
    InstanceVerification::refuse_instances(*variable + " has changed in a task or in `make_search`", waiver);
  }
}

}  // namespace

TaskWriteDetector::TaskWriteDetector() : values_(record_known_variables()), id_(++detector_count) {
  values_.restrict_to_shared_memory();
}

void TaskWriteDetector::prepare_thread() const {
  if (thread_values.detector_id != id_ && StaticVariables::has_thread_local_variables()) {
    thread_values = {.detector_id = id_, .values = StaticVariables::record_thread_values()};
  }
}

void TaskWriteDetector::verify_variables() const {
  constexpr int interval_factor = 100;
  constexpr Duration negligible_duration = std::chrono::milliseconds(1);
  if (thread_values.detector_id == id_) {
    require_no_change(thread_values.values);
  }
  if (get_monotonic_time() < next_check_time_.load()) {
    return;
  }
  const Duration start_cpu_time = get_thread_cpu_time();
  require_no_change(values_);
  if (const Duration duration = get_thread_cpu_time() - start_cpu_time; duration > negligible_duration) {
    next_check_time_ = get_monotonic_time() + (interval_factor * duration);
  }
}

}  // namespace lifeline::detail
