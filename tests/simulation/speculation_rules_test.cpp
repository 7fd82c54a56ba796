// The named scenarios of rules R38 to R40: a thief runs stolen chunks before their transfer commits.
#include "balancer/messages.hpp"
#include "scenario.hpp"
#include "tasks/speculation.hpp"

namespace lifeline::detail::simulator {
namespace {

/// As with the witness of a skeleton, a bound is exact at once, and outlives a rollback.
struct CopiedWitness {
  using CopiedBeforePruning = void;
  std::int64_t number = 0;
};

class SpeculationRules : public Scenario {
 protected:
  static bool is_busy(const Process& process) {
    return process.get_workers().get_load().busy_worker_count > 0;
  }

  /// Starts a run, and two more nodes that get no work by themselves.
  void SetUp() override {
    get_settings().workload.uses_objects = true;
    start_run(6);
    ProcessList candidates = get_cluster().get_live_processes();
    std::erase(candidates, &get_coordinator());
    thief = &get_cluster().start_process();
    second_thief = &get_cluster().start_process();
    const EndpointIndex first_endpoint = thief->get_endpoint();
    get_cluster().get_network().add_interceptor([this, first_endpoint](Packet& packet) {
      packet.is_dropped |= drops_requests && packet.source >= first_endpoint &&
                           packet.get_type() == MessageType::steal_request;
    });
    get_cluster().run_for(200ms);
    // From a victim that is running out of tasks, a thief gets too few to pass any on.
    const auto has_surplus = [](const Process* process) {
      return process->get_workers().get_pending_size() >= 22;
    };
    wait_until([&] { return std::ranges::any_of(candidates, has_surplus); }, 1s);
    victim = *std::ranges::find_if(candidates, has_surplus);
    ASSERT_FALSE(is_busy(*thief));
  }

  void block_commits() {
    block_packets(
        [shard = get_task_shard(*victim)](const Packet& packet) {
          const std::optional<Append> append = read_message<Append>(packet);
          return append && append->target.shard == shard;
        },
        500ms);
  }

  /// Returns true as soon as `sender` works, or false after 5 ms.
  bool start_work(Process& sender, const Process& recipient) {
    drops_requests = false;
    inject_message(sender, recipient, StealRequest{});
    drops_requests = true;
    return get_cluster().run_until([&] { return is_busy(sender); }, 5ms);
  }

  /// Returns after 5 ms whether `sender` has begun to work, since a share can be as small as one task.
  bool request_work(Process& sender, const Process& recipient) {
    const Time end_time = get_cluster().get_time() + 5ms;
    const bool has_worked = start_work(sender, recipient);
    get_cluster().run_for(end_time - get_cluster().get_time());
    return has_worked;
  }

  Term get_term(const Process& process) { return get_config(get_task_shard(process)).term; }

  /// Unlike the cached bound, this includes a provisional value.
  std::int64_t get_observed_value() {
    return tolerant.bound.get_provisional_record(get_coordinator().get_objects()).value.value_or(INT64_MIN);
  }

  void expect_exact_end() {
    drops_requests = false;
    EXPECT_EQ(finish_run(), RunStatus::finished);
    EXPECT_EQ(count_fencings(), 0);
  }

  /// Above every solution of the model search.
  static constexpr std::int64_t best_value = 1'000'000;

