// The named scenarios of rules R11, R27, R28 and R270, in which the task that stored a value cannot commit.
#include <gmock/gmock.h>

#include "core/check.hpp"
#include "model/model_workers.hpp"
#include "object_store/routing_table.hpp"
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// Above every solution of the model search.
constexpr std::int64_t best_value = 1'000'000;

class BoundRules : public Scenario {
 protected:
  /// Chooses a proposer and an observer that neither vote nor hold objects.
  BoundRules() {
    get_settings().workload.uses_objects = true;
    get_settings().job.object_shard_count = 1;
    start_run(12, 8s);
    ProcessList processes = get_non_voters();
    std::erase_if(processes, [this](const Process* process) {
      return get_config(make_routing_table(get_view(), 1).routes.at(0).shard).has_replica(process->get_id());
    });
    proposer = processes.front();
    observer = processes.back();
  }

  void block_proposer_messages(MessageType type, Duration duration) {
    block_packets([type, source = proposer->get_endpoint()](
                      const Packet& packet) { return packet.source == source && packet.get_type() == type; },
                  duration, true);
  }

  void block_checkpoints(Duration duration) { block_proposer_messages(MessageType::append, duration); }

  void crash_proposer() {
    const NodeId id = proposer->get_id();
    get_faults().crash_processes({proposer}, CloseMode::reset);
    wait_until([&] { return observer->get_node().get_view()->find_member(id) == nullptr; });
  }

  std::int64_t get_observed_bound(const ModelOptimization& optimization) {
    return optimization.bound.get_cached_bound(observer->get_objects());
  }

  std::optional<std::int64_t> get_observed_record(const ModelOptimization& optimization) {
    return optimization.bound.get_provisional_record(observer->get_objects()).value;
  }

  /// The observer reads a register while the proposer's update of it cannot commit.
  void read_provisional_register(Duration duration) {
    const auto run_call = [this](Process& process, const CallPointer& call) {
      process.get_objects().get_access().start_call(call, false);
      wait_until([&] { return call->is_done != 0; });
    };
    run_call(*observer, get_objects().make_integer_call(0, Opcode::create, encode(0L)));
    block_checkpoints(duration);
    run_call(*proposer, get_objects().make_integer_call(0, Opcode::update_max, encode(7L)));
    const CallPointer read = get_objects().make_integer_call(0, Opcode::read);
    read->is_guarded_read = true;
    run_call(*observer, read);
    EXPECT_EQ(read->result, encode(7L));
  }

  const ModelOptimization exact = ModelReferences().optimizations[0];
  const ModelOptimization tolerant = ModelReferences().optimizations[1];
  Process* proposer = nullptr;
  Process* observer = nullptr;
};

