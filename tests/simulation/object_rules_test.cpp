// The named scenarios of rules R10 and R11, moves of a home, and faults that the object checker must detect.
#include <gmock/gmock.h>

#include "core/check.hpp"
#include "membership/messages.hpp"
#include "object_store/messages.hpp"
#include "object_store/object_machine.hpp"
#include "object_store/request_stream.hpp"
#include "replication/messages.hpp"
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

const TypeId integer_type = get_type_id<Register<std::int64_t>>();

class ObjectRules : public Scenario {
 protected:
  void start_object_run(std::uint32_t node_count = 12, Duration work_time = 8s) {
    get_settings().workload.uses_objects = true;
    get_settings().job.object_shard_count = 1;
    start_run(node_count, work_time);
  }

  RoutingTable get_routes() { return make_routing_table(get_view(), 1); }
  ProcessList get_replicas(std::size_t index) {
    return get_processes(get_config(get_routes().routes.at(index).shard).replicas);
  }

  /// Returns the nodes that neither vote nor hold the pool.
  ProcessList get_nodes_without_role() {
    ProcessList processes = get_non_voters();
    std::erase_if(processes,
                  [&](Process* process) { return std::ranges::count(get_replicas(0), process) > 0; });
    return processes;
  }

  CallPointer wait_for_call(CallPointer call) {
    wait_until([&] { return call->is_done != 0; });
    return call;
  }

  CallPointer run_call(Process& process, const CallPointer& call, bool is_set_up = false) {
    process.get_objects().get_access().start_call(call, is_set_up);
    return wait_for_call(call);
  }

  CallPointer run_client_call(const CallPointer& call) {
    get_objects().get_client().submit_call(call);
    return wait_for_call(call);
  }

  /// Returns the home of the odd integers.
  Process& start_traffic() {
    Process& home = *get_nodes_without_role().front();
    get_objects().start_traffic(2ms, home.get_id());
    wait_for_replies();
    return home;
  }

  void wait_for_replies() {
    const std::uint64_t reply_count = get_objects().get_reply_count();
    wait_until([&] { return get_objects().get_reply_count() > reply_count + 200; });
  }

  /// Keeps `process` from learning any view after `epoch`.
  void block_views(const Process& process, Epoch epoch, Duration duration) {
    block_packets(
        [epoch, endpoint = process.get_endpoint()](const Packet& packet) {
          const MessageType type = packet.get_type();
          return packet.destination == endpoint &&
                 (type == MessageType::rejection ||
                  (type == MessageType::view_update && read_header(packet).epoch > epoch));
        },
        duration);
  }

  /// Cuts `replica` off from everything but `reader`, and waits until the pool has replaced it.
  void replace_isolated_replica(const Process& replica, const Process& reader) {
    const NodeId id = replica.get_id();
    block_packets(
        [endpoint = replica.get_endpoint(), reader_endpoint = reader.get_endpoint()](const Packet& packet) {
          return (packet.source == endpoint) != (packet.destination == endpoint) &&
                 packet.source != reader_endpoint && packet.destination != reader_endpoint;
        },
        12s);
    wait_until([&] {
      const ShardConfig& config = get_config(get_routes().routes.at(0).shard);
      // The reader gets no view, so as a learner it is not promoted.
      const std::size_t unpromoted_count = config.find_learner(reader.get_id()) != nullptr ? 1 : 0;
      return !config.has_replica(id) &&
             config.replicas.size() + unpromoted_count == get_settings().job.replica_count;
    });
  }

  /// `reader` must still take the deposed `primary` for the primary of the pool.
  void expect_fresh_read(Process& reader, const Process& primary) {
    ASSERT_EQ(run_client_call(get_objects().make_integer_call(0, Opcode::write, encode(8L)))->status,
              CallStatus::ok);
    for (const Process* process : {static_cast<const Process*>(&reader), &primary}) {
      ASSERT_EQ(make_routing_table(*process->get_node().get_view(), 1).routes.at(0).primary,
                primary.get_id());
    }
    EXPECT_EQ(
        decode<std::int64_t>(run_call(reader, get_objects().make_integer_call(0, Opcode::read))->result), 8);
    EXPECT_EQ(finish_run(), RunStatus::finished);
  }

  /// Creates integer 0 with the value 7, and returns a node without a role.
  Process& start_read_run(std::uint32_t replica_count) {
    get_settings().job.replica_count = replica_count;
    // No task ends before the read, because a deposed primary with uncommitted updates answers nothing
    // anyway.
    get_settings().workload.task_duration = 10s;
    start_object_run(16, 20s);
    run_client_call(get_objects().make_integer_call(0, Opcode::create, encode(7L)));
    get_cluster().run_for(500ms);
    return *get_nodes_without_role().back();
  }

