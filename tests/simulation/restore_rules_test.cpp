// The named scenarios of rule R22: the nodes of a new run load the shards of a snapshot.
#include <gmock/gmock.h>

#include "core/check.hpp"
#include "membership/messages.hpp"
#include "scenario.hpp"
#include "topology/shard_loading.hpp"

namespace lifeline::detail::simulator {
namespace {

class RestoreRules : public Scenario {
 protected:
  static constexpr std::uint32_t saved_node_count = 8;

  /// Ends a run with two snapshots. Reading one shard of the latest then takes about `shard_read_time`.
  void save_job(Duration shard_read_time) {
    get_settings().job.snapshot_interval = 400ms;
    get_settings().workload.padding_size = 10'000;
    start_run(saved_node_count, 4s);
    get_faults().suspend_run(get_coordinator());
    ASSERT_EQ(finish_run(), RunStatus::suspended);
    get_settings().job.snapshot_interval = 60s;
    get_directory().get_conditions().bytes_per_second =
        static_cast<double>(get_directory().get_latest_snapshot_size()) / saved_node_count /
        to_seconds(shard_read_time);
  }

  void expect_exact_end() {
    get_directory().get_conditions() = {};
    EXPECT_EQ(finish_run(), RunStatus::finished);
    EXPECT_LT(get_cluster().get_work_context().executed_task_count,
              get_settings().workload.get_all_tasks().get_size());
  }

  /// Starts a run whose founder has too little memory to load a shard.
  void start_nodes_after_small_founder(std::uint32_t node_count) {
    start_nodes(node_count, {.memory_limit_bytes = 1000});
  }

  Process& wait_for_loader(ShardId shard) {
    wait_until([&] {
      const NodeId loader = get_config(shard).loader;
      return loader != NodeId::none && get_cluster().get_process(loader).is_alive();
    });
    return get_cluster().get_process(get_config(shard).loader);
  }
};

TEST_P(RestoreRules, RestoreThatHangsIsCaught) {
  save_job(100ms);
  get_directory().get_conditions().loses_loads = true;
  start_nodes(3);
  EXPECT_THAT([this] { get_cluster().run_for(6s); },
              testing::ThrowsMessage<CheckFailure>(testing::ContainsRegex("^liveness: no task has run")));
}

TEST_P(RestoreRules, R22NoPhaseEndsWhileAShardIsUnloaded) {
  save_job(3s);
  start_nodes(2);
  wait_until([&] { return get_cluster().get_work_context().executed_task_count > 0; });
  EXPECT_TRUE(get_view().has_unloaded_shard());
  expect_exact_end();
}

TEST_P(RestoreRules, R22AnotherNodeLoadsTheShardOfACrashedOrLeavingLoader) {
  save_job(4s);
  start_nodes_after_small_founder(6);
  get_faults().crash_processes({&wait_for_loader(root_shard)}, CloseMode::reset);
  Process& second_loader = wait_for_loader(root_shard);
  get_cluster().run_for(100ms);
  get_faults().reclaim_processes({&second_loader});
  wait_for_branch("shard_load_abandoned");
  expect_exact_end();
}

TEST_P(RestoreRules, R22LoaderThatIsFencedBeforeItLearnsOfItsPromotionKeepsTheShard) {
  save_job(4s);
  start_nodes_after_small_founder(6);
  const ShardId shard = root_shard;
  Process& loader = wait_for_loader(shard);
  wait_for_packet([&](const Packet& packet) {
    const std::optional<Report> report = read_message<Report>(packet);
    return report && packet.source == loader.get_endpoint() && !report->loaded_shards.empty();
  });
  get_faults().pause_processes({&loader}, 5s);
  wait_until([&] { return !get_config(shard).evicted_replicas.empty(); });
  wait_for_branch("frozen_replica_resumed");
  expect_exact_end();
}

TEST_P(RestoreRules, R22RunWaitsForNodesWithEnoughMemory) {
  save_job(10ms);
  start_nodes_after_small_founder(1);
  get_cluster().run_for(40s);
  EXPECT_TRUE(find_memory_shortage(get_view(), get_settings().job.replica_count).has_value());
  for (int index = 0; index < 3; ++index) {
    get_cluster().start_process();
  }
  expect_exact_end();
}

TEST_P(RestoreRules, R22JoinerDoesNotWaitForTheInputInAnUnloadedRootShard) {
  get_settings().workload.phase_task_counts = {1, 64'000};
  get_settings().workload.input_padding_size = 100'000;
  start_nodes(saved_node_count);
  wait_until([&] { return get_view().phase.index == 1; });
  get_faults().suspend_run(get_coordinator());
  ASSERT_EQ(finish_run(), RunStatus::suspended);
  start_nodes_after_small_founder(4);
  EXPECT_EQ(get_view().members.size(), 4);
  expect_exact_end();
}

TEST_P(RestoreRules, R22SuspensionBeforeAnyLoadEndsTheRunAtOnce) {
  save_job(60s);
  start_nodes(3);
  get_faults().suspend_run(get_coordinator());
  wait_until([&] { return get_view().has_ended(); }, 1s);
  EXPECT_EQ(finish_run(), RunStatus::suspended);
}

TEST_P(RestoreRules, R22DamageThatIsFoundLateEndsTheRun) {
  save_job(1s);
  const RestoredState damaged = get_directory().read_latest_snapshot().state;
  get_directory().damage_shard(damaged.shards.back().id);
  start_nodes(3);
  EXPECT_EQ(finish_run(), RunStatus::lost);
  EXPECT_TRUE(get_view().outcome.may_continue);
  start_nodes(3);
  EXPECT_EQ(get_view().restored_snapshot.id, damaged.snapshot.id - 1);
  expect_exact_end();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RestoreRules, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
