#include "scenario.hpp"

#include <cstdlib>

namespace lifeline::detail::simulator {

void Scenario::start_run(std::uint32_t node_count, Duration work_time, ProcessSpec founder) {
  const auto task_count_per_worker = static_cast<std::uint64_t>(work_time / settings_.workload.task_duration);
  settings_.workload.phase_task_counts = {task_count_per_worker * node_count * ProcessSpec().worker_count};
  start_nodes(node_count, std::move(founder));
}

void Scenario::start_nodes(std::uint32_t node_count, ProcessSpec founder) {
  // Chunk ids come from the seed, so each run of a job needs its own.
  settings_.seed = simulation_ ? get_cluster().get_random().draw_bits() : GetParam();
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread runs.
  settings_.trace_level =
      std::getenv("LIFELINE_SIMULATOR_TRACE") != nullptr ? TraceLevel::events : TraceLevel::none;
  if (directory_.get_run_count() == 0) {
    clients_ = std::make_shared<JobClients>();
  }
  simulation_ = std::make_unique<Simulation>(settings_, directory_, SimulationOptions{.clients = clients_});
  get_cluster().start_process(std::move(founder));
  for (std::uint32_t count = 1; count < node_count; ++count) {
    get_cluster().start_process();
  }
  get_cluster().run_for(1100ms);
}

ProcessList Scenario::get_processes(const std::vector<NodeId>& nodes) {
  ProcessList processes;
  for (const NodeId node : nodes) {
    processes.push_back(&get_cluster().get_process(node));
  }
  return processes;
}

ProcessList Scenario::get_non_voters() {
  ProcessList processes = get_cluster().get_live_processes();
  std::erase_if(processes, [this](const Process* process) { return get_view().is_voter(process->get_id()); });
  return processes;
}

ShardId Scenario::get_task_shard(const Process& process) {
  return get_view().find_member(process.get_id())->task_shard;
}

std::uint64_t Scenario::count_branch(std::string_view branch) {
  const Cluster::BranchCounts& counts = get_cluster().get_branch_counts();
  const auto entry = counts.find(branch);
  return entry == counts.end() ? 0 : entry->second;
}

std::uint32_t Scenario::count_fencings() {
  std::uint32_t count = 0;
  for (const Process& process : get_cluster().get_processes()) {
    count += process.get_history().fencing_count;
  }
  return count;
}

void Scenario::wait_until(const std::function<bool()>& predicate, Duration timeout,
                          std::source_location location) {
  if (!get_cluster().run_until(predicate, timeout)) {
    throw std::runtime_error(fmt::format("{}:{}: the condition is false after a timeout of {} s",
                                         location.file_name(), location.line(), to_seconds(timeout)));
  }
}

void Scenario::wait_for_branch(std::string_view branch, std::source_location location) {
  const std::uint64_t previous_count = count_branch(branch);
  wait_until([&] { return count_branch(branch) > previous_count; }, 10s, location);
}

Packet Scenario::wait_for_packet(PacketPredicate predicate, Duration timeout, std::source_location location) {
  const auto match = std::make_shared<std::optional<Packet>>();
  get_cluster().get_network().add_interceptor(
      [match, predicate = std::move(predicate)](const Packet& packet) {
        if (!*match && predicate(packet)) {
          *match = packet;
        }
      });
  wait_until([&] { return match->has_value(); }, timeout, location);
  return match->value_or(Packet());
}

void Scenario::block_packets(PacketPredicate predicate, Duration duration, bool retains_packets) {
  get_faults().block_packets({.matches = std::move(predicate), .retains_packets = retains_packets},
                             get_cluster().get_live_processes(), duration);
}

}  // namespace lifeline::detail::simulator