  void crash_process(Process& process) {
    const NodeId id = process.get_id();
    get_faults().crash_processes({&process}, CloseMode::reset);
    wait_until([&] { return get_view().find_member(id) == nullptr; });
  }
};

TEST_P(ObjectRules, R10RepeatedClaimSucceedsOnlyForItsOwner) {
  start_object_run();
  const auto claim = [&](Process& process, const char* owner) {
    const ObjectKey key = make_entry_key(make_address("owners"), "key");
    return run_call(process, make_call(key, integer_type, Opcode::get_or_insert, owner))->result == owner;
  };
  const ProcessList processes = get_nodes_without_role();
  EXPECT_TRUE(claim(*processes.at(0), "first task"));
  crash_process(*processes.at(0));
  crash_process(*get_replicas(0).front());
  EXPECT_FALSE(claim(*processes.at(1), "second task"));
  EXPECT_TRUE(claim(*processes.at(1), "first task"));
  EXPECT_GT(count_branch("chunks_drained"), 0U);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ObjectRules, R10RepeatedSetUpStepReturnsItsFirstResult) {
  start_object_run();
  const auto make_addition = [&] {
    return get_objects().make_integer_call(0, Opcode::fetch_add, encode(5L));
  };
  run_client_call(get_objects().make_integer_call(0, Opcode::create, encode(0L)));
  const ProcessList processes = get_nodes_without_role();
  EXPECT_EQ(run_call(*processes.at(0), make_addition(), true)->result, encode(0L));
  crash_process(*processes.at(0));
  crash_process(*get_replicas(0).front());
  EXPECT_EQ(run_call(*processes.at(1), make_addition(), true)->result, encode(0L));
  EXPECT_EQ(run_call(*processes.at(1), make_addition(), true)->result, encode(5L));
}

constexpr std::int64_t best_value = INT64_MAX / 2;

TEST_P(ObjectRules, R11BoundSpreadsOnlyAfterItsWitnessIsCommitted) {
  start_object_run();
  const ProcessList processes = get_nodes_without_role();
  const EndpointIndex home = get_replicas(0).front()->get_endpoint();
  block_packets(
      [home](const Packet& packet) {
        return packet.source == home && packet.get_type() == MessageType::append;
      },
      500ms, true);
  processes.at(0)->get_objects().propose_solution(best_value);
  const auto count_informed_nodes = [&] {
    return std::ranges::count(get_cluster().get_live_processes(), best_value,
                              [](Process* process) { return process->get_objects().get_cached_bound(); });
  };
  get_cluster().run_for(450ms);
  EXPECT_EQ(count_informed_nodes(), 1);
  wait_until([&] { return count_informed_nodes() == 12; }, 100ms);
  Process& joiner = get_cluster().start_process();
  wait_until([&] { return joiner.get_workers().get_load().busy_worker_count > 0; });
  wait_until([&] { return joiner.get_objects().get_cached_bound() == best_value; }, 10ms);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ObjectRules, R11CheckpointKeepsTheWitnessOfALostProposal) {
  start_object_run();
  Process& proposer = *get_nodes_without_role().front();
  block_packets(
      [source = proposer.get_endpoint()](const Packet& packet) {
        const std::optional<ChannelData> data = read_message<ChannelData>(packet);
        return packet.source == source &&
               (packet.get_type() == MessageType::object_request ||
                (data && !data->payloads.empty() && is_deferred_batch(data->payloads[0].bytes.get_view())));
      },
      2s);
  proposer.get_objects().propose_solution(best_value);
  get_cluster().run_for(1200ms);
  Process& observer = *get_nodes_without_role().back();
  EXPECT_LT(observer.get_objects().get_cached_bound(), best_value);
  crash_process(proposer);
  wait_until([&] { return observer.get_objects().get_cached_bound() == best_value; });
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ObjectRules, DeposedHomeAnswersNoRead) {
  start_object_run(12, 20s);
  Process& home = start_traffic();
  const EndpointIndex client = get_objects().get_client().get_endpoint();
  get_faults().block_packets({.matches =
                                  [client, endpoint = home.get_endpoint()](const Packet& packet) {
                                    return (packet.source == endpoint) != (packet.destination == endpoint) &&
                                           packet.source != client && packet.destination != client;
                                  }},
                             {&home}, 6s);
  wait_until([&] { return get_routes().routes.at(1).primary != home.get_id(); });
  wait_for_replies();
  const CallPointer read = get_objects().make_integer_call(1, Opcode::read);
  read->key.address.home_index = 1;
  EXPECT_EQ(run_call(home, read)->status, CallStatus::cancelled);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ObjectRules, ReadNeedsEveryBackupOrElseABarrier) {
  start_object_run();
  run_client_call(get_objects().make_integer_call(0, Opcode::create, encode(7L)));
  Process& reader = *get_nodes_without_role().front();
  const auto make_read = [&] { return get_objects().make_integer_call(0, Opcode::read); };
  const EndpointIndex backup = get_replicas(0).back()->get_endpoint();
  block_packets(
      [backup](const Packet& packet) {
        return packet.destination == backup && packet.get_type() == MessageType::term_query;
      },
      2s);
  const CallPointer read = make_read();
  reader.get_objects().get_access().start_call(read, false);
  get_cluster().run_for(70ms);
  EXPECT_EQ(read->is_done, 0U);
  wait_until([&] { return read->is_done != 0; }, 1s);
  EXPECT_EQ(read->result, encode(7L));
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ObjectRules, BackupInALaterTermConfirmsNoRead) {
  Process& reader = start_read_run(3);
  const Process& primary = *get_replicas(0).front();
  block_views(reader, get_view().epoch, 6s);
  replace_isolated_replica(primary, reader);
  expect_fresh_read(reader, primary);
}

