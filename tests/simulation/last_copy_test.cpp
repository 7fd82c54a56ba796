// The named scenarios of rules R54 to R58, R98, R99 and R122: notices, joins and evictions that overlap a
// silence. Most exceed the fault budget, so each asserts its outcome itself.
#include <gmock/gmock.h>

#include "core/check.hpp"
#include "membership/messages.hpp"
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

class LastCopy : public Scenario {
 protected:
  /// Starts a new job, so that one test can cover several cases.
  void start_run_with_clients(std::uint32_t node_count, Duration work_time = 20s) {
    get_directory() = JobDirectory();
    get_settings().workload.uses_objects = true;
    get_settings().job.object_shard_count = 8;
    start_run(node_count, work_time);
    get_objects().start_traffic(20ms);
    get_cluster().run_for(500ms);
  }

  /// Returns a shard of `kind` with no replica on the coordinator.
  ShardId select_shard(ShardKind kind) {
    const auto shard = std::ranges::find_if(get_view().shards, [&](const ShardConfig& config) {
      return config.kind == kind && !config.has_replica(get_view().voters.front());
    });
    if (shard == get_view().shards.end()) {
      throw std::runtime_error("the coordinator has a replica of every shard");
    }
    return shard->id;
  }

  /// Returns `count` processes, among them all replicas of an object shard.
  ProcessList select_leavers(std::size_t count) {
    std::vector<NodeId> nodes = get_config(select_shard(ShardKind::objects)).replicas;
    for (const Member& member : get_view().members) {
      if (nodes.size() < count && std::ranges::count(nodes, member.id) == 0) {
        nodes.push_back(member.id);
      }
    }
    return get_processes(nodes);
  }

  /// Makes the object shards so large that each further copy needs a view (R52).
  void insert_large_values() {
    for (int key = 0; key < 256; ++key) {
      const CallPointer call =
          make_call(make_entry_key(make_address("table"), encode(key)), get_type_id<Register<std::int64_t>>(),
                    Opcode::get_or_insert, Bytes(std::size_t{128} << 10U, 'x'));
      get_objects().get_client().submit_call(call);
      wait_until([&] { return call->is_done != 0; });
    }
    get_cluster().run_for(2s);
  }

  void block_copies(Duration duration) {
    block_packets([](const Packet& packet) { return packet.get_type() == MessageType::copy_piece; },
                  duration);
  }

  void expect_exits(const ProcessList& leavers, ExitReason reason) {
    wait_until([&] { return std::ranges::none_of(leavers, &Process::is_alive); }, 11s);
    for (const Process* leaver : leavers) {
      ASSERT_TRUE(leaver->get_history().exit) << "p" << leaver->get_index() << " was killed";
      EXPECT_EQ(leaver->get_history().exit.value_or(NodeExit{}).reason, reason) << "p" << leaver->get_index();
    }
  }

  void expect_final_snapshot() {
    EXPECT_EQ(finish_run(), RunStatus::suspended);
    EXPECT_TRUE(get_view().has_final_snapshot());
  }

  /// Starts processes whose admission `stalled_voters` delay for another 1.4 s.
  ProcessList start_delayed_joiners(std::size_t count, const ProcessList& stalled_voters) {
    get_faults().pause_processes(stalled_voters, 1500ms);
    ProcessList joiners;
    while (joiners.size() < count) {
      joiners.push_back(&get_cluster().start_process());
    }
    get_cluster().run_for(100ms);
    return joiners;
  }

  /// Returns once a joiner that has ended before its admission is a member.
  void start_departing_joiners(std::size_t count, const ProcessList& stalled_voters) {
    const ProcessList joiners = start_delayed_joiners(count, stalled_voters);
    get_faults().crash_processes(joiners, CloseMode::silent);
    wait_until([&] { return get_view().find_process(joiners.front()->get_nonce()) != nullptr; });
  }

