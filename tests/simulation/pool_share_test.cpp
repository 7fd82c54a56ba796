// The shares of the pools follow the measured speeds of the members.
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

class PoolShare : public Scenario {
 protected:
  void start_closure() {
    get_settings().network.message_cpu_time = 5us;
    get_settings().workload = {.phase_task_counts = {1},
                               .task_duration = 1ms,
                               .key_count = 12'000,
                               .tasks_per_key = 10,
                               .key_fanout = 4,
                               .record_padding_size = 2000};
    start_nodes(8);
  }

  /// Occupies the network thread of `process` for nine tenths of `duration`.
  void load_network_thread(const Process& process, Duration duration) {
    for (Duration time{}; time < duration; time += 5ms) {
      get_cluster().get_network().add_cpu_work(process.get_endpoint(), 4500us);
      get_cluster().run_for(5ms);
    }
  }

  std::ptrdiff_t count_partition_replicas(const Process& process) {
    return std::ranges::count_if(get_view().shards, [&](const ShardConfig& shard) {
      return shard.kind == ShardKind::keys && shard.has_replica(process.get_id());
    });
  }
};

TEST_P(PoolShare, SaturatedMemberGivesUpMostOfItsPartitions) {
  start_closure();
  const Process& slow_process = *get_cluster().get_live_processes().back();
  get_cluster().run_for(1s);
  const std::ptrdiff_t previous_count = count_partition_replicas(slow_process);
  ASSERT_GE(previous_count, 8);
  EXPECT_EQ(count_branch("pool_share_reduced"), 0);
  load_network_thread(slow_process, 3s);
  ASSERT_FALSE(get_view().has_ended());
  const std::ptrdiff_t replica_count = count_partition_replicas(slow_process);
  const auto full_share_count = std::ranges::count(get_view().members, full_pool_share, &Member::pool_share);
  ASSERT_EQ(finish_run(), RunStatus::finished);
  EXPECT_LE(replica_count * 3, previous_count);
  EXPECT_EQ(full_share_count, 7);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PoolShare, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