TEST_P(ObjectRules, BackupOfAnEarlierVersionConfirmsNoRead) {
  Process& reader = start_read_run(2);
  const ProcessList replicas = get_replicas(0);
  block_views(reader, get_view().epoch, 3s);
  block_views(*replicas.back(), get_view().epoch, 9s);
  get_faults().announce_leaves({replicas.back()});
  get_cluster().run_for(300ms);
  ASSERT_EQ(std::ranges::count(get_replicas(0), replicas.back()), 0);
  // The reader gets the primary's view, so that it handles the reply before it learns of the eviction.
  block_views(reader, get_view().epoch, 8s);
  replace_isolated_replica(*replicas.front(), reader);
  expect_fresh_read(reader, *replicas.front());
}

TEST_P(ObjectRules, PrimaryWithALearnerAnswersNoReadWithoutABarrier) {
  Process& reader = start_read_run(1);
  Process& primary = *get_replicas(0).front();
  const ShardId shard = get_routes().routes.at(0).shard;
  block_packets([](const Packet& packet) { return packet.get_type() == MessageType::copy_piece; }, 100ms,
                true);
  get_faults().announce_leaves({&primary});
  get_cluster().run_for(50ms);
  ASSERT_FALSE(get_config(shard).learners.empty());
  block_views(reader, get_view().epoch, 1s);
  block_views(primary, get_view().epoch, 1s);
  wait_until([&] { return get_config(shard).get_primary() != primary.get_id(); });
  expect_fresh_read(reader, primary);
}

TEST_P(ObjectRules, RequestOfAnExpiredSessionIsNotApplied) {
  get_settings().job.lease = 1s;
  start_object_run(3, 3s * session_lease_count);
  const auto add_one = [&] { return get_objects().make_integer_call(0, Opcode::fetch_add, encode(1L)); };
  run_client_call(get_objects().make_integer_call(0, Opcode::create, encode(0L)));
  get_objects().get_client().submit_call(add_one());
  get_cluster().run_for(1s);
  const Duration outage = 2s * session_lease_count + 10s;
  block_packets([client = get_objects().get_client().get_endpoint()](
                    const Packet& packet) { return packet.source == client; },
                outage);
  const CallPointer call = add_one();
  get_objects().get_client().submit_call(call);
  get_cluster().run_for(outage);
  EXPECT_EQ(wait_for_call(call)->status, CallStatus::unknown_session);
  EXPECT_EQ(run_client_call(add_one())->result, encode(1L));
}

TEST_P(ObjectRules, SessionCountFollowsTheMemberCountUnderChurn) {
  constexpr std::uint32_t node_count = 6;
  start_object_run(node_count, 60s);
  for (std::uint32_t index = 0; index < 4 * node_count; ++index) {
    Process& joiner = get_cluster().start_process();
    wait_until([&] { return joiner.get_workers().get_load().busy_worker_count > 0; });
    const ObjectKey key = make_entry_key(make_address("owners"), "key");
    EXPECT_EQ(run_call(joiner, make_call(key, integer_type, Opcode::get_or_insert, "owner"))->result,
              "owner");
    get_faults().reclaim_processes({&joiner});
    wait_until([&] { return !joiner.is_alive(); });
  }
  const ReplicaStore& replicas = get_replicas(0).front()->get_node().get_replicas();
  const auto& machine =
      dynamic_cast<ObjectMachine&>(replicas.at(get_routes().routes.at(0).shard)->get_machine());
  EXPECT_LE(machine.get_session_count(), node_count + 2);
}