TEST_P(BoundRules, R11DroppedCheckpointLeavesNoBoundWithoutAWitness) {
  block_checkpoints(1s);
  block_proposer_messages(MessageType::object_request, 1s);
  proposer->get_objects().visit_solution(exact, best_value);
  get_cluster().run_for(50ms);
  // Another worker of the node, which would repeat the task.
  ModelObjects worker(proposer->get_objects().get_gateway());
  worker.get_access().begin_phase({.index = get_view().phase.index});
  EXPECT_EQ(exact.bound.get_provisional_record(worker).value, best_value);
  EXPECT_LT(exact.bound.get_cached_bound(worker), best_value - 1);
  get_faults().announce_leaves({proposer});
  wait_for_branch("provisional_record_discarded");
  wait_until([&] { return exact.bound.get_provisional_record(worker).value < best_value - 1; }, 100ms);
  crash_proposer();
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(BoundRules, R27OthersPruneByAValueOnlyOnceItsProposerCommits) {
  block_checkpoints(300ms);
  proposer->get_objects().visit_solution(exact, best_value);
  EXPECT_EQ(exact.bound.get_cached_bound(proposer->get_objects()), best_value);
  wait_until([&] { return get_observed_record(exact) == best_value; }, 20ms);
  get_cluster().run_for(250ms);
  EXPECT_LT(get_observed_bound(exact), best_value - 1);
  // Well before the next periodic checkpoint or flush.
  wait_until([&] { return get_observed_bound(exact) == best_value; }, 100ms);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(BoundRules, R27CommittedUpdateBehindAProvisionalValueBecomesTheBound) {
  block_checkpoints(1s);
  proposer->get_objects().visit_solution(exact, best_value);
  wait_until([&] { return get_observed_record(exact) == best_value; }, 20ms);
  const Future<void> update = exact.bound.update_async(get_coordinator().get_objects(), best_value - 4);
  wait_until([&] { return get_observed_bound(exact) == best_value - 4; }, 500ms);
}

TEST_P(BoundRules, R27ProposalIsConfirmedWithoutAPeriodicCheckpoint) {
  for (std::int64_t value = best_value; value < best_value + 20; value += 4) {
    proposer->get_objects().visit_solution(exact, value);
    wait_until([&] { return get_observed_bound(exact) == value; }, 30ms);
    get_cluster().run_for(50ms);
  }
}

TEST_P(BoundRules, R28BoundOfARolledBackTaskIsDiscarded) {
  block_checkpoints(1s);
  proposer->get_objects().visit_solution(tolerant, best_value);
  wait_until([&] { return get_observed_record(tolerant) == best_value; }, 20ms);
  crash_proposer();
  EXPECT_LT(get_observed_record(tolerant), best_value - 1);
  EXPECT_LT(get_observed_bound(tolerant), best_value - 1);
  // The home still announces the record, and a joiner gets it from there.
  observer = &get_cluster().start_process();
  wait_until([&] { return observer->get_workers().get_load().busy_worker_count > 0; });
  get_cluster().run_for(100ms);
  EXPECT_LT(get_observed_record(tolerant), best_value - 1);
  EXPECT_TRUE(observer->get_objects().visit_solution(tolerant, best_value));
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(BoundRules, R28CachedRecordStaysAsGoodAsTheBoundOfItsWorker) {
  block_checkpoints(1s);
  proposer->get_objects().visit_solution(exact, best_value + 8);
  wait_until([&] { return get_observed_record(exact) == best_value + 8; }, 20ms);
  const std::int64_t earlier_bound = get_observed_bound(exact);
  crash_proposer();
  EXPECT_GE(get_observed_record(exact).value_or(INT64_MIN), earlier_bound);
}

TEST_P(BoundRules, R28ReadOfAValueThatCommitsLaterIsAccepted) {
  read_provisional_register(300ms);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(BoundRules, R28ReadOfARolledBackValueFailsTheJob) {
  read_provisional_register(1s);
  crash_proposer();
  EXPECT_THAT([&] { finish_run(); }, ThrowsMessage<CheckFailure>(HasSubstr("rolled_back_update_read")));
}

TEST_P(BoundRules, R270RollbackDiscardsTheRecordOfALostWorkerProcess) {
  const NodeId id = proposer->get_id();
  {
    ModelObjects lost_worker(proposer->get_objects().get_gateway());
    lost_worker.get_access().begin_phase({.index = get_view().phase.index});
    lost_worker.visit_solution(tolerant, best_value);
  }
  // A checkpoint of another worker of the node neither confirms nor discards it.
  proposer->get_objects().visit_solution(exact, best_value);
  wait_until([&] { return get_observed_bound(exact) == best_value; }, 100ms);
  get_cluster().run_for(100ms);
  ASSERT_EQ(get_observed_record(tolerant), best_value);
  ASSERT_LT(get_observed_bound(tolerant), best_value - 1);

  dynamic_cast<ModelWorkers&>(proposer->get_workers()).request_rollback();
  wait_until([&] { return get_observed_record(tolerant) < best_value - 1; }, 200ms);
  get_cluster().run_for(100ms);
  EXPECT_TRUE(proposer->get_objects().visit_solution(tolerant, best_value));
  wait_until([&] { return get_observed_bound(tolerant) == best_value; }, 100ms);
  EXPECT_NE(get_view().find_member(id), nullptr);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

INSTANTIATE_TEST_SUITE_P(Seeds, BoundRules, get_scenario_seeds());

using OptimumChecker = Scenario;

TEST_P(OptimumChecker, DetectsABoundWhoseTaskKeptNoWitness) {
  get_settings().workload = {.phase_task_counts = {1'000'000}, .task_duration = 1ms, .uses_objects = true};
  start_nodes(3);
  ModelReferences().optimizations[1].bound.propose(get_coordinator().get_objects(), best_value);
  EXPECT_THAT([&] { finish_run(); }, ThrowsMessage<CheckFailure>(HasSubstr("optimum")));
}

INSTANTIATE_TEST_SUITE_P(Seeds, OptimumChecker, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