  /// Returns a leaver 8.8 s after its notice, whose copies need longer than the notice, and the other
  /// replicas of one of its shards.
  std::pair<Process*, ProcessList> start_slow_leave() {
    start_run_with_clients(8, 40s);
    insert_large_values();
    Process* const leaver = get_non_voters().front();
    block_copies(10s);
    get_faults().announce_leaves({leaver});
    get_cluster().run_for(8800ms);
    for (const ShardConfig& shard : get_view().shards) {
      if (shard.kind == ShardKind::objects && shard.has_replica(leaver->get_id())) {
        ProcessList replicas = get_processes(shard.replicas);
        std::erase(replicas, leaver);
        return {leaver, replicas};
      }
    }
    throw std::runtime_error("the leaver has handed over all object shards");
  }
};

TEST_P(LastCopy, R54AllOtherNodesLeaveWhileSomeAreSilent) {
  struct Case {
    std::uint32_t node_count;
    std::ptrdiff_t silent_count;
    Duration notice_delay;
  };
  for (const auto& [node_count, silent_count, notice_delay] :
       {Case{7, 1, 0ms}, Case{7, 1, 1500ms}, Case{5, 2, 50ms}, Case{7, 2, 50ms}, Case{12, 1, 1s}}) {
    SCOPED_TRACE(fmt::format("{} of {} nodes are silent", silent_count, node_count));
    start_run_with_clients(node_count);
    ProcessList silent = get_processes(get_view().voters);
    silent.erase(silent.begin(), silent.end() - silent_count);
    get_faults().crash_processes(silent, CloseMode::silent);
    get_cluster().run_for(notice_delay);
    get_faults().reclaim_processes(get_cluster().get_live_processes());
    expect_final_snapshot();
  }
}

TEST_P(LastCopy, R54LeaveShrinksTheVotersWhileTwoAreSilent) {
  for (const Duration notice_delay : {0ms, 400ms, 1300ms}) {
    start_run_with_clients(5, 8s);
    const ProcessList voters = get_processes(get_view().voters);
    get_faults().crash_processes({voters.at(1), voters.at(2)}, CloseMode::silent);
    get_cluster().run_for(notice_delay);
    get_faults().reclaim_processes({voters.at(4)});
    expect_exits({voters.at(4)}, ExitReason::left);
    EXPECT_EQ(finish_run(), RunStatus::finished);
  }
}

TEST_P(LastCopy, R2NodeThatHasJustFallenSilentGetsNoVote) {
  for (std::size_t silent_index = 0; silent_index < 2; ++silent_index) {
    start_run_with_clients(9, 4s);
    const ProcessList voters = get_processes(get_view().voters);
    const NodeId silent_id = get_non_voters().at(silent_index)->get_id();
    get_faults().crash_processes(get_processes({silent_id}), CloseMode::silent);
    get_cluster().run_for(10ms);
    get_faults().reclaim_processes(voters);
    EXPECT_FALSE(get_cluster().run_until([&] { return get_view().is_voter(silent_id); }, 3s));
    expect_exits(voters, ExitReason::left);
    EXPECT_EQ(finish_run(), RunStatus::finished);
  }
}

TEST_P(LastCopy, R122AnswersFromBeforeAPauseOfTheCoordinatorConfirmNoVoter) {
  start_run_with_clients(5, 12s);
  const ProcessList voters = get_processes(get_view().voters);
  Process& coordinator = get_coordinator();
  // The answers of the three staying voters arrive while the coordinator is paused.
  block_packets(
      [endpoint = coordinator.get_endpoint()](const Packet& packet) {
        return packet.destination == endpoint && packet.get_type() == MessageType::pong;
      },
      100ms, true);
  get_faults().announce_leaves({voters.at(0), voters.at(1)});
  get_cluster().run_for(50ms);
  ASSERT_EQ(get_view().voters.size(), 5);
  get_faults().pause_processes({voters.at(0), voters.at(1), voters.at(2)}, 3s);
  get_cluster().run_for(100ms);
  get_faults().crash_processes({voters.at(3), voters.at(4)}, CloseMode::silent);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LastCopy, R54LeaverKeepsItsReplicaWhileOnlySilentNodesStay) {
  start_run_with_clients(7);
  ProcessList silent = get_processes(get_config(select_shard(ShardKind::objects)).replicas);
  silent.pop_back();
  get_faults().crash_processes(silent, CloseMode::silent);
  get_faults().reclaim_processes(get_cluster().get_live_processes());
  wait_for_branch("leaver_awaits_remaining_replica");
  expect_final_snapshot();
}

