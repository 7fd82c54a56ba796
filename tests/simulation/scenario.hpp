#pragma once

#include <gtest/gtest.h>

#include <optional>

#include "membership/messenger.hpp"
#include "simulation.hpp"

namespace lifeline::detail::simulator {

/// Returns the body of `packet` if it is a `Message`.
template <typename Message>
std::optional<Message> read_message(const Packet& packet) {
  if (packet.get_type() != Message::type) {
    return std::nullopt;
  }
  return decode<std::pair<MessageHeader, Message>>(packet.message).second;
}

inline MessageHeader read_header(const Packet& packet) {
  return Decoder(packet.message).read<MessageHeader>();
}

/// A scripted simulation with all checkers. The parameter is the seed, which varies the timing. Set the
/// environment variable LIFELINE_SIMULATOR_TRACE to see the trace.
class Scenario : public testing::TestWithParam<std::uint64_t> {
 protected:
  using PacketPredicate = std::function<bool(const Packet&)>;

  /// Starts a run with `node_count` nodes and about `work_time` of tasks for them, and lets it settle.
  void start_run(std::uint32_t node_count, Duration work_time = 20s, ProcessSpec founder = {});

  /// Starts a run of `get_settings().workload`, and lets it settle.
  void start_nodes(std::uint32_t node_count, ProcessSpec founder = {});

  /// Changes take effect in the next run.
  ClusterSettings& get_settings() { return settings_; }
  JobDirectory& get_directory() { return directory_; }
  Simulation& get_simulation() { return *simulation_; }
  Cluster& get_cluster() { return simulation_->get_cluster(); }
  FaultInjector& get_faults() { return simulation_->get_faults(); }
  ObjectChecker& get_objects() { return simulation_->get_objects(); }
  const ShardChecker& get_shards() { return simulation_->get_shards(); }
  const View& get_view() { return get_cluster().get_latest_view(); }

  Process& get_coordinator() { return get_cluster().get_process(get_view().voters.front()); }
  ProcessList get_processes(const std::vector<NodeId>& nodes);
  ProcessList get_non_voters();
  ShardId get_task_shard(const Process& process);
  const ShardConfig& get_config(ShardId shard) { return *get_view().find_shard(shard); }
  std::uint64_t count_branch(std::string_view branch);
  std::uint32_t count_fencings();

  // These throw std::runtime_error after the timeout.
  void wait_until(const std::function<bool()>& predicate, Duration timeout = 10s,
                  std::source_location location = std::source_location::current());
  /// Waits for a further execution of `branch`.
  void wait_for_branch(std::string_view branch,
                       std::source_location location = std::source_location::current());
  /// Returns the next packet that matches, right after the step that sent it.
  Packet wait_for_packet(PacketPredicate predicate, Duration timeout = 10s,
                         std::source_location location = std::source_location::current());

  /// Stops the matching packets for `duration`. Any node may be evicted because of it.
  void block_packets(PacketPredicate predicate, Duration duration, bool retains_packets = false);

  /// Sends `message` as if the node of `sender` had, in the latest view.
  template <typename Message>
  void inject_message(Process& sender, const Process& recipient, const Message& message) {
    send_message(sender, get_cluster().get_network().get_address(recipient.get_endpoint()),
                 {.run_id = get_view().run_id,
                  .sender = sender.get_id(),
                  .recipient = recipient.get_id(),
                  .epoch = get_view().epoch},
                 message);
  }

  RunStatus finish_run() { return simulation_->finish_run(); }

 private:
  ClusterSettings settings_{.workload = {.task_duration = 1ms}};
  JobDirectory directory_;
  std::shared_ptr<JobClients> clients_;
  std::unique_ptr<Simulation> simulation_;
};

inline auto get_scenario_seeds() {
  return testing::Range<std::uint64_t>(1, 4);
}

}  // namespace lifeline::detail::simulator
