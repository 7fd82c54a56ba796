// Expected failures, each after a control without its trigger. GoogleTest has no such outcome, so the known
// way of failing skips the test.
#include <algorithm>

#include "../unit/known_issue.hpp"
#include "object_store/messages.hpp"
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

  /// From the last task on, `silent_count` nodes without workers fall silent in turn. Returns the time from
  /// that task to the end of the run.
  Duration measure_done_latency(std::size_t silent_count) {
    start_run(9, 3s);
    ProcessList idle_nodes(silent_count);
    for (Process*& node : idle_nodes) {
      node = &get_cluster().start_process({.worker_count = 0});
    }
    const auto has_run_each_task_once = [&] {
      return get_cluster().get_work_context().executed_task_count == get_settings().workload.count_tasks();
    };
    wait_until(has_run_each_task_once);
    const Time last_task_time = get_cluster().get_time();
    const auto has_ended = [&] { return get_view().has_ended(); };
    for (Process* node : idle_nodes) {
      get_faults().crash_processes({node}, CloseMode::silent);
      get_cluster().run_until(has_ended, 1500ms);
    }
    wait_until(has_ended);
    EXPECT_TRUE(has_run_each_task_once());
    return get_cluster().get_time() - last_task_time;
  }

  /// Returns the time until a joiner on a link of 4 MB/s has work.
  Duration measure_join_latency(std::size_t problem_size) {
    get_settings().workload.problem_padding = SharedBytes(Bytes(problem_size, '\0'));
    start_run(1, 20s);
    Process& joiner = get_cluster().start_process();
    get_faults().limit_links({&joiner}, 10s, 4e6);
    wait_until([&] { return joiner.get_history().all_workers_busy_time != never; });
    return joiner.get_history().all_workers_busy_time - joiner.get_history().start_time;
  }

  /// Starts a run, and returns the replicas of an object shard that has none on the coordinator.
  ProcessList start_run_and_select_replicas() {
    start_run(9, 20s);
    for (const ShardConfig& shard : get_view().shards) {
      if (shard.kind == ShardKind::objects && !shard.has_replica(get_coordinator().get_id())) {
        return get_processes(shard.replicas);
      }
    }
    throw std::runtime_error("the coordinator has a replica of every object shard");
  }

  void wait_for_eviction(const Process& process) {
    wait_until([&] { return get_view().find_process(process.get_nonce()) == nullptr; });
  }

  /// The replicas of a shard reach only one other node, and no copy advances for `copy_delay`. Returns the
  /// time until the eviction of the primary.
  Duration measure_eviction_latency(Duration copy_delay) {
    const ProcessList replicas = start_run_and_select_replicas();
    ProcessList unreachable_nodes = get_cluster().get_live_processes();
    std::erase_if(unreachable_nodes, [&](Process* node) { return std::ranges::count(replicas, node) > 0; });
    unreachable_nodes.pop_back();
    block_packets([](const Packet& packet) { return packet.get_type() == MessageType::copy_piece; },
                  copy_delay);
    for (Process* replica : replicas) {
      for (Process* node : unreachable_nodes) {
        get_faults().break_link(*replica, *node, 8s);
      }
    }
    const Time start_time = get_cluster().get_time();
    wait_for_eviction(*replicas.front());
    return get_cluster().get_time() - start_time;
  }

  /// Eight nodes get links of `bytes_per_second`, and a client inserts 4 MiB. Returns the share of
  /// the capacity of those links that their echoes take in the next 10 s.
  double measure_echo_share(double bytes_per_second) {
    constexpr Duration duration = 10s;
    start_run(8, 30s);
    const ProcessList nodes = get_cluster().get_live_processes();
    get_faults().limit_links(nodes, 25s, bytes_per_second);
    insert_values(64, std::size_t{64} << 10U);
    const auto byte_count = std::make_shared<std::size_t>();
    get_cluster().get_network().add_interceptor([byte_count](const Packet& packet) {
      if (packet.get_type() == MessageType::echo_request || packet.get_type() == MessageType::echo_reply) {
        *byte_count += packet.message.size();
      }
    });
    get_cluster().run_for(duration);
    return static_cast<double>(*byte_count) /
           (static_cast<double>(nodes.size()) * bytes_per_second * to_seconds(duration));
  }
};

TEST_P(KnownDelays, ReturnAfterTheRepairOfALinkStallsNoOperation) {
  EXPECT_LT(measure_latency_after_eviction(3500ms), max_delay);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(KnownDelays, ReturnBehindABrokenLinkStallsNoOperation) {
  const Duration latency = measure_latency_after_eviction(20s);
  ASSERT_EQ(finish_run(), RunStatus::finished);
  excuse_known_delay(latency, max_delay - 1ns, 4s, "a return of the evicted endpoint stalls an operation");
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
  excuse_known_delay(snapshot_time, max_delay - 1ns, 4s, "the final snapshot waits behind the queued copies");
}

TEST_P(KnownDelays, BackupsThatCrashAfterTheEvictionOfADepartedJoinerLoseNoShard) {
  EXPECT_EQ(crash_backups_of_departed_joiner(4s), RunStatus::finished);
}

TEST_P(KnownDelays, BackupsThatCrashBeforeTheEvictionOfADepartedJoinerLoseNoShard) {
  EXPECT_EQ(crash_backups_of_departed_joiner(100ms), RunStatus::finished);
}

TEST_P(KnownDelays, OneSilentNodeDelaysNoResultBeyond5Seconds) {
  EXPECT_LE(measure_done_latency(1), 5s);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(KnownDelays, NodesThatFallSilentInTurnDelayNoResultBeyond5Seconds) {
  const Duration latency = measure_done_latency(4);
  ASSERT_EQ(finish_run(), RunStatus::finished);
  expect_known_issue(latency > 5s, "the end of the run waits for each eviction");
}

TEST_P(KnownDelays, JoinerGetsWorkWithin2SecondsWithASmallProblem) {
  EXPECT_LE(measure_join_latency(std::size_t{1} << 20U), 2s);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(KnownDelays, JoinerGetsWorkWithin2SecondsWithALargeProblem) {
  const Duration latency = measure_join_latency(std::size_t{16} << 20U);
  ASSERT_EQ(finish_run(), RunStatus::finished);
  expect_known_issue(latency > 2s, "a joiner downloads the whole problem before its first task");
}

TEST_P(KnownDelays, EvictionAfterACopyToARelayTakesAtMostTwoLeases) {
  EXPECT_LE(measure_eviction_latency(1ms), 2 * get_settings().job.lease);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(KnownDelays, EvictionDuringAStalledCopyToARelayTakesAtMostTwoLeases) {
  const Duration latency = measure_eviction_latency(8s);
  ASSERT_EQ(finish_run(), RunStatus::finished);
  expect_known_issue(latency > 2 * get_settings().job.lease, "the eviction waits two leases for the copy");
}

TEST_P(KnownDelays, LinkTestsDoNotSaturateFastLinks) {
  EXPECT_LE(measure_echo_share(100e6), 0.01);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(KnownDelays, LinkTestsDoNotSaturateSlowLinks) {
  EXPECT_LE(measure_echo_share(6.25e6), 0.05);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

INSTANTIATE_TEST_SUITE_P(Seeds, KnownDelays, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
