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

Time MemoryMonitor::poll(const Node& node, Time now) {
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
    history_.add_sample({resident_bytes, static_cast<std::int64_t>(node.count_replica_bytes())});
    if (has_grown &&
        available_bytes_ < std::max(resident_bytes - baseline_bytes_, resident_bytes / slow_growth_factor)) {
      alert_end_time_ = now + alert_duration;
      consumer_ = history_.is_growth_caused_by_replicas() ? MemoryConsumer::replicas : MemoryConsumer::tasks;
    }
  }
  const double interval_s = static_cast<double>(available_bytes_) / max_growth_bytes_per_second;
  sample_time_ = now + std::clamp(from_seconds(interval_s), min_sample_interval, growth_window);
  return sample_time_;
}

MemoryAlerts::~MemoryAlerts() {
  if (consumer_) {
    set_alert(std::nullopt);
    context_->get_lock_thread().wait_until_idle(1s);
  }
}

Time MemoryAlerts::poll(Time now) {
  const Time sample_time = monitor_.poll(*node_, now);
  set_alert(monitor_.find_consumer(now));
  if (consumer_ != MemoryConsumer::tasks || node_->get_id() == NodeId::none) {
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

void MemoryAlerts::set_alert(std::optional<MemoryConsumer> consumer) {
  if (consumer == consumer_) {
    return;
  }
  const auto get_event_name = [](MemoryConsumer alerted) {
    return std::string(alerted == MemoryConsumer::tasks ? "memory_alert" : "replica_alert");
  };
  if (consumer_) {
    context_->log_event(get_event_name(*consumer_) + "_ended");
  }
  consumer_ = consumer;
  std::optional<std::filesystem::path> path;
  if (consumer) {
    context_->log_event(get_event_name(*consumer),
                        fmt::format("{} resident bytes, {} of them in replicas", get_resident_bytes(),
                                    node_->count_replica_bytes()));
    path = RecoveryFiles(context_->get_directory()).get_memory_alert_path(run_number_, nonce_, *consumer);
  }
  if (context_->get_settings().has_shared_directory()) {
    context_->get_lock_thread().post_operation([record = record_, path] {
      try {
        record->reset();
        if (path) {
          record->emplace(*path);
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
