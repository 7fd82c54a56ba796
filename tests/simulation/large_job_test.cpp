// What changes in a job with many members: keys and deferred updates take two hops, and reads share commits.
#include <gmock/gmock.h>

#include <set>

#include "membership/message_relay.hpp"
#include "replication/messages.hpp"
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

class LargeJob : public Scenario {
 protected:
  using PeerSets = std::map<EndpointIndex, std::set<EndpointIndex>>;

  static constexpr std::uint32_t grid_width = 4;
  static constexpr std::uint32_t node_count = grid_width * grid_width;

  void SetUp() override { get_settings().job.max_direct_reporter_count = 1; }

  void start_closure() {
    get_settings().workload = {.phase_task_counts = {100},
                               .task_duration = 1ms,
                               .key_count = 500,
                               .tasks_per_key = node_count * ProcessSpec().worker_count * 8};
    get_settings().job.initial_node_count = node_count;
    start_nodes(node_count);
    wait_for_branch("message_relayed");
  }

  /// Returns the recipients of the packets of `types` during the next `duration`, by sender.
  PeerSets record_peers(const std::set<MessageType>& types, Duration duration) {
    const auto peers = std::make_shared<PeerSets>();
    get_cluster().get_network().add_interceptor([peers, types](const Packet& packet) {
      if (types.contains(packet.get_type())) {
        (*peers)[packet.source].insert(packet.destination);
      }
    });
    get_cluster().run_for(duration);
    return *peers;
  }

  /// Matches the first relayed message of `type` whose origin is not its relay.
  Packet wait_for_second_hop(MessageType type) {
    return wait_for_packet([type](const Packet& packet) {
      return std::ranges::any_of(read_message<RelayBundle>(packet).value_or(RelayBundle{}).messages,
                                 [&](const RelayedMessage& message) {
                                   return message.type == type &&
                                          message.origin != read_header(packet).sender;
                                 });
    });
  }

  Process& wait_for_record_home() {
    const RelayBundle bundle =
        read_message<RelayBundle>(wait_for_second_hop(MessageType::object_request)).value();
    return get_cluster().get_process(
        std::ranges::find(bundle.messages, MessageType::object_request, &RelayedMessage::type)->destination);
  }
};

