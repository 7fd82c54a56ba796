#include "faults/random_faults.hpp"

#include <algorithm>

namespace lifeline::detail::simulator {
namespace {

constexpr std::size_t maximum_process_count = 24;

/// One run in this many has overloads among its faults.
constexpr std::uint64_t overload_seed_period = 3;

}  // namespace

RandomFaults::RandomFaults(Cluster& cluster, FaultInjector& faults, ProcessMix mix)
    : cluster_(&cluster), faults_(&faults), random_(&cluster.get_random()), mix_(mix) {
  const std::vector<Action> all_actions{
      &RandomFaults::join_processes,   &RandomFaults::reclaim_processes, &RandomFaults::replace_processes,
      &RandomFaults::crash_processes,  &RandomFaults::crash_processes,   &RandomFaults::pause_processes,
      &RandomFaults::break_link,       &RandomFaults::isolate_processes, &RandomFaults::reset_connections,
      &RandomFaults::degrade_network,  &RandomFaults::request_snapshot,  &RandomFaults::starve_processes,
      &RandomFaults::throttle_workers, &RandomFaults::limit_links};
  actions_ = random_->draw_sample(all_actions, random_->draw_integer<std::size_t>(2, all_actions.size()));
  if (random_->draw_boolean(0.04)) {
    actions_.push_back(&RandomFaults::suspend_run);
  }
  if (cluster.get_settings().seed % overload_seed_period == 0) {
    actions_.push_back(&RandomFaults::overload_cluster);
  }
  cluster.get_network().add_interceptor([this](const Packet& packet) { on_packet(packet); });
}

void RandomFaults::inject_faults(Duration duration) {
  const Time end_time = cluster_->get_time() + duration;
  const Duration maximum_gap = duration / random_->draw_element({2, 4, 8});
  const double trigger_probability = random_->draw_element({0.0, 0.3, 0.7});
  while (cluster_->get_time() < end_time) {
    // Short gaps put one fault into the recovery from the previous one.
    const Duration gap = random_->draw_boolean(0.3) ? random_->draw_log_uniform_duration(50us, 100ms)
                                                    : random_->draw_duration(0s, maximum_gap);
    if (cluster_->run_until([this] { return cluster_->get_live_processes().empty(); }, gap)) {
      break;
    }
    const Action action = random_->draw_element(actions_);
    if (!observed_types_.empty() && random_->draw_boolean(trigger_probability)) {
      triggers_.push_back({random_->draw_element(observed_types_), action});
    } else {
      (this->*action)(draw_victims());
    }
  }
  triggers_.clear();
}

void RandomFaults::inject_overlapping_faults(Duration duration) {
  const Time end_time = cluster_->get_time() + duration;
  const Duration lease = cluster_->get_settings().job.lease;
  ProcessList victims;
  while (cluster_->get_time() < end_time) {
    for (int count = random_->draw_integer(2, 5); count > 0; --count) {
      const Duration gap = random_->draw_boolean(0.4) ? random_->draw_log_uniform_duration(50us, 100ms)
                                                      : random_->draw_duration(0s, lease);
      if (cluster_->run_until([this] { return cluster_->get_live_processes().empty(); }, gap)) {
        return;
      }
      victims = inject_overlapping_fault(draw_related_victims(victims));
    }
    cluster_->run_for(random_->draw_duration(0s, 2 * faults_->get_budget().get_repair_time()));
  }
}

ProcessList RandomFaults::draw_related_victims(const ProcessList& previous_victims) {
  ProcessList victims = cluster_->get_live_processes();
  const bool are_previous = random_->draw_boolean(0.5);
  std::erase_if(victims, [&](Process* process) {
    return (std::ranges::count(previous_victims, process) > 0) != are_previous;
  });
  return victims.empty() || previous_victims.empty() || random_->draw_boolean(0.4) ? draw_victims() : victims;
}

/// Returns the affected processes, which for a join are the new ones.
ProcessList RandomFaults::inject_overlapping_fault(const ProcessList& victims) {
  const Duration duration = random_->draw_duration(0s, cluster_->get_settings().job.lease * 5 / 2);
  switch (random_->draw_integer(0, 6)) {
    case 0:
      faults_->pause_processes(victims, duration);
      return victims;
    case 1:
      faults_->isolate_processes(victims, duration, draw_cut_options());
      return victims;
    case 2: {
      ProcessList crashed = random_->draw_sample(victims, random_->draw_element({1, 1, 2}));
      crash_processes(crashed);
      return crashed;
    }
    case 3: {
      const ProcessList& processes = cluster_->get_live_processes();
      const std::ptrdiff_t previous_count = std::ssize(processes);
      join_processes(victims);
      return {processes.begin() + previous_count, processes.end()};
    }
    default:
      faults_->reclaim_processes(victims);
      return victims;
  }
}

void RandomFaults::start_process() {
  ProcessSpec spec{.worker_count = random_->draw_integer(1U, mix_.maximum_worker_count),
                   .clock_rate = 1 + mix_.maximum_clock_drift * (2 * random_->draw_fraction() - 1)};
  if (random_->draw_boolean(mix_.zero_worker_probability)) {
    spec.worker_count = 0;
  }
  if (mix_.seed_member_probability > 0 && !cluster_->get_processes().empty()) {
    spec.has_shared_directory = !random_->draw_boolean(mix_.seed_member_probability);
  }
  // Such a node has room for a few of the model's tiny shards. A restore would wait for larger nodes.
  if (!cluster_->get_processes().empty() && cluster_->get_latest_view().restored_snapshot.id == 0 &&
      cluster_->get_settings().seed % 5 == 0 && random_->draw_boolean(0.4)) {
    spec.memory_limit_bytes = (std::uint64_t{64} << 20U) + random_->draw_element({0U, 300U, 3000U});
  }
  if (mix_.rack_count > 0) {
    spec.failure_domain = fmt::format("rack{}", random_->draw_integer(1U, mix_.rack_count));
  }
  // An address is reused only while no fault is in effect, since the new process would inherit its blocks.
  if (faults_->get_budget().get_last_fault_end_time() <= cluster_->get_time() && random_->draw_boolean(0.5)) {
    for (const Process& process : cluster_->get_processes()) {
      if (!cluster_->get_network().is_bound(process.get_endpoint())) {
        spec.endpoint = process.get_endpoint();
      }
    }
  }
  cluster_->start_process(spec);
}

ProcessList RandomFaults::draw_victims() {
  const ProcessList& live = cluster_->get_live_processes();
  const View& view = cluster_->get_latest_view();
  std::vector<NodeId> group;
  switch (random_->draw_integer(0, 5)) {
    case 0:
      group = view.voters;
      break;
    case 1:
      group = view.shards.empty() ? view.voters : random_->draw_element(view.shards).replicas;
      break;
    case 2:
      return random_->draw_sample(live, random_->draw_integer<std::size_t>(1, live.size()));
    case 3:
      if (mix_.rack_count > 0) {
        ProcessList rack = live;
        const std::string name = random_->draw_element(live)->get_spec().failure_domain;
        std::erase_if(rack,
                      [&name](const Process* process) { return process->get_spec().failure_domain != name; });
        return rack;
      }
      [[fallthrough]];
    default:
      return random_->draw_sample(live, random_->draw_element({1, 1, 2}));
  }
  // A prefix contains the coordinator or the primary, and its successors.
  group.resize(std::min<std::size_t>(group.size(), random_->draw_element({1, 1, 2, 2, 7})));
  ProcessList victims;
  for (const NodeId id : group) {
    if (Process& process = cluster_->get_process(id); process.is_alive()) {
      victims.push_back(&process);
    }
  }
  return victims;
}

Duration RandomFaults::draw_fault_duration() {
  const JobSettings& job = cluster_->get_settings().job;
  if (random_->draw_boolean(0.02)) {
    return random_->draw_duration(job.recovery_timeout / 2, job.recovery_timeout * 3 / 2);
  }
  return random_->draw_boolean(0.3) ? random_->draw_log_uniform_duration(1ms, job.lease)
                                    : random_->draw_duration(job.lease / 4, job.lease * 3);
}

CutOptions RandomFaults::draw_cut_options() {
  return {random_->draw_element({Direction::both, Direction::both, Direction::inbound, Direction::outbound}),
          random_->draw_boolean(0.5), random_->draw_boolean(0.2)};
}

void RandomFaults::on_packet(const Packet& packet) {
  if (std::ranges::find(observed_types_, packet.get_type()) == observed_types_.end()) {
    observed_types_.push_back(packet.get_type());
  }
  const auto trigger = std::ranges::find(triggers_, packet.get_type(), &Trigger::type);
  if (trigger == triggers_.end()) {
    return;
  }
  const std::vector<EndpointIndex> endpoints = random_->draw_sample<EndpointIndex>(
      {packet.source, packet.destination}, random_->draw_element({1, 1, 2}));
  const Duration delay = random_->draw_duration(0s, 4 * cluster_->get_settings().network.minimum_delay);
  cluster_->get_events().schedule_after(delay, [this, endpoints, action = trigger->action] {
    ProcessList victims = cluster_->get_live_processes();
    std::erase_if(victims, [&](const Process* process) {
      return std::ranges::count(endpoints, process->get_endpoint()) == 0;
    });
    (this->*action)(victims);
  });
  triggers_.erase(trigger);
}

void RandomFaults::join_processes(const ProcessList& victims) {
  for (std::size_t count = 0;
       count < victims.size() && cluster_->get_live_processes().size() < maximum_process_count; ++count) {
    start_process();
  }
}

void RandomFaults::reclaim_processes(const ProcessList& victims) {
  faults_->reclaim_processes(victims, random_->draw_boolean(0.15)
                                          ? random_->draw_log_uniform_duration(100us, 1s)
                                          : FaultInjector::full_notice);
}

void RandomFaults::replace_processes(const ProcessList& victims) {
  if (random_->draw_boolean(0.5)) {
    reclaim_processes(victims);
  } else {
    crash_processes(victims);
  }
  join_processes(victims);
}

void RandomFaults::crash_processes(const ProcessList& victims) {
  faults_->crash_processes(victims, random_->draw_element({CloseMode::reset, CloseMode::silent}));
}

void RandomFaults::pause_processes(const ProcessList& victims) {
  faults_->pause_processes(victims, draw_fault_duration());
}

void RandomFaults::starve_processes(const ProcessList& victims) {
  const Duration duration = 2 * draw_fault_duration();
  const Duration lease = cluster_->get_settings().job.lease;
  faults_->starve_processes(victims, duration, random_->draw_log_uniform_duration(lease / 32, lease));
}

void RandomFaults::throttle_workers(const ProcessList& victims) {
  const Duration duration = 2 * draw_fault_duration();
  faults_->throttle_workers(victims, duration, random_->draw_element({0.01, 0.05, 0.5}));
}

void RandomFaults::limit_links(const ProcessList& victims) {
  const Duration duration = 2 * draw_fault_duration();
  faults_->limit_links(victims, duration, random_->draw_element({5e3, 150e3, 1e6}));
}

void RandomFaults::isolate_processes(const ProcessList& victims) {
  const Duration duration = draw_fault_duration();
  faults_->isolate_processes(victims, duration, draw_cut_options());
}

void RandomFaults::break_link(const ProcessList& victims) {
  if (victims.empty()) {
    return;
  }
  Process* const peer =
      victims.size() > 1 ? victims[1] : random_->draw_element(cluster_->get_live_processes());
  const Duration duration = 2 * draw_fault_duration();
  if (peer != victims.front()) {
    faults_->break_link(*victims.front(), *peer, duration, draw_cut_options());
  }
}

void RandomFaults::reset_connections(const ProcessList& victims) {
  for (const Process* victim : victims) {
    for (const Process* peer : random_->draw_sample(cluster_->get_live_processes(), 3)) {
      cluster_->get_network().reset_connection(victim->get_endpoint(), peer->get_endpoint());
    }
  }
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): it must be an Action.
void RandomFaults::request_snapshot(const ProcessList& victims) {
  for (Process* victim : victims) {
    victim->apply_input([](Node& node) { node.request_snapshot(); });
  }
}

void RandomFaults::suspend_run(const ProcessList& victims) {
  if (!victims.empty()) {
    faults_->suspend_run(*victims.front());
  }
}

void RandomFaults::overload_cluster(const ProcessList& /*victims*/) {
  ResourceLimits limits;
  if (random_->draw_boolean(0.3)) {
    limits.message_cpu_time = random_->draw_log_uniform_duration(100us, 2ms);
  } else {
    limits.link_capacity = {.bytes_per_second = random_->draw_element({1e6, 5e6, 50e6}),
                            .segments_per_second = random_->draw_element({400.0, 1200.0, 4000.0}),
                            .max_queued_segment_count = random_->draw_element({100U, 1000U})};
  }
  faults_->overload_cluster(limits, 2 * draw_fault_duration());
}

void RandomFaults::degrade_network(const ProcessList& /*victims*/) {
  const NetworkConditions conditions{.maximum_jitter = random_->draw_log_uniform_duration(100us, 200ms),
                                     .loss_probability = random_->draw_element({0.0, 0.05, 0.2, 0.5}),
                                     .duplication_probability = random_->draw_element({0.0, 0.2}),
                                     .reordering_probability = random_->draw_element({0.0, 0.05, 0.3}),
                                     .maximum_reordering_delay = random_->draw_log_uniform_duration(
                                         1ms, cluster_->get_settings().job.lease)};
  faults_->degrade_network(conditions, draw_fault_duration());
}

}  // namespace lifeline::detail::simulator
