// The named scenarios of rules R78 to R80, R83, R84 and R123: when clients are answered, and what homes
// decide.
#include <gmock/gmock.h>

#include "core/check.hpp"
#include "membership/messages.hpp"
#include "object_store/messages.hpp"
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

struct Buffer {
  static constexpr std::string_view name = "buffer";
  std::int64_t size = 0;
};

/// Only the first process that runs it lacks the memory.
struct Grow {
  static constexpr std::string_view name = "grow";
  static inline bool is_memory_exhausted = false;

  static std::int64_t apply(Buffer& buffer) {
    ++buffer.size;
    return std::exchange(is_memory_exhausted, false) ? throw std::bad_alloc() : buffer.size;
  }
};

class ClientRules : public Scenario {
 protected:
  ClientRules() {
    get_settings().workload.uses_objects = true;
    get_settings().job.object_shard_count = 1;
  }

  CallPointer start_call(Opcode opcode, Bytes argument = {}, BytesView name = "counter",
                         NodeId home = NodeId::none) {
    CallPointer call = make_call({.address = make_address(name)}, get_type_id<Register<std::int64_t>>(),
                                 opcode, std::move(argument));
    call->home_node_id = to_number(home);
    get_objects().get_client().submit_call(call);
    return call;
  }

  CallPointer wait_for_call(CallPointer call, Duration timeout = 10s) {
    wait_until([&] { return call->is_done != 0; }, timeout);
    return call;
  }

  CallPointer start_increment() { return start_call(Opcode::fetch_add, encode(1L)); }
  void create_counter() { wait_for_call(start_call(Opcode::create, encode(0L))); }
  std::int64_t read_counter() {
    return decode<std::int64_t>(wait_for_call(start_call(Opcode::read), 30s)->result);
  }
  const ShardConfig& get_pool() { return get_config(make_routing_table(get_view(), 1).routes.at(0).shard); }

  /// Increments the counter until `is_done`, one call at a time, and returns the count of acknowledgements.
  std::int64_t increment_until(const std::function<bool()>& is_done) {
    std::int64_t count = 0;
    while (!is_done()) {
      const CallPointer call = start_increment();
      wait_until([&] { return call->is_done != 0 || is_done(); }, 20s);
      count += call->is_done != 0 && call->status == CallStatus::ok ? 1 : 0;
      get_cluster().run_for(5ms);
    }
    return count;
  }

  void isolate_pool_with_client(Duration duration) {
    const ProcessList minority = get_processes(get_pool().replicas);
    std::set<EndpointIndex> side{get_objects().get_client().get_endpoint()};
    std::ranges::transform(minority, std::inserter(side, side.end()), &Process::get_endpoint);
    get_faults().block_packets({.matches =
                                    [side](const Packet& packet) {
                                      return side.contains(packet.source) !=
                                             side.contains(packet.destination);
                                    }},
                               minority, duration);
  }

