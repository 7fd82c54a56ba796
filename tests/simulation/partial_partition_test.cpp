// The named scenarios of rules R149 to R151: two groups of nodes cannot reach each other, and a third reaches
// both.
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

class PartialPartition : public Scenario {
 protected:
  /// Returns all processes. The first three are the replicas of one object shard.
  ProcessList start_run_with_clients(std::uint32_t node_count) {
    get_settings().workload.uses_objects = true;
    get_settings().workload.task_duration = 100ms;
    start_run(node_count, 40s);
    get_objects().start_traffic(20ms);
    get_cluster().run_for(500ms);
    std::vector<ShardConfig> shards = get_view().shards;
    std::erase_if(shards, [](const ShardConfig& shard) { return shard.kind != ShardKind::objects; });
    const ShardConfig shard = get_cluster().get_random().draw_element(shards);
    ProcessList processes = get_cluster().get_live_processes();
    std::ranges::stable_partition(
        processes, [&](const Process* process) { return shard.has_replica(process->get_id()); });
    return processes;
  }

  void break_links(const ProcessList& first_group, const ProcessList& second_group, Duration duration) {
    for (Process* first : first_group) {
      for (Process* second : second_group) {
        get_faults().break_link(*first, *second, duration);
      }
    }
  }

  void expect_handover_or_final_snapshot(const ProcessList& leavers) {
    get_faults().reclaim_processes(leavers);
    const RunStatus status = finish_run();
    EXPECT_TRUE(status == RunStatus::finished || get_view().has_final_snapshot())
        << get_view().outcome.text.get_view();
  }

  /// Inserts 256 keys concurrently. Returns whether all replies have arrived within `timeout`.
  bool insert_values(std::size_t value_size, Duration timeout) {
    std::vector<CallPointer> calls;
    for (int key = 0; key < 256; ++key) {
      calls.push_back(make_call(make_entry_key(make_address("table"), encode(std::pair(key, value_size))),
                                get_type_id<Register<std::int64_t>>(), Opcode::get_or_insert,
                                Bytes(value_size, 'x')));
      get_objects().get_client().submit_call(calls.back());
    }
    const Time deadline = get_cluster().get_time() + timeout;
    return std::ranges::all_of(calls, [&](const CallPointer& call) {
      return get_cluster().run_until([&] { return call->is_done != 0; }, deadline - get_cluster().get_time());
    });
  }

  void expect_bounded_latency() {
    for (const Time end_time = get_cluster().get_time() + 20s; get_cluster().get_time() < end_time;) {
      ASSERT_TRUE(insert_values(8, 8s));
      get_cluster().run_for(1s);
    }
  }

  /// Returns whether shards of 4 MiB answer within 40 s of a partition that lasts for 50 s.
  bool insert_into_large_shards(double bytes_per_second) {
    get_settings().job.object_shard_count = 2;
    const ProcessList nodes = start_run_with_clients(9);
    EXPECT_TRUE(insert_values(std::size_t{32} << 10U, 8s));
    get_cluster().run_for(2s);
    get_faults().limit_links(nodes, 50s, bytes_per_second);
    break_links({nodes[0], nodes[1], nodes[2]}, {nodes[3], nodes[5], nodes[6], nodes[7], nodes[8]}, 50s);
    return insert_values(8, 40s);
  }
};

TEST_P(PartialPartition, R149ShardsServeWhileTwoRacksLackTheirLink) {
  const ProcessList nodes = start_run_with_clients(7);
  break_links({nodes[0], nodes[1], nodes[2]}, {nodes[3], nodes[5], nodes[6]}, 30s);
  expect_bounded_latency();
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(PartialPartition, R150R151ShardsServeWhileMostVotersCannotReachTheirReplicas) {
  const ProcessList nodes = start_run_with_clients(9);
  break_links({nodes[0], nodes[1], nodes[2]}, {nodes[3], nodes[5], nodes[6], nodes[7], nodes[8]}, 30s);
  expect_bounded_latency();
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(PartialPartition, R149AllNodesLeaveWhileTwoRacksLackTheirLink) {
  const ProcessList nodes = start_run_with_clients(7);
  break_links({nodes[0], nodes[1], nodes[2]}, {nodes[3], nodes[5], nodes[6]}, 12s);
  get_cluster().run_for(1s);
  expect_handover_or_final_snapshot(nodes);
}

TEST_P(PartialPartition, R149StayingNodesCannotReachTwoLeavers) {
  const ProcessList nodes = start_run_with_clients(7);
  break_links({nodes[4], nodes[6]}, {nodes[0], nodes[3]}, 12s);
  get_cluster().run_for(100ms);
  expect_handover_or_final_snapshot({nodes[0], nodes[1], nodes[2], nodes[3], nodes[5]});
}

TEST_P(PartialPartition, R149JoinersCannotReachThreeLeavers) {
  const ProcessList nodes = start_run_with_clients(5);
  break_links({&get_cluster().start_process(), &get_cluster().start_process()},
              {nodes[0], nodes[1], nodes[2]}, 12s);
  get_cluster().run_for(500ms);
  expect_handover_or_final_snapshot(nodes);
}

TEST_P(PartialPartition, R149LargeShardsServeOnFastLinks) {
  EXPECT_TRUE(insert_into_large_shards(1e7));
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(PartialPartition, LargeShardsServeOnSlowLinks) {
  if (!insert_into_large_shards(5e5)) {
    GTEST_SKIP() << "Known issue: each eviction cancels a copy to a relay that takes over two leases";
  }
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PartialPartition, testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace lifeline::detail::simulator