TEST_P(LastCopy, R99StayingVoterFallsSilentDuringTheFirstCopies) {
  for (const std::size_t leaver_count : {4, 5}) {
    SCOPED_TRACE(leaver_count);
    start_run_with_clients(6, 30s);
    insert_large_values();
    block_copies(1s);
    get_faults().reclaim_processes(select_leavers(leaver_count));
    get_cluster().run_for(300ms);
    const auto is_staying_voter = [&](const Member& member) {
      return std::pair(!member.is_leaving, get_view().is_voter(member.id));
    };
    get_faults().pause_processes(
        get_processes({std::ranges::max(get_view().members, {}, is_staying_voter).id}), 11s);
    if (leaver_count == 4) {
      EXPECT_EQ(finish_run(), RunStatus::finished);
    } else {
      expect_final_snapshot();
    }
  }
}

TEST_P(LastCopy, R99LeaversPassOnTheirVotesBeforeTheirNoticeEnds) {
  start_run_with_clients(5, 30s);
  block_copies(9s);
  get_faults().reclaim_processes(select_leavers(3));
  get_cluster().run_for(7s);
  EXPECT_EQ(get_view().voters.size(), 5);
  get_cluster().run_for(1s);
  EXPECT_EQ(get_view().voters.size(), 1);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LastCopy, R53ViewsOfALeavingCoordinatorOvertakeItsCopies) {
  start_run_with_clients(6, 30s);
  insert_large_values();
  get_faults().limit_links(get_cluster().get_live_processes(), 4s, 1e6);
  ProcessList leavers = get_processes(get_view().voters);
  leavers.pop_back();
  get_faults().reclaim_processes(leavers);
  get_cluster().run_for(500ms);
  const ProcessList members = get_cluster().get_live_processes();
  const Process& joiner = get_cluster().start_process();
  wait_until([&] { return get_view().find_process(joiner.get_nonce()) != nullptr; });
  const Epoch epoch = get_view().epoch;
  const auto has_view = [epoch](Process* member) { return member->get_node().get_view()->epoch >= epoch; };
  wait_until([&] { return std::ranges::all_of(members, has_view); }, 500ms);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LastCopy, R52LeaverExitsEarlyIfTheStayingReplicasAnswer) {
  const auto [leaver, replicas] = start_slow_leave();
  expect_exits({leaver}, ExitReason::left);
  EXPECT_EQ(count_branch("left_before_last_copy"), 1);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LastCopy, R52LeaverReportsNoSuccessIfTheStayingReplicasAreSilent) {
  const auto [leaver, replicas] = start_slow_leave();
  get_faults().pause_processes(replicas, 1500ms);
  expect_exits({leaver}, ExitReason::leave_timeout);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LastCopy, R55AnyOfTheReplicasThatFallSilentInTurnRevivesTheShard) {
  for (const Duration gap : {300ms, 600ms}) {
    for (std::size_t survivor_index = 0; survivor_index < 3; ++survivor_index) {
      SCOPED_TRACE(fmt::format("replica {} returns; gap {} s", survivor_index, to_seconds(gap)));
      start_run_with_clients(7, 10s);
      const ShardId shard = select_shard(ShardKind::objects);
      ProcessList replicas = get_processes(get_config(shard).replicas);
      // Without this, R282 would replace the first replica before the last one falls silent.
      const Time last_pause_time = get_cluster().get_time() + (2 * gap);
      get_cluster().get_network().add_interceptor([this, last_pause_time](Packet& packet) {
        packet.is_dropped |=
            packet.get_type() == MessageType::copy_piece && get_cluster().get_time() <= last_pause_time;
      });
      for (Process* replica : replicas) {
        get_faults().pause_processes({replica}, 6s);
        get_cluster().run_for(gap);
      }
      wait_until([&] { return get_config(shard).replicas.empty(); });
      std::erase(replicas, replicas.at(survivor_index));
      get_faults().crash_processes(replicas, CloseMode::silent);
      EXPECT_EQ(finish_run(), RunStatus::finished);
    }
  }
}