  /// Stores 4 MB of objects.
  void create_large_objects(NodeId home = NodeId::none) {
    for (int index = 0; index < 40; ++index) {
      wait_for_call(start_call(Opcode::create, Bytes(100'000, 'x'), encode(index), home));
    }
  }

  /// Resumes a job whose pool is loaded seconds before the shard of a chosen home.
  void start_slow_restore() {
    start_run(4, 30s);
    create_counter();
    create_large_objects(get_view().members.back().id);
    get_faults().suspend_run(get_coordinator());
    ASSERT_EQ(finish_run(), RunStatus::suspended);
    get_directory().get_conditions().bytes_per_second =
        static_cast<double>(get_directory().get_latest_snapshot_size()) / 6;
    start_nodes(5);
    wait_until([&] { return !get_pool().is_unloaded; }, 30s);
    ASSERT_TRUE(get_view().has_unloaded_shard());
  }

  /// All nodes get their notice. A copy of the objects takes 4 s, and a replacement starts after `delay`.
  void replace_all_nodes(Duration delay) {
    get_settings().copy_time = 10s;
    start_run(3, 20s);
    create_counter();
    create_large_objects();
    get_faults().limit_links(get_cluster().get_live_processes(), 12s, 1e6);
    get_faults().reclaim_processes(get_cluster().get_live_processes());
    get_cluster().run_for(delay);
    ASSERT_TRUE(get_view().has_final_snapshot());
    get_cluster().start_process();
  }

  /// All nodes get their notice, and request a suspension while the final snapshot of 20 s is being written.
  ProcessList reclaim_all_nodes_on_slow_storage() {
    start_run(3, 30s);
    create_counter();
    create_large_objects();
    get_directory().get_conditions().bytes_per_second = 2e5;
    ProcessList leavers = get_cluster().get_live_processes();
    get_faults().reclaim_processes(leavers);
    wait_until([&] { return get_view().recovery.suspension.has_value(); });
    return leavers;
  }
};

TEST_P(ClientRules, R78ClientWaitsUntilEveryShardIsLoaded) {
  start_slow_restore();
  const CallPointer call = start_increment();
  wait_until([&] { return call->is_done != 0 || !get_view().has_unloaded_shard(); }, 30s);
  EXPECT_EQ(call->is_done, 0U);
  EXPECT_EQ(wait_for_call(call)->result, encode(0L));
  EXPECT_EQ(read_counter(), 1);
}

TEST_P(ClientRules, R78NoticeDuringARestoreTakesBackNoUpdate) {
  start_slow_restore();
  get_faults().reclaim_processes(get_cluster().get_live_processes());
  const std::int64_t acknowledged_count = increment_until([&] { return get_view().has_ended(); });
  EXPECT_EQ(finish_run(), RunStatus::suspended);
  get_directory().get_conditions() = {};
  start_nodes(3);
  EXPECT_EQ(read_counter(), acknowledged_count + 1);  // R207: the pending increment continues.
}

TEST_P(ClientRules, R79ReplacementThatMissesTheNoticeResumesFromTheFinalSnapshot) {
  replace_all_nodes(7s);
  const std::int64_t acknowledged_count = increment_until([&] { return get_view().has_ended(); });
  EXPECT_EQ(finish_run(), RunStatus::suspended);
  EXPECT_TRUE(get_view().has_final_snapshot() && get_view().outcome.may_continue);
  start_nodes(1);
  EXPECT_EQ(read_counter(), acknowledged_count + 1);  // R207: the pending increment continues.
}

TEST_P(ClientRules, R79ReplacementAnswersClientsOnceItHasEveryShard) {
  replace_all_nodes(1s);
  const NodeId last_leaver = get_view().members.back().id;
  EXPECT_EQ(wait_for_call(start_increment())->result, encode(0L));
  EXPECT_GT(std::ranges::max(get_pool().replicas), last_leaver);
  wait_until([&] { return get_cluster().get_live_processes().size() == 1; });
  EXPECT_EQ(read_counter(), 1);
}

TEST_P(ClientRules, R79LateRequestOfALeaverDoesNotEndARunThatHasResumed) {
  replace_all_nodes(1s);
  EXPECT_EQ(wait_for_call(start_increment())->result, encode(0L));
  const EndRequest request{
      .state = RunState::suspended, .cause = "every node has left", .may_continue = true};
  Process& sender = get_cluster().get_process(get_view().members.front().id);
  inject_message(sender, get_coordinator(), Report{.end = request});
  get_cluster().run_for(1s);
  ASSERT_FALSE(get_view().has_ended());
  EXPECT_EQ(read_counter(), 1);
}

TEST_P(ClientRules, R123LateReplacementContinuesTheRunAndItsSnapshotIsNotFinal) {
  const ProcessList leavers = reclaim_all_nodes_on_slow_storage();
  const SnapshotId snapshot = get_view().recovery.started_snapshot;
  const CallPointer call = start_increment();
  Process& replacement = get_cluster().start_process();
  const Time deadline = get_cluster().get_time() + 2s;
  wait_until([&] { return !get_view().is_vacating; }, 2s);
  EXPECT_FALSE(get_view().recovery.suspension.has_value());
  EXPECT_EQ(wait_for_call(call, deadline - get_cluster().get_time())->result, encode(0L));
  wait_until([&] { return std::ranges::none_of(leavers, &Process::is_alive); });
  wait_until([&] { return get_view().recovery.saved_snapshot >= snapshot; }, 60s);
  ASSERT_FALSE(get_view().has_ended() || get_view().has_final_snapshot());

  get_directory().get_conditions() = {};
  get_faults().reclaim_processes({&replacement});
  EXPECT_EQ(finish_run(), RunStatus::suspended);
  start_nodes(1);
  EXPECT_EQ(read_counter(), 1);
}

TEST_P(ClientRules, R123DelayedSuspensionRequestOfALeaverPausesNoRunThatHasResumed) {
  replace_all_nodes(1s);
  EXPECT_EQ(wait_for_call(start_increment())->result, encode(0L));
  RecoveryState request;
  request.suspension = Suspension{.cause = "every node has left", .kind = Suspension::Kind::departure};
  Process& sender = get_cluster().get_process(get_view().members.front().id);
  inject_message(sender, get_coordinator(), Report{.recovery = request});
  // A coordinator that kept the request would propose views in a loop.
  const Epoch max_epoch = get_view().epoch + 20;
  ASSERT_FALSE(
      get_cluster().run_until([&] { return get_view().is_stopping() || get_view().epoch > max_epoch; }, 1s));
  EXPECT_EQ(read_counter(), 1);
}

TEST_P(ClientRules, R123InterruptOutlastsTheWithdrawnRequestOfTheLeavers) {
  const ProcessList leavers = reclaim_all_nodes_on_slow_storage();
  get_faults().suspend_run(*leavers.front());
  get_cluster().start_process();
  wait_until([&] { return get_view().has_ended(); }, 90s);
  EXPECT_TRUE(get_view().has_final_snapshot());
  EXPECT_FALSE(get_view().outcome.may_continue);
}

TEST_P(ClientRules, R80MinorityWithAllReplicasOfAShardAnswersNoClient) {
  start_run(9, 30s);
  create_counter();
  isolate_pool_with_client(8s);
  const Time start_time = get_cluster().get_time();
  const auto has_lasted = [&](Duration duration) {
    return get_cluster().get_time() >= start_time + duration;
  };
  const std::int64_t early_count = increment_until([&] { return has_lasted(get_settings().job.lease); });
  const CallPointer call = start_increment();
  wait_until([&] { return has_lasted(7s); });
  EXPECT_TRUE(get_pool().replicas.empty());
  EXPECT_EQ(call->is_done, 0U);
  // The call that was pending at the end of the first lease counts too.
  EXPECT_EQ(decode<std::int64_t>(wait_for_call(call, 20s)->result), early_count + 1);
}

TEST_P(ClientRules, R80MinorityStopsAnsweringBeforeAShortenedLeaseEnds) {
  get_settings().job.lease = 30s;
  start_run(9, 30s);
  create_counter();
  isolate_pool_with_client(8s);
  get_cluster().run_for(JobSettings().lease);
  const CallPointer call = start_increment();
  get_cluster().run_for(5s);
  EXPECT_EQ(call->is_done, 0U);
  EXPECT_EQ(wait_for_call(call, 20s)->result, encode(0L));
}

TEST_P(ClientRules, R83AllocationThatFailsOnOneReplicaFailsOnAll) {
  require_operations<Buffer, Buffer, Grow>();
  start_run(7, 8s);
  const auto grow = [&] {
    CallPointer call =
        make_call({.address = make_address("buffer")}, get_type_id<Buffer>(), get_opcode<Grow>());
    get_objects().get_client().submit_call(call);
    return wait_for_call(call);
  };
  EXPECT_EQ(grow()->result, encode(1L));
  get_cluster().run_for(100ms);
  Grow::is_memory_exhausted = true;
  EXPECT_EQ(grow()->status, CallStatus::operation_failed);
  for (std::int64_t size = 2; size < 4; ++size) {
    get_faults().crash_processes(get_processes({get_pool().get_primary()}), CloseMode::reset);
    EXPECT_EQ(grow()->result, encode(size));
  }
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

// No other node takes a task, so only the deferred updates distinguish a round's wave from the previous one.
TEST_P(ClientRules, R84RoundWithoutTransfersEndsOnlyAfterItsHomesAreVisitedAgain) {
  get_settings().workload.phase_task_counts = std::vector<std::uint64_t>(8, 2);
  get_settings().workload.task_duration = 1s;
  start_nodes(1);
  for (int count = 0; count < 6; ++count) {
    get_cluster().start_process({.worker_count = 0});
  }
  const std::uint64_t phase_index = get_view().phase.index + 3;
  wait_until([&] { return get_view().phase.index == phase_index; });
  ASSERT_NE(get_pool().get_primary(), get_view().slots.front());
  const EndpointIndex home = get_cluster().get_process(get_pool().get_primary()).get_endpoint();
  wait_for_packet([home](const Packet& packet) {
    return packet.destination == home && packet.get_type() == MessageType::channel_data;
  });
  wait_for_packet([home](const Packet& packet) {
    return packet.source == home && packet.get_type() == MessageType::wave_reply;
  });
  EXPECT_EQ(get_view().phase.index, phase_index);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClientRules, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