TEST_P(LargeJob, KeysReachOnlyTheRowAndTheColumnOfTheirSender) {
  start_closure();
  const PeerSets peers =
      record_peers({MessageType::key_data, MessageType::key_receipt, MessageType::relay_bundle}, 2s);
  EXPECT_THAT(peers, testing::SizeIs(node_count));
  EXPECT_THAT(peers, testing::Each(testing::Pair(testing::_, testing::SizeIs(2 * (grid_width - 1)))));
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LargeJob, KeysInACrashedRelayAreSentAgain) {
  start_closure();
  const Packet packet = wait_for_second_hop(MessageType::key_data);
  get_faults().crash_processes({&get_cluster().get_process(read_header(packet).sender)}, CloseMode::silent);
  wait_for_branch("silent_relay_bypassed");
  EXPECT_EQ(count_branch("link_endpoint_evicted"), 0);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LargeJob, R5RelayedMessagesOfAnEvictedOriginAreRefused) {
  start_closure();
  Process& evicted = *get_non_voters().front();
  const NodeId origin = evicted.get_id();
  get_faults().crash_processes({&evicted}, CloseMode::reset);
  wait_until([&] { return get_view().find_member(origin) == nullptr; });
  get_cluster().run_for(100ms);
  const std::uint64_t refusal_count = count_branch("relayed_message_refused");
  const Process& destination = *get_non_voters().front();
  inject_message(
      get_coordinator(), destination,
      RelayBundle{{{.type = MessageType::key_data, .origin = origin, .destination = destination.get_id()}}});
  get_cluster().run_for(10ms);
  EXPECT_EQ(count_branch("relayed_message_refused"), refusal_count + 1);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LargeJob, DeferredUpdatesApplyOnceThroughTheCrashOfARelay) {
  get_settings().workload.uses_objects = true;
  start_run(node_count, 12s);
  const Packet packet = wait_for_second_hop(MessageType::channel_data);
  get_faults().crash_processes({&get_cluster().get_process(read_header(packet).sender)}, CloseMode::reset);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LargeJob, ReadsOfTasksContactNoBackup) {
  get_settings().workload.uses_objects = true;
  start_run(node_count, 6s);
  const auto start_reads = [this] {
    for (Process* process : get_cluster().get_live_processes()) {
      const CallPointer call = make_call({.address = make_named_address("incumbent")}, 0, Opcode::read, {});
      call->is_read_only = true;
      process->get_objects().get_access().start_call(call, false);
    }
  };
  start_reads();
  EXPECT_THAT(record_peers({MessageType::object_request}, 1s), testing::Not(testing::IsEmpty()));
  start_reads();
  EXPECT_THAT(record_peers({MessageType::term_query}, 2s), testing::IsEmpty());
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LargeJob, ProposalsAndTheirRepliesTakeTwoHops) {
  get_settings().workload.uses_objects = true;
  start_run(node_count, 12s);
  wait_for_second_hop(MessageType::object_request);
  wait_for_second_hop(MessageType::object_reply);
  EXPECT_THAT(record_peers({MessageType::object_request, MessageType::object_reply}, 2s), testing::IsEmpty());
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LargeJob, StalledProposalsCauseNoPingsToTheirHome) {
  get_settings().workload.uses_objects = true;
  start_run(node_count, 12s);
  Process& home = wait_for_record_home();
  PeerSets earlier_peers = record_peers({MessageType::ping}, 4s);
  // The replicas of a stalled shard watch each other.
  for (const ShardConfig& shard : get_view().shards) {
    if (shard.kind == ShardKind::objects && shard.replicas.front() == home.get_id()) {
      for (const Process* replica : get_processes(shard.replicas)) {
        earlier_peers[replica->get_endpoint()].insert(home.get_endpoint());
      }
    }
  }
  wait_for_second_hop(MessageType::object_request);
  // Without the acknowledgements of its backups, the home answers no request.
  block_packets(
      [&home](const Packet& packet) {
        return packet.destination == home.get_endpoint() && packet.get_type() == MessageType::append_reply;
      },
      1s, true);
  for (const auto& [sender, recipients] : record_peers({MessageType::ping}, 1s)) {
    EXPECT_TRUE(!recipients.contains(home.get_endpoint()) ||
                earlier_peers[sender].contains(home.get_endpoint()));
  }
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LargeJob, StalledReadsMoveToTheRelaysAndCauseNoPings) {
  get_settings().workload.uses_objects = true;
  start_run(node_count, 12s);
  Process& home = wait_for_record_home();
  PeerSets earlier_peers = record_peers({MessageType::ping}, 4s);
  block_packets(
      [&home](const Packet& packet) {
        return packet.destination == home.get_endpoint() && packet.get_type() == MessageType::object_request;
      },
      1500ms, true);
  std::vector<CallPointer> calls;
  for (Process* process : get_cluster().get_live_processes()) {
    calls.push_back(make_call({.address = make_named_address("incumbent")}, 0, Opcode::read, {}));
    calls.back()->is_read_only = true;
    process->get_objects().get_access().start_call(calls.back(), false);
  }
  const auto is_new_pinger = [&](const auto& entry) {
    return entry.second.contains(home.get_endpoint()) &&
           !earlier_peers[entry.first].contains(home.get_endpoint());
  };
  EXPECT_LE(std::ranges::count_if(record_peers({MessageType::ping}, 1s), is_new_pinger), 2);  // The backups.
  EXPECT_TRUE(std::ranges::all_of(calls, [](const CallPointer& call) { return call->is_done != 0; }));
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LargeJob, R4ReadBehindABrokenLinkCompletes) {
  get_settings().workload.uses_objects = true;
  start_run(node_count, 20s);
  Process& home = wait_for_record_home();
  ProcessList readers = get_non_voters();
  PeerSets peers = record_peers({MessageType::ping}, 2s);
  std::erase_if(readers, [&](const Process* process) {
    return process == &home || peers[process->get_endpoint()].contains(home.get_endpoint());
  });
  Process& reader = *readers.at(0);
  get_faults().break_link(reader, home, 15s);
  const CallPointer call = make_call({.address = make_named_address("incumbent")}, 0, Opcode::read, {});
  call->is_read_only = true;
  reader.get_objects().get_access().start_call(call, false);
  wait_until([&] { return call->is_done != 0; });
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

class TableBatches : public LargeJob {
 protected:
  static constexpr std::uint64_t keys_per_node = 500;

  /// Each node starts one call for each of its keys at once. Returns the calls in the order of the keys.
  std::vector<CallPointer> start_calls(Opcode opcode) {
    std::vector<CallPointer> calls;
    for (Process* process : get_cluster().get_live_processes()) {
      for (std::uint64_t count = 0; count < keys_per_node; ++count) {
        const Bytes key = encode(std::uint64_t{calls.size()});
        calls.push_back(make_call(make_entry_key(make_address("table"), key),
                                  get_type_id<Table<std::uint64_t, std::uint64_t>>(), opcode,
                                  opcode == Opcode::read ? Bytes() : key));
        process->get_objects().get_access().start_call(calls.back(), false);
      }
    }
    return calls;
  }

  static void expect_entries(const std::vector<CallPointer>& calls) {
    for (std::uint64_t key = 0; key < calls.size(); ++key) {
      ASSERT_TRUE(calls[key]->is_done != 0 && calls[key]->result == encode(key)) << "key " << key;
    }
  }

  /// Records the recipients of object requests and replies that take no relay, and of hedged reads.
  PeerSets record_direct_peers(Duration duration) {
    return record_peers({MessageType::object_request, MessageType::object_reply, MessageType::entry_request},
                        duration);
  }
};

TEST_P(TableBatches, InsertionsAndReadsTakeTwoHopsAndFetchNoPage) {
  get_settings().workload.uses_objects = true;
  get_settings().network.minimum_delay = 3ms;  // Every call then outlasts the least delay of a hedged read.
  start_run(node_count, 12s);
  get_cluster().run_for(2s);
  for (const Opcode opcode : {Opcode::get_or_insert, Opcode::read}) {
    const std::vector<CallPointer> calls = start_calls(opcode);
    EXPECT_THAT(record_direct_peers(500ms), testing::IsEmpty());
    expect_entries(calls);
  }
  EXPECT_EQ(count_branch("page_cached"), 0);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(TableBatches, InsertionsInACrashedRelayAreSentAgain) {
  get_settings().workload.uses_objects = true;
  start_run(node_count, 12s);
  std::vector<CallPointer> calls = start_calls(Opcode::get_or_insert);
  wait_for_branch("bulk_calls_relayed");
  wait_for_second_hop(MessageType::object_request);
  get_faults().crash_processes({get_cluster().get_live_processes().back()}, CloseMode::silent);
  calls.resize(calls.size() - keys_per_node);
  get_cluster().run_for(6s);
  expect_entries(calls);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(TableBatches, PausedNodeDelaysNoHit) {
  get_settings().workload.uses_objects = true;
  start_run(node_count, 12s);
  start_calls(Opcode::get_or_insert);
  get_cluster().run_for(500ms);
  get_faults().pause_processes({get_cluster().get_live_processes().back()}, 1500ms);
  std::vector<CallPointer> calls = start_calls(Opcode::read);
  calls.resize(calls.size() - keys_per_node);
  get_cluster().run_for(200ms);
  expect_entries(calls);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(TableBatches, R280HitsAppendNoBarrier) {
  get_settings().workload.uses_objects = true;
  start_run(node_count, 12s);
  start_calls(Opcode::get_or_insert);
  get_cluster().run_for(500ms);
  const auto barrier_count = std::make_shared<std::ptrdiff_t>();
  get_cluster().get_network().add_interceptor([barrier_count](const Packet& packet) {
    *barrier_count += std::ranges::count(read_message<Append>(packet).value_or(Append{}).entries,
                                         LogEntry::Kind::barrier, &LogEntry::kind);
  });
  const std::vector<CallPointer> calls = start_calls(Opcode::read);
  get_cluster().run_for(500ms);
  expect_entries(calls);
  // The tasks' other reads, and those that a strand executes, still need one.
  EXPECT_LT(*barrier_count, node_count * default_object_shard_count / 2);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(TableBatches, SlowShardsGetNoPingAndNoHedgedReadFromTheirCallers) {
  get_settings().workload.uses_objects = true;
  get_settings().job.object_shard_count = 1;
  start_run(node_count, 12s);
  start_calls(Opcode::get_or_insert);
  PeerSets earlier_peers = record_peers({MessageType::ping}, 4s);
  const ShardConfig shard = get_config(make_routing_table(get_view(), 1).routes.at(0).shard);
  block_packets(
      [id = shard.id](const Packet& packet) {
        return read_message<AppendReply>(packet).value_or(AppendReply{}).target.shard == id;
      },
      1500ms, true);
  const std::vector<CallPointer> calls = start_calls(Opcode::get_or_insert);
  PeerSets peers = record_peers({MessageType::ping, MessageType::entry_request}, 1500ms);
  for (const Process* replica : get_processes(shard.replicas)) {
    peers.erase(replica->get_endpoint());
  }
  for (const auto& [sender, recipients] : peers) {
    for (const Process* replica : get_processes(shard.replicas)) {
      EXPECT_TRUE(!recipients.contains(replica->get_endpoint()) ||
                  earlier_peers[sender].contains(replica->get_endpoint()));
    }
  }
  get_cluster().run_for(500ms);
  expect_entries(calls);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(TableBatches, R282RelayedInsertionsWaitLessThanALeaseForAPausedNode) {
  get_settings().workload.uses_objects = true;
  start_run(node_count, 12s);
  get_cluster().run_for(2s);
  get_faults().pause_processes({get_cluster().get_live_processes().back()}, 1900ms);
  std::vector<CallPointer> calls = start_calls(Opcode::get_or_insert);
  calls.resize(calls.size() - keys_per_node);
  get_cluster().run_for(1700ms);
  expect_entries(calls);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(TableBatches, ShardOfALargeJobSplitsOnlyAtAMultipleOfTheMinimumSize) {
  get_settings().workload.uses_objects = true;
  get_settings().job.object_shard_count = 1;
  get_settings().job.min_split_bytes = 100'000;
  start_run(node_count, 6s);
  start_calls(Opcode::get_or_insert);
  get_cluster().run_for(2s);
  const RoutingTable table = make_routing_table(get_view(), 1);
  EXPECT_GT(get_config(table.routes.at(0).shard).memory_bytes, get_settings().job.min_split_bytes);
  EXPECT_EQ(table.routes.size(), 1U);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LargeJob, ObjectPoolWaitsForOneMemberForEachShard) {
  get_settings().workload.uses_objects = true;
  get_settings().job.initial_node_count = 1000;
  get_settings().job.object_shard_count = node_count;
  const auto has_pool = [this] { return !make_routing_table(get_view(), node_count).routes.empty(); };
  start_run(node_count - 1, 12s);
  EXPECT_FALSE(has_pool());
  get_cluster().start_process();
  wait_until(has_pool, 200ms);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TableBatches, get_scenario_seeds());
INSTANTIATE_TEST_SUITE_P(Seeds, LargeJob, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