TEST_P(LastCopy, R98OtherHoldersKeepTheShardIfTheFirstToReturnCrashes) {
  for (const bool is_crash_first : {false, true}) {
    SCOPED_TRACE(is_crash_first);
    start_run_with_clients(7, 10s);
    const ShardId shard = select_shard(ShardKind::objects);
    const ProcessList replicas = get_processes(get_config(shard).replicas);
    get_faults().pause_processes({replicas.at(0)}, 5s);
    get_faults().pause_processes({replicas.at(1), replicas.at(2)}, 5500ms);
    block_copies(7s);
    wait_until([&] { return get_config(shard).replicas.empty(); });
    wait_until([&] { return !get_config(shard).replicas.empty(); });
    get_cluster().run_for(is_crash_first ? 100ms : 1s);
    get_faults().crash_processes({replicas.at(0)}, CloseMode::reset);
    EXPECT_EQ(finish_run(), RunStatus::finished);
  }
}

TEST_P(LastCopy, R56EvictedReplicasWithANoticeHandOver) {
  // The notice arrives during the pause, or after the eviction while the next admission is delayed.
  for (const bool is_notice_late : {false, true}) {
    start_run_with_clients(7, 12s);
    const ProcessList holders = get_processes(get_config(select_shard(ShardKind::objects)).replicas);
    get_faults().pause_processes(holders, 4s);
    if (is_notice_late) {
      block_packets([](const Packet& packet) { return packet.get_type() == MessageType::join_request; }, 7s);
    }
    get_cluster().run_for(is_notice_late ? 4500ms : 3900ms);
    get_faults().reclaim_processes(holders);
    expect_exits(holders, ExitReason::left);
    EXPECT_EQ(finish_run(), RunStatus::finished);
  }
}

TEST_P(LastCopy, LossCheckerCatchesEvictedReplicasThatNeverRejoin) {
  start_run_with_clients(7);
  LossChecker checker(get_cluster(), get_faults().get_budget());
  get_cluster().add_observer(checker);
  const ProcessList holders = get_processes(get_config(select_shard(ShardKind::objects)).replicas);
  get_faults().pause_processes(holders, 4s);
  // The defect: no evicted process joins again. The injector does not know it, so it excuses nothing.
  get_cluster().get_network().add_interceptor(
      [](Packet& packet) { packet.is_dropped |= packet.get_type() == MessageType::join_request; });
  get_cluster().run_for(3900ms);
  get_faults().reclaim_processes(holders);
  EXPECT_EQ(finish_run(), RunStatus::lost);
  EXPECT_THAT([&] { checker.check_outcome(); },
              testing::ThrowsMessage<CheckFailure>(testing::StartsWith("avoidable loss")));
}

