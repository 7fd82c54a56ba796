// Table entries from any replica and from pages: rules R280 and R281.
#include <gmock/gmock.h>

#include "checkers/table_checker.hpp"
#include "core/check.hpp"
#include "objects/table_messages.hpp"
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class TableReads : public Scenario {
 protected:
  static constexpr std::uint64_t entry_count = 2000;

  /// Each phase lasts about 8 s.
  void start_table_run(std::size_t phase_count = 1) {
    constexpr std::uint32_t node_count = 12;
    get_settings().workload.uses_objects = true;
    get_settings().workload.phase_task_counts.assign(phase_count, 8000 * node_count * 2);
    get_settings().job.object_shard_count = 1;
    start_nodes(node_count);
  }

  const ShardConfig& get_table_shard() {
    return get_config(make_routing_table(get_view(), 1).routes.at(0).shard);
  }
  Process& get_replica(std::size_t index) {
    return get_cluster().get_process(get_table_shard().replicas.at(index));
  }

  /// Returns a node that neither votes nor holds the table.
  Process& get_reader(std::size_t index = 0) {
    ProcessList processes = get_non_voters();
    std::erase_if(processes,
                  [&](const Process* process) { return get_table_shard().has_replica(process->get_id()); });
    return *processes.at(index);
  }

  static Bytes make_value(std::uint64_t key, char letter = 'a') { return encode(key) + Bytes(200, letter); }

  static CallPointer start_call(Process& process, std::uint64_t key, Opcode opcode = Opcode::read,
                                Bytes argument = {}) {
    CallPointer call =
        make_call(make_entry_key(make_address("table"), encode(key)),
                  get_type_id<Table<std::uint64_t, std::string>>(), opcode, std::move(argument));
    process.get_objects().get_access().start_call(call, opcode == Opcode::destroy_group);
    return call;
  }

  /// Returns the entry, or the name of the status.
  Bytes wait_for_entry(const CallPointer& call, Duration timeout = 10s) {
    wait_until([&] { return call->is_done != 0; }, timeout);
    return call->status == CallStatus::ok ? call->result : Bytes(get_status_name(call->status));
  }

  void fill_table(char letter = 'a') {
    std::vector<CallPointer> calls;
    for (std::uint64_t key = 0; key < entry_count; ++key) {
      calls.push_back(start_call(get_coordinator(), key, Opcode::get_or_insert, make_value(key, letter)));
    }
    wait_for_entry(calls.back());
    get_cluster().run_for(400ms);
  }

  /// Reads each entry, and returns how many of them the node did not have.
  std::uint64_t count_remote_reads(Process& reader, char letter = 'a') {
    std::uint64_t remote_count = 0;
    for (std::uint64_t key = 0; key < entry_count; ++key) {
      const CallPointer call = start_call(reader, key);
      remote_count += call->is_done == 0 ? 1 : 0;
      EXPECT_EQ(wait_for_entry(call), make_value(key, letter));
    }
    return remote_count;
  }

  void wait_for_phase(std::uint64_t index, const Process& process) {
    wait_until(
        [&] {
          return process.get_node().get_view()->phase.index == index &&
                 process.get_workers().get_load().busy_worker_count > 0;
        },
        30s);
  }
};

