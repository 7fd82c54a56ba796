// A node that stays far behind its neighbors leaves the run, and no other node does.
#include <set>

#include "membership/messages.hpp"
#include "membership/straggler_detector.hpp"
#include "traffic_scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

class SlowNode : public TrafficScenario {
 protected:
  void expect_removal(const Process& process, std::string_view cause, Duration timeout = 5s) {
    const NodeId id = process.get_id();
    wait_until([&] { return get_view().find_member(id) == nullptr; }, timeout);
    ASSERT_EQ(get_view().stragglers.size(), 1);
    EXPECT_EQ(get_view().stragglers.front().id, id);
    EXPECT_NE(get_view().stragglers.front().cause.find(cause), std::string::npos);
    EXPECT_EQ(get_view().crash_count, 0);
  }

  /// Returns the next join request, changed into one that starts a join.
  Packet wait_for_join_request() {
    Packet packet =
        wait_for_packet([](const Packet& sent) { return sent.get_type() == MessageType::join_request; });
    JoinRequest request = read_message<JoinRequest>(packet).value();
    request.is_admitted = false;
    packet.message = encode(read_header(packet), request);
    return packet;
  }

  void report_fast_links(const Process& recipient) {
    const SpeedReply reply{.link = LinkSpeed{.echo_time = 1ms, .bytes_per_second = 1e9}};
    for (Process* neighbor : get_cluster().get_live_processes()) {
      inject_message(*neighbor, recipient, reply);
    }
  }

  void expect_fencing_count(std::uint32_t count) {
    EXPECT_EQ(finish_run(), RunStatus::finished);
    EXPECT_EQ(count_fencings(), count);
  }
};

TEST_P(SlowNode, StoppedCoordinatorIsRemoved) {
  start_run(6, 10s);
  Process& slow = get_coordinator();
  get_faults().starve_processes({&slow}, 15s, 500ms);
  expect_removal(slow, "CPU");
  expect_fencing_count(1);
}

TEST_P(SlowNode, NodeWithThrottledWorkersReturnsAfterAGrowingBackoff) {
  get_settings().workload.task_duration = 50ms;
  start_run(4, 300s);
  Process& slow = *get_non_voters().front();
  get_faults().throttle_workers({&slow}, 80s, 0.05);
  for (const Duration backoff : {60s, 240s}) {
    expect_removal(slow, "CPU");
    get_cluster().run_for(backoff - 1s);
    EXPECT_EQ(slow.get_id(), NodeId::none);
    wait_until([&] { return slow.get_id() != NodeId::none; }, 2s);
    EXPECT_TRUE(get_view().stragglers.empty());
  }
  expect_fencing_count(2);
}

TEST_P(SlowNode, NodeBehindASlowLinkIsRemoved) {
  start_run_with_traffic(6, 8s);
  Process& slow = *get_non_voters().front();
  get_faults().limit_links({&slow}, 10s, 0.5e6);
  expect_removal(slow, "link");
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_EQ(count_fencings(), slow.get_history().fencing_count);
}