TEST_P(LastCopy, LossCheckerExcusesTheCrashOfTheOnlyVoterUntilItsSuccessorHasTheView) {
  for (const bool is_view_delivered : {false, true}) {
    start_run_with_clients(2);
    LossChecker checker(get_cluster(), get_faults().get_budget());
    get_cluster().add_observer(checker);
    Process& voter = get_coordinator();
    Process& successor = *get_non_voters().front();
    get_faults().reclaim_processes({&voter});
    wait_for_branch("all_voters_replaced");
    get_faults().isolate_processes({&voter}, 100ms, {.retains_packets = is_view_delivered});
    ASSERT_LT(successor.get_node().get_view()->epoch, get_view().epoch);
    get_faults().crash_processes({&voter}, CloseMode::silent);
    get_cluster().run_for(1s);
    ASSERT_EQ(successor.get_node().get_view()->is_voter(successor.get_id()), is_view_delivered);
    if (is_view_delivered) {
      // The defect: the run ends without a cause.
      inject_message(successor, successor, Report{.end = EndRequest{.state = RunState::suspended}});
      get_cluster().run_for(1s);
      EXPECT_THROW(checker.check_outcome(), CheckFailure);
    } else {
      EXPECT_EQ(finish_run(), RunStatus::abandoned);
      EXPECT_NO_THROW(checker.check_outcome());
    }
  }
}

TEST_P(LastCopy, R56EvictedReplicaReturnsAfterAllItsVotersHaveLeft) {
  get_settings().job.replica_count = 1;
  start_run_with_clients(3, 30s);
  const ProcessList voters = get_processes(get_view().voters);
  const ProcessList leavers{voters.at(0), voters.at(1)};
  // The holder's connections report the exits, but no member's message reaches it.
  block_packets(
      [endpoint = voters.at(2)->get_endpoint()](const Packet& packet) {
        return packet.destination == endpoint && packet.message.size() > 1;
      },
      6s);
  get_cluster().run_for(5500ms);
  get_cluster().start_process();
  get_faults().reclaim_processes(leavers);
  expect_exits(leavers, ExitReason::left);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LastCopy, R56EvictedReplicaThatIsNotAdmittedReportsNoSuccess) {
  start_run_with_clients(7);
  const ProcessList holders = get_processes(get_config(select_shard(ShardKind::objects)).replicas);
  get_faults().pause_processes(holders, 4s);
  block_packets([](const Packet& packet) { return packet.get_type() == MessageType::join_request; }, 20s);
  get_cluster().run_for(4500ms);
  get_faults().announce_leaves(holders);
  expect_exits(holders, ExitReason::leave_timeout);
}

TEST_P(LastCopy, R56StragglerWithTheOnlyReplicaHandsOverBeforeItsBackoff) {
  get_settings().job.replica_count = 1;
  get_settings().workload.task_duration = 50ms;
  start_run(4, 30s);
  Process& straggler = *get_non_voters().front();
  get_faults().throttle_workers({&straggler}, 8s, 0.05);
  wait_for_branch("straggler_detected");
  get_faults().pause_processes({&straggler}, 4s);
  wait_for_branch("frozen_replica_resumed");
  wait_until([&] { return straggler.get_id() == NodeId::none; }, 2s);
  get_cluster().run_for(10s);
  EXPECT_EQ(straggler.get_id(), NodeId::none);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LastCopy, RecoveryTimeoutRunsThroughChangesOfTheCoordinator) {
  start_run_with_clients(10, 200s);
  const ShardId shard = select_shard(ShardKind::objects);
  get_faults().crash_processes(get_processes(get_config(shard).replicas), CloseMode::silent);
  wait_until([&] { return get_config(shard).replicas.empty(); });
  for (int count = 0; count < 3; ++count) {
    get_cluster().run_for(9s);
    ASSERT_FALSE(get_view().has_ended());
    get_faults().reclaim_processes({&get_coordinator()});
    get_cluster().start_process();
  }
  wait_until([&] { return get_view().has_ended(); }, 4s);
  EXPECT_EQ(finish_run(), RunStatus::lost);
}

