// The named scenarios of rules R149 to R155 and R160: two groups of nodes cannot reach each other, and a
// third reaches both.
#include "../unit/known_issue.hpp"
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
    ModelClient& client = idle_client_ ? *idle_client_ : get_objects().get_client();
    std::vector<CallPointer> calls;
    for (int key = 0; key < 256; ++key) {
      calls.push_back(make_call(make_entry_key(make_address("table"), encode(std::pair(key, value_size))),
                                get_type_id<Register<std::int64_t>>(), Opcode::get_or_insert,
                                Bytes(value_size, 'x')));
      client.submit_call(calls.back());
    }
    const Time deadline = get_cluster().get_time() + timeout;
    return std::ranges::all_of(calls, [&](const CallPointer& call) {
      return get_cluster().run_until([&] { return call->is_done != 0; }, deadline - get_cluster().get_time());
    });
  }

  /// Returns the time until all replies have arrived.
  Duration measure_insertion() {
    const Time start_time = get_cluster().get_time();
    EXPECT_TRUE(insert_values(8, 120s));
    return get_cluster().get_time() - start_time;
  }

  /// Returns the longest time of an insertion in the next 20 s.
  Duration measure_latency() {
    Duration latency{};
    for (const Time end_time = get_cluster().get_time() + 20s; get_cluster().get_time() < end_time;) {
      latency = std::max(latency, measure_insertion());
      get_cluster().run_for(1s);
    }
    return latency;
  }

  /// For a client without calls on objects that tasks update, which would wait for snapshots.
  Duration measure_latency_of_idle_client() {
    idle_client_.emplace(get_cluster());
    return measure_latency();
  }

  /// Returns the time in which shards of 4 MiB answer during a partition that lasts for 50 s.
  Duration insert_into_large_shards(double bytes_per_second) {
    get_settings().job.object_shard_count = 2;
    const ProcessList nodes = start_run_with_clients(9);
    EXPECT_TRUE(insert_values(std::size_t{32} << 10U, 8s));
    get_cluster().run_for(2s);
    get_faults().limit_links(nodes, 50s, bytes_per_second);
    break_links({nodes[0], nodes[1], nodes[2]}, {nodes[3], nodes[5], nodes[6], nodes[7], nodes[8]}, 50s);
    return measure_insertion();
  }

  /// The staying node cannot reach one leaver. Returns whether all leavers have left within their notice.
  bool reclaim_all_but_one_link_endpoint() {
    start_run_with_clients(6);
    ProcessList leavers = get_cluster().get_live_processes();
    Process& staying_node = *get_non_voters().front();
    std::erase(leavers, &staying_node);
    const NodeId id = staying_node.get_id();
    break_links({&staying_node}, {get_processes(get_view().voters).at(GetParam() % 2)}, 12s);
    get_cluster().run_for(300ms);
    get_faults().reclaim_processes(leavers);
    get_cluster().run_for(FaultInjector::full_notice);
    EXPECT_EQ(staying_node.get_id(), id);
    return std::ranges::all_of(leavers, [](const Process* leaver) {
      const std::optional<NodeExit>& exit = leaver->get_history().exit;
      return exit && exit->reason == ExitReason::left;
    });
  }

  /// Requires that all processes have their notice, and that `last_holder` is one of three evicted replicas.
  void expect_return_as_leavers(Process& last_holder) {
    // The last holder to return is no longer needed, and would be admitted as any other process.
    get_faults().crash_processes({&last_holder}, CloseMode::silent);
    wait_until([&] { return get_view().list_evicted_replicas().empty(); });
    EXPECT_TRUE(get_view().are_all_leaving());
    EXPECT_EQ(finish_run(), RunStatus::suspended);
    EXPECT_TRUE(get_view().has_final_snapshot());
  }

  /// Of eight nodes with 12 MiB, three cannot reach four. Returns whether all save a final snapshot on
  /// leaving.
  bool reclaim_all_during_rack_partition(double bytes_per_second) {
    get_settings().workload.uses_objects = true;
    get_settings().workload.task_duration = 100ms;
    get_settings().job.object_shard_count = 4;
    start_run(1, 320s, {.failure_domain = "c"});
    for (const char* rack : {"c", "c", "c", "a", "b", "c", "c"}) {
      get_cluster().start_process({.failure_domain = rack});
      get_cluster().run_for(100ms);
    }
    get_objects().start_traffic(20ms);
    get_cluster().run_for(7s);
    EXPECT_TRUE(insert_values(std::size_t{48} << 10U, 8s));
    get_cluster().run_for(3s);
    const ProcessList nodes = get_cluster().get_live_processes();
    get_faults().limit_links(nodes, 15s, bytes_per_second);
    break_links({nodes[4], nodes[5], nodes[6]}, {nodes[0], nodes[1], nodes[2], nodes[3]}, 15s);
    get_cluster().run_for(1s);
    get_faults().reclaim_processes(reclaimed_nodes_ = nodes);
    return finish_run() != RunStatus::finished && get_view().has_final_snapshot();
  }

  /// The replica at `replica_index` of a shard reaches nobody, and the others only one member without a vote.
  void expect_eviction_without_relay(std::size_t replica_index) {
    const View view = get_view();
    const auto shard = std::ranges::find_if(
        view.shards, [&](const ShardConfig& config) { return !config.has_replica(view.voters.front()); });
    ASSERT_NE(shard, view.shards.end());
    const ProcessList holders = get_processes(shard->replicas);
    const auto is_holder = [&](const Process* process) { return shard->has_replica(process->get_id()); };
    ProcessList others = get_cluster().get_live_processes();
    std::erase_if(others, is_holder);
    Process* const witness = *std::ranges::find_first_of(others, get_non_voters());
    std::erase(others, witness);
    break_links(holders, others, 8s);
    ProcessList peers = holders;
    Process* const silent_holder = std::exchange(peers.at(replica_index), witness);
    break_links({silent_holder}, peers, 8s);
    wait_until([&] { return !get_config(shard->id).has_replica(shard->replicas.at(replica_index)); },
               2 * get_settings().job.lease);
    EXPECT_EQ(get_config(shard->id).evicted_replicas.size(), holders.size());
    EXPECT_EQ(finish_run(), RunStatus::finished);
  }

  ProcessList reclaimed_nodes_;

 private:
  std::optional<ModelClient> idle_client_;  ///< Replaces the busy client in insert_values.
};

