// Each test injects one defect from outside the production code, through the workers or the network, and
// expects that a particular checker reports it.
#include <gmock/gmock.h>

#include "balancer/termination.hpp"
#include "core/check.hpp"
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

class Mutations : public Scenario {
 protected:
  /// `pattern` is a regular expression for the failure.
  void expect_failure(const std::string& pattern) {
    EXPECT_THAT([this] { finish_run(); },
                testing::ThrowsMessage<CheckFailure>(testing::ContainsRegex(pattern)));
  }

  /// Calls `mutate` on the first result delta from now on.
  void mutate_result_delta(const std::function<void(TaskSum&)>& mutate) {
    get_cluster().get_work_context().intercept_progress = [mutate,
                                                           is_done = false](Progress& progress) mutable {
      if (!progress.result_deltas.empty() && !std::exchange(is_done, true)) {
        TaskSum sum = decode_task_sum(progress.result_deltas.front());
        mutate(sum);
        progress.result_deltas.front() = encode(sum);
      }
    };
  }

  template <typename Message>
  void mutate_messages(const std::function<void(Message&)>& mutate) {
    get_cluster().get_network().add_interceptor([mutate](Packet& packet) {
      if (std::optional<Message> message = read_message<Message>(packet)) {
        mutate(*message);
        packet.message = encode(read_header(packet), *message);
      }
    });
  }

  static void expect_false_straggler(Environment& environment) {
    EXPECT_THAT([&] { environment.trace_branch("straggler_detected"); },
                testing::ThrowsMessage<CheckFailure>(testing::StartsWith("false straggler")));
  }

  /// The coordinator decides a view and crashes. Its successor has neither accepted nor learned that view.
  void crash_coordinator_after_secret_decision() {
    start_run(5);
    const ProcessList voters = get_processes(get_view().voters);
    block_packets(
        [successor = voters.at(1)->get_endpoint()](const Packet& packet) {
          return packet.get_type() == MessageType::view_update ||
                 (packet.get_type() == MessageType::accept && packet.destination == successor);
        },
        10ms);
    const Epoch epoch = get_view().epoch;
    get_faults().announce_leaves({voters.front()});
    wait_until([&] { return get_view().epoch > epoch; });
    get_faults().crash_processes({voters.front()}, CloseMode::silent);
  }
};

TEST_P(Mutations, LostTaskIsCaught) {
  start_run(5);
  mutate_result_delta([](TaskSum& sum) { --sum.count; });
  expect_failure("^conservation: 1 of the .* are lost");
}

TEST_P(Mutations, ReplyBeforeTheSyncOfItsRecordIsCaught) {
  get_settings().workload.uses_objects = true;
  get_directory().get_conditions().skips_log_syncs = true;
  // Without workers no task changes an integer, so only the log has the clients' updates.
  start_run(1, 5s, {.worker_count = 0});
  get_objects().start_traffic(5ms);
  get_cluster().run_for(2s);
  get_faults().crash_processes(get_cluster().get_live_processes(), CloseMode::silent);
  start_nodes(3);
  expect_failure("^durability");
}

TEST_P(Mutations, DoubleCountIsCaught) {
  start_run(5);
  mutate_result_delta([](TaskSum& sum) { sum += compute_task_sum({7, 8}); });
  expect_failure("^conservation: 1 tasks .* counted twice");
}

TEST_P(Mutations, LossThatDoubleCountConcealsIsCaught) {
  start_run(5);
  mutate_result_delta([](TaskSum& sum) {
    sum.checksum += compute_task_sum({7, 8}).checksum - compute_task_sum({8, 9}).checksum;
  });
  expect_failure("^conservation: 0 tasks .* checksum differs");
}

TEST_P(Mutations, EarlyDoneIsCaughtEvenWithTheRightResult) {
  using Wave = TreeWave<TerminationDetector>;
  // A coordinator without workers is not the root of the tree, so the root's reply crosses the network.
  start_run(5, 20s, {.worker_count = 0});
  get_cluster().get_network().add_interceptor([this](Packet& packet) {
    const std::optional<Wave::Request> request = read_message<Wave::Request>(packet);
    MessageHeader header = read_header(packet);
    if (request && header.sender == request->initiator && header.recipient == get_tree_root(get_view())) {
      const IdleSummary summary{
          .shard_count = get_view().shards.size(),
          .statistics = {.task_count = get_settings().workload.get_all_tasks().get_size()},
          .results = {SharedBytes(encode(compute_task_sum(get_settings().workload.get_all_tasks())))}};
      header.type = Wave::Reply::type;
      std::swap(header.sender, header.recipient);
      std::swap(packet.source, packet.destination);
      packet.message = encode(header, Wave::Reply{request->initiator, request->number, true, summary});
    }
  });
  expect_failure("^early done: ");
}