TEST_P(SlowNode, NodeWhoseSaturatedLinkGetsItEvictedIsListedAndStaysAway) {
  start_run_with_traffic(6, 12s);
  Process& slow = *get_non_voters().front();
  const Time block_end_time = get_cluster().get_time() + 10s;
  get_faults().limit_links({&slow}, 10s, 0.5e6);
  get_faults().block_packets({.matches =
                                  [&, id = slow.get_id()](const Packet& packet) {
                                    return packet.lane == Lane::control && read_header(packet).sender == id &&
                                           packet.get_type() != MessageType::ping;
                                  }},
                             {&slow}, 10s);
  wait_until([&] { return slow.get_history().straggler_count > 0; }, 10s);
  // A member can report its verdict only after the block.
  wait_until([&] { return !get_view().stragglers.empty(); }, block_end_time + 1s - get_cluster().get_time());
  get_cluster().run_for(8s);
  EXPECT_EQ(slow.get_id(), NodeId::none);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(SlowNode, NodeWhoseSaturatedLinkDelaysItsPongsIsListedAndStaysAway) {
  start_run_with_traffic(6, 20s);
  Process& slow = *get_non_voters().front();
  const Time start_time = get_cluster().get_time();
  get_faults().limit_links({&slow}, 15s, 0.5e6);
  // Its control messages wait in a queue that grows beyond the lease.
  get_cluster().get_network().add_interceptor([&, id = slow.get_id()](Packet& packet) {
    if (packet.lane == Lane::control && read_header(packet).sender == id) {
      packet.extra_delay = std::min<Duration>(get_cluster().get_time() - start_time, 2500ms);
    }
  });
  wait_until([&] { return !get_view().stragglers.empty(); });
  get_cluster().run_for(8s);
  EXPECT_EQ(slow.get_id(), NodeId::none);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(SlowNode, NodeThatIsEvictedAfterLateEchoesReturnsAtOnce) {
  get_settings().job.checkpoint_interval = 200ms;  // Every sample then has traffic.
  start_run_with_traffic(6, 8s);
  Process& node = *get_non_voters().front();
  block_packets(
      [endpoint = node.get_endpoint()](const Packet& packet) {
        return packet.destination == endpoint && packet.get_type() == MessageType::echo_reply;
      },
      1200ms, true);
  get_cluster().run_for(1200ms);
  inject_message(get_coordinator(), node, Rejection{.cause = Rejection::Cause::not_member});
  expect_fencing_count(1);
  EXPECT_EQ(node.get_history().straggler_count, 0);
}

TEST_P(SlowNode, LinkTestThatEndsWithAnOutageMakesNoStraggler) {
  get_settings().job.checkpoint_interval = 200ms;  // Every sample then has traffic.
  start_run_with_traffic(6, 8s);
  const Process& node = *get_non_voters().front();
  const EndpointIndex endpoint = node.get_endpoint();
  // The node's test spans the outage, and those of its neighbors begin after it.
  block_packets(
      [endpoint](const Packet& packet) {
        return packet.source == endpoint && (packet.get_type() == MessageType::echo_request ||
                                             packet.get_type() == MessageType::speed_request);
      },
      4s);
  get_cluster().run_for(4s);
  report_fast_links(node);
  expect_fencing_count(0);
}

TEST_P(SlowNode, R126EndOfASlowdownOfAllLinksMakesNoStraggler) {
  get_settings().job.checkpoint_interval = 200ms;  // Every sample then has traffic.
  start_run_with_traffic(6, 8s);
  const Process& node = *get_non_voters().front();
  bool is_slow = true;
  get_cluster().get_network().add_interceptor([&](Packet& packet) {
    if (is_slow && packet.get_type() == MessageType::echo_reply) {
      packet.extra_delay = 200ms;
    }
  });
  get_cluster().run_for(4s);
  wait_for_packet([endpoint = node.get_endpoint()](const Packet& packet) {
    return packet.source == endpoint && packet.get_type() == MessageType::speed_request;
  });
  // The node's test is the last slow one, and the first fast results arrive within the same sample.
  get_cluster().run_for(100ms);
  is_slow = false;
  report_fast_links(node);
  expect_fencing_count(0);
}

TEST_P(SlowNode, LateEchoesOfNeighborsThatLackCpuTimeMakeNoStraggler) {
  get_settings().job.checkpoint_interval = 200ms;  // Every sample then has traffic.
  struct Case {
    double neighbor_cpu_share;
    std::size_t replying_neighbor_count;
  };
  for (const Case& test_case : {Case{1.0, 3}, Case{1.0, 2}, Case{0.01, 3}, Case{0.01, 2}}) {
    start_run_with_traffic(6, 12s);
    const Process& node = *get_non_voters().front();
    std::set<EndpointIndex> replying_neighbors;
    get_cluster().get_network().add_interceptor([&](Packet& packet) {
      if (packet.destination != node.get_endpoint()) {
        return;
      }
      if (packet.get_type() == MessageType::echo_reply) {
        packet.extra_delay = 500ms;
      } else if (std::optional<SpeedReply> reply = read_message<SpeedReply>(packet)) {
        if (replying_neighbors.size() < test_case.replying_neighbor_count) {
          replying_neighbors.insert(packet.source);
        }
        if (replying_neighbors.contains(packet.source)) {
          reply->cpu_share = test_case.neighbor_cpu_share;
        } else {
          reply = SpeedReply{};  // Equivalent to no reply.
        }
        packet.message = encode(read_header(packet), *reply);
      }
    });
    block_packets([](const Packet& /*packet*/) { return false; }, 6s);  // Permits a verdict.
    EXPECT_EQ(get_cluster().run_until([&] { return node.get_history().straggler_count > 0; }, 6s),
              test_case.neighbor_cpu_share == 1.0);
  }
}

TEST_P(SlowNode, R124EvictionsThatArriveTogetherCountOnce) {
  start_run(6, 70s);
  const ProcessList members = get_cluster().get_live_processes();
  const Process& joiner = get_cluster().start_process();
  // The members admit and evict the joiner several times, and it learns of that only afterwards.
  get_faults().isolate_processes(members, 50s, {.direction = Direction::outbound, .retains_packets = true});
  get_cluster().run_for(50s);
  wait_until([&] { return joiner.get_history().fencing_count >= 4; });
  EXPECT_EQ(count_branch("eviction_makes_straggler"), 0);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(SlowNode, DelayedJoinRequestDoesNotEndTheBackoff) {
  start_run(5, 20s);
  Process& slow = get_cluster().start_process();
  const Packet request = wait_for_join_request();
  get_faults().throttle_workers({&slow}, 4s, 0.01);
  wait_until([&] { return slow.get_history().fencing_count == 1; });
  get_cluster().get_network().send_packet(request);
  get_cluster().run_for(2s);
  EXPECT_EQ(slow.get_id(), NodeId::none);
  EXPECT_EQ(get_view().stragglers.size(), 1);
  expect_fencing_count(2);
}

TEST_P(SlowNode, RequestsThatALinkDelaysDoNotAdmitAStragglerAgainAndAgain) {
  start_run(5, 50s);
  Process& slow = get_cluster().start_process();
  get_cluster().get_network().add_interceptor([&](Packet& packet) {
    if (packet.source == slow.get_endpoint() && packet.get_type() == MessageType::join_request) {
      packet.extra_delay = 600ms;
    }
  });
  const Packet request = wait_for_join_request();
  get_faults().throttle_workers({&slow}, 35s, 0.01);
  wait_until([&] { return slow.get_history().fencing_count == 1; });
  get_cluster().get_network().send_packet(request);
  get_cluster().run_for(5s);
  const NodeId last_id = get_view().last_node_id;
  get_cluster().run_for(20s);
  EXPECT_EQ(get_view().last_node_id, last_id);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(SlowNode, NodeThatIsEvictedSoonAfterEachJoinStaysAway) {
  start_run(6, 50s);
  Process& slow = *get_non_voters().front();
  get_faults().block_packets({.matches =
                                  [&](const Packet& packet) {
                                    return packet.source == slow.get_endpoint() &&
                                           packet.get_type() != MessageType::join_request;
                                  }},
                             {&slow}, 45s);
  wait_until([&] { return slow.get_history().straggler_count > 0 && slow.get_id() == NodeId::none; }, 25s);
  const NodeId last_id = get_view().last_node_id;
  get_cluster().run_for(20s);
  EXPECT_EQ(get_view().last_node_id, last_id);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(SlowNode, NodeThatIsCutOffDuringALinkTestReturnsAtOnce) {
  start_run_with_traffic(6, 8s);
  Process& process = *get_non_voters().front();
  wait_for_packet([&](const Packet& packet) {
    return packet.source == process.get_endpoint() && packet.get_type() == MessageType::echo_request;
  });
  get_faults().isolate_processes({&process}, 3s);
  expect_fencing_count(1);
  EXPECT_EQ(process.get_history().straggler_count, 0);
}

// Each asks the other for link tests. Their echoes are the traffic, and they answer each other's pings.
TEST_P(SlowNode, NeighborsThatAreCutOffTogetherAreNoStragglers) {
  start_run(10, 12s);
  Process& first = *get_non_voters().front();
  Process& second = get_cluster().get_process(get_config(get_task_shard(first)).replicas.back());
  get_faults().isolate_processes({&first, &second}, 3s, {.direction = Direction::inbound});
  get_faults().block_packets(
      {.matches =
           [&](const Packet& packet) {
             return packet.get_type() == MessageType::echo_reply &&
                    (packet.source == first.get_endpoint() || packet.source == second.get_endpoint());
           }},
      {&first, &second}, 3s);
  inject_message(first, second, SpeedRequest{.tests_link = true});
  inject_message(second, first, SpeedRequest{.tests_link = true});
  expect_fencing_count(2);
  EXPECT_EQ(first.get_history().straggler_count + second.get_history().straggler_count, 0);
}

TEST_P(SlowNode, LostEchoesDoNotMakeALinkLookSlow) {
  start_run_with_traffic(4, 12s);
  Process& process = *get_cluster().get_live_processes().back();
  const auto is_echo = [&](const Packet& packet) {
    return packet.source == process.get_endpoint() && packet.get_type() == MessageType::echo_request;
  };
  wait_for_packet(is_echo);
  get_faults().block_packets({.matches = is_echo}, {&process}, 1500ms);
  expect_fencing_count(0);
}

TEST_P(SlowNode, SecondNodeThatASlowLinkKeepsFromWorkingLeaves) {
  start_run_with_traffic(1, 60s);
  Process& joiner = get_cluster().start_process();
  get_faults().limit_links({&joiner}, 20s, 0.1e6);
  wait_until([&] { return joiner.get_history().straggler_count > 0; }, 15s);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(SlowNode, LateEchoesOfABusyVoterMakeNoStragglerOfAnIdleSecondNode) {
  get_settings().workload = {.phase_task_counts = {1}, .long_task_period = 1, .long_task_duration = 30s};
  start_nodes(2, {.worker_count = 1});
  const Process& second_node = *get_non_voters().front();
  // The voter reads its data lane between computations of 150 ms.
  get_cluster().get_network().add_interceptor([&, endpoint = second_node.get_endpoint()](Packet& packet) {
    if (packet.source == endpoint && packet.lane == Lane::data) {
      packet.extra_delay = 150ms - get_cluster().get_time() % 150ms;
    }
  });
  const EchoReply traffic{.send_time = Time::min(), .padding = SharedBytes(Bytes(10'000, 'x'))};
  for (int step = 0; step < 1000; ++step) {
    inject_message(get_coordinator(), second_node, traffic);
    get_cluster().run_for(20ms);
  }
  expect_fencing_count(0);
  EXPECT_GT(count_branch("capacity_test_refutes_slow_link"), 0);
}

TEST_P(SlowNode, SecondNodeThatWorksBehindASlowLinkStays) {
  start_run_with_traffic(2, 100s);
  // Bags split at random points. A node that runs out of tasks behind this link waits, and so must leave.
  Process& second_node = *get_non_voters().front();
  wait_until([&] { return second_node.get_workers().get_remaining_work() >= 40s; }, 30s);
  get_faults().limit_links({&second_node}, 10s, 1e6);
  expect_fencing_count(0);
  EXPECT_GT(count_branch("slow_node_has_slow_neighbors"), 0);
}

TEST_P(SlowNode, R51NodesThatLackCpuTimeAddNoTestLoad) {
  start_run(8, 5s);
  get_faults().throttle_workers(get_cluster().get_live_processes(), 15s, 0.02);
  get_cluster().run_for(1s);
  const std::uint64_t test_count = count_branch("cpu_test_started");
  wait_for_branch("slow_node_has_slow_neighbors");
  EXPECT_EQ(count_branch("cpu_test_started"), test_count);
  expect_fencing_count(0);
}

TEST_P(SlowNode, LinkTestsRunOnlyOnPathsWithoutAQueue) {
  start_run(6, 15s);
  const auto count_requested_tests = [&] {
    const std::uint64_t test_count = count_branch("link_test_started");
    for (int step = 0; step < 40; ++step) {
      inject_message(get_coordinator(), *get_non_voters().front(), SpeedRequest{.tests_link = true});
      get_cluster().run_for(100ms);
    }
    return count_branch("link_test_started") - test_count;
  };
  Duration queueing_delay = 60ms;  // Of a link or a CPU.
  get_cluster().get_network().add_interceptor([&](Packet& packet) {
    packet.extra_delay = packet.get_type() == MessageType::echo_reply ? queueing_delay : 0s;
  });
  EXPECT_EQ(count_requested_tests(), 0);
  queueing_delay = 0s;
  const std::uint64_t test_count = count_requested_tests();
  EXPECT_GE(test_count, 1);
  EXPECT_LE(test_count, 4);
  expect_fencing_count(0);
}

TEST_P(SlowNode, NodeWithAThirdOfTheSpeedStays) {
  start_run_with_traffic(6, 10s);
  Process& slow = *get_non_voters().front();
  get_faults().limit_links({&slow}, 12s, 1e6);
  get_faults().limit_links(get_cluster().get_live_processes(), 12s, 3e6);
  get_faults().throttle_workers({&slow}, 12s, 0.3);
  expect_fencing_count(0);
}

TEST_P(SlowNode, ClusterThatIsSlowAsAWholeLosesNobody) {
  start_run_with_traffic(6, 5s);
  get_faults().limit_links(get_cluster().get_live_processes(), 15s, 0.5e6);
  get_faults().throttle_workers(get_cluster().get_live_processes(), 15s, 0.02);
  expect_fencing_count(0);
  EXPECT_GT(count_branch("slow_node_has_slow_neighbors"), 0);
}

TEST_P(SlowNode, SlownessBelowTheLeaseIsTolerated) {
  start_run(6, 10s);
  Process& slow = get_coordinator();
  get_faults().pause_processes({&slow}, 1900ms);
  get_cluster().run_for(3s);
  get_faults().throttle_workers({&slow}, 1700ms, 0.01);
  expect_fencing_count(0);
}

TEST_P(SlowNode, R29StragglerThatAShardDependsOnHandsItOver) {
  get_settings().job.replica_count = 1;
  start_run(4, 10s);
  Process& slow = *get_non_voters().front();
  const NodeId id = slow.get_id();
  get_faults().throttle_workers({&slow}, 15s, 0.01);
  wait_until([&] { return get_view().is_straggler(id); });
  ASSERT_NE(get_view().find_member(id), nullptr);
  expect_removal(slow, "CPU");
  expect_fencing_count(1);
}

TEST_P(SlowNode, LargeAnswerToARepeatedRequestIsSentAgainOnlyIfItWasLost) {
  get_settings().workload.padding_size = 20'000;
  for (const bool is_lost : {false, true}) {
    start_run(2, 2s);
    const auto is_large_reply = [](const Packet& packet) {
      return packet.get_type() == MessageType::wave_reply && packet.message.size() > 20'000;
    };
    Bytes first_body;  // A later wave has another answer.
    std::size_t reply_count = 0;
    Time block_end_time{};
    get_cluster().get_network().add_interceptor([&](Packet& packet) {
      const Time now = get_cluster().get_time();
      const Bytes body =
          is_large_reply(packet) ? Bytes(split_message(packet.message).value().second) : Bytes();
      first_body = first_body.empty() ? body : first_body;
      if (!body.empty() && body == first_body && reply_count++ == 0) {
        block_end_time = now + 1800ms;
        packet.is_dropped = is_lost;
      }
      if (packet.lane == Lane::data && now < block_end_time && !is_lost) {
        packet.extra_delay = block_end_time - now;
      }
    });
    expect_fencing_count(0);
    EXPECT_EQ(reply_count, is_lost ? 2 : 1);
    EXPECT_TRUE(is_lost || count_branch("answer_in_transit_not_repeated") > 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowNode, get_scenario_seeds());

class RejectingFirewall : public Scenario {};

TEST_P(RejectingFirewall, R30EvictsNobodyWithinTheLease) {
  start_run(7, 8s);
  get_faults().isolate_processes({&get_coordinator()}, 1500ms, {.rejects_packets = true});
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_EQ(count_fencings(), 0);
}

TEST_P(RejectingFirewall, R30LosesNoShardWhoseReplicasAreAllBehindIt) {
  start_run(7, 12s);
  const ProcessList replicas = get_processes(get_config(root_shard).replicas);
  get_faults().isolate_processes(replicas, 8s, {.rejects_packets = true});
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_GT(count_branch("frozen_replica_resumed"), 0);
}

TEST_P(RejectingFirewall, R30DoesNotEndTheRunWhenItSeparatesAllNodes) {
  start_run(7, 12s);
  get_faults().block_packets(
      {.matches = [](const Packet& /*packet*/) { return true; }, .rejects_packets = true},
      get_cluster().get_live_processes(), 10s);
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_EQ(count_fencings(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RejectingFirewall, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
