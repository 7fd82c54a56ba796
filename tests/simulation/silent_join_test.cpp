// Promise 5 while other nodes are silent: a joiner does not wait for their eviction.
#include "membership/messages.hpp"
#include "scenario.hpp"
#include "topology/topology.hpp"

namespace lifeline::detail::simulator {
namespace {

class SilentJoin : public Scenario {
 protected:
  /// The seed chooses the earlier leavers, the silent nodes, the kind and time of their fault, and the
  /// joiners.
  void check_joins(std::uint32_t node_count, std::size_t silent_count, std::uint32_t min_leaver_count = 0) {
    Random random(GetParam());
    const auto leaver_count = min_leaver_count + static_cast<std::uint32_t>(random.draw_integer(0, 3));
    start_run(node_count + leaver_count, 30s);
    get_faults().reclaim_processes(random.draw_sample(get_cluster().get_live_processes(), leaver_count));
    get_cluster().run_for(random.draw_duration(1s, 4s));

    const ProcessList silent = random.draw_sample(get_cluster().get_live_processes(), silent_count);
    const auto fault_delay = random.draw_element<Duration>({0ms, 0ms, 1ms, 3ms});
    const Duration join_delay = fault_delay > 0ms ? 0ms : random.draw_element<Duration>({0ms, 0ms, 300ms});
    const auto direction = random.draw_element<std::optional<Direction>>(
        {std::nullopt, Direction::both, Direction::inbound, Direction::outbound});
    get_cluster().get_events().schedule_after(fault_delay, [this, silent, direction] {
      if (direction) {
        get_faults().isolate_processes(silent, 6s, {.direction = *direction});
      } else {
        get_faults().pause_processes(silent, 6s);
      }
    });
    get_cluster().run_for(join_delay);
    ProcessList joiners(random.draw_integer(1U, 3 + node_count / 3));
    for (Process*& joiner : joiners) {
      joiner = &get_cluster().start_process();
    }
    get_cluster().run_for(2s);
    for (const Process* joiner : joiners) {
      EXPECT_NE(joiner->get_history().all_workers_busy_time, never) << "p" << joiner->get_index();
    }
    EXPECT_EQ(finish_run(), RunStatus::finished);
  }
};

TEST_P(SilentJoin, OneOfFourNodes) {
  check_joins(4, 1);
}
TEST_P(SilentJoin, TwoOfEightNodes) {
  check_joins(8, 2);
}
TEST_P(SilentJoin, TwoOfEightNodesAfterALargeShrink) {
  check_joins(8, 2, 18);
}

TEST_P(SilentJoin, TwoOfFortyNodes) {
  check_joins(40, 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SilentJoin, testing::Range<std::uint64_t>(1, 61));

class SilentReplica : public Scenario {
 protected:
  void check_view_count_behind_broken_link(std::size_t voter_index) {
    start_run(4);
    const Epoch epoch = get_view().epoch;
    Process& suspect = get_cluster().get_process(get_view().voters.at(voter_index));
    get_faults().break_link(get_coordinator(), suspect, 1900ms);
    const Time end_time = get_cluster().get_time() + 2800ms;
    wait_for_packet([](const Packet& packet) { return packet.get_type() == MessageType::probe_request; },
                    1800ms);
    get_cluster().run_for(end_time - get_cluster().get_time());
    EXPECT_LT(get_view().epoch, epoch + 5);
    EXPECT_EQ(finish_run(), RunStatus::finished);
  }
};

TEST_P(SilentReplica, BrokenLinkToTheCoordinatorCausesFewViews) {
  check_view_count_behind_broken_link(2);
}

TEST_P(SilentReplica, BrokenLinkBetweenTwoCoordinatorsCausesFewViews) {
  check_view_count_behind_broken_link(1);
}

TEST_P(SilentReplica, ShardSurvivesTwoCrashesDuringAShortPause) {
  start_run(7);
  const ShardId shard = get_task_shard(get_coordinator());
  const ProcessList replicas = get_processes(get_config(shard).replicas);
  get_faults().pause_processes({replicas[2]}, 1800ms);
  wait_until([&] { return !get_config(shard).has_replica(replicas[2]->get_id()); }, 1800ms);
  get_faults().crash_processes({replicas[0], replicas[1]}, CloseMode::reset);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(SilentReplica, JoinerGetsWorkAlthoughTheOnlySurvivorOfAShrinkIsSilent) {
  start_run(24, 10s);
  Process& founder = get_coordinator();
  ProcessList leavers = get_cluster().get_live_processes();
  std::erase(leavers, &founder);
  get_faults().reclaim_processes(leavers);
  get_cluster().run_for(1s);
  for (int count = 0; count < 7; ++count) {
    get_cluster().start_process();
  }
  get_cluster().run_for(2s);
  get_faults().pause_processes({&founder}, 4s);
  const Process& joiner = get_cluster().start_process();
  wait_until([&] { return joiner.get_history().all_workers_busy_time != never; }, 1900ms);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(SilentReplica, IsReplacedDuringATakeoverAndItsDelayedSyncReplyIsIgnored) {
  start_run(6);
  Process& leaver = get_cluster().get_process(get_view().voters.back());
  const ShardId shard = get_task_shard(leaver);
  const ProcessList replicas = get_processes(get_config(shard).replicas);
  const auto is_sync_reply = [](const Packet& packet) {
    return packet.get_type() == MessageType::sync_reply;
  };
  const auto sync_replies = std::make_shared<std::vector<Packet>>();
  get_cluster().get_network().add_interceptor([=, backup = replicas.back()->get_endpoint()](Packet& packet) {
    if (is_sync_reply(packet) && packet.source == backup) {
      sync_replies->push_back(packet);
      packet.is_dropped = true;
    }
  });
  get_faults().announce_leaves({&leaver});
  wait_until([&] { return !sync_replies->empty(); });
  get_faults().pause_processes({replicas.back()}, 1900ms);
  wait_until([&] { return !get_config(shard).has_replica(replicas.back()->get_id()); }, 1800ms);

  replicas.at(1)->on_packet(sync_replies->front());
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SilentReplica, get_scenario_seeds());

using RepeatedJoin = Scenario;

TEST_P(RepeatedJoin, DoesNotAdmitACrashedMemberAgain) {
  start_run(6);
  Process& member = *get_non_voters().front();
  const NodeId last_node_id = get_view().last_node_id;
  const ProcessInfo process = get_view().find_member(member.get_id())->process;
  inject_message(get_cluster().get_process(get_view().voters.back()), get_coordinator(),
                 Report{.joins = {process}});
  get_cluster().run_for(10ms);
  get_faults().crash_processes({&member}, CloseMode::reset);
  get_cluster().run_for(1s);
  EXPECT_EQ(get_view().last_node_id, last_node_id);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RepeatedJoin, get_scenario_seeds());

using Rejoin = Scenario;

TEST_P(Rejoin, NodeReturnsAtOnceAfterEachOfSeveralOutages) {
  start_run(9, 40s);
  Process& node = *get_non_voters().front();
  for (std::uint32_t fencing_count = 1; fencing_count <= 4; ++fencing_count) {
    if (fencing_count % 2 == 0) {
      get_faults().pause_processes({&node}, 4s);
    } else {
      // Its tree parent shares the outage, and keeps answering it.
      const NodeId parent = get_tree_position(get_view(), node.get_id()).parent;
      get_faults().isolate_processes(get_processes({node.get_id(), parent}), 4s);
    }
    wait_until([&] { return node.get_history().fencing_count == fencing_count; });
    wait_until([&] { return node.get_id() != NodeId::none; }, 500ms);
    get_cluster().run_for(2s);
  }
  EXPECT_EQ(count_branch("rejoin_after_outage"), 6);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(Rejoin, NodeWithBrokenLinksToTwoVotersReturnsLessAndLessOften) {
  start_run(5, 40s);
  const ProcessList voters = get_processes(get_view().voters);
  Process& node = *voters.back();
  for (Process* peer : voters | std::views::take(2)) {
    get_faults().break_link(node, *peer, 30s);
  }
  get_cluster().run_for(30s);
  EXPECT_GE(node.get_history().fencing_count, 2);
  EXPECT_LE(node.get_history().fencing_count, 6);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Rejoin, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