TEST_P(ObjectRules, CheckerDetectsAStaleRead) {
  start_object_run();
  start_traffic();
  get_cluster().get_network().add_interceptor([](Packet& packet) {
    const std::optional<ObjectReply> reply = read_message<ObjectReply>(packet);
    const Bytes stale_result = encode(OperationResult{CallStatus::ok, encode(0L)});
    if (reply && reply->results.size() == stale_result.size()) {
      packet.message.replace(packet.message.size() - stale_result.size(), stale_result.size(), stale_result);
    }
  });
  EXPECT_THAT([&] { finish_run(); }, ThrowsMessage<CheckFailure>(HasSubstr("linearizability")));
}

TEST_P(ObjectRules, CheckerDetectsALostWrite) {
  start_object_run();
  start_traffic();
  get_cluster().get_network().add_interceptor([](Packet& packet) {
    std::optional<ClientRequest> message = read_message<ClientRequest>(packet);
    if (message && message->request) {
      Bytes operations;
      visit_operations(message->request->operations.get_view(), [&](Operation operation) {
        operation.opcode = operation.opcode == Opcode::write ? Opcode::read : operation.opcode;
        append_operation(operations, operation, operation.argument);
      });
      message->request->operations = SharedBytes(std::move(operations));
      packet.message = encode(split_message(packet.message)->first, *message);
    }
  });
  EXPECT_THAT([&] { finish_run(); }, ThrowsMessage<CheckFailure>(HasSubstr("lost write")));
}

TEST_P(ObjectRules, CheckerDetectsARepeatedUpdate) {
  start_object_run();
  start_traffic();
  run_client_call(get_objects().make_integer_call(1, Opcode::fetch_add, encode(1000L)));
  EXPECT_THAT([&] { finish_run(); }, ThrowsMessage<CheckFailure>(HasSubstr("repeated update")));
}

TEST_P(ObjectRules, CheckerDetectsARepeatedDeferredUpdate) {
  start_object_run();
  get_cluster().get_work_context().intercept_progress = [](Progress& progress) {
    if (!progress.deferred_updates.empty()) {
      progress.deferred_updates.push_back(progress.deferred_updates.front());
    }
  };
  EXPECT_THAT([&] { finish_run(); }, ThrowsMessage<CheckFailure>(HasSubstr("accumulators")));
}

TEST_P(ObjectRules, CheckerDetectsABoundWithoutWitness) {
  start_object_run();
  ModelObjects& objects = get_nodes_without_role().front()->get_objects();
  objects.propose_solution(best_value);
  objects.get_gateway()->take_calls();
  objects.get_gateway()->take_proposals();
  objects.get_access().take_deferred_updates();
  EXPECT_THAT([&] { finish_run(); }, ThrowsMessage<CheckFailure>(HasSubstr("witness")));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ObjectRules, get_scenario_seeds());

/// The parameter selects the node that crashes, and the message of the move after which it does.
using HomeMove = ObjectRules;
constexpr std::uint64_t move_step_count = 20;

TEST_P(HomeMove, SurvivesACrashAtEachStep) {
  start_object_run(12, 4s);
  Process& leaver = start_traffic();
  for (std::uint32_t index = 0; index < 3; ++index) {
    const CallPointer call = make_call({.address = make_address(encode(index))}, integer_type, Opcode::create,
                                       Bytes(piece_bytes, 'x'));
    call->home_node_id = to_number(leaver.get_id());
    ASSERT_EQ(run_client_call(call)->status, CallStatus::ok);
  }
  const ShardId shard = get_routes().routes.at(1).shard;
  const auto step_count = std::make_shared<std::uint64_t>(0);
  get_cluster().get_network().add_interceptor([shard, step_count](const Packet& packet) {
    const MessageType type = packet.get_type();
    const std::optional<Report> report = read_message<Report>(packet);
    const bool is_move = type == MessageType::sync_request || type == MessageType::sync_reply ||
                         type == MessageType::copy_piece || type == MessageType::copy_reply;
    if (is_move ? Decoder(split_message(packet.message)->second).read<ShardId>() == shard
                : report && std::ranges::count(report->promotions, shard, &Promotion::shard) > 0) {
      ++*step_count;
    }
  });
  get_faults().reclaim_processes({&leaver});
  wait_until([&] { return !get_config(shard).learners.empty(); });
  const std::array victims{&leaver, get_replicas(1).front(),
                           &get_cluster().get_process(get_config(shard).learners[0].node)};
  wait_until([&] { return *step_count >= GetParam() / victims.size() || !leaver.is_alive(); });
  get_faults().crash_processes({victims.at(GetParam() % victims.size())}, CloseMode::reset);
  wait_for_replies();
  EXPECT_EQ(run_client_call(make_call({.address = make_address(encode(2U))}, 0, Opcode::read))->result.size(),
            piece_bytes);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

INSTANTIATE_TEST_SUITE_P(Steps, HomeMove, testing::Range<std::uint64_t>(0, 3 * move_step_count));

}  // namespace
}  // namespace lifeline::detail::simulator