TEST_P(LastCopy, PauseOfTheWholeJobLeavesEvictedReplicasTimeToReturn) {
  start_run_with_clients(7);
  const ShardId shard = select_shard(ShardKind::objects);
  const ProcessList holders = get_processes(get_config(shard).replicas);
  get_faults().pause_processes(holders, 60s);
  const Time resume_time = get_cluster().get_time() + 60s;
  wait_until([&] { return get_config(shard).replicas.empty(); });
  get_cluster().run_for(100ms);
  ProcessList others = get_cluster().get_live_processes();
  std::erase_if(others, [](const Process* process) { return process->get_state() == ProcessState::paused; });
  get_faults().pause_processes(others, resume_time - 100ms - get_cluster().get_time());
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LastCopy, R30CrashDuringARejectingPartitionLosesNoQuorum) {
  start_run_with_clients(5, 12s);
  const ProcessList voters = get_processes(get_view().voters);
  get_faults().isolate_processes({voters.at(0), voters.at(1)}, 8s, {.rejects_packets = true});
  get_faults().crash_processes({voters.at(2)}, CloseMode::reset);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LastCopy, R30CrashDuringALongRejectingPartitionLosesNoQuorum) {
  for (const bool has_seed_member : {true, false}) {
    if (has_seed_member) {
      start_run_with_clients(5, 12s);
      get_cluster().start_process({.has_shared_directory = false});
      get_cluster().run_for(100ms);
    } else {
      get_directory() = JobDirectory();
      start_run_with_clients(5, 12s);
      get_cluster().run_for(4s);
    }
    const ProcessList voters = get_processes(get_view().voters);
    get_faults().isolate_processes({voters.at(0), voters.at(1)}, 25s, {.rejects_packets = true});
    get_faults().crash_processes({voters.at(2)}, CloseMode::reset);
    EXPECT_EQ(finish_run(), RunStatus::finished);
  }
}

TEST_P(LastCopy, CrashDuringALongRejectingPartitionOfNewVotersLosesNoQuorum) {
  start_run_with_clients(5, 12s);
  const ProcessList voters = get_processes(get_view().voters);
  get_faults().isolate_processes({voters.at(0), voters.at(1)}, 25s, {.rejects_packets = true});
  get_faults().crash_processes({voters.at(2)}, CloseMode::reset);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LastCopy, R30ExitsOfAVoterMajorityReachNodesWithoutAConnectionToIt) {
  for (const std::size_t crash_count : {4, 7}) {
    start_run_with_clients(60, 30s);
    get_cluster().run_for(15s);
    ProcessList voters = get_processes(get_view().voters);
    voters.resize(crash_count);
    get_faults().crash_processes(voters, CloseMode::reset);
    expect_exits(ProcessList(get_cluster().get_live_processes()), ExitReason::quorum_lost);
  }
}

TEST_P(LastCopy, JoinersWithANoticeWaitForTheirAdmissionAndLeaveInOrder) {
  start_run_with_clients(2, 5s);
  const ProcessList joiners = start_delayed_joiners(20, {&get_coordinator()});
  get_faults().reclaim_processes(joiners);
  expect_exits(joiners, ExitReason::left);
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_EQ(get_view().crash_count, 0);
}

TEST_P(LastCopy, R57JoinersThatExitBeforeTheirAdmissionLoseNoShard) {
  for (const auto& [replica_count, joiner_count] : {std::pair(3U, 20U), std::pair(1U, 1U)}) {
    get_settings().job.replica_count = replica_count;
    start_run_with_clients(2, 15s);
    start_departing_joiners(joiner_count, {&get_coordinator()});
    EXPECT_EQ(finish_run(), RunStatus::finished);
  }
}

TEST_P(LastCopy, R57JoinersThatExitBeforeTheirAdmissionKeepTheFinalSnapshot) {
  start_run_with_clients(5);
  get_faults().reclaim_processes(get_cluster().get_live_processes());
  wait_until([&] { return get_view().has_final_snapshot(); });
  start_departing_joiners(4, get_cluster().get_live_processes());
  expect_final_snapshot();
}

