#include "faults/fault_injector.hpp"

#include <set>

namespace lifeline::detail::simulator {
namespace {

constexpr Duration maximum_time_slice = 3ms;

std::string describe_processes(const ProcessList& processes) {
  std::string text;
  for (const Process* process : processes) {
    text += fmt::format(" p{}/n{}", process->get_index(), to_number(process->get_id()));
  }
  return text;
}

/// Matches the packets between the endpoints for which `is_inside` holds and those for which `is_outside`
/// does.
PacketBlock make_cut(const auto& is_inside, const auto& is_outside, CutOptions options) {
  return {.matches =
              [=](const Packet& packet) {
                const bool is_inbound = is_outside(packet.source) && is_inside(packet.destination);
                const bool is_outbound = is_inside(packet.source) && is_outside(packet.destination);
                return (is_inbound && options.direction != Direction::outbound) ||
                       (is_outbound && options.direction != Direction::inbound);
              },
          .retains_packets = options.retains_packets,
          .rejects_packets = options.rejects_packets};
}

std::string describe_cut(std::string_view name, CutOptions options) {
  constexpr std::array direction_names{"both ways", "inbound", "outbound"};
  const char* effect = options.retains_packets ? "retained" : "lost";
  return fmt::format("{} ({}, packets {})", name, direction_names.at(to_number(options.direction)),
                     options.rejects_packets ? "rejected" : effect);
}

}  // namespace

bool FaultInjector::admit_fault(std::string_view description, const ProcessList& processes, Duration duration,
                                bool is_crash) {
  const FaultBudget::Fault fault{{processes.begin(), processes.end()}, duration, is_crash};
  if (processes.empty() || (respects_budget_ && !budget_.covers_fault(fault))) {
    return false;
  }
  budget_.record_fault(fault);
  cluster_->trace(nullptr, "FAULT {} for {:.3f} s:{}{}", description, to_seconds(duration),
                  describe_processes(processes), budget_.is_exceeded() ? " (budget exceeded)" : "");
  return true;
}

void FaultInjector::crash_processes(const ProcessList& processes, CloseMode mode) {
  ProcessList victims = processes;
  std::erase_if(victims, [](const Process* process) { return !process->is_alive(); });
  if (admit_fault(mode == CloseMode::reset ? "crash with reset" : "silent crash", victims, 0s, true)) {
    for (Process* process : victims) {
      process->terminate(ProcessState::crashed, mode);
    }
  }
}

void FaultInjector::pause_processes(const ProcessList& processes, Duration duration) {
  if (admit_fault("pause", processes, duration)) {
    for (Process* process : processes) {
      process->pause();
      cluster_->get_events().schedule_after(duration, [process] { process->resume(); });
    }
  }
}

void FaultInjector::starve_processes(const ProcessList& processes, Duration duration,
                                     Duration maximum_stall) {
  if (admit_fault(fmt::format("stalls of up to {:.3f} s", to_seconds(maximum_stall)), processes, duration)) {
    for (Process* process : processes) {
      stall_repeatedly(*process, cluster_->get_time() + duration, maximum_stall);
    }
  }
}

void FaultInjector::stall_repeatedly(Process& process, Time end_time, Duration maximum_stall) {
  Random& random = cluster_->get_random();
  const Time resume_time = std::min(end_time, cluster_->get_time() + random.draw_duration(0s, maximum_stall));
  const Time next_stall_time = resume_time + random.draw_duration(100us, maximum_time_slice);
  process.pause();
  cluster_->get_events().schedule_at(resume_time, [&process] { process.resume(); });
  if (next_stall_time < end_time) {
    cluster_->get_events().schedule_at(next_stall_time, [this, &process, end_time, maximum_stall] {
      stall_repeatedly(process, end_time, maximum_stall);
    });
  }
}

void FaultInjector::throttle_workers(const ProcessList& processes, Duration duration, double cpu_share) {
  constexpr Duration period = 100ms;
  if (!admit_fault(fmt::format("workers at {:.3f} of a CPU", cpu_share), processes, duration)) {
    return;
  }
  EventQueue& events = cluster_->get_events();
  for (Process* process : processes) {
    for (Duration delay{}; delay + period <= duration; delay += period) {
      events.schedule_after(delay, [process] { process->pause_workers(); });
      events.schedule_after(delay + from_seconds(to_seconds(period) * (1 - cpu_share)),
                            [process] { process->resume_workers(); });
    }
  }
}

void FaultInjector::limit_links(const ProcessList& processes, Duration duration, double bytes_per_second) {
  if (admit_fault(fmt::format("link of {:.0f} bytes/s", bytes_per_second), processes, duration)) {
    for (const Process* process : processes) {
      cluster_->get_network().limit_link(process->get_endpoint(), bytes_per_second,
                                         cluster_->get_time() + duration);
    }
  }
}

bool FaultInjector::announce_leaves(const ProcessList& processes) {
  if (processes.empty() || (respects_budget_ && !budget_.covers_leave(processes))) {
    return false;
  }
  budget_.record_leave(processes);
  cluster_->trace(nullptr, "NOTICE:{}{}", describe_processes(processes),
                  budget_.is_exceeded() ? " (budget exceeded)" : "");
  for (Process* process : ProcessList(processes)) {
    process->announce_leave();
  }
  return true;
}

void FaultInjector::reclaim_processes(ProcessList processes, Duration notice) {
  if (announce_leaves(processes)) {
    cluster_->get_events().schedule_after(
        notice, [this, processes = std::move(processes)] { crash_processes(processes, CloseMode::reset); });
  }
}

void FaultInjector::isolate_processes(const ProcessList& processes, Duration duration, CutOptions options) {
  std::set<EndpointIndex> endpoints;
  for (const Process* process : processes) {
    endpoints.insert(process->get_endpoint());
  }
  if (admit_fault(describe_cut("isolation", options), processes, duration)) {
    start_block(
        make_cut([endpoints](EndpointIndex endpoint) { return endpoints.contains(endpoint); },
                 [endpoints](EndpointIndex endpoint) { return !endpoints.contains(endpoint); }, options),
        duration);
  }
}

void FaultInjector::break_link(Process& first, Process& second, Duration duration, CutOptions options) {
  if (admit_fault(describe_cut("broken link", options), {&first, &second}, duration)) {
    start_block(
        make_cut([&first](EndpointIndex endpoint) { return endpoint == first.get_endpoint(); },
                 [&second](EndpointIndex endpoint) { return endpoint == second.get_endpoint(); }, options),
        duration);
  }
}

void FaultInjector::block_packets(PacketBlock block, const ProcessList& impaired, Duration duration) {
  if (admit_fault("packet filter", impaired, duration)) {
    start_block(std::move(block), duration);
  }
}

void FaultInjector::start_block(PacketBlock block, Duration duration) {
  const Network::BlockId id = cluster_->get_network().add_block(std::move(block));
  cluster_->get_events().schedule_after(duration, [this, id] {
    cluster_->trace(nullptr, "block {} ends", id);
    cluster_->get_network().remove_block(id);
  });
}

void FaultInjector::suspend_run(Process& process) {
  cluster_->trace(&process, "SUSPENSION requested");
  has_requested_suspension_ = true;
  process.apply_input(
      [](Node& node) { node.request_end(RunState::suspended, "requested by the simulator"); });
}

void FaultInjector::on_branch(const Process& process, std::string_view branch) {
  if (branch == "straggler_detected") {
    budget_.record_leave({&cluster_->get_process(process.get_nonce())});
  }
}

void FaultInjector::on_end(const Process& process) {
  const std::optional<NodeExit>& exit = process.get_history().exit;
  const bool is_member = cluster_->get_latest_view().find_process(process.get_nonce()) != nullptr;
  if (exit && exit->reason != ExitReason::run_ended && is_member) {
    budget_.record_fault({.processes = {&process}, .is_crash = true});
  }
}

void FaultInjector::degrade_network(const NetworkConditions& conditions, Duration duration) {
  const std::string description =
      fmt::format("degraded network (loss {:.2f}, jitter {:.3f} s)", conditions.loss_probability,
                  to_seconds(conditions.maximum_jitter));
  if (!is_network_degraded_ && admit_fault(description, cluster_->get_live_processes(), duration)) {
    budget_.record_network_fault(cluster_->get_time() + duration);
    replace_conditions(conditions, duration);
  }
}

void FaultInjector::overload_cluster(const ResourceLimits& limits, Duration duration) {
  const FaultBudget::Fault fault{.duration = duration};
  if (is_network_degraded_ || (respects_budget_ && !budget_.covers_fault(fault))) {
    return;
  }
  budget_.record_fault(fault);
  const LinkCapacity capacity = limits.link_capacity.value_or(LinkCapacity());
  cluster_->trace(nullptr, "OVERLOAD for {:.3f} s: {:.0f} bytes/s, {:.0f} segments/s, {} s per message",
                  to_seconds(duration), capacity.bytes_per_second, capacity.segments_per_second,
                  to_seconds(limits.message_cpu_time));
  NetworkConditions conditions = cluster_->get_settings().network;
  conditions.link_capacity = limits.link_capacity;
  conditions.message_cpu_time = limits.message_cpu_time;
  replace_conditions(conditions, duration);
}

void FaultInjector::replace_conditions(const NetworkConditions& conditions, Duration duration) {
  is_network_degraded_ = true;
  cluster_->get_network().get_conditions() = conditions;
  cluster_->get_events().schedule_after(duration, [this] {
    is_network_degraded_ = false;
    cluster_->get_network().get_conditions() = cluster_->get_settings().network;
  });
}

}  // namespace lifeline::detail::simulator
