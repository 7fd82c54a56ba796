// The named scenarios of rules R1 to R5.
#include "membership/messages.hpp"
#include "scenario.hpp"
#include "topology/topology.hpp"

namespace lifeline::detail::simulator {
namespace {

using MembershipRules = Scenario;

bool proposes_outcome(const Packet& packet) {
  const std::optional<Accept> accept = read_message<Accept>(packet);
  return accept && decode<ViewDelta>(accept->delta.get_view()).outcome.has_value();
}

TEST_P(MembershipRules, R1DoneFollowsCrashesOfBackupAndCoordinatorWithinFiveSeconds) {
  start_run(9, 3s);
  Process& coordinator = get_coordinator();
  const ProcessList replicas = get_processes(get_config(get_task_shard(coordinator)).replicas);
  get_cluster().run_for(1700ms);
  get_faults().crash_processes({replicas.at(1)}, CloseMode::silent);
  const Time first_crash_time = get_cluster().get_time();
  get_cluster().run_for(200ms);
  get_faults().crash_processes({&coordinator}, CloseMode::silent);

  wait_for_branch("coordinator_takeover");
  EXPECT_LT(get_cluster().get_time() - first_crash_time, get_settings().job.lease);
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_LT(get_cluster().get_report_time() - get_cluster().get_work_context().last_task_time, 5s);
}

TEST_P(MembershipRules, R1ResultSurvivesCrashOfCoordinatorThatProposedIt) {
  start_run(5, 2s);
  wait_for_packet(proposes_outcome);
  get_faults().crash_processes({&get_coordinator()}, CloseMode::silent);
  wait_for_branch("accepted_value_adopted");
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(MembershipRules, R1RelayedReportBypassesSilentAncestorAndCoordinator) {
  start_run(48);
  const auto get_parent = [&](NodeId id) { return get_tree_position(get_view(), id).parent; };
  const auto leaver = std::ranges::find_if(get_view().slots, [&](NodeId id) {
    const std::array path{id, get_parent(id), get_parent(get_parent(id))};
    return std::ranges::none_of(
        path, [&](NodeId node) { return node == NodeId::none || get_view().is_voter(node); });
  });
  ASSERT_NE(leaver, get_view().slots.end());
  const NodeId leaver_id = *leaver;
  const ProcessList silent = get_processes({get_parent(get_parent(leaver_id)), get_view().voters.front()});
  get_faults().pause_processes(silent, 10s);
  get_faults().announce_leaves(get_processes({leaver_id}));

  wait_for_branch("report_relayed");
  wait_until([&] { return get_view().find_member(leaver_id)->is_leaving; }, get_settings().job.lease);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(MembershipRules, R2OldVotersStayUntilNewVotersHaveTheDecision) {
  start_run(14, 6s);
  const ProcessList old_voters = get_processes(get_view().voters);
  // A slow view makes the coordinator collect all leaves into the next one.
  block_packets([](const Packet& packet) { return packet.get_type() == MessageType::accepted; }, 200ms, true);
  get_coordinator().apply_input([](Node& node) { node.request_snapshot(); });
  get_cluster().run_for(10ms);
  get_faults().reclaim_processes(old_voters);
  wait_for_branch("all_voters_replaced");

  const Epoch epoch = get_view().epoch;
  block_packets([](const Packet& packet) { return packet.get_type() == MessageType::view_update; }, 1500ms);
  get_cluster().run_for(1400ms);
  EXPECT_EQ(get_view().epoch, epoch);
  EXPECT_TRUE(std::ranges::all_of(old_voters, &Process::is_alive));
  wait_until([&] { return std::ranges::none_of(old_voters, &Process::is_alive); }, 3s);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(MembershipRules, R3RackWithInboundLossGetsNoHealthyNodeEvicted) {
  start_run(16);
  ProcessList rack = get_non_voters();
  rack.resize(4);
  // The rack's accusations arrive for a while before any accusation against the rack does.
  const auto is_in_rack = [rack](EndpointIndex endpoint) {
    return std::ranges::count(rack, endpoint, &Process::get_endpoint) > 0;
  };
  get_faults().isolate_processes(rack, 8s, {.direction = Direction::inbound});
  get_faults().block_packets({.matches =
                                  [=](const Packet& packet) {
                                    return packet.get_type() == MessageType::report &&
                                           !is_in_rack(packet.source);
                                  }},
                             rack, 3s);
  wait_for_branch("accused_node_answered_probe");
  EXPECT_EQ(finish_run(), RunStatus::finished);
  for (const Process& process : get_cluster().get_processes()) {
    EXPECT_EQ(process.get_history().fencing_count, is_in_rack(process.get_endpoint()) ? 1 : 0);
  }
}

TEST_P(MembershipRules, R3StalledCoordinatorAccusesNobody) {
  start_run(8, 8s);
  get_faults().pause_processes({&get_coordinator()}, 1500ms);
  wait_for_branch("own_stall_discounted");
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_EQ(count_fencings(), 0);
}

TEST_P(MembershipRules, R4BrokenLinkWithCommittedTransferGetsOneEndpointEvicted) {
  start_run(16, 10s);
  const ProcessList non_voters = get_non_voters();
  const auto find_non_voter = [non_voters](EndpointIndex endpoint) -> Process* {
    const auto process = std::ranges::find(non_voters, endpoint, &Process::get_endpoint);
    return process == non_voters.end() ? nullptr : *process;
  };
  const Packet transfer = wait_for_packet([=](const Packet& packet) {
    return packet.get_type() == MessageType::channel_data && find_non_voter(packet.source) != nullptr &&
           find_non_voter(packet.destination) != nullptr;
  });
  get_faults().break_link(*find_non_voter(transfer.source), *find_non_voter(transfer.destination), 60s);
  wait_for_branch("link_endpoint_evicted");
  wait_until([this] { return get_view().has_ended(); }, 30s);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(MembershipRules, R4PrimaryThatHearsNoBackupDoesNotRemainAsOnlyReplica) {
  start_run(12);
  Process& primary = *get_non_voters().front();
  const ShardId shard = get_task_shard(primary);
  const NodeId primary_id = primary.get_id();
  for (Process* replica : get_processes(get_config(shard).replicas)) {
    if (replica != &primary) {
      get_faults().break_link(primary, *replica, 10s, {.direction = Direction::inbound});
    }
  }
  wait_for_branch("link_endpoint_evicted");
  wait_until([&] {
    EXPECT_GE(get_config(shard).replicas.size(), 2);
    return get_config(shard).get_primary() != primary_id;
  });
  get_faults().crash_processes({&primary}, CloseMode::silent);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(MembershipRules, R4ProcessThatJoinsAgainBehindItsBrokenLinkIsEvictedAgain) {
  start_run(7, 30s);
  Process& coordinator = get_coordinator();
  Process& member = get_cluster().get_process(get_view().voters.back());
  get_faults().break_link(member, coordinator, 20s);
  wait_until([&] { return count_fencings() == 2; }, 20s);
  EXPECT_EQ(member.get_history().fencing_count, 2);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(MembershipRules, R96EndpointOfAPermanentlyBrokenLinkReturnsRarely) {
  get_settings().workload.task_duration = 100ms;
  start_run(7, 200s);
  get_faults().break_link(get_cluster().get_process(get_view().voters.back()),
                          get_cluster().get_process(get_view().voters.at(GetParam() % 3)), 180s);
  get_cluster().run_for(30s);
  const std::uint64_t eviction_count = count_branch("link_endpoint_evicted");
  EXPECT_GT(eviction_count, 0);
  get_cluster().run_for(150s);
  EXPECT_LE(count_branch("link_endpoint_evicted"), eviction_count + 2);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(MembershipRules, R5NetworkOutageFencesNobody) {
  start_run(9, 8s);
  block_packets([](const Packet& /*packet*/) { return true; }, 3s);
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_EQ(count_fencings(), 0);
}

TEST_P(MembershipRules, R5PauseOfWholeJobFencesNobody) {
  start_run(9, 4s);
  get_faults().pause_processes(get_cluster().get_live_processes(), 60s);
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_EQ(count_branch("own_stall_discounted"), 9);
  EXPECT_EQ(count_fencings(), 0);
}

TEST_P(MembershipRules, R5OnlyDecidedViewFencesPausedNode) {
  start_run(5, 10s);
  Process& paused = *get_cluster().get_live_processes().back();
  const NodeId first_id = paused.get_id();
  get_faults().pause_processes({&paused}, 4s);
  block_packets([](const Packet& packet) { return packet.get_type() == MessageType::rejection; }, 4s);
  wait_for_branch("evicted_sender_rejected");
  wait_until([&] { return paused.get_id() > first_id; });
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_EQ(count_fencings(), 1);
}

TEST_P(MembershipRules, PlacementConvergesAfterShrinkingAndGrowingInTwoRacks) {
  const auto start_processes = [this](int count) {
    for (int index = 0; index < count; ++index) {
      get_cluster().start_process(
          {.failure_domain = get_cluster().get_random().draw_boolean(0.3) ? "rack1" : "rack2"});
    }
    get_cluster().run_for(500ms);
  };
  start_run(1, 600s, {.failure_domain = "rack1"});
  for (int cycle = 0; cycle < 12; ++cycle) {
    // The nodes that remain from the previous cycle hold every shard, and must shed most of them.
    start_processes(20);
    const Epoch epoch = get_view().epoch;
    get_cluster().run_for(200ms);
    ASSERT_EQ(get_view().epoch, epoch);
    const ProcessList& processes = get_cluster().get_live_processes();
    get_faults().reclaim_processes(get_cluster().get_random().draw_sample(processes, processes.size() - 4));
    get_cluster().run_for(300ms);
  }
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MembershipRules, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
