// Expected failures, each after a control without its trigger. GoogleTest has no such outcome, so the known
// way of failing skips the test.
#include <algorithm>

#include "objects/messages.hpp"
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

class KnownDelays : public Scenario {
 protected:
  static constexpr Duration max_delay = 1s;

  KnownDelays() {
    get_settings().workload.uses_objects = true;
    get_settings().workload.task_duration = 100ms;
  }

  /// Inserts the keys below `key_count` concurrently, and returns the time until the last reply.
  Duration insert_values(int key_count, std::size_t value_size) {
    const Time start_time = get_cluster().get_time();
    std::vector<CallPointer> calls;
    for (int key = 0; key < key_count; ++key) {
      calls.push_back(make_call(make_entry_key(make_address("table"), encode(key)),
                                get_type_id<Register<std::int64_t>>(), Opcode::get_or_insert,
                                Bytes(value_size, 'x')));
      get_objects().get_client().submit_call(calls.back());
    }
    for (const CallPointer& call : calls) {
      wait_until([&] { return call->is_done != 0; });
    }
    return get_cluster().get_time() - start_time;
  }

  /// Returns the greatest latency of a client in the 15 s after the first eviction for the link.
  Duration measure_latency_after_eviction(Duration outage_duration) {
    start_run(7, 25s);
    const std::vector<NodeId> replicas =
        std::ranges::find(get_view().shards, ShardKind::objects, &ShardConfig::kind)->replicas;
    get_faults().break_link(get_cluster().get_process(replicas.at(0)),
                            get_cluster().get_process(replicas.at(1)), outage_duration);
    wait_for_branch("link_endpoint_evicted");
    get_cluster().run_for(500ms);
    Duration max_latency{};
    for (const Time end_time = get_cluster().get_time() + 15s; get_cluster().get_time() < end_time;) {
      max_latency = std::max(max_latency, insert_values(128, 8));
      get_cluster().run_for(250ms);
    }
    return max_latency;
  }

  /// Four nodes hold 16 MiB on links of 1 MB/s.
  void start_run_on_slow_links() {
    get_settings().job.object_shard_count = 4;
    start_run(4, 60s);
    insert_values(256, std::size_t{64} << 10U);
    get_cluster().run_for(2s);
    get_faults().limit_links(get_cluster().get_live_processes(), 20s, 1e6);
  }

  /// Returns the time until the final snapshot is saved or the run ends.
  Duration measure_final_snapshot_time() {
    const Time start_time = get_cluster().get_time();
    get_cluster().run_until([&] { return get_view().has_final_snapshot() || get_view().has_ended(); }, 10s);
    return get_cluster().get_time() - start_time;
  }

  /// A joiner exits before it learns of its admission, and further joiners become voters. Both backups of its
  /// shard crash `crash_delay` after that.
  RunStatus crash_backups_of_departed_joiner(Duration crash_delay) {
    start_run(3, 40s);
    Process& joiner = get_cluster().start_process();
    get_faults().isolate_processes({&joiner}, 1s, {.direction = Direction::inbound});
    wait_until([&] { return get_view().find_process(joiner.get_nonce()) != nullptr; });
    const std::vector<NodeId> replicas =
        get_config(get_view().find_process(joiner.get_nonce())->task_shard).replicas;
    get_faults().crash_processes({&joiner}, CloseMode::reset);
    for (int count = 0; count < 5; ++count) {
      get_cluster().start_process();
    }
    wait_until([&] { return get_view().voters.size() == 7; });
    get_cluster().run_for(crash_delay);
    get_faults().crash_processes(get_processes({replicas.at(1), replicas.at(2)}), CloseMode::silent);
    return finish_run();
  }
};

TEST_P(KnownDelays, ReturnAfterTheRepairOfALinkStallsNoOperation) {
  EXPECT_LT(measure_latency_after_eviction(3500ms), max_delay);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(KnownDelays, ReturnBehindABrokenLinkStallsNoOperation) {
  const Duration latency = measure_latency_after_eviction(20s);
  ASSERT_EQ(finish_run(), RunStatus::finished);
  if (latency >= max_delay) {
    GTEST_SKIP() << "Known issue: a return of the evicted endpoint stalls an operation for "
                 << to_seconds(latency) << " s";
  }
}

TEST_P(KnownDelays, SlowLinksWithoutCopiesDelayNoFinalSnapshot) {
  start_run_on_slow_links();
  get_faults().suspend_run(get_coordinator());
  EXPECT_LT(measure_final_snapshot_time(), max_delay);
  EXPECT_EQ(finish_run(), RunStatus::suspended);
  EXPECT_TRUE(get_view().has_final_snapshot());
}

TEST_P(KnownDelays, QueuedCopiesDelayNoFinalSnapshot) {
  start_run_on_slow_links();
  ProcessList later_leavers = get_cluster().get_live_processes();
  get_faults().reclaim_processes({later_leavers.back()});
  later_leavers.pop_back();
  get_cluster().run_for(1500ms);
  get_faults().reclaim_processes(later_leavers);
  const Duration snapshot_time = measure_final_snapshot_time();
  ASSERT_EQ(finish_run(), RunStatus::suspended);
  if (snapshot_time >= max_delay) {
    GTEST_SKIP() << "Known issue: the final snapshot waits behind the queued copies for "
                 << to_seconds(snapshot_time) << " s";
  }
}

TEST_P(KnownDelays, BackupsThatCrashAfterTheEvictionOfADepartedJoinerLoseNoShard) {
  EXPECT_EQ(crash_backups_of_departed_joiner(4s), RunStatus::finished);
}

TEST_P(KnownDelays, BackupsThatCrashBeforeTheEvictionOfADepartedJoinerLoseNoShard) {
  const RunStatus status = crash_backups_of_departed_joiner(100ms);
  if (status == RunStatus::lost) {
    GTEST_SKIP() << "Known issue: the joiner's empty shard is lost, and the job restarts";
  }
  EXPECT_EQ(status, RunStatus::finished);
}

INSTANTIATE_TEST_SUITE_P(Seeds, KnownDelays, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
