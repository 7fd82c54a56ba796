// Evidence that is outdated or incomplete must evict no healthy node, and must not delay a due eviction.
#include "membership/messages.hpp"
#include "scenario.hpp"
#include "topology/topology.hpp"

namespace lifeline::detail::simulator {
namespace {

class FailureDetection : public Scenario {
 protected:
  Duration get_lease() { return get_settings().job.lease; }

  /// Returns a neighbor of `process` in the tree that is not the first voter.
  Process& get_tree_neighbor(const Process& process) {
    const TreePosition tree = get_tree_position(get_view(), process.get_id());
    return get_cluster().get_process(tree.children.empty() ? tree.parent : tree.children.back());
  }

  /// Stops the packets from `source` to `impaired`. Only `impaired` may be evicted because of it.
  void block_source(const Process& source, Process& impaired, Duration duration) {
    get_faults().block_packets({.matches =
                                    [&](const Packet& packet) {
                                      return packet.source == source.get_endpoint() &&
                                             packet.destination == impaired.get_endpoint();
                                    },
                                .retains_packets = true},
                               {&impaired}, duration);
  }

  /// Stops all packets to `impaired`, and the reports of the other nodes, which would get it evicted.
  void block_inbound_packets(Process& impaired, Duration duration) {
    get_faults().isolate_processes({&impaired}, duration,
                                   {.direction = Direction::inbound, .retains_packets = true});
    get_faults().block_packets(
        {.matches =
             [&](const Packet& packet) {
               return packet.source != impaired.get_endpoint() &&
                      (packet.get_type() == MessageType::report || packet.get_type() == MessageType::prepare);
             }},
        {&impaired}, duration);
  }

  /// Returns right after the coordinator's next round of pings.
  void wait_for_heartbeat() {
    wait_for_packet([source = get_coordinator().get_endpoint()](const Packet& packet) {
      return packet.source == source && packet.get_type() == MessageType::ping;
    });
  }

  /// Drops the packets of `impaired` for 1.5 s. Its connection to `peer` needs `reconnection_time` more.
  void lose_outbound_packets(Process& impaired, Process& peer, Duration reconnection_time) {
    get_faults().isolate_processes({&impaired}, 1500ms, {.direction = Direction::outbound});
    get_faults().break_link(impaired, peer, 1500ms + reconnection_time, {.direction = Direction::outbound});
  }

