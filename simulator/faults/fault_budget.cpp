#include "faults/fault_budget.hpp"

#include <set>

namespace lifeline::detail::simulator {
namespace {

/// The time in which a joiner must have become a replica and a voter where one was missing.
constexpr Duration integration_time = 1s;

/// The granularity with which an overload extends the impairment of a crashed process.
constexpr Duration overload_step = 10ms;

/// Every other fault names its processes.
bool is_overload(const FaultBudget::Fault& fault) {
  return fault.processes.empty();
}

/// A process with little memory may hold no replica of another's shard.
bool is_small(const Process& process) {
  return process.get_spec().memory_limit_bytes < unlimited_memory_bytes;
}

/// Seven, unless `view` has five voters although seven members stay, which keeps a majority out of one rack.
std::size_t get_maximum_voter_count(const View& view) {
  std::multiset<std::string> racks;
  for (const Member& member : view.members) {
    if (!member.is_leaving) {
      racks.insert(member.process.failure_domain);
    }
  }
  const bool has_three_racks = std::set(racks.begin(), racks.end()).size() >= 3;
  return view.voters.size() == 5 && racks.size() >= 7 && has_three_racks ? 5 : 7;
}

}  // namespace

bool FaultBudget::covers_fault(const Fault& fault) const {
  return is_within_tolerance(fault, {});
}

bool FaultBudget::covers_leave(const std::vector<Process*>& leavers) const {
  return is_within_tolerance({}, leavers);
}

void FaultBudget::record_fault(const Fault& fault) {
  is_exceeded_ = is_exceeded_ || !covers_fault(fault);
  const Time now = cluster_->get_time();
  if (!is_repairing(last_fault_end_time_)) {
    outage_start_time_ = now;
  }
  last_fault_end_time_ = std::max(last_fault_end_time_, now + fault.duration);
  periods_.push_back({.start_time = now, .end_time = now + fault.duration});
  for (const Process* process : fault.processes) {
    Impairment& impairment = impairments_[process->get_index()];
    impairment.end_time = std::max(impairment.end_time, now + fault.duration);
    impairment.is_crash = impairment.is_crash || fault.is_crash;
  }
  if (!is_overload(fault)) {
    return;
  }
  // The repair time of a crash does not elapse during an overload, which stretches the lease (R250) and can
  // leave no bandwidth for a new replica.
  const auto extend_crash_impairments = [this] {
    for (auto& [index, impairment] : impairments_) {
      if (impairment.is_crash && is_repairing(impairment.end_time) &&
          impairment.end_time + overload_step <= cluster_->get_time()) {
        impairment.end_time += overload_step;
      }
    }
  };
  for (Duration delay = overload_step; delay <= fault.duration; delay += overload_step) {
    cluster_->get_events().schedule_after(delay, extend_crash_impairments);
  }
}

void FaultBudget::record_leave(const std::vector<Process*>& leavers) {
  is_exceeded_ = is_exceeded_ || !covers_leave(leavers);
}

Time FaultBudget::get_fault_end_time(const Process& process) const {
  const auto entry = impairments_.find(process.get_index());
  return std::max(
      entry == impairments_.end() ? Time::min() : entry->second.end_time,
      process.get_history().start_time < network_fault_end_time_ ? network_fault_end_time_ : Time::min());
}

Duration FaultBudget::get_repair_time() const {
  return 2 * cluster_->get_settings().job.lease + integration_time;
}

bool FaultBudget::is_repairing(Time fault_end_time) const {
  return cluster_->get_time() < fault_end_time + get_repair_time();
}

bool FaultBudget::is_within_tolerance(const Fault& fault, const std::vector<Process*>& leavers) const {
  const Time now = cluster_->get_time();
  const JobSettings& job = cluster_->get_settings().job;
  std::set<std::uint32_t> impaired_indices;
  bool has_crash = fault.is_crash;
  std::size_t crash_count = 0;
  for (const Process* process : fault.processes) {
    impaired_indices.insert(process->get_index());
  }
  for (const auto& [index, impairment] : impairments_) {
    if (is_repairing(impairment.end_time)) {
      impaired_indices.insert(index);
      has_crash = has_crash || impairment.is_crash;
      crash_count += impairment.is_crash ? 1 : 0;
    }
  }

  // The members that had time to take their share of replicas and votes before the faults began.
  const bool has_outage = is_repairing(last_fault_end_time_);
  const Time outage_start_time = has_outage ? outage_start_time_ : now;
  // A shard that has just been loaded has one replica, like that of a joiner's first moments.
  const bool is_loaded = cluster_->get_load_end_time() <= outage_start_time - integration_time;
  std::size_t staying_count = 0;
  bool has_leaver = !leavers.empty();
  for (const Process* process : cluster_->get_live_processes()) {
    const bool is_leaver = process->is_leaving() || std::ranges::count(leavers, process) > 0;
    has_leaver = has_leaver || is_leaver;
    if (process->get_history().is_straggler || is_small(*process)) {
      continue;
    }
    staying_count +=
        !is_leaver && process->get_history().join_time <= outage_start_time - integration_time ? 1 : 0;
  }
  if (staying_count == 0 || !is_loaded) {
    return !has_crash && !has_leaver && fault.duration < job.recovery_timeout / 2;
  }
  // A process that crashed before it was a member must not raise the tolerance.
  for (const std::uint32_t index : impaired_indices) {
    const ProcessHistory& history = cluster_->get_processes()[index].get_history();
    if (crash_count > 0 && !is_small(cluster_->get_processes()[index]) && history.end_time != never &&
        history.leave_time == never && history.join_time <= outage_start_time - integration_time) {
      ++staying_count;
    }
  }
  const std::size_t tolerated_count = std::min<std::size_t>(
      job.replica_count - 1,
      (std::min(staying_count, get_maximum_voter_count(cluster_->get_latest_view())) - 1) / 2);
  if (impaired_indices.size() <= tolerated_count) {
    return true;
  }
  // A leaver that the faults keep from handing over is killed at its deadline, which is a crash.
  const Time outage_end_time = std::max(has_outage ? last_fault_end_time_ : now, now + fault.duration);
  return !has_crash && !has_leaver &&
         outage_end_time + get_repair_time() < outage_start_time + job.recovery_timeout;
}

}  // namespace lifeline::detail::simulator
