#include "runtime/snapshot_monitor.hpp"

#include <fmt/format.h>

#include <utility>

#include "os/quantities.hpp"
#include "os/signals.hpp"

namespace lifeline::detail {
namespace {

/// A warning needs two consecutive checks, so a failure that the first retry mends is only in the event log.
constexpr Duration check_interval = std::chrono::milliseconds(500);
constexpr Duration reminder_interval = std::chrono::minutes(10);

}  // namespace

bool SnapshotMonitor::is_speaker(const View& view) const {
  if (get_interrupt_count() == 0) {
    return view.members.front().id == node_->get_id();
  }
  // The nodes of a launcher share its standard error.
  const std::string& host = view.find_member(node_->get_id())->process.host;
  const auto oldest = std::ranges::find(
      view.members, host, [](const Member& member) -> const std::string& { return member.process.host; });
  return !context_->get_settings().is_quiet || oldest->id == node_->get_id();
}

SnapshotMonitor::Warning SnapshotMonitor::find_warning(const View& view) const {
  const JobSettings& settings = node_->get_job()->settings;
  const Duration age = age_->get_duration();
  const std::optional<SnapshotProblem> problem = find_snapshot_problem(view, settings, age);
  const std::string age_text = format_duration(to_seconds(age));
  if (view.recovery.suspension && view.recovery.suspension->kind == Suspension::Kind::interrupt) {
    const std::string choice =
        fmt::format("a second Ctrl-C stops at once, and loses the work of the last {}", age_text);
    if (!problem || problem->kind == SnapshotProblem::Kind::stale) {
      return {Topic::slow_suspension, fmt::format("writing a final snapshot; {}", choice)};
    }
    return {Topic::failing_suspension,
            fmt::format("cannot suspend the job: {}. It keeps running until a snapshot is saved; {}",
                        problem->text, choice)};
  }
  if (problem && problem->kind == SnapshotProblem::Kind::lacks_memory) {
    return {Topic::lack_of_memory, problem->text};
  }
  if (problem &&
      (problem->kind == SnapshotProblem::Kind::failing || age >= get_stale_snapshot_age(settings))) {
    return {Topic::unsaved_work,
            fmt::format("warning: {}; the work of the last {} is not saved", problem->text, age_text)};
  }
  return {};
}

Time SnapshotMonitor::poll(Time now) {
  if (now < next_check_time_) {
    return next_check_time_;
  }
  next_check_time_ = now + check_interval;
  const ViewPointer view = node_->get_view();
  if (!is_speaker(*view)) {
    return next_check_time_;
  }
  const Warning warning = find_warning(*view);
  const bool is_confirmed = std::exchange(observed_topic_, warning.topic) == warning.topic;
  if (!is_confirmed || (warning.topic == reported_topic_ && now < next_reminder_time_)) {
    return next_check_time_;
  }
  const Topic previous_topic = std::exchange(reported_topic_, warning.topic);
  next_reminder_time_ = now + reminder_interval;
  if (warning.topic != Topic::none) {
    context_->log_event("snapshot_warning", warning.text);
    context_->get_log().write_diagnostic(warning.text);
  } else if (previous_topic == Topic::unsaved_work) {
    context_->get_log().write_diagnostic(
        fmt::format("snapshot {} is saved, and is up to date", to_number(view->recovery.saved_snapshot)));
  }
  return next_check_time_;
}

}  // namespace lifeline::detail