TEST_P(TableReads, NodeFetchesPagesAfterSomeMissesAndKeepsThemAcrossPhases) {
  start_table_run(2);
  fill_table();
  Process& reader = get_reader();
  EXPECT_LT(count_remote_reads(reader), 40U);
  EXPECT_GT(count_branch("page_cached"), 1U);
  EXPECT_EQ(wait_for_entry(start_call(reader, entry_count)), "not_found");
  wait_for_entry(start_call(get_coordinator(), entry_count, Opcode::get_or_insert, "later"));
  EXPECT_EQ(wait_for_entry(start_call(reader, entry_count)), "later");
  wait_for_phase(1, reader);
  EXPECT_EQ(count_remote_reads(reader), 0U);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(TableReads, OutdatedPagesOfAGrowingTableAreReplaced) {
  start_table_run();
  for (std::uint64_t key = 0; key < 100; ++key) {
    wait_for_entry(start_call(get_coordinator(), key, Opcode::get_or_insert, make_value(key)));
    wait_for_entry(start_call(get_reader(), key));
  }
  ASSERT_GT(count_branch("page_cached"), 0U);
  fill_table();
  EXPECT_LT(count_remote_reads(get_reader()), entry_count / 10);
}

TEST_P(TableReads, R62JoinerCallsFewShardsOfTheFounderAtATime) {
  constexpr std::uint32_t member_count = 16;
  get_settings().workload.uses_objects = true;
  get_settings().job.object_shard_count = 2 * member_count;
  start_run(1, 60s);
  fill_table();
  block_packets([](const Packet& packet) { return packet.get_type() == MessageType::copy_piece; }, 1s, true);
  while (get_cluster().get_live_processes().size() < member_count) {
    get_cluster().start_process();
  }
  Process& joiner = *get_cluster().get_live_processes().back();
  get_cluster().run_for(300ms);
  block_packets([](const Packet& packet) { return packet.get_type() == MessageType::object_reply; }, 300ms,
                true);
  const auto shard_indices = std::make_shared<std::set<std::uint32_t>>();
  get_cluster().get_network().add_interceptor(
      [shard_indices, source = joiner.get_endpoint()](Packet& packet) {
        if (const auto request = read_message<ObjectRequest>(packet); request && packet.source == source) {
          shard_indices->insert(request->shard_index);
        }
      });
  std::vector<CallPointer> calls;
  for (std::uint64_t key = 0; key < 256; ++key) {
    calls.push_back(start_call(joiner, key));
  }
  get_cluster().run_for(250ms);
  EXPECT_THAT(shard_indices->size(), testing::AllOf(testing::Ge(1U), testing::Le(5U)));
  for (std::uint64_t key = 0; key < calls.size(); ++key) {
    EXPECT_EQ(wait_for_entry(calls[key]), make_value(key));
  }
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(TableReads, SteadilySlowRepliesCauseNoProbesOrHedgesInASmallJob) {
  start_table_run(6);
  Process& caller = get_reader();
  const auto extra_request_count = std::make_shared<int>();
  get_cluster().get_network().add_interceptor(
      [extra_request_count, endpoint = caller.get_endpoint()](Packet& packet) {
        if (packet.destination == endpoint && packet.get_type() == MessageType::object_reply) {
          packet.extra_delay = 150ms;
        }
        const auto request = read_message<ObjectRequest>(packet);
        if (packet.source == endpoint && (packet.get_type() == MessageType::entry_request ||
                                          (request && request->kind == ObjectRequest::Kind::probe))) {
          ++*extra_request_count;
        }
      });
  for (std::uint64_t key = 0; key < 160; ++key) {
    *extra_request_count = key < 140 ? 0 : *extra_request_count;
    wait_for_entry(start_call(caller, key, Opcode::get_or_insert, make_value(key)));
  }
  EXPECT_EQ(*extra_request_count, 0);
}

TEST_P(TableReads, R280PausedReplicaDelaysNoHit) {
  start_table_run();
  fill_table();
  for (std::size_t index = 0; index < 3; ++index) {
    Process& reader = get_reader(index % 2);
    const std::uint64_t key = index;
    const std::uint64_t page_count = count_branch("page_cached");
    get_faults().pause_processes({&get_replica(index)}, 600ms);
    const CallPointer miss = start_call(reader, entry_count);
    EXPECT_EQ(wait_for_entry(start_call(reader, key), 30ms), make_value(key));
    EXPECT_EQ(wait_for_entry(start_call(reader, key + 3, Opcode::get_or_insert, "other"), 2ms),
              make_value(key + 3));
    EXPECT_EQ(wait_for_entry(miss), "not_found");
    ASSERT_EQ(count_branch("page_cached"), page_count);
    get_cluster().run_for(700ms);
  }
  get_faults().pause_processes({&get_replica(0)}, 600ms);
  const Time start_time = get_cluster().get_time();
  EXPECT_LT(count_remote_reads(get_reader()), 40U);
  EXPECT_LT(get_cluster().get_time() - start_time, 100ms);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(TableReads, InsertionsOfTasksOpenNoSession) {
  start_table_run();
  wait_for_entry(start_call(get_reader(), 0));
  get_cluster().get_network().add_interceptor([](const Packet& packet) {
    const std::optional<ObjectRequest> request = read_message<ObjectRequest>(packet);
    EXPECT_TRUE(!request || request->session == 0 || request->kind != ObjectRequest::Kind::in_session ||
                Decoder(request->operations.get_view()).read<OperationHeader>().key.group == 0);
  });
  EXPECT_EQ(wait_for_entry(start_call(get_reader(), 0, Opcode::get_or_insert, "first")), "first");
  EXPECT_EQ(wait_for_entry(start_call(get_reader(1), 0, Opcode::get_or_insert, "second")), "first");
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(TableReads, RepeatedRequestsQueueNoPagesForABlockedLink) {
  start_table_run();
  fill_table();
  const Process& server = get_replica(1);
  Process& reader = get_reader();
  block_packets(
      [&](const Packet& packet) {
        return packet.source == server.get_endpoint() && packet.destination == reader.get_endpoint();
      },
      900ms, true);
  const auto byte_count = std::make_shared<std::size_t>();
  get_cluster().get_network().add_interceptor([byte_count](const Packet& packet) {
    *byte_count += packet.get_type() == PageReply::type ? packet.message.size() : 0;
  });
  const EntryName name{make_entry_key(make_address("table"), encode(std::uint64_t{0})),
                       get_type_id<Table<std::uint64_t, std::string>>()};
  for (int count = 0; count < 200; ++count) {
    inject_message(reader, server, PageRequest{.shard = get_table_shard().id, .name = name});
    get_cluster().run_for(2ms);
  }
  get_cluster().run_for(2s);
  EXPECT_THAT(*byte_count / TablePage::target_size, testing::AllOf(testing::Ge(1U), testing::Le(40U)));
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(TableReads, R280UncommittedEntryIsInNoHitAndNoPage) {
  start_table_run();
  fill_table();
  Process& reader = get_reader();
  const ProcessList holders{&get_replica(0), &get_replica(1)};
  const EndpointIndex lagging_endpoint = get_replica(2).get_endpoint();
  block_packets(
      [=](const Packet& packet) {
        return packet.get_type() == MessageType::append && packet.destination == lagging_endpoint;
      },
      500ms);
  start_call(get_reader(1), entry_count, Opcode::get_or_insert, "uncommitted");
  get_cluster().run_for(10ms);
  EXPECT_LT(count_remote_reads(reader), 40U);
  const CallPointer read = start_call(reader, entry_count);
  get_cluster().run_for(100ms);
  EXPECT_EQ(read->is_done, 0U);
  get_faults().crash_processes({holders[0], holders[1], &get_reader(1)}, CloseMode::reset);
  EXPECT_EQ(wait_for_entry(read), "not_found");
  EXPECT_EQ(wait_for_entry(start_call(reader, entry_count, Opcode::get_or_insert, "second")), "second");
}

TEST_P(TableReads, R281DestroyDiscardsThePagesOfAllNodes) {
  start_table_run(3);
  fill_table();
  Process& reader = get_reader();
  count_remote_reads(reader);
  wait_for_phase(1, get_coordinator());
  EXPECT_EQ(wait_for_entry(start_call(get_coordinator(), 0, Opcode::destroy_group)), "");
  fill_table('b');
  wait_for_phase(2, reader);
  EXPECT_LT(count_remote_reads(reader, 'b'), 40U);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(TableReads, R280PageFromBeforeADestroyIsDiscarded) {
  start_table_run(3);
  fill_table();
  Process& reader = get_reader();
  std::optional<PageReply> late_reply;
  get_cluster().get_network().add_interceptor(
      [&](const Packet& packet) { late_reply = late_reply ? late_reply : read_message<PageReply>(packet); });
  count_remote_reads(reader);
  wait_for_phase(1, get_coordinator());
  wait_for_entry(start_call(get_coordinator(), 0, Opcode::destroy_group));
  fill_table('b');
  wait_for_phase(2, reader);
  inject_message(get_replica(0), reader, late_reply.value());
  wait_for_branch("outdated_page_discarded");
  count_remote_reads(reader, 'b');
}

TEST_P(TableReads, CheckerDetectsAnEntryThatOutlivesDestroy) {
  get_settings().workload.uses_objects = true;
  get_settings().workload.phase_task_counts.assign(12, 8000);
  get_settings().job.object_shard_count = 1;
  start_nodes(4);
  get_cluster().get_network().add_interceptor([](Packet& packet) {
    if (std::optional<ObjectRequest> request = read_message<ObjectRequest>(packet)) {
      Bytes operations;
      visit_operations(request->operations.get_view(), [&](Operation operation) {
        operation.key.group ^= operation.opcode == Opcode::destroy_group ? 2U : 0U;
        append_operation(operations, operation, operation.argument);
      });
      request->operations = SharedBytes(std::move(operations));
      packet.message = encode(read_header(packet), *request);
    }
  });
  const TableChecker checker(get_cluster(), 4ms);
  EXPECT_THAT([&] { finish_run(); }, ThrowsMessage<CheckFailure>(HasSubstr("`destroy` has removed")));
}

INSTANTIATE_TEST_SUITE_P(Seeds, TableReads, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
