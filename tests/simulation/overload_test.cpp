// Overload costs only time: it evicts no healthy node, and does not protect a silent one.
#include <set>

#include "membership/messages.hpp"
#include "traffic_scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

class Overload : public TrafficScenario {
 protected:
  void start_saturating_closure(std::uint64_t key_count, LinkCapacity capacity, Duration duration = 60s) {
    get_settings().workload = {.phase_task_counts = {40'000},
                               .task_duration = 1ms,
                               .key_count = key_count,
                               .key_fanout = 8,
                               .record_padding_size = 8000};
    start_nodes(16);
    get_faults().overload_cluster({.link_capacity = capacity}, duration);
  }

  /// For `duration`, delays each packet by `delay`, like a standing queue.
  void delay_packets(Duration duration, Duration delay) {
    get_faults().overload_cluster({}, duration);
    const Time end_time = get_cluster().get_time() + duration;
    get_cluster().get_network().add_interceptor([=, this](Packet& packet) {
      packet.extra_delay = std::clamp(end_time - get_cluster().get_time(), Duration{}, delay);
    });
  }

  /// Holds the packets of `process` for `duration`, as successive TCP retransmissions do. That is no fault.
  void hold_packets(const Process& process, Duration duration) {
    Network& network = get_cluster().get_network();
    const Network::BlockId id = network.add_block(
        {.matches = [&](const Packet& packet) { return packet.source == process.get_endpoint(); },
         .retains_packets = true});
    get_cluster().run_for(duration);
    network.remove_block(id);
  }

  /// Returns the time from a silent crash of `process` to its eviction.
  Duration measure_eviction_time(Process& process) {
    const NodeId id = process.get_id();
    const Time start_time = get_cluster().get_time();
    get_faults().crash_processes({&process}, CloseMode::silent);
    wait_until([&] { return get_view().find_member(id) == nullptr; }, 30s);
    return get_cluster().get_time() - start_time;
  }

  /// Returns the pings per node and second during the next `duration`.
  double measure_ping_rate(Duration duration) {
    const auto ping_count = std::make_shared<double>();
    get_cluster().get_network().add_interceptor([ping_count](const Packet& packet) {
      *ping_count += packet.get_type() == MessageType::ping ? 1 : 0;
    });
    get_cluster().run_for(duration);
    return *ping_count / to_seconds(duration) / static_cast<double>(get_view().members.size());
  }

  void expect_no_eviction() {
    EXPECT_EQ(finish_run(), RunStatus::finished);
    EXPECT_EQ(count_fencings(), 0);
  }
};

TEST_P(Overload, R2CandidatesThatAnswerBecomeVotersWithoutTheOthers) {
  start_run(1, 200s);
  Network& network = get_cluster().get_network();
  std::set<EndpointIndex> late_endpoints;
  for (int index = 0; index < 30; ++index) {
    if (const Process& joiner = get_cluster().start_process(); index % 2 == 0) {
      late_endpoints.insert(joiner.get_endpoint());
    }
  }
  // The pongs of every second joiner reach the founder later than the takeover timeout.
  get_faults().overload_cluster({}, 5s);
  network.add_interceptor([&, founder = get_coordinator().get_endpoint()](Packet& packet) {
    if (packet.get_type() == MessageType::pong && packet.destination == founder &&
        late_endpoints.contains(packet.source)) {
      packet.extra_delay = 1500ms;
    }
  });
  wait_until([&] { return get_view().voters.size() >= 3; }, 1s);
  wait_until([&] { return get_view().voters.size() == 7; }, 2s);
  late_endpoints.clear();
  expect_no_eviction();
}

TEST_P(Overload, R250GapOfTwoLeasesEvictsNobodyWhileRoundTripsAreLong) {
  start_run(10, 20s);
  delay_packets(15s, 250ms);
  get_cluster().run_for(2s);
  hold_packets(*get_non_voters().front(), 4s);
  get_cluster().run_for(2s);
  hold_packets(get_coordinator(), 4s);
  expect_no_eviction();
}

TEST_P(Overload, R250SilentNodeIsEvictedWithin40RoundTrips) {
  start_run(10, 25s);
  delay_packets(20s, 75ms);
  get_cluster().run_for(2s);
  EXPECT_LT(measure_eviction_time(*get_non_voters().front()), 40 * 150ms);
  EXPECT_LT(measure_eviction_time(get_coordinator()), 40 * 150ms);
  expect_no_eviction();
}

TEST_P(Overload, R250LinkBetweenCongestedNodesIsBrokenOnlyAfterAbout100RoundTrips) {
  start_run(10, 40s);
  delay_packets(35s, 50ms);
  get_cluster().run_for(2s);
  const ProcessList voters = get_processes(get_view().voters);
  get_faults().break_link(*voters.at(1), *voters.at(2), 7s, {.retains_packets = true});
  get_cluster().run_for(12s);
  EXPECT_EQ(count_fencings(), 0);
  get_faults().break_link(*voters.at(1), *voters.at(2), 12s);
  wait_until([&] { return count_fencings() == 1; }, 12s);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(Overload, R250LinkOfAHotSpotIsNotBrokenWhileOnlyWitnessesKnowItsRoundTrip) {
  start_run(10, 20s);
  const ProcessList voters = get_processes(get_view().voters);
  Process& hot_spot = *voters.at(1);
  get_faults().overload_cluster({}, 20s);
  get_cluster().get_network().add_interceptor([endpoint = hot_spot.get_endpoint()](Packet& packet) {
    packet.extra_delay = packet.source == endpoint || packet.destination == endpoint ? 100ms : 0ms;
  });
  get_cluster().run_for(2s);
  get_faults().break_link(hot_spot, *voters.at(2), 9s, {.retains_packets = true});
  get_cluster().run_for(5s);
  get_faults().break_link(hot_spot, get_coordinator(), 2500ms, {.retains_packets = true});
  expect_no_eviction();
}

TEST_P(Overload, R250LeaseAppliesAgainAfterTheCongestion) {
  start_run(10, 15s);
  delay_packets(4s, 500ms);
  get_cluster().run_for(4s + 5s);  // A sample lasts for half a lease and four round trips.
  EXPECT_LT(measure_eviction_time(*get_non_voters().front()), 2500ms);
  expect_no_eviction();
}

TEST_P(Overload, CrashIsRepairedWithinTheRepairTimeAfterTheOverload) {
  get_settings().job.replica_count = 2;
  start_run(10, 30s);
  const FaultBudget& budget = get_faults().get_budget();
  const Duration overload_duration = 2s + budget.get_repair_time() + 1s;
  delay_packets(overload_duration, 250ms);
  get_cluster().run_for(2s);
  Process& first_victim = *get_non_voters().front();
  const NodeId first_id = first_victim.get_id();
  const ProcessList replicas = get_processes(get_config(get_task_shard(first_victim)).replicas);
  ASSERT_EQ(replicas.size(), 2);
  const FaultBudget::Fault second_crash{.processes = {replicas.back()}, .is_crash = true};
  get_faults().crash_processes({&first_victim}, CloseMode::silent);

  // The stretched lease has not expired, so a second crash would lose the shard.
  get_cluster().run_for(overload_duration - 2s);
  ASSERT_NE(get_view().find_member(first_id), nullptr);
  get_cluster().run_for(budget.get_repair_time() - 100ms);
  EXPECT_FALSE(budget.covers_fault(second_crash));
  get_cluster().run_for(100ms);
  ASSERT_TRUE(budget.covers_fault(second_crash));
  get_faults().crash_processes({replicas.back()}, CloseMode::silent);
  expect_no_eviction();
}

TEST_P(Overload, ExtendsTheRepairTimeOfAnEarlierCrashOnlyByItsDuration) {
  get_settings().job.replica_count = 2;
  start_run(10, 20s);
  const FaultBudget& budget = get_faults().get_budget();
  const FaultBudget::Fault second_crash{.processes = {&get_coordinator()}, .is_crash = true};
  get_faults().crash_processes({get_non_voters().front()}, CloseMode::silent);
  get_cluster().run_for(1s);
  delay_packets(2s, 50ms);
  get_cluster().run_for(budget.get_repair_time() + 1s - 100ms);
  EXPECT_FALSE(budget.covers_fault(second_crash));
  get_cluster().run_for(100ms);
  EXPECT_TRUE(budget.covers_fault(second_crash));
  delay_packets(2s, 50ms);
  get_cluster().run_for(1s);
  EXPECT_TRUE(budget.covers_fault(second_crash));
  expect_no_eviction();
}

/// The round trips, and the gaps between the replies to probes, differ much between seeds.
using SaturatedLinks = Overload;

TEST_P(SaturatedLinks, EvictOnlyTheSilentNode) {
  start_run_with_traffic(10, 45s);
  get_faults().overload_cluster({.link_capacity = LinkCapacity{.bytes_per_second = 0.8e6}}, 40s);
  get_cluster().run_for(5s);
  measure_eviction_time(*get_non_voters().front());
  expect_no_eviction();
}

INSTANTIATE_TEST_SUITE_P(Seeds, SaturatedLinks, testing::Range<std::uint64_t>(1, 13));

TEST_P(Overload, ClosureOnLimitedLinksFinishesWithoutAnEviction) {
  start_saturating_closure(3000, {.bytes_per_second = 0.5e6, .segments_per_second = 400});
  wait_until([&] { return get_view().has_ended(); }, 60s);
  expect_no_eviction();
}

// The records and their replicas have about 240 MB, which take at least 30 s on these links.
TEST_P(Overload, ClosureOnLinksThatAreLimitedFromTheStartFinishesWithoutAnEviction) {
  const LinkCapacity capacity{.bytes_per_second = 0.5e6, .segments_per_second = 400};
  get_settings().network.link_capacity = capacity;
  start_saturating_closure(3000, capacity, 120s);
  wait_until([&] { return get_view().has_ended(); }, 120s);
  expect_no_eviction();
}

TEST_P(Overload, R53LeaversOfASaturatingClosureExitWithinTheirNotice) {
  const LinkCapacity capacity{.bytes_per_second = 2e6, .segments_per_second = 1000};
  get_settings().network.link_capacity = capacity;  // Or most keys could pass while the nodes start.
  start_saturating_closure(3000, capacity);
  get_cluster().run_for(3s);
  ASSERT_EQ(get_view().outcome.state, RunState::running);
  ProcessList leavers = get_processes(get_config(get_task_shard(*get_non_voters().front())).replicas);
  leavers.resize(2);
  get_faults().reclaim_processes(leavers);
  wait_for_branch("keys_yield_to_handover");
  expect_no_eviction();
  for (const Process* leaver : leavers) {
    EXPECT_EQ(leaver->get_history().exit.value_or(NodeExit{}).reason, ExitReason::left);
  }
}

TEST_P(Overload, CpuShortageEvictsNobodyAndKeepsNoLeaver) {
  get_settings().workload.uses_objects = true;
  start_run(12, 25s);
  get_objects().start_traffic(20ms);
  get_cluster().run_for(2s);
  const double healthy_ping_rate = measure_ping_rate(2s);
  get_faults().overload_cluster({.message_cpu_time = 3ms}, 15s);
  EXPECT_LT(measure_ping_rate(4s), 2 * healthy_ping_rate);
  const ProcessList leavers{&get_coordinator(), get_non_voters().front()};
  get_faults().reclaim_processes(leavers);
  expect_no_eviction();
  for (const Process* leaver : leavers) {
    EXPECT_EQ(leaver->get_history().exit.value_or(NodeExit{}).reason, ExitReason::left);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Overload, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
