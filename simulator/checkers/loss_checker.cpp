#include "checkers/loss_checker.hpp"

#include "core/check.hpp"
#include "core/trace.hpp"

namespace lifeline::detail::simulator {
namespace {

/// A view that is decided within this time after a crash may have been planned before it.
constexpr Duration decision_time = 100ms;

}  // namespace

void LossChecker::on_view(const View& view) {
  // Any other fault can delay a proposal, or the answer on which it relies.
  const bool may_precede_crash = std::ranges::any_of(budget_->get_periods(), [&](const auto& period) {
    return period.start_time <= last_crash_time_ + decision_time &&
           cluster_->get_time() <= period.end_time + decision_time;
  });
  // The successor of a crashed coordinator completes its last proposal.
  const bool may_be_adopted = std::exchange(has_coordinator_crashed_, false);
  is_loss_excused_ =
      is_loss_excused_ || ((may_precede_crash || may_be_adopted) && depends_on_crashed_processes(view));
  // R213: once all members are leaving, the last one with the job directory must stay.
  const bool were_all_leaving = std::exchange(are_all_leaving_, view.are_all_leaving());
  lacks_writer_ = view.find_directory_holder() == nullptr && (lacks_writer_ || !were_all_leaving);
}

void LossChecker::on_end(const Process& process) {
  const ProcessHistory& history = process.get_history();
  const View& view = cluster_->get_latest_view();
  const bool lacked_time = process.is_leaving() && !had_time_to_leave(process);
  if (view.outcome.state == RunState::suspended) {
    is_loss_excused_ = is_loss_excused_ || (lacked_time && history.end_time - history.leave_time >
                                                               NodeOptions().leave_timeout * 3 / 4);
  }
  if (const ViewPointer last_view = process.get_node().get_view();
      last_view && last_view->epoch > blocked_epoch_) {
    blocked_epoch_.reset();
  }
  const bool has_missed_deadline = history.exit ? history.exit->reason == ExitReason::leave_timeout
                                                : process.get_state() == ProcessState::crashed;
  if (has_missed_deadline && (lacked_time || !process.is_leaving() ||
                              history.end_time - history.leave_time < NodeOptions().leave_timeout * 9 / 10)) {
    crashed_processes_.insert(process.get_nonce());
    last_crash_time_ = cluster_->get_time();
    has_coordinator_crashed_ = has_coordinator_crashed_ || process.get_id() == view.voters.front();
    is_loss_excused_ = is_loss_excused_ || depends_on_crashed_processes(view);
    if (const ViewPointer surviving_view = find_surviving_view();
        surviving_view && surviving_view->epoch < view.epoch &&
        depends_on_crashed_processes(*surviving_view)) {
      blocked_epoch_ = surviving_view->epoch;
    }
  }
}

ViewPointer LossChecker::find_surviving_view() const {
  ViewPointer latest_view;
  for (const Process* process : cluster_->get_live_processes()) {
    if (const ViewPointer view = process->get_node().get_view();
        view && (!latest_view || view->epoch > latest_view->epoch)) {
      latest_view = view;
    }
  }
  return latest_view;
}

void LossChecker::check_outcome() const {
  const View& view = cluster_->get_latest_view();
  check_property(view.outcome.state == RunState::finished || view.has_final_snapshot() ||
                     view.has_unloaded_shard() || is_loss_excused_ || blocked_epoch_ ||
                     (view.are_all_leaving() && lacks_writer_) || has_long_outage(),
                 "avoidable loss", "the run is {} without a final snapshot{}{}",
                 view.has_ended() ? get_name(view.outcome.state) : "abandoned", view.has_ended() ? ": " : "",
                 view.outcome.text.get_view());
}

/// Whether the notice included the repair time without a fault, before the leaver had to give up.
bool LossChecker::had_time_to_leave(const Process& process) const {
  Time start_time = process.get_history().leave_time;
  const Time deadline = start_time + NodeOptions().leave_timeout * 9 / 10;
  for (const FaultBudget::Period& period : budget_->get_periods()) {
    if (period.start_time < start_time + budget_->get_repair_time()) {
      start_time = std::max(start_time, period.end_time);
    }
  }
  return start_time + budget_->get_repair_time() <= deadline && !has_slow_disk();
}

bool LossChecker::has_long_outage() const {
  const Duration repair_time = budget_->get_repair_time();
  Time start_time{};
  Time end_time = Time::min();
  for (const FaultBudget::Period& period : budget_->get_periods()) {
    start_time = period.start_time > end_time + repair_time ? period.start_time : start_time;
    end_time = std::max(end_time, period.end_time);
    if (end_time + repair_time >= start_time + cluster_->get_settings().job.recovery_timeout) {
      return true;
    }
  }
  return false;
}

bool LossChecker::has_slow_disk() const {
  const DiskConditions& disk = cluster_->get_directory().get_conditions();
  return disk.failure_probability > 0 || disk.maximum_write_time > 100ms ||
         disk.bytes_per_second < DiskConditions().bytes_per_second;
}

bool LossChecker::depends_on_crashed_processes(const View& view) const {
  const auto has_crashed = [&](ProcessNonce nonce) { return crashed_processes_.contains(nonce); };
  const auto get_nonce = [&](NodeId id) { return view.find_member(id)->process.nonce; };
  const bool has_writer = std::ranges::any_of(view.members, [&](const Member& member) {
    return member.process.has_shared_directory && !has_crashed(member.process.nonce);
  });
  return (!has_writer && view.are_all_leaving()) ||
         std::ranges::count_if(view.voters, has_crashed, get_nonce) * 2 >= std::ssize(view.voters) ||
         std::ranges::any_of(view.shards, [&](const ShardConfig& shard) {
           return !shard.is_unloaded && !shard.is_pending &&
                  std::ranges::all_of(shard.replicas, has_crashed, get_nonce) &&
                  std::ranges::all_of(shard.evicted_replicas, has_crashed);
         });
}

}  // namespace lifeline::detail::simulator
