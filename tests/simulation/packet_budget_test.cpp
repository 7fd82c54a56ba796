// In a large job, no sender waits for a timer once its peer has capacity, and loaded relays are bypassed.
#include "membership/message_relay.hpp"
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

/// It has no ShardChecker, which is too slow for the partitions of this many nodes.
class RelayedClosure : public testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr std::uint32_t node_count = 48;  ///< They fill the rows of the grid.

  Cluster& get_cluster() { return simulation_.value().get_cluster(); }

  void start_closure() {
    const ClusterSettings settings{.seed = GetParam(),
                                   .job = {.max_direct_reporter_count = 4, .initial_node_count = node_count},
                                   .workload = {.phase_task_counts = {1},
                                                .task_duration = 1ms,
                                                .key_count = 3000,
                                                .tasks_per_key = 200,
                                                .key_fanout = 4}};
    simulation_.emplace(settings, directory_,
                        SimulationOptions{.checks_shards = false, .checks_deadlines = false});
    for (std::uint32_t count = 0; count < node_count; ++count) {
      get_cluster().start_process();
    }
  }

  /// Runs until the job has ended, and returns the longest time in which no node has executed a task.
  Duration measure_longest_idle_time() {
    constexpr Duration step = 10ms;
    Duration idle_time{};
    Duration longest_time{};
    while (!get_cluster().get_latest_view().has_ended() && longest_time < 60s) {
      const std::uint64_t task_count = get_cluster().get_work_context().executed_task_count;
      get_cluster().run_for(step);
      idle_time = get_cluster().get_work_context().executed_task_count == task_count ? idle_time + step : 0ms;
      longest_time = std::max(longest_time, idle_time);
    }
    return longest_time;
  }

  /// Returns the messages that `process` relays for others during `duration`, divided by the mean of all
  /// nodes.
  double measure_relayed_share(const Process& process, Duration duration) {
    const auto counts = std::make_shared<std::array<double, 2>>();
    get_cluster().get_network().add_interceptor([counts, id = process.get_id()](const Packet& packet) {
      for (const RelayedMessage& message :
           read_message<RelayBundle>(packet).value_or(RelayBundle{}).messages) {
        if (const NodeId sender = read_header(packet).sender; sender != message.origin) {
          counts->front() += sender == id ? 1 : 0;
          ++counts->back();
        }
      }
    });
    get_cluster().run_for(duration);
    EXPECT_GT(counts->back(), 1000);
    return counts->front() * node_count / counts->back();
  }

  void expect_exact_result() {
    EXPECT_EQ(simulation_.value().finish_run(), RunStatus::finished);
    for (const Process& process : get_cluster().get_processes()) {
      EXPECT_EQ(process.get_history().fencing_count, 0);
    }
  }

 private:
  JobDirectory directory_;
  std::optional<Simulation> simulation_;
};

TEST_P(RelayedClosure, ContinuesAsSoonAsASlowNodeHasRecovered) {
  start_closure();
  get_cluster().run_for(1s);
  constexpr Time recovery_time = 8s;
  get_cluster().get_network().add_interceptor(
      [=, this, endpoint = get_cluster().get_live_processes().back()->get_endpoint()](Packet& packet) {
        if (packet.destination == endpoint && packet.get_type() == MessageType::relay_bundle) {
          packet.extra_delay = std::clamp<Duration>(recovery_time - get_cluster().get_time(), 0ms, 300ms);
        }
      });
  get_cluster().run_for(recovery_time - get_cluster().get_time());
  EXPECT_LT(to_seconds(measure_longest_idle_time()), 0.5);
  expect_exact_result();
}

TEST_P(RelayedClosure, BypassesASlowRelay) {
  start_closure();
  get_cluster().run_for(500ms);
  const Process& relay = get_cluster().get_process(get_cluster().get_latest_view().slots.at(20));
  get_cluster().get_network().add_interceptor([endpoint = relay.get_endpoint()](Packet& packet) {
    if (packet.destination == endpoint && packet.get_type() == MessageType::relay_bundle) {
      packet.extra_delay = 50ms;
    }
  });
  get_cluster().run_for(700ms);
  EXPECT_LT(measure_relayed_share(relay, 1s), 0.2);
  expect_exact_result();
}

TEST_P(RelayedClosure, BypassesTheCoordinator) {
  start_closure();
  get_cluster().run_for(500ms);
  EXPECT_LT(
      measure_relayed_share(get_cluster().get_process(get_cluster().get_latest_view().voters.front()), 1s),
      0.2);
  expect_exact_result();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RelayedClosure, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