TEST_P(LastCopy, R57JoinerThatExitsBesideASilentNodeKeepsTheFinalSnapshot) {
  start_run_with_clients(7);
  const ProcessList silent = get_processes({get_view().voters.back()});
  get_faults().crash_processes(silent, CloseMode::silent);
  get_faults().reclaim_processes(get_cluster().get_live_processes());
  get_cluster().run_for(50ms);
  // The joiner exits after one request to a random member, and is admitted only if that member is alive.
  get_cluster().get_network().add_interceptor(
      [silent_endpoint = silent.front()->get_endpoint(),
       live_endpoint = get_coordinator().get_endpoint()](Packet& packet) {
        if (packet.destination == silent_endpoint && packet.get_type() == MessageType::join_request) {
          packet.destination = live_endpoint;
        }
      });
  start_departing_joiners(1, get_cluster().get_live_processes());
  expect_final_snapshot();
}

TEST_P(LastCopy, JoinerThatExitsBesideSilentBackupsLosesNoShard) {
  start_run_with_clients(5);
  get_cluster().run_for(7s);
  Process& joiner = get_cluster().start_process();
  get_faults().block_packets(
      {.matches = [endpoint = joiner.get_endpoint()](
                      const Packet& packet) { return packet.destination == endpoint; }},
      {&joiner}, 1s);
  wait_until([&] { return get_view().find_process(joiner.get_nonce()) != nullptr; });
  const std::vector<NodeId> replicas =
      get_config(get_view().find_process(joiner.get_nonce())->task_shard).replicas;
  // Only two members fail. The joiner has never learned of its admission.
  get_faults().crash_processes({&joiner}, CloseMode::reset);
  get_faults().crash_processes(get_processes({replicas.at(1), replicas.at(2)}), CloseMode::silent);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LastCopy, R58SilentReplicaIsEvictedWithinTheNoticeOfTheOthers) {
  get_settings().job.lease = 60s;
  get_settings().job.recovery_timeout = 10s;
  // The silent node is the primary, a backup, or the coordinator.
  for (std::size_t index = 0; index < 3; ++index) {
    SCOPED_TRACE(index);
    start_run_with_clients(12, 40s);
    get_cluster().run_for(15s);
    ProcessList leavers = get_processes(
        get_config(index < 2 ? select_shard(ShardKind::objects) : get_task_shard(get_coordinator()))
            .replicas);
    Process* const silent = leavers.at(index % 2);
    std::erase(leavers, silent);
    get_faults().crash_processes({silent}, CloseMode::silent);
    get_cluster().run_for(500ms);
    get_faults().reclaim_processes(leavers);
    expect_exits(leavers, ExitReason::left);

    // The job's lease applies again.
    get_cluster().run_for(4s);
    get_faults().pause_processes({get_non_voters().front()}, 10s);
    EXPECT_EQ(finish_run(), RunStatus::finished);
    EXPECT_EQ(count_fencings(), 0);
  }
}

TEST_P(LastCopy, ReplacementOfAllMembersDoesNotRestartTheRecoveryTimeout) {
  get_settings().job.replica_count = 1;
  get_settings().job.recovery_timeout = 10s;
  // With the shorter interval, no member stays for a lease.
  for (const Duration replacement_interval : {1500ms, 300ms}) {
    SCOPED_TRACE(to_seconds(replacement_interval));
    get_directory() = JobDirectory();
    start_run(4, 100s);
    get_faults().crash_processes({get_non_voters().front()}, CloseMode::silent);
    wait_until([&] { return get_view().members.size() == 3; });
    const Time deadline = get_cluster().get_time() + get_settings().job.recovery_timeout;
    while (!get_view().has_ended()) {
      ASSERT_LT(get_cluster().get_time(), deadline + 500ms);
      get_cluster().start_process();
      get_faults().reclaim_processes(get_processes({get_view().members.front().id}));
      get_cluster().run_until([&] { return get_view().has_ended(); }, replacement_interval);
    }
    EXPECT_GT(get_cluster().get_time(), deadline - 1s);
    EXPECT_EQ(finish_run(), RunStatus::lost);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, LastCopy, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