TEST_P(PartialPartition, R149ShardsServeWhileTwoRacksLackTheirLink) {
  const ProcessList nodes = start_run_with_clients(7);
  break_links({nodes[0], nodes[1], nodes[2]}, {nodes[3], nodes[5], nodes[6]}, 30s);
  const Duration latency = measure_latency_of_idle_client();
  ASSERT_EQ(finish_run(), RunStatus::finished);
  constexpr std::uint64_t overlapping_returns_seed = 3;
  if (GetParam() != overlapping_returns_seed) {
    EXPECT_LE(latency, 8s);
    return;
  }
  excuse_known_delay(latency, 8s, 9s, "the evicted nodes return in turn, and their stalls overlap");
}

TEST_P(PartialPartition, R150R151ShardsServeWhileMostVotersCannotReachTheirReplicas) {
  const ProcessList nodes = start_run_with_clients(9);
  break_links({nodes[0], nodes[1], nodes[2]}, {nodes[3], nodes[5], nodes[6], nodes[7], nodes[8]}, 30s);
  EXPECT_LE(measure_latency_of_idle_client(), 8s);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(PartialPartition, BusyClientIsServedWhileTwoRacksLackTheirLink) {
  const ProcessList nodes = start_run_with_clients(7);
  break_links({nodes[0], nodes[1], nodes[2]}, {nodes[3], nodes[5], nodes[6]}, 30s);
  const Duration latency = measure_latency();
  ASSERT_EQ(finish_run(), RunStatus::finished);
  excuse_known_delay(latency, 8s, 16s, "the insertions queue behind calls that wait for snapshots");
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
  EXPECT_LE(insert_into_large_shards(1e7), 40s);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(PartialPartition, LargeShardsServeOnSlowLinks) {
  const Duration latency = insert_into_large_shards(5e5);
  ASSERT_EQ(finish_run(), RunStatus::finished);
  excuse_known_delay(latency, 40s, 80s, "each eviction cancels a copy to a relay that takes over two leases");
}

TEST_P(PartialPartition, R152EvictedLeaversReturnAsLeavers) {
  const ProcessList nodes = start_run_with_clients(7);
  get_faults().reclaim_processes(nodes);
  wait_until([&] { return get_view().has_final_snapshot(); });
  // Shards move between the notices, and the voters may shrink. A majority of those must remain.
  const auto shard = std::ranges::find_if(get_view().shards, [&](const ShardConfig& config) {
    const auto voter_count =
        std::ranges::count_if(config.replicas, [&](NodeId id) { return get_view().is_voter(id); });
    return config.kind == ShardKind::objects && config.replicas.size() == 3 &&
           2 * voter_count < std::ssize(get_view().voters);
  });
  ASSERT_NE(shard, get_view().shards.end());
  const ProcessList holders = get_processes(shard->replicas);
  get_faults().isolate_processes(holders, 4s);
  wait_until([&] { return !get_view().list_evicted_replicas().empty(); });
  expect_return_as_leavers(*holders.back());
}

TEST_P(PartialPartition, R152HoldersWithANoticeAfterTheirEvictionReturnAsLeavers) {
  const ProcessList nodes = start_run_with_clients(7);
  get_faults().isolate_processes({nodes[0], nodes[1], nodes[2]}, 4s);
  wait_until([&] { return !get_view().list_evicted_replicas().empty(); });
  get_faults().reclaim_processes(nodes);
  expect_return_as_leavers(*nodes[2]);
}

TEST_P(PartialPartition, R153LeaverLearnsOfItsReplacementFromTheContacts) {
  get_settings().job.replica_count = 1;
  start_run(2, 30s);
  Process& voter = get_coordinator();
  Process& leaver = *get_non_voters().front();
  get_faults().reclaim_processes({&voter, &leaver});
  wait_until([&] { return get_view().has_final_snapshot(); });
  // Until a contact answers its ping with views, the leaver sees only the closure of its connections.
  block_packets(
      [this, endpoint = leaver.get_endpoint(),
       has_views = std::make_shared<bool>(false)](const Packet& packet) {
        if (packet.destination != endpoint || packet.message.size() <= 1) {
          return false;
        }
        *has_views |= packet.get_type() == MessageType::view_update && count_branch("contact_pinged") > 0;
        return !*has_views;
      },
      10s);
  get_cluster().start_process();
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_EQ(count_fencings(), 0U);
}

TEST_P(PartialPartition, R154OnlyStayingNodeCannotReachOneLeaver) {
  EXPECT_TRUE(reclaim_all_but_one_link_endpoint());
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(PartialPartition, R154OnlyVoterLeavesAndCannotReachTheOnlyStayingNode) {
  ProcessList leavers = start_run_with_clients(6);
  Process* const staying_node = get_non_voters().front();
  Process* const last_leaver = get_processes(get_view().voters).at(1);
  std::erase(leavers, staying_node);
  std::erase(leavers, last_leaver);
  break_links({staying_node}, {last_leaver}, 12s);
  get_cluster().run_for(300ms);
  get_faults().reclaim_processes(leavers);
  wait_until([&] { return get_view().voters.size() == 1; });
  get_faults().reclaim_processes({last_leaver});
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(PartialPartition, R155ReplicasStayValidWhileOneAwaitsARelay) {
  const ProcessList nodes = start_run_with_clients(12);
  const ProcessList holders{nodes[0], nodes[1], nodes[2]};
  Process* const last_holder = holders.at(GetParam() % 3);
  ProcessList others(nodes.begin() + 3, nodes.end());
  Process* const witness = *std::ranges::find_first_of(others, get_non_voters());
  block_packets([](const Packet& packet) { return packet.get_type() == MessageType::copy_piece; }, 5s);
  for (Process* holder : holders) {
    for (Process* other : others) {
      if (holder != last_holder || other != witness) {
        get_faults().break_link(*holder, *other, 5s);
      }
    }
  }
  get_cluster().run_for(3s);
  get_faults().break_link(*last_holder, *witness, 2s);
  get_cluster().run_for(2s);
  get_faults().crash_processes({last_holder}, CloseMode::reset);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(PartialPartition, R155SilentPrimaryAwaitsNoRelay) {
  start_run_with_clients(12);
  expect_eviction_without_relay(0);
}

TEST_P(PartialPartition, R155SilentBackupAwaitsNoRelay) {
  start_run_with_clients(12);
  // Beside recent joiners, the planner replaces a silent backup before its eviction.
  get_cluster().run_for(7s);
  expect_eviction_without_relay(2);
}

TEST_P(PartialPartition, R160LeaverWithoutReplicasRemainsAsARelay) {
  EXPECT_TRUE(reclaim_all_during_rack_partition(1e8));
}

TEST_P(PartialPartition, AllNodesLeaveBesideARelayOnSlowLinks) {
  const bool is_saved = reclaim_all_during_rack_partition(4e6);
  const auto is_late = [](const Process* process) {
    const std::optional<NodeExit>& exit = process->get_history().exit;
    return !exit || exit->reason != ExitReason::left;
  };
  // An evicted leaver that returns without a replica is a staying member until its report arrives (R152).
  const bool have_all_notices = std::ranges::all_of(get_view().members, [](const Member& member) {
    return member.is_leaving || member.process.has_notice;
  });
  excuse_known_symptom(is_saved, have_all_notices && std::ranges::any_of(reclaimed_nodes_, is_late),
                       "the copies to the only relay and the final snapshot miss the notice");
}

class UninformedLeaver : public PartialPartition {};

TEST_P(UninformedLeaver, ExitsWithinItsNotice) {
  EXPECT_TRUE(reclaim_all_but_one_link_endpoint());
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

class OverlappingReturns : public PartialPartition {};

TEST_P(OverlappingReturns, DelayNoCallBeyond8Seconds) {
  const ProcessList nodes = start_run_with_clients(7);
  break_links({nodes[0], nodes[1], nodes[2]}, {nodes[3], nodes[5], nodes[6]}, 30s);
  const Duration latency = measure_latency_of_idle_client();
  ASSERT_EQ(finish_run(), RunStatus::finished);
  excuse_known_delay(latency, 8s, 16s, "the evicted nodes return in turn, and their stalls overlap");
}

INSTANTIATE_TEST_SUITE_P(Seeds, OverlappingReturns, testing::Values<std::uint64_t>(68, 202));
INSTANTIATE_TEST_SUITE_P(Seeds, UninformedLeaver, testing::Values<std::uint64_t>(31));
INSTANTIATE_TEST_SUITE_P(Seeds, PartialPartition, testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace lifeline::detail::simulator