TEST_P(Mutations, ProposerThatIgnoresAcceptedValuesIsCaught) {
  crash_coordinator_after_secret_decision();
  mutate_messages<Promise>([](Promise& promise) { promise = {.promised = promise.promised}; });
  expect_failure("^view agreement: ");
}

TEST_P(Mutations, UnchangedProposerPassesTheSameFaults) {
  crash_coordinator_after_secret_decision();
  wait_for_branch("accepted_value_adopted");
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(Mutations, AcknowledgementOfMissingEntriesIsCaught) {
  start_run(5);
  get_cluster().get_network().add_interceptor([](Packet& packet) {
    if (const std::optional<Append> append = read_message<Append>(packet)) {
      MessageHeader header = read_header(packet);
      header.type = AppendReply::type;
      std::swap(header.sender, header.recipient);
      std::swap(packet.source, packet.destination);
      packet.message = encode(
          header,
          AppendReply{append->target, {.received = append->position.previous + append->entries.size()}});
    }
  });
  expect_failure("^durability: ");
}

TEST_P(Mutations, DivergingBackupIsCaught) {
  start_run(5);
  mutate_messages<Append>([](Append& append) {
    for (LogEntry& entry : append.entries) {
      if (entry.kind == LogEntry::Kind::command) {
        auto checkpoint = decode<Checkpoint>(entry.bytes);
        checkpoint.progress.result_deltas.clear();
        entry.bytes = SharedBytes(encode(checkpoint));
      }
    }
  });
  expect_failure("^log agreement: ");
}

TEST_P(Mutations, IdleNodeThatNeverStealsIsCaught) {
  start_run(5, 60s);
  const EndpointIndex idle_endpoint = get_cluster().start_process().get_endpoint();
  get_cluster().get_network().add_interceptor([idle_endpoint](Packet& packet) {
    packet.is_dropped = packet.source == idle_endpoint && packet.get_type() == MessageType::steal_request;
  });
  expect_failure("^liveness: p5 stays idle");
}

TEST_P(Mutations, MissingDoneIsCaught) {
  start_run(5, 2s);
  get_cluster().get_network().add_interceptor(
      [](Packet& packet) { packet.is_dropped = packet.get_type() == MessageType::wave_reply; });
  expect_failure("^liveness: no task has run");
}

TEST_P(Mutations, EvictionWithoutFaultIsCaught) {
  start_run(5);
  // Soon after a join, the victim would be demoted first.
  get_cluster().run_for(3 * get_settings().job.lease);
  const EndpointIndex victim = get_cluster().get_live_processes().back()->get_endpoint();
  get_cluster().get_network().add_interceptor(
      [victim](Packet& packet) { packet.is_dropped = packet.source == victim; });
  expect_failure("^false eviction: ");
}

TEST_P(Mutations, LostRunWithinFaultBudgetIsCaught) {
  start_run(12);
  // The budget does not see these crashes, as if the protocol had dropped the replicas by itself.
  for (Process* replica : get_processes(get_config(get_task_shard(*get_non_voters().front())).replicas)) {
    replica->terminate(ProcessState::crashed, CloseMode::reset);
  }
  expect_failure("^unjustified outcome: the run ends as lost");
}

TEST_P(Mutations, SnapshotWithCapturesFromDifferentTimesIsCaught) {
  get_settings().job.snapshot_interval = 1s;
  start_run(5);
  const StoredSnapshot earlier = get_directory().read_latest_snapshot();
  const ShardId shard = get_task_shard(get_coordinator());
  get_cluster().start_process();
  const Process& joiner = get_cluster().start_process();
  get_faults().reclaim_processes({&get_coordinator()});
  wait_until(
      [&] { return get_directory().get_latest_snapshot_id() >= 3 && joiner.get_id() != NodeId::none; });
  StoredSnapshot mixed = get_directory().read_latest_snapshot();
  ASSERT_EQ(shard, root_shard);
  mixed.pieces.at(shard) = earlier.pieces.at(shard);
  EXPECT_THROW(check_snapshot(mixed, get_settings().workload), CheckFailure);
}

TEST_P(Mutations, VerdictInABackoffWithoutAnEarlierVerdictIsCaught) {
  start_run(5);
  Process& process = get_coordinator();
  process.trace_branch("straggler_admitted_in_backoff");
  expect_false_straggler(process);
}

TEST_P(Mutations, LaterVerdictAfterAnAdmissionInABackoffIsCaught) {
  start_run(5, 200s);
  Process& process = get_coordinator();
  get_faults().pause_processes({&process}, 100ms);
  process.trace_branch("straggler_detected");
  process.trace_branch("straggler_admitted_in_backoff");
  wait_until([&] { return !get_faults().get_budget().is_impaired(process); }, 100s);
  expect_false_straggler(process);
}

TEST_P(Mutations, UnansweredClientAfterThePauseOfASlowSnapshotIsCaught) {
  get_settings().workload.uses_objects = true;
  get_settings().job.snapshot_interval = 3600s;
  start_run(3, 600s);
  get_objects().start_traffic(100ms);
  get_cluster().run_for(1s);
  wait_until([&] { return !get_view().recovery.has_running_snapshot(); });
  get_directory().get_conditions().bytes_per_second = 100;
  const Time start_time = get_cluster().get_time();
  get_coordinator().apply_input([](Node& node) { node.request_snapshot(); });
  wait_until([&] { return get_view().recovery.has_running_snapshot(); });
  wait_until([&] { return !get_view().recovery.has_running_snapshot(); }, 200s);
  const Duration duration = get_cluster().get_time() - start_time;
  ASSERT_GT(duration, 20s);
  get_directory().get_conditions() = {};
  get_cluster().get_network().add_interceptor(
      [](Packet& packet) { packet.is_dropped = packet.get_type() == MessageType::object_reply; });
  EXPECT_THAT([&] { get_cluster().run_for(duration + 11s); },
              testing::ThrowsMessage<CheckFailure>(testing::StartsWith("client liveness")));
}

TEST_P(Mutations, UnansweredClientBesideTransientWriteErrorsIsCaught) {
  get_settings().workload.uses_objects = true;
  get_settings().job.snapshot_interval = 700ms;
  get_settings().job.object_shard_count = 2;  // With 64 shards, only 3% of the snapshots would succeed.
  start_run(3, 600s);
  get_objects().start_traffic(100ms);
  get_cluster().run_for(1s);
  get_directory().get_conditions().failure_probability = 0.05;
  get_cluster().get_network().add_interceptor(
      [](Packet& packet) { packet.is_dropped = packet.get_type() == MessageType::object_reply; });
  // A client may wait for 12 snapshots without an injected error, and then for 30 s.
  get_cluster().run_for(1s);
  for (int saved_count = 0; saved_count < 14; ++saved_count) {
    const SnapshotId saved_snapshot = get_view().recovery.saved_snapshot;
    wait_until([&] { return get_view().recovery.saved_snapshot > saved_snapshot; });
  }
  EXPECT_THAT([this] { get_cluster().run_for(31s); },
              testing::ThrowsMessage<CheckFailure>(testing::StartsWith("client liveness")));
  EXPECT_GT(get_view().recovery.failure.snapshot, 0);
}

TEST_P(Mutations, EndlessRepetitionOfTheFinalSnapshotIsCaught) {
  get_settings().workload.uses_objects = true;
  start_run(3, 200s);
  get_objects().start_traffic(100ms);
  get_cluster().run_for(1s);
  // Clients would otherwise be answered between two snapshots.
  get_cluster().get_network().add_interceptor(
      [](Packet& packet) { packet.is_dropped = packet.get_type() == MessageType::object_reply; });
  get_directory().get_conditions() = {.fails_shard_writes = true, .bytes_per_second = 500};
  get_faults().suspend_run(get_coordinator());
  EXPECT_THAT([this] { get_cluster().run_for(60s); },
              testing::ThrowsMessage<CheckFailure>(testing::StartsWith("client liveness")));
  EXPECT_GT(get_view().recovery.started_snapshot, 5);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Mutations, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
