// The named scenarios of rules R88 to R90: a run that ends without a final snapshot keeps the clients'
// updates.
#include "random_simulation.hpp"
#include "replication/messages.hpp"
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

class ClientJournals : public Scenario {
 protected:
  static constexpr std::size_t counter_count = 32;

  ClientJournals() {
    get_settings().workload.uses_objects = true;
    get_settings().job.object_shard_count = 4;
  }

  Bytes run_call(std::size_t index, Opcode opcode, Bytes argument = {}, NodeId home = NodeId::none) {
    const CallPointer call = make_call({.address = make_address(encode(index))},
                                       get_type_id<Register<std::int64_t>>(), opcode, std::move(argument));
    call->home_node_id = to_number(home);
    get_objects().get_client().submit_call(call);
    wait_until([&] { return call->is_done != 0; });
    EXPECT_EQ(call->status, CallStatus::ok);
    return call->result;
  }

  /// Every fourth counter has a chosen home.
  void create_counters() {
    for (std::size_t index = 0; index < counter_count; ++index) {
      run_call(index, Opcode::create, encode(count_),
               index % 4 == 0 ? get_view().members.back().id : NodeId::none);
    }
  }

  /// Fails unless each counter holds every earlier increment once.
  void increment_counters() {
    for (std::size_t index = 0; index < counter_count; ++index) {
      ASSERT_EQ(run_call(index, Opcode::fetch_add, encode(std::int64_t{1})), encode(count_));
    }
    ++count_;
  }

  void save_snapshot() {
    const SnapshotId previous = get_view().recovery.saved_snapshot;
    get_coordinator().apply_input([](Node& node) { node.request_snapshot(); });
    increment_counters();
    wait_until([&] { return get_view().recovery.saved_snapshot > previous; });
  }

  void reclaim_all_on_slow_storage() {
    get_directory().get_conditions().bytes_per_second = 1;
    get_faults().reclaim_processes(get_cluster().get_live_processes());
    ASSERT_EQ(finish_run(), RunStatus::suspended);
    ASSERT_FALSE(get_view().has_final_snapshot());
    get_directory().get_conditions() = {};
  }

  ProcessList get_first_replica_set() {
    return get_processes(
        std::ranges::find(get_view().shards, ShardKind::objects, &ShardConfig::kind)->replicas);
  }

  void restart_and_increment() {
    ASSERT_TRUE(get_directory().adopt_client_journals());
    start_nodes(3);
    increment_counters();
  }

 private:
  std::int64_t count_ = 0;
};

TEST_P(ClientJournals, R88RunsWithoutAnySnapshotKeepTheUpdatesOfAllEarlierRuns) {
  start_run(3);
  create_counters();
  increment_counters();
  for (int count = 0; count < 2; ++count) {
    reclaim_all_on_slow_storage();
    restart_and_increment();
  }
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ClientJournals, R88UpdatesAroundASnapshotAndAHandoverCountOnce) {
  start_run(3, 30s);
  create_counters();
  save_snapshot();
  increment_counters();
  const ProcessList first_processes = get_cluster().get_live_processes();
  for (int count = 0; count < 3; ++count) {
    get_cluster().start_process();
  }
  get_cluster().run_for(1s);
  get_faults().reclaim_processes(first_processes);
  increment_counters();
  wait_until([&] { return get_view().members.size() == 3; });
  reclaim_all_on_slow_storage();
  restart_and_increment();
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ClientJournals, R88UpdatesOfBothHalvesOfASplitShardCountOnce) {
  start_run(3, 30s);
  create_counters();
  save_snapshot();
  increment_counters();
  for (std::size_t index = 0; index < 200; ++index) {
    run_call(counter_count + index, Opcode::create, Bytes(std::size_t{64} << 10U, 'x'));
  }
  wait_until([&] { return get_view().shards.back().parent != ShardId::none; });
  increment_counters();
  reclaim_all_on_slow_storage();
  restart_and_increment();
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ClientJournals, R90LeaversThatCannotCopyTheirShardKeepItsUpdates) {
  start_run(8, 60s);
  create_counters();
  increment_counters();
  block_packets([](const Packet& packet) { return packet.get_type() == CopyReply::type; }, 12s);
  get_faults().reclaim_processes(get_first_replica_set());
  ASSERT_NE(finish_run(), RunStatus::finished);
  restart_and_increment();
}

TEST_P(ClientJournals, R89JournalThatPrecedesLaterRepliesIsIncomplete) {
  start_run(3, 60s);
  create_counters();
  get_directory().get_conditions().fails_shard_writes = true;
  get_faults().reclaim_processes(get_cluster().get_live_processes());
  get_cluster().run_for(1s);
  ASSERT_TRUE(JobDirectory(get_directory()).adopt_client_journals());
  get_cluster().start_process();
  wait_until([&] { return get_view().members.size() == 1; });
  increment_counters();
  EXPECT_FALSE(get_directory().adopt_client_journals());
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClientJournals, get_scenario_seeds());

// The neighbors and voters of two isolated nodes leave. Their old view has all remaining members.
TEST(IsolatedHolders, LearnOfTheirEvictionFromMembersThatAreNoNeighbors) {
  EXPECT_EQ(run_random_simulation(52002793, {.has_overlaps = true}).failure, "");
}

}  // namespace
}  // namespace lifeline::detail::simulator