  void expect_no_fencing(const Process& process) {
    EXPECT_EQ(finish_run(), RunStatus::finished);
    EXPECT_EQ(process.get_history().fencing_count, 0);
  }
};

TEST_P(FailureDetection, CoordinatorIsConnectedForAMomentBetweenTwoOutages) {
  start_run(9, 8s);
  Process& coordinator = get_coordinator();
  const Process& healthy = get_tree_neighbor(coordinator);
  wait_for_heartbeat();
  const Duration first_outage = get_lease() + get_settings().job.get_heartbeat_interval() + 10ms;
  const Duration second_outage = get_lease() * 3 / 8;
  block_source(healthy, coordinator, first_outage + second_outage);
  block_inbound_packets(coordinator, first_outage);
  get_cluster().run_for(first_outage + 150us);
  block_inbound_packets(coordinator, second_outage);
  expect_no_fencing(healthy);
}

TEST_P(FailureDetection, CoordinatorHasAnOutageWhileItsProposalIsPending) {
  start_run(9, 8s);
  Process& coordinator = get_coordinator();
  const Process& healthy = get_tree_neighbor(coordinator);
  wait_for_heartbeat();
  const Duration delay = get_lease() + 1ms;
  const Duration outage = get_lease() * 9 / 20;
  const Duration end_time = delay + outage + get_lease() / 5;
  block_source(healthy, coordinator, end_time);
  get_faults().block_packets(
      {.matches = [](const Packet& packet) { return packet.get_type() == MessageType::probe_reply; }},
      {&coordinator}, end_time);
  get_cluster().run_for(delay);
  block_inbound_packets(coordinator, outage);
  coordinator.apply_input([](Node& node) { node.request_snapshot(); });
  expect_no_fencing(healthy);
}

TEST_P(FailureDetection, SuccessorOfTheCoordinatorHasAnOutage) {
  start_run(24, 8s);
  Process& successor = get_cluster().get_process(get_view().voters.at(1));
  const Process& healthy = get_tree_neighbor(successor);
  ASSERT_NE(&healthy, &get_coordinator());
  block_source(healthy, successor, get_lease() * 3 / 2);
  get_cluster().run_for(get_lease() * 2 / 5);
  get_faults().crash_processes({&get_coordinator()}, CloseMode::silent);
  wait_for_branch("coordinator_takeover");
  get_cluster().run_for(5ms);
  block_inbound_packets(successor, get_lease() * 3 / 4);
  expect_no_fencing(healthy);
}

TEST_P(FailureDetection, VotersRecoverFromAnOutageShortlyBeforeTheOthers) {
  start_run(12, 8s);
  const ProcessList non_voters = get_non_voters();
  get_faults().isolate_processes(non_voters, 3s + get_lease() / 5, {.retains_packets = true});
  block_packets([](const Packet& /*packet*/) { return true; }, 3s, true);
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_EQ(count_fencings(), 0);
}

// Otherwise a view would adopt the value much later, and evict a node whose fault has long ended.
TEST_P(FailureDetection, ValueOfAnAbandonedProposalIsResolvedPromptly) {
  start_run(5, 8s);
  const ProcessList voters = get_processes(get_view().voters);
  Process& proposer = *voters.at(1);
  const Process& acceptor = *voters.at(2);
  const Epoch epoch = get_view().epoch;
  inject_message(
      proposer, acceptor,
      Accept{.ballot = {.round = 1, .proposer = proposer.get_id()},
             .delta = SharedBytes(encode(ViewDelta{.epoch = epoch + 1, .voters = get_view().voters}))});
  wait_until([&] { return get_view().epoch > epoch; }, get_lease() / 2);
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_EQ(count_branch("undecided_value_resolved"), 1);
}

TEST_P(FailureDetection, DelayedConfirmationDoesNotPostponeTheAccusation) {
  start_run(12, 8s);
  const Packet confirmation = wait_for_packet([this](const Packet& packet) {
    const std::optional<Ping> ping = read_message<Ping>(packet);
    const MessageHeader header = read_header(packet);
    return ping && ping->confirmation &&
           get_tree_position(get_view(), header.recipient).parent == header.sender;
  });
  const MessageHeader header = read_header(confirmation);
  Process& observer = get_cluster().get_process(header.recipient);
  get_faults().break_link(get_cluster().get_process(header.sender), observer, 2 * get_lease());
  get_cluster().run_for(get_lease() * 3 / 4);
  observer.on_packet(confirmation);
  const Suspicion expected{.observer = header.recipient, .suspect = header.sender, .is_accusation = true};
  wait_for_packet(
      [expected](const Packet& packet) {
        const std::optional<Report> report = read_message<Report>(packet);
        return report && std::ranges::count(report->suspicions, expected) > 0;
      },
      get_lease() / 2);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(FailureDetection, LateRefusalOfAnEarlierProcessEvictsNoJoiner) {
  start_run(3, 4s);
  const Process& joiner = get_cluster().start_process();
  wait_until([&] { return get_view().find_process(joiner.get_nonce()) != nullptr; });
  for (Process* voter : get_processes(get_view().voters)) {
    get_cluster().run_for(100us);
    voter->on_connection_refused(joiner.get_endpoint());
  }
  expect_no_fencing(joiner);
  EXPECT_GT(count_branch("early_refusal_ignored"), 0);
}

TEST_P(FailureDetection, JoinerThatCrashesAtOnceIsEvictedPromptly) {
  start_run(3, 4s);
  Process& joiner = get_cluster().start_process();
  wait_until([&] { return joiner.get_id() != NodeId::none; });
  get_faults().crash_processes({&joiner}, CloseMode::reset);
  wait_until([&] { return get_view().find_process(joiner.get_nonce()) == nullptr; }, get_lease() / 8);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(FailureDetection, JoinerWhoseInputTakesSeveralLeasesIsNotEvicted) {
  start_run(4, 12s);
  const Process& joiner = get_cluster().start_process();
  block_packets([](const Packet& packet) { return packet.get_type() == MessageType::join_acceptance; },
                3 * get_lease(), true);
  wait_until([&] { return get_view().find_process(joiner.get_nonce()) != nullptr; });
  const NodeId id = get_view().last_node_id;
  wait_until([&] { return joiner.get_id() != NodeId::none; });
  EXPECT_EQ(get_view().last_node_id, id);
  expect_no_fencing(joiner);
}

TEST_P(FailureDetection, JoinerReceivesALargeInputOnce) {
  get_settings().job.lease = 500ms;
  get_settings().network.bytes_per_second = 10e6;
  get_settings().workload.problem_padding = SharedBytes(Bytes(8'000'000, '\0'));
  start_run(1, 20s);
  std::size_t acceptance_count = 0;
  get_cluster().get_network().add_interceptor([&acceptance_count](const Packet& packet) {
    acceptance_count += packet.get_type() == MessageType::join_acceptance ? 1 : 0;
  });
  const Process& joiner = get_cluster().start_process();
  wait_until([&] { return joiner.get_id() != NodeId::none; });
  EXPECT_GT(joiner.get_history().join_time - joiner.get_history().start_time, get_lease());
  EXPECT_EQ(acceptance_count, 1);
  expect_no_fencing(joiner);
}

// R168.
TEST_P(FailureDetection, JoinerIsAdmittedOnlyAfterItsSearchConstruction) {
  // The problem is inline for an even seed, and needs a download for an odd one.
  get_settings().workload.problem_padding = SharedBytes(Bytes(GetParam() % 2 * 100'000, '\0'));
  start_run(2, 20s);
  const auto has_search = std::make_shared<bool>(false);
  const Process& joiner =
      get_cluster().start_process({.poll_search_construction = [has_search] { return *has_search; }});
  const Time end_time = joiner.get_time() + 2s;
  wait_until([&] { return joiner.get_time() >= end_time; });
  ASSERT_TRUE(joiner.is_alive());
  EXPECT_EQ(get_view().find_process(joiner.get_nonce()), nullptr);
  *has_search = true;
  wait_until([&] { return joiner.get_id() != NodeId::none; });
  expect_no_fencing(joiner);
}

TEST_P(FailureDetection, EvictedNodeFindsTheRunAfterAllMembersThatItKnowsAreGone) {
  start_run(2, 30s);
  Process& coordinator = get_coordinator();
  Process& evicted = *get_non_voters().front();
  const NodeId id = evicted.get_id();
  // The second block outlasts the coordinator, so its address looks like that of a host that is down.
  get_faults().isolate_processes({&evicted}, 2 * get_lease());
  get_faults().break_link(evicted, coordinator, 20s);
  wait_until([&] { return get_view().find_member(id) == nullptr; });
  get_cluster().start_process();
  get_faults().announce_leaves({&coordinator});
  wait_until([&] { return evicted.get_id() > id; }, 3 * get_lease());
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

// The stall until the eviction delays the end of the job, which must follow the last task within 5 s.
TEST_P(FailureDetection, NodeThatReturnsWithABrokenLinkGetsNoSecondLease) {
  get_settings().workload.task_duration = 50ms;
  start_run(72, 40s);
  Process& endpoint = *get_non_voters().back();
  const NodeId first_id = endpoint.get_id();
  Process& peer = get_cluster().get_process(get_config(get_task_shard(endpoint)).replicas.back());
  get_faults().break_link(endpoint, peer, 20s);
  wait_until([&] { return endpoint.get_id() > first_id; });
  const NodeId second_id = endpoint.get_id();
  const Time join_time = get_cluster().get_time();
  wait_until([&] { return get_view().find_member(second_id) == nullptr; });
  EXPECT_LT(get_cluster().get_time() - join_time, 2 * get_lease());
}

TEST_P(FailureDetection, NodeWhoseLinkHasRecoveredToleratesASlowFirstContact) {
  get_settings().workload.task_duration = 50ms;
  start_run(72, 60s);
  Process& endpoint = *get_non_voters().back();
  const NodeId first_id = endpoint.get_id();
  Process& peer = get_cluster().get_process(get_config(get_task_shard(endpoint)).replicas.back());
  get_faults().break_link(endpoint, peer, 5s);
  wait_until([&] { return endpoint.get_id() > first_id; });
  get_cluster().run_for(10 * get_lease());

  std::set<EndpointIndex> joiners;
  while (joiners.size() < 72) {
    joiners.insert(get_cluster().start_process().get_endpoint());
  }
  block_packets(
      [&](const Packet& packet) {
        return packet.source == endpoint.get_endpoint() && joiners.contains(packet.destination);
      },
      get_lease() * 7 / 4, true);
  const std::uint32_t fencing_count = count_fencings();
  get_cluster().run_for(3 * get_lease());
  EXPECT_EQ(count_fencings(), fencing_count);
}

TEST_P(FailureDetection, JoinerDoesNotAnswerForTheCrashedMemberAtItsAddress) {
  start_run(5, 12s);
  Process& crashed = *get_cluster().get_live_processes().back();
  const NodeId id = crashed.get_id();
  get_faults().crash_processes({&crashed}, CloseMode::silent);
  block_packets([](const Packet& packet) { return packet.get_type() == MessageType::join_request; },
                2 * get_lease());
  get_cluster().start_process({.endpoint = crashed.get_endpoint()});
  wait_until([&] { return get_view().find_member(id) == nullptr; }, get_lease());
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(FailureDetection, RepeatedStallsOfAllNodesEvictNobody) {
  start_run(12, 2s);
  get_faults().starve_processes(get_cluster().get_live_processes(), 120s, get_lease() * 9 / 10);
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_EQ(count_fencings(), 0);
}

TEST_P(FailureDetection, OnlyVoterLosesItsOutboundPacketsAfterACrashAndDuringAJoin) {
  start_run(3, 8s);
  const ProcessList voters = get_processes(get_view().voters);
  get_faults().crash_processes({voters.at(2)}, CloseMode::reset);
  wait_until([&] { return get_view().voters.size() == 1; });
  const Process& joiner = get_cluster().start_process();
  wait_until([&] { return get_view().find_process(joiner.get_nonce()) != nullptr; });
  lose_outbound_packets(*voters.at(0), *voters.at(1), 900ms);
  expect_no_fencing(*voters.at(1));
  EXPECT_GT(count_branch("own_outage_discounted"), 0);
}

TEST_P(FailureDetection, LastLinkToRecoverFromAnOutageDoesNotEvictItsOtherEndpoint) {
  start_run(12, 8s);
  // Between two voters with one broken link each, the higher id would be evicted.
  const auto [lowest_id, highest_id] = std::ranges::minmax(get_view().voters | std::views::drop(1));
  Process& healthy = get_cluster().get_process(highest_id);
  get_faults().crash_processes({get_non_voters().front()}, CloseMode::silent);
  get_cluster().start_process();
  lose_outbound_packets(get_cluster().get_process(lowest_id), healthy, 2s);
  expect_no_fencing(healthy);
  EXPECT_GT(count_branch("link_endpoint_evicted"), 0);
}

TEST_P(FailureDetection, R50OnlyVoterThatIsIsolatedForOverALeaseEvictsNobody) {
  start_run(3, 8s);
  const ProcessList voters = get_processes(get_view().voters);
  get_faults().crash_processes({voters.at(2)}, CloseMode::reset);
  wait_until([&] { return get_view().voters.size() == 1; });
  const Process& joiner = get_cluster().start_process();
  wait_until([&] { return get_view().find_process(joiner.get_nonce()) != nullptr; });
  get_faults().isolate_processes({voters.at(0)}, get_lease() * 3 / 2);
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_EQ(count_fencings(), 0);
}

TEST_P(FailureDetection, R50EndpointReportsItsOutageToACoordinatorThatMissedIt) {
  start_run(12, 8s);
  const auto [lowest_id, highest_id] = std::ranges::minmax(get_view().voters | std::views::drop(1));
  Process& impaired = get_cluster().get_process(lowest_id);
  Process& healthy = get_cluster().get_process(highest_id);
  get_faults().block_packets(
      {.matches = [](const Packet& packet) { return packet.get_type() == MessageType::report; }}, {&impaired},
      2s);
  get_faults().block_packets(
      {.matches = [](const Packet& packet) { return packet.get_type() == MessageType::probe_reply; }},
      {&impaired}, 2s);
  lose_outbound_packets(impaired, healthy, 3s);
  get_cluster().run_for(1600ms);
  get_faults().crash_processes({&get_coordinator()}, CloseMode::reset);
  expect_no_fencing(healthy);
  EXPECT_GT(count_branch("link_endpoint_evicted"), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FailureDetection, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