  const ModelOptimization tolerant = ModelReferences().optimizations[1];
  Process* victim = nullptr;
  Process* thief = nullptr;
  Process* second_thief = nullptr;
  bool drops_requests = true;
};

TEST_P(SpeculationRules, R38ThiefWorksAtOnceAndCommitsAfterTheDelivery) {
  block_commits();
  request_work(*thief, *victim);
  EXPECT_TRUE(is_busy(*thief));
  const Term term = get_term(*thief);
  const Replica& replica = *thief->get_node().get_replicas().at(get_task_shard(*thief));
  const LogIndex index = replica.get_last_index();
  EXPECT_TRUE(request_work(*second_thief, *thief));
  get_cluster().run_for(400ms);
  EXPECT_EQ(replica.get_last_index(), index);
  wait_until([&] { return replica.get_commit_index() > index + 1; }, 1s);
  EXPECT_EQ(get_term(*thief), term);
  expect_exact_end();
}

TEST_P(SpeculationRules, R38TransferThatItsDeliveryOvertakesIsIgnored) {
  get_cluster().get_network().add_interceptor([](Packet& packet) {
    packet.extra_delay = packet.get_type() == MessageType::speculative_transfer ? 50ms : 0ms;
  });
  request_work(*thief, *victim);
  EXPECT_TRUE(is_busy(*thief));
  wait_for_branch("late_speculative_transfer_ignored");
  expect_exact_end();
  EXPECT_EQ(count_branch("rollback_requested"), 0);
}

TEST_P(SpeculationRules, R39TransferThatABackupHasNeedsNoRollback) {
  block_packets(
      [endpoint = victim->get_endpoint()](const Packet& packet) {
        return packet.source == endpoint && packet.get_type() == MessageType::channel_data;
      },
      500ms);
  request_work(*thief, *victim);
  ASSERT_TRUE(is_busy(*thief));
  const Term term = get_term(*thief);
  get_faults().crash_processes({victim}, CloseMode::reset);
  get_cluster().run_for(3s);
  EXPECT_EQ(get_term(*thief), term);
  expect_exact_end();
}

TEST_P(SpeculationRules, R39LostTransferRollsBackTheThiefAndItsThief) {
  block_commits();
  request_work(*thief, *victim);
  ASSERT_TRUE(start_work(*second_thief, *thief));
  const Term term = get_term(*second_thief);
  get_faults().crash_processes({victim}, CloseMode::reset);
  wait_until([&] { return get_term(*second_thief) > term; }, 3s);
  get_cluster().run_for(5ms);
  EXPECT_FALSE(is_busy(*thief) || is_busy(*second_thief));
  expect_exact_end();
}

TEST_P(SpeculationRules, R38ProvisionalBoundSpreadsOnlyAfterTheDelivery) {
  block_commits();
  request_work(*thief, *victim);
  ASSERT_TRUE(thief->get_objects().visit_solution(tolerant, best_value));
  get_cluster().run_for(400ms);
  EXPECT_LT(get_observed_value(), best_value - 1);
  wait_until([&] { return get_observed_value() >= best_value - 1; }, 500ms);
  expect_exact_end();
}

TEST_P(SpeculationRules, R39RollbackDiscardsAnEarlierProvisionalBound) {
  ASSERT_TRUE(thief->get_objects().visit_solution(tolerant, best_value));
  wait_until([&] { return get_observed_value() == best_value; }, 50ms);
  block_commits();
  request_work(*thief, *victim);
  get_faults().crash_processes({victim}, CloseMode::reset);
  wait_until([&] { return get_observed_value() < best_value - 1; }, 3s);
  EXPECT_TRUE(get_coordinator().get_objects().visit_solution(tolerant, best_value));
  expect_exact_end();
}

TEST_P(SpeculationRules, R11ProposalOfADroppedCheckpointCommitsWithTheNext) {
  constexpr std::int64_t value = 7;
  const GlobalRef<MaximumRecord<std::int64_t, CopiedWitness>> record("copied");
  const auto get_bound = [&] { return record.get_cached_bound(get_coordinator().get_objects()); };
  ASSERT_LT(get_bound(), value);
  block_commits();
  block_packets(
      [endpoint = thief->get_endpoint()](const Packet& packet) {
        return packet.source == endpoint && packet.get_type() == MessageType::object_request;
      },
      900ms);
  request_work(*thief, *victim);
  record.propose(thief->get_objects(), value, {});
  request_work(*second_thief, *thief);
  const Term term = get_term(*thief);
  get_faults().crash_processes({victim}, CloseMode::reset);
  wait_until([&] { return get_term(*thief) > term; }, 300ms);
  get_cluster().run_for(5ms);
  ASSERT_LT(get_bound(), value);
  request_work(*thief, get_coordinator());
  request_work(*second_thief, *thief);
  wait_until([&] { return get_bound() == value; }, 300ms);
  expect_exact_end();
}

TEST_P(SpeculationRules, R40NodesThatWaitForALateCommitPassOnNothing) {
  block_commits();
  request_work(*thief, *victim);
  ASSERT_TRUE(is_busy(*thief));
  get_cluster().run_for(get_settings().job.get_retry_interval() + 10ms);
  request_work(*second_thief, *victim);
  request_work(*second_thief, *thief);
  EXPECT_FALSE(is_busy(*second_thief));
  get_cluster().run_for(600ms);
  // At any one time the victim may have no task to spare, and must then steal before it can send any.
  for (int request_count = 0; request_count < 3 && !is_busy(*second_thief); ++request_count) {
    request_work(*second_thief, *victim);
  }
  EXPECT_TRUE(is_busy(*second_thief));
  expect_exact_end();
}

TEST_P(SpeculationRules, R40ThiefWithARecentDeliveryPassesOnWorkOnlyAfterTheNextDelivery) {
  request_work(*thief, get_coordinator());
  ASSERT_TRUE(is_busy(*thief));
  block_packets(
      [endpoint = thief->get_endpoint()](const Packet& packet) {
        return packet.destination == endpoint && packet.get_type() == MessageType::channel_data;
      },
      50ms, true);
  request_work(*thief, *victim);
  EXPECT_FALSE(request_work(*second_thief, *thief));
  get_cluster().run_for(50ms);
  EXPECT_TRUE(request_work(*second_thief, *thief));
  expect_exact_end();
}

INSTANTIATE_TEST_SUITE_P(Seeds, SpeculationRules, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
