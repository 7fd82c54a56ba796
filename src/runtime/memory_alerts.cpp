#include "runtime/memory_alerts.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "os/memory.hpp"
#include "os/system.hpp"
#include "runtime/crash_counter.hpp"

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
/// A process is at its limit if less than this share of its size is available, or less than it grows within
/// `limit_horizon`.
constexpr std::int64_t limit_margin_divisor = 16;
constexpr Duration limit_horizon = 50ms;
constexpr Duration max_throttling_duration = 3s;
/// The kernel's delays grow with the relative excess. From a few percent on, the node would be evicted or
/// leave as a straggler before its next sample, and its exit would then count as no crash.
constexpr std::int64_t max_throttled_growth_divisor = 128;
constexpr Duration alert_repeat_interval = 250ms;
/// From a node's last alert to its eviction, which may need a new coordinator.
constexpr int max_eviction_lease_count = 3;
/// A member that was evicted for its silence may be paused or cut off. It counts as dead unless it returns
/// within this time, since swapping can silence a process for good.
constexpr Duration max_silence = 60s;

/// Does what the kernel does at a hard limit. The process would otherwise be evicted for its silence again
/// and again, and keep the memory.
[[noreturn]] void exit_stalled_process(NodeContext& context) {
  context.get_log().write_diagnostic("this node exits, because its tasks keep growing above `memory.high`");
  context.get_lock_thread().wait_until_idle(1s);
  context.get_log().flush_lines();
  exit_process(EXIT_FAILURE);
}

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
    record_change(node, now, resident_bytes);
  }
  last_sample_time_ = now;
  const double interval_s = static_cast<double>(available_bytes_) / max_growth_bytes_per_second;
  sample_time_ = now + std::clamp(from_seconds(interval_s), min_sample_interval, growth_window);
  return sample_time_;
}

void MemoryMonitor::record_change(const Node& node, Time now, std::int64_t resident_bytes) {
  const std::int64_t growth_bytes = resident_bytes_ == 0 ? 0 : resident_bytes - resident_bytes_;
  resident_bytes_ = resident_bytes;
  available_bytes_ = read_available_bytes();
  history_.add_sample({resident_bytes, static_cast<std::int64_t>(node.count_replica_bytes())});
  if (growth_bytes > 0 &&
      available_bytes_ < std::max(resident_bytes - baseline_bytes_, resident_bytes / slow_growth_factor)) {
    alert_end_time_ = now + alert_duration;
    consumer_ = history_.is_growth_caused_by_replicas() ? MemoryConsumer::replicas : MemoryConsumer::tasks;
  }
  is_at_limit_ =
      available_bytes_ < resident_bytes / limit_margin_divisor ||
      available_bytes_ < growth_bytes * (limit_horizon / 1ms) /
                             std::max<std::int64_t>((get_monotonic_time() - last_sample_time_) / 1ms, 1);
  if (throttling_time_ == never) {
    throttling_start_bytes_ = resident_bytes;
  }
  throttling_time_ = available_bytes_ == 0 && is_memory_throttled() ? std::min(throttling_time_, now) : never;
  is_stalled_ = growth_bytes > 0 && is_at_limit(now) && throttling_time_ != never &&
                (throttling_time_ <= now - max_throttling_duration ||
                 resident_bytes - throttling_start_bytes_ > resident_bytes / max_throttled_growth_divisor);
}

MemoryAlerts::~MemoryAlerts() {
  if (consumer_) {
    set_limit_flag(false);
    set_alert(std::nullopt);
    context_->get_lock_thread().wait_until_idle(1s);
  }
}

Time MemoryAlerts::poll(Time now) {
  const Time sample_time = monitor_.poll(*node_, now);
  set_alert(monitor_.find_consumer(now));
  set_limit_flag(monitor_.is_at_limit(now));
  if (consumer_ == MemoryConsumer::tasks && node_->get_id() != NodeId::none && now >= send_time_) {
    send_time_ = now + alert_repeat_interval;
    const ViewPointer view = node_->get_view();
    for (const NodeId voter : view->voters) {
      if (voter != node_->get_id()) {
        transport_->send(view->find_member(voter)->process.address,
                         encode_request(0, MemoryAlert{view->run_id, node_->get_id(), is_at_limit_}),
                         Lane::control);
      }
    }
  }
  if (monitor_.is_stalled()) {
    exit_stalled_process(*context_);
  }
  if (!silent_members_.empty() && now >= silent_members_.front().time + max_silence) {
    report_death(silent_members_.front());
    silent_members_.pop_front();
    return now;
  }
  return send_time_ > now ? std::min(sample_time, send_time_) : sample_time;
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
  replace_record(alert_record_, path);
}

void MemoryAlerts::set_limit_flag(bool is_at_limit) {
  if (std::exchange(is_at_limit_, is_at_limit) != is_at_limit) {
    send_time_ = {};
    const RecoveryFiles files(context_->get_directory());
    replace_record(limit_record_, is_at_limit
                                      ? std::optional(files.get_memory_limit_path(run_number_, nonce_))
                                      : std::nullopt);
  }
}

void MemoryAlerts::replace_record(const Record& record, std::optional<std::filesystem::path> path) {
  if (context_->get_settings().has_shared_directory()) {
    context_->get_lock_thread().post_operation([record, path = std::move(path)] {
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
    received_alerts_[member->id] = {
        .process = member->process, .time = get_monotonic_time(), .is_at_limit = alert.is_at_limit};
  }
}

void MemoryAlerts::on_connection_lost(const Address& address) {
  for (auto& [id, alert] : received_alerts_) {
    alert.has_lost_connection |= alert.process.address == address;
  }
}

void MemoryAlerts::report_death(const ReceivedAlert& alert) {
  last_crashed_address_ = alert.process.address;
  has_certain_crash_ |= alert.is_at_limit;
  node_->report_crashed_process(alert.process.nonce);
}

bool MemoryAlerts::on_view_change(const View& view) {
  const Duration max_age = node_->get_job()->settings.lease * max_eviction_lease_count;
  std::erase_if(received_alerts_, [&](const auto& entry) {
    const auto& [id, alert] = entry;
    const Member* member = view.find_member(id);
    if (member == nullptr && get_monotonic_time() - alert.time < max_age) {
      alert.has_lost_connection ? report_death(alert) : silent_members_.push_back(alert);
    }
    return member == nullptr || member->is_leaving;
  });
  std::erase_if(silent_members_, [&](const ReceivedAlert& alert) {
    return std::ranges::any_of(
        view.members, [&](const Member& member) { return member.process.address == alert.process.address; });
  });
  if (const std::size_t count = view.recovery.crashed_processes.size();
      has_reached_crash_limit(count, has_certain_crash_) && !last_crashed_address_.empty()) {
    node_->request_end(
        RunState::failed,
        fmt::format("task_crashed: tasks have crashed {} node processes; the one at {} ran out "
                    "of memory",
                    count, last_crashed_address_));
  }
  return !last_crashed_address_.empty();
}

}  // namespace lifeline::detail
