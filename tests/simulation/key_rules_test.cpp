// The named scenarios of rules R41 to R46: of all tasks that are spawned with one key, exactly one runs.
#include <gmock/gmock.h>

#include "core/check.hpp"
#include "keys/key_routing.hpp"
#include "keys/messages.hpp"
#include "lifeline/detail/record_buffer.hpp"
#include "replication/messages.hpp"
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

class KeyRules : public Scenario {
 protected:
  static constexpr std::uint64_t key_count = 300;

  /// Each round has about `round_duration` of tasks for five nodes, nearly all of which belong to keys.
  void start_closure(Duration round_duration = 4s, std::size_t round_count = 1) {
    Workload& workload = get_settings().workload;
    workload.phase_task_counts.assign(round_count, 100);
    workload.key_count = key_count;
    workload.tasks_per_key = 5 * ProcessSpec().worker_count * (round_duration / 1ms) / key_count;
    get_settings().job.initial_node_count = 5;
    start_nodes(5);
  }

  bool is_partition_append(const Packet& packet) {
    const std::optional<Append> append = read_message<Append>(packet);
    const ShardConfig* shard = append ? get_view().find_shard(append->target.shard) : nullptr;
    return shard != nullptr && shard->kind == ShardKind::keys;
  }

  std::set<std::uint64_t> list_committed_keys() {
    std::set<std::uint64_t> keys;
    for (const ShardConfig& shard : get_view().shards) {
      keys.merge(std::set(get_shards().get_committed_state(shard.id).keys));
    }
    return keys;
  }

  /// Returns the keys of the blocks among `packets` that a receipt among them counts.
  static std::set<std::uint64_t> list_acknowledged_keys(const std::vector<Packet>& packets) {
    std::map<std::pair<EndpointIndex, ShardId>, std::uint64_t> acknowledged_counts;
    for (const Packet& packet : packets) {
      for (const auto& [stream, receipt] : read_message<KeyReceipt>(packet).value_or(KeyReceipt{}).receipts) {
        acknowledged_counts[{packet.destination, stream.partition}] = receipt.received;
      }
    }
    std::set<std::uint64_t> keys;
    const auto add_key = [&](const KeyRecord& record, BytesView /*encoding*/) {
      if (!record.cost) {  // A dominated record does not count as its key.
        keys.insert(Decoder(record.key).read<std::uint64_t>());
      }
    };
    for (const Packet& packet : packets) {
      for (const KeyBatch& batch : read_message<KeyData>(packet).value_or(KeyData{}).batches) {
        std::uint64_t number = batch.position.previous;
        for (const RecordBlock& block : batch.blocks) {
          if (++number <= acknowledged_counts[{packet.source, batch.stream.partition}]) {
            visit_records(block.format, block.bytes.get_view(), add_key);
          }
        }
      }
    }
    return keys;
  }

  /// Returns a member that does not coordinate.
  Process& get_other_node() { return get_cluster().get_process(get_view().voters.back()); }

  /// Sends a copy of the next packet of `type` once the next round has begun.
  void repeat_packet_in_next_round(MessageType type) {
    const Packet packet = wait_for_packet([type](const Packet& next) { return next.get_type() == type; });
    const std::uint64_t phase_index = get_view().phase.index;
    wait_until([&] { return get_view().phase.index > phase_index; });
    get_cluster().run_for(10ms);
    get_cluster().get_network().send_packet(packet);
  }

  /// Gives `sender` a record that no checkpoint can keep, and drops its records for `duration`.
  void block_large_record(const Process& sender, Duration duration) {
    const auto is_record_of_sender = [source = sender.get_endpoint()](const Packet& packet) {
      return packet.source == source && packet.get_type() == MessageType::key_data;
    };
    block_packets(is_record_of_sender, duration);
    auto& intercept_records = get_cluster().get_work_context().intercept_key_records;
    intercept_records = [](RecordBlocks& blocks) {
      if (!blocks.empty()) {
        RecordBuffer buffer;
        buffer.add_record(std::uint64_t{0}, make_key_cost(INT_MAX), Bytes(1'100'000, '\0'));  // Dominated.
        std::ranges::move(buffer.take_blocks(), std::back_inserter(blocks));
      }
    };
    wait_for_packet(is_record_of_sender);
    intercept_records = {};
  }

  void expect_failure(const std::string& pattern) {
    EXPECT_THAT([this] { finish_run(); },
                testing::ThrowsMessage<CheckFailure>(testing::ContainsRegex(pattern)));
  }
};

