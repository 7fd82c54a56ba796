// Rule R282: a silent replica for which tasks wait is replaced without an eviction.
#include "client_scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

class AwaitedReplica : public ClientScenario {
 protected:
  AwaitedReplica() { get_settings().job.object_shard_count = 1; }

  void start_counter_run() {
    start_run(10, 20s);
    run_call(0, Opcode::create, encode(std::int64_t{0}));
    get_cluster().run_for(7s);  // No member is a recent joiner.
  }

  const ShardConfig& get_shard() { return get_config(make_routing_table(get_view(), 1).routes.at(0).shard); }

  Process& get_bystander() {
    ProcessList processes = get_non_voters();
    std::erase_if(processes,
                  [&](const Process* process) { return get_shard().has_replica(process->get_id()); });
    return *processes.at(0);
  }

  static CallPointer start_task_call(Process& process, Opcode opcode, Bytes argument = {}) {
    CallPointer call = make_integer_call(0, opcode, std::move(argument));
    process.get_objects().get_access().start_call(call, false);
    return call;
  }

  /// Pauses the replica at `index` for less than a lease, while a task calls the counter.
  void expect_replacement(std::size_t index, Opcode opcode) {
    start_counter_run();
    run_call(0, Opcode::write, encode(std::int64_t{1}));
    const NodeId silent_node = get_shard().replicas.at(index);
    const bool is_coordinator = silent_node == get_view().voters.front();
    Process& caller = get_bystander();
    get_faults().pause_processes({&get_cluster().get_process(silent_node)}, 1900ms);
    const CallPointer call = start_task_call(caller, opcode, encode(std::int64_t{1}));
    const auto is_done = [&] {
      EXPECT_GE(get_shard().replicas.size(), 3U);
      return call->is_done != 0;
    };
    wait_until(is_done, is_coordinator ? 1600ms : 700ms);
    EXPECT_EQ(call->status, CallStatus::ok);
    EXPECT_FALSE(get_shard().has_replica(silent_node));
    EXPECT_EQ(run_call(0, Opcode::fetch_add, encode(std::int64_t{1})), encode(std::int64_t{1}));
    get_cluster().run_for(2500ms);
    EXPECT_EQ(wait_for_result(start_task_call(get_cluster().get_process(silent_node), Opcode::read)),
              encode(std::int64_t{2}));
    EXPECT_EQ(finish_run(), RunStatus::finished);
    EXPECT_EQ(count_fencings(), 0U);
  }
};

TEST_P(AwaitedReplica, R282ReadWaitsLessThanALeaseForABackup) {
  expect_replacement(2, Opcode::read);
}

TEST_P(AwaitedReplica, R282UpdateWaitsLessThanALeaseForABackup) {
  expect_replacement(1, Opcode::update_max);
}

TEST_P(AwaitedReplica, R282ReadWaitsLessThanALeaseForThePrimary) {
  expect_replacement(0, Opcode::read);
}

INSTANTIATE_TEST_SUITE_P(Seeds, AwaitedReplica, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
