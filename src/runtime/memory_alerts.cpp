#include "runtime/memory_alerts.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "os/memory.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// The sample interval is the time in which this rate would use up the available memory.
constexpr double max_growth_bytes_per_second = 16e9;
constexpr Duration min_sample_interval = 10ms;
constexpr Duration growth_window = 1s;
/// A smaller change of the resident size does not cause a new reading of the limits.
constexpr std::int64_t min_change_bytes = std::int64_t{1} << 20U;
/// Any growth causes an alert once the resident size exceeds the available memory by this factor.
constexpr std::int64_t slow_growth_factor = 32;
constexpr Duration alert_duration = 3s;
constexpr Duration alert_repeat_interval = 250ms;
/// From a node's last alert to its eviction, which may need a new coordinator.
constexpr int max_eviction_lease_count = 3;

}  // namespace

Time MemoryMonitor::poll(Time now) {
  if (now < sample_time_) {
    return sample_time_;
  }
  const std::int64_t resident_bytes = get_resident_bytes();
  if (resident_bytes_ == 0) {
    next_baseline_bytes_ = resident_bytes;
  }
  if (now - baseline_time_ >= growth_window) {
    baseline_time_ = now;
    baseline_bytes_ = std::exchange(next_baseline_bytes_, resident_bytes);
  }
  if (std::abs(resident_bytes - resident_bytes_) >= min_change_bytes) {
    const bool has_grown = resident_bytes_ != 0 && resident_bytes > resident_bytes_;
    resident_bytes_ = resident_bytes;
    available_bytes_ = read_available_bytes();
    if (has_grown &&
        available_bytes_ < std::max(resident_bytes - baseline_bytes_, resident_bytes / slow_growth_factor)) {
      alert_end_time_ = now + alert_duration;
    }
  }
  const double interval_s = static_cast<double>(available_bytes_) / max_growth_bytes_per_second;
  sample_time_ = now + std::clamp(from_seconds(interval_s), min_sample_interval, growth_window);
  return sample_time_;
}

MemoryAlerts::~MemoryAlerts() {
  if (is_alerting_) {
    set_alerting(false);
    context_->get_lock_thread().wait_until_idle(1s);
  }
}

Time MemoryAlerts::poll(Time now) {
  const Time sample_time = monitor_.poll(now);
  set_alerting(monitor_.is_exhaustion_near(now));
  if (!is_alerting_ || node_->get_id() == NodeId::none) {
    return sample_time;
  }
  if (now >= send_time_) {
    send_time_ = now + alert_repeat_interval;
    const ViewPointer view = node_->get_view();
    for (const NodeId voter : view->voters) {
      if (voter != node_->get_id()) {
        transport_->send(view->find_member(voter)->process.address,
                         encode_request(0, MemoryAlert{view->run_id, node_->get_id()}), Lane::control);
      }
    }
  }
  return std::min(sample_time, send_time_);
}

void MemoryAlerts::set_alerting(bool is_alerting) {
  if (std::exchange(is_alerting_, is_alerting) == is_alerting) {
    return;
  }
  context_->log_event(is_alerting ? "memory_alert" : "memory_alert_ended");
  if (!record_path_.empty()) {
    context_->get_lock_thread().post_operation([record = record_, path = record_path_, is_alerting] {
      try {
        record->reset();
        if (is_alerting) {
          record->emplace(path);
        }
      } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the voters still get the alert.
      }
    });
  }
}

void MemoryAlerts::on_alert(const MemoryAlert& alert) {
  const ViewPointer view = node_->get_view();
  const Member* member = view && view->run_id == alert.run_id ? view->find_member(alert.node_id) : nullptr;
  if (member != nullptr && !member->is_leaving) {
    received_alerts_[member->id] = {.process = member->process, .time = get_monotonic_time()};
  }
}

bool MemoryAlerts::on_view_change(const View& view) {
  const Duration max_age = node_->get_job()->settings.lease * max_eviction_lease_count;
  std::erase_if(received_alerts_, [&](const auto& entry) {
    const auto& [id, alert] = entry;
    const Member* member = view.find_member(id);
    if (member == nullptr && get_monotonic_time() - alert.time < max_age) {
      last_crashed_address_ = alert.process.address;
      node_->report_crashed_process(alert.process.nonce);
    }
    return member == nullptr || member->is_leaving;
  });
  if (const std::size_t count = view.recovery.crashed_processes.size();
      count >= max_task_crash_count && !last_crashed_address_.empty()) {
    node_->request_end(
        RunState::failed,
        fmt::format("task_crashed: tasks have crashed {} node processes; the one at {} ran out "
                    "of memory",
                    count, last_crashed_address_));
  }
  return !last_crashed_address_.empty();
}

}  // namespace lifeline::detail