TEST_P(KeyRules, R41NoRecordIsAcknowledgedOrRunBeforeItsCommit) {
  get_settings().job.checkpoint_interval = 100ms;
  start_closure();
  Process& primary = get_other_node();
  block_packets([this, source = primary.get_endpoint()](
                    const Packet& packet) { return packet.source == source && is_partition_append(packet); },
                1s);
  const auto packets = std::make_shared<std::vector<Packet>>();
  get_cluster().get_network().add_interceptor(
      [packets](const Packet& packet) { packets->push_back(packet); });
  get_cluster().run_for(900ms);
  EXPECT_GT(count_branch("duplicate_key_awaits_commit"), 0);
  EXPECT_THAT(list_acknowledged_keys(*packets), testing::IsSubsetOf(list_committed_keys()));
  get_faults().crash_processes({&primary}, CloseMode::reset);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(KeyRules, R42RecordsOfCommittedTasksSurviveTheirSender) {
  get_settings().job.checkpoint_interval = 100ms;
  get_settings().workload.key_fanout = 1;  // No other task replaces a lost record.
  start_closure();
  Process& sender = get_cluster().get_process(NodeId{1});
  const auto is_record_of_sender = [source = sender.get_endpoint()](const Packet& packet) {
    return packet.source == source && packet.get_type() == MessageType::key_data;
  };
  block_packets(is_record_of_sender, 10s);
  wait_for_branch("key_records_kept");
  get_cluster().run_for(20ms);
  get_faults().crash_processes({&sender}, CloseMode::reset);
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_GT(count_branch("key_records_adopted"), 0);
}

TEST_P(KeyRules, R42ATaskWhoseRecordsAreTooLargeToKeepIsRepeated) {
  get_settings().job.checkpoint_interval = 100ms;
  start_closure();
  Process& sender = get_other_node();
  block_large_record(sender, 1s);
  const auto count_committed_tasks = [&] {
    return get_shards().get_committed_state(get_task_shard(sender)).completed_tasks.count;
  };
  get_cluster().run_for(20ms);
  const std::uint64_t task_count = count_committed_tasks();
  get_cluster().run_for(500ms);
  EXPECT_EQ(count_committed_tasks(), task_count);
  get_faults().crash_processes({&sender}, CloseMode::reset);
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_GT(get_cluster().get_work_context().executed_task_count, get_settings().workload.count_tasks());
}

TEST_P(KeyRules, R42ALeaverWaitsForTheReceiptsOfRecordsThatAreTooLargeToKeep) {
  start_closure(8s);
  Process& leaver = get_other_node();
  const NodeId id = leaver.get_id();
  block_large_record(leaver, 1s);
  get_faults().announce_leaves({&leaver});
  get_cluster().run_for(700ms);
  const Member* member = get_view().find_member(id);
  EXPECT_TRUE(member != nullptr && !member->has_stopped());
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_EQ(leaver.get_history().exit.value_or(NodeExit{}).reason, ExitReason::left);
}

TEST_P(KeyRules, OverdueRecordsPauseTheWorkers) {
  get_settings().job.checkpoint_interval = 100ms;
  start_closure();
  block_large_record(get_other_node(), 1s);
  get_cluster().run_for(100ms);
  EXPECT_EQ(count_branch("overdue_keys_pause_workers"), 0);
  wait_for_branch("overdue_keys_pause_workers");
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(KeyRules, R42UnacknowledgedRecordsKeepNoJoinerWaiting) {
  get_settings().job.checkpoint_interval = 100ms;
  start_closure(20s);
  block_packets([](const Packet& packet) { return packet.get_type() == MessageType::key_receipt; }, 1500ms);
  get_cluster().run_for(500ms);
  const Process& joiner = get_cluster().start_process({});
  get_cluster().run_for(800ms);
  EXPECT_GT(get_shards().get_committed_state(get_task_shard(joiner)).completed_tasks.count, 0);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(KeyRules, R42NoRoundEndsWhileRecordsAreInTransit) {
  get_settings().workload.key_fanout = 1;
  start_closure(2s);
  block_packets([](const Packet& packet) { return packet.get_type() == MessageType::key_data; }, 1500ms);
  get_cluster().run_for(1400ms);
  EXPECT_FALSE(get_view().has_ended());
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(KeyRules, R43ABatchOfAnEarlierRoundIsRefused) {
  start_closure(1500ms, 2);
  repeat_packet_in_next_round(MessageType::key_data);
  wait_for_branch("outdated_key_batch_refused");
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(KeyRules, R43AReceiptOfAnEarlierRoundIsIgnored) {
  start_closure(1500ms, 2);
  repeat_packet_in_next_round(MessageType::key_receipt);
  wait_for_branch("outdated_key_receipt_ignored");
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(KeyRules, R43ABatchOfAMemberWithoutATaskShardIsRefused) {
  start_closure();
  Process& sender = get_cluster().start_process({.worker_count = 0});
  get_cluster().run_for(1s);
  // No task spawns key 0 without a cost, so this record would win, and its tasks would run twice.
  const RecordBlock block{RecordFormat::words, SharedBytes(encode(std::uint64_t{0}))};
  const ShardId partition = KeyRouting(get_view()).route_blocks({block}).front().first;
  const NodeId primary = get_config(partition).get_primary();
  inject_message(
      sender, get_cluster().get_process(primary),
      KeyData{.batches = {{.stream = get_key_stream_id(get_view(), partition), .blocks = {block}}}});
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_EQ(count_branch("rolled_back_key_batch_refused"), primary == sender.get_id() ? 0 : 1);
}

TEST_P(KeyRules, R43ANewPrimaryRepeatsOnlyTheBlocksOfItsPartitions) {
  get_settings().workload.key_fanout = 20;
  start_closure(20s);
  block_packets([](const Packet& packet) { return packet.get_type() == MessageType::key_receipt; }, 1500ms);
  using SentBlock = std::tuple<EndpointIndex, ShardId, Term, std::uint64_t>;
  const auto send_counts = std::make_shared<std::map<SentBlock, int>>();
  get_cluster().get_network().add_interceptor([send_counts](const Packet& packet) {
    for (const KeyBatch& batch : read_message<KeyData>(packet).value_or(KeyData{}).batches) {
      if (!batch.blocks.empty()) {
        ++(*send_counts)[{packet.source, batch.stream.partition, batch.stream.term, batch.position.previous}];
      }
    }
  });
  get_cluster().run_for(1s);
  get_faults().crash_processes({&get_other_node()}, CloseMode::reset);
  wait_for_branch("key_block_repeated");
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_THAT(*send_counts, testing::Each(testing::Pair(testing::_, 1)));
}

TEST_P(KeyRules, ASilentNodeDelaysOnlyTheKeysOfItsPartitions) {
  get_settings().workload.key_fanout = 20;
  start_closure(10s);
  Process& silent_node = get_other_node();
  get_faults().pause_processes({&silent_node}, 1500ms);
  get_cluster().run_for(900ms);
  const auto has_keys_for_another_node = [&](const Packet& packet) {
    const std::optional<KeyData> data = read_message<KeyData>(packet);
    return data && packet.destination != silent_node.get_endpoint() && !data->batches.front().blocks.empty();
  };
  wait_for_packet(has_keys_for_another_node, 500ms);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(KeyRules, PartitionsAreCreatedOnceTheStartingNodesHaveJoined) {
  Workload& workload = get_settings().workload;
  workload.phase_task_counts = {1};
  workload.key_count = key_count;
  workload.tasks_per_key = 200;
  start_nodes(1, {.worker_count = 0});
  for (int count = 0; count < 8; ++count) {
    get_cluster().start_process();
    get_cluster().run_for(100ms);
  }
  const auto count_partitions = [this] {
    return std::ranges::count(get_view().shards, ShardKind::keys, &ShardConfig::kind);
  };
  wait_until([&] { return count_partitions() > 0; });
  EXPECT_EQ(count_partitions(), 4 * 9);
  EXPECT_EQ(get_view().voters.size(), 7U);
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_EQ(count_branch("shard_split"), 0);
}

TEST_P(KeyRules, FounderHandsOverItsPartitionsBeforeTheySplit) {
  constexpr std::ptrdiff_t joiner_count = 16;
  Workload& workload = get_settings().workload;
  workload.phase_task_counts = {1};
  workload.key_count = key_count;
  workload.tasks_per_key = 2000;
  start_nodes(1);
  const NodeId founder = get_view().members.front().id;
  const auto count_partitions = [this] {
    return std::ranges::count(get_view().shards, ShardKind::keys, &ShardConfig::kind);
  };
  wait_until([&] { return count_partitions() > 0; });
  // The founder stays the only replica, as if it were too busy to send its copies.
  block_packets([](const Packet& packet) { return read_message<CopyPiece>(packet).has_value(); }, 1s);
  for (std::ptrdiff_t count = 0; count < joiner_count; ++count) {
    get_cluster().start_process();
  }
  get_cluster().run_for(900ms);
  EXPECT_LE(std::ranges::count_if(get_view().shards,
                                  [&](const ShardConfig& shard) {
                                    return shard.kind == ShardKind::keys && shard.get_primary() == founder;
                                  }),
            2 * joiner_count);
  wait_until([&] { return count_partitions() >= 4 * (joiner_count + 1); }, 3s);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

// The only wave of a later round visits most nodes before the root task has spawned its key.
TEST_P(KeyRules, R44AWaveNoticesRecordsForPartitionsThatItHasVisited) {
  Workload& workload = get_settings().workload;
  workload.task_duration = 20ms;
  workload.phase_task_counts.assign(100, 1);  // No steal changes the counters.
  workload.key_count = 1;
  start_nodes(9, {.worker_count = 0});  // The root task does not run where the wave starts.
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(KeyRules, R45ANewPrimaryKnowsAllKeys) {
  start_closure(6s);
  const std::uint64_t restored_count = count_branch("key_index_restored");
  get_faults().crash_processes({&get_other_node()}, CloseMode::reset);
  get_cluster().run_for(1s);
  get_cluster().start_process();
  get_faults().announce_leaves({&get_coordinator()});
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_GT(count_branch("key_index_restored"), restored_count);
}

// A partition captures before the records of a later view, which the sender's capture then does not rely on.
TEST_P(KeyRules, R45ARestartFromASnapshotKnowsAllKeys) {
  get_settings().job.snapshot_interval = 300ms;
  start_closure();
  get_cluster().run_for(1s);
  get_faults().crash_processes(get_cluster().get_live_processes(), CloseMode::reset);
  start_nodes(3);
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_LT(get_cluster().get_work_context().executed_task_count, get_settings().workload.count_tasks());
}

TEST_P(KeyRules, R46APartitionSplitsWithRecordsInTransit) {
  get_settings().workload.key_fanout = 20;
  start_closure(8s);
  const auto count_partitions = [this] {
    return std::ranges::count(get_view().shards, ShardKind::keys, &ShardConfig::kind);
  };
  ASSERT_LT(count_partitions(), 4 * 16);
  for (int count = 0; count < 12; ++count) {
    get_cluster().start_process();
  }
  wait_for_branch("split_keys_filtered");
  get_faults().crash_processes({&get_other_node()}, CloseMode::reset);
  wait_until([&] { return count_partitions() >= 4 * 16; });
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(KeyRules, AKeyThatRanTwiceIsCaught) {
  start_closure();
  // The record has no cost, unlike the others of key 4, so it wins too.
  get_cluster().get_work_context().intercept_key_records = [](RecordBlocks& blocks) {
    if (!blocks.empty()) {
      blocks.push_back({RecordFormat::words, SharedBytes(encode(std::uint64_t{4}))});
    }
  };
  expect_failure("^unique key: key 4 has won twice");
}

TEST_P(KeyRules, AKeyThatNeverRanIsCaught) {
  start_closure(2s, 2);
  get_cluster().get_work_context().intercept_key_records = [](RecordBlocks& blocks) {
    for (RecordBlock& block : blocks) {
      Bytes kept_records;
      visit_records(block.format, block.bytes.get_view(), [&](const KeyRecord& record, BytesView encoding) {
        kept_records += record.key == encode(key_count - 1) ? BytesView() : encoding;
      });
      block.bytes = SharedBytes(kept_records);
    }
    std::erase_if(blocks, [](const RecordBlock& block) { return block.bytes.empty(); });
  };
  expect_failure("^(early done|exact result)");
}

TEST_P(KeyRules, ThievesGetPendingTasksFromPartitions) {
  get_settings().workload = {.phase_task_counts = {100},
                             .task_duration = 1ms,
                             .key_count = 2000,
                             .tasks_per_key = 40,
                             .key_fanout = 8,
                             .record_padding_size = 20'000};
  get_settings().job.initial_node_count = 5;
  start_nodes(5);
  const Process& joiner = get_cluster().start_process();
  wait_for_branch("keyed_tasks_sent_to_thief");
  wait_until([&] { return joiner.get_history().all_workers_busy_time != never; }, 1s);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(KeyRules, PoolWaitsForHalfOfTheInitialNodes) {
  get_settings().workload = {.phase_task_counts = {100}, .task_duration = 1ms, .key_count = key_count};
  get_settings().job.initial_node_count = 8;
  start_nodes(2);
  const auto count_partitions = [this] {
    return std::ranges::count(get_view().shards, ShardKind::keys, &ShardConfig::kind);
  };
  ASSERT_EQ(count_partitions(), 0);
  for (int count = 0; count < 3; ++count) {
    get_cluster().start_process();
  }
  wait_until([&] { return count_partitions() > 0; }, 1s);
  EXPECT_EQ(count_partitions(), 4 * 5);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

INSTANTIATE_TEST_SUITE_P(Seeds, KeyRules, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
