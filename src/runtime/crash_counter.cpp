#include "runtime/crash_counter.hpp"

#include <fmt/format.h>

#include "workers/crash_history.hpp"

namespace lifeline::detail {

void CrashCounter::on_report(const CrashReport& report) {
  if (report.run_id != node_->get_view()->run_id) {
    return;
  }
  description_ = report.description;
  for (const ProcessNonce nonce : report.crashed_processes) {
    crashed_processes_.insert(nonce);
    node_->report_crashed_process(nonce);
  }
}

Time CrashCounter::poll(Time now) {
  if (crashed_processes_.empty() || decision_deadline_ != never) {
    return decision_deadline_;
  }
  const ViewPointer view = node_->get_view();
  crashed_processes_.insert(view->recovery.crashed_processes.begin(), view->recovery.crashed_processes.end());
  if (crashed_processes_.size() < max_task_crash_count) {
    return never;
  }
  node_->request_end(RunState::failed, format_crash_error(crashed_processes_.size(), description_));
  decision_deadline_ = now + node_->get_job()->settings.lease;
  return now;
}

std::optional<std::string> CrashCounter::get_undecided_error(Time now) const {
  return now >= decision_deadline_
             ? std::optional(format_crash_error(crashed_processes_.size(), description_))
             : std::nullopt;
}

bool has_reached_crash_limit(std::size_t crash_count, bool has_certain_crash) {
  return crash_count >= (has_certain_crash ? max_task_crash_count : max_kill_count);
}

std::string format_crash_error(std::size_t crash_count, std::string_view description) {
  return fmt::format("task_crashed: tasks have crashed {} node processes{}{}", crash_count,
                     description.empty() ? "" : ", the last one ", description);
}

}  // namespace lifeline::detail
