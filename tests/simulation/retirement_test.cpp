// The named scenarios of rules R15 to R18: task shards retire, and are deleted.
#include <gmock/gmock.h>

#include "balancer/shard_deleter.hpp"
#include "core/check.hpp"
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

using DeletionWave = TreeWave<ShardDeleter>;

class Retirement : public Scenario {
 protected:
  /// Starts six nodes of which only the founder has workers, so it is the tree's root and the only victim.
  /// Waits until all are established, so that the founder backs up no joiner's shard.
  Process& start_single_victim() {
    get_settings().job.checkpoint_interval = 100s;
    start_run(1, 30s);
    Process& victim = get_coordinator();
    for (int count = 0; count < 5; ++count) {
      get_cluster().start_process({.worker_count = 0});
    }
    get_cluster().run_for(7s);
    return victim;
  }

  /// Lets `process` leave, and returns its shard once that retires.
  ShardId retire_shard(Process& process) {
    const ShardId shard = get_task_shard(process);
    get_faults().reclaim_processes({&process});
    wait_until([&] { return get_config(shard).is_retiring(); });
    return shard;
  }

  /// Holds back the matching packets until release_packets(). That must come before any suspicion.
  Network::BlockId hold_packets(PacketPredicate predicate) {
    return get_cluster().get_network().add_block({.matches = std::move(predicate), .retains_packets = true});
  }
  void release_packets(Network::BlockId block) { get_cluster().get_network().remove_block(block); }

  static PacketPredicate match_type(MessageType type) {
    return [type](const Packet& packet) { return packet.get_type() == type; };
  }

  /// Matches the data that `source` sends over its channels.
  static PacketPredicate match_payloads(ShardId source) {
    return [source](const Packet& packet) {
      const std::optional<ChannelData> data = read_message<ChannelData>(packet);
      return data && data->source == source;
    };
  }

  static PacketPredicate match_appends(ShardId shard) {
    return [shard](const Packet& packet) {
      const std::optional<Append> append = read_message<Append>(packet);
      return append && append->target.shard == shard;
    };
  }

  void wait_for_deletion(ShardId shard) {
    wait_until([&] { return get_view().is_shard_deleted(shard); }, 2s);
  }

  /// Returns a retiring shard that is still empty, while the victim's transfer to it is held by `block`.
  ShardId retire_shard_during_transfer(Network::BlockId& block) {
    start_single_victim();
    block = hold_packets(match_payloads(root_shard));
    Process& thief = get_cluster().start_process();
    wait_for_packet(match_payloads(root_shard));
    return retire_shard(thief);
  }
};

TEST_P(Retirement, ShardsAndChannelsFollowTheNodeCountAfterAShrink) {
  start_run(40, 3s);
  get_faults().reclaim_processes(
      get_cluster().get_random().draw_sample(get_cluster().get_live_processes(), 36));
  get_cluster().run_for(3s);
  EXPECT_EQ(get_view().count_task_shards(), get_config(root_shard).owner == NodeId::none ? 5 : 4);
  for (const Process* process : get_cluster().get_live_processes()) {
    for (const auto& [id, replica] : process->get_node().get_replicas()) {
      EXPECT_LE(replica->get_channels().sent_counts.size(), 4U);
      EXPECT_LE(replica->get_channels().received_counts.size(), 4U);
    }
  }
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(Retirement, JoinTakesAtMostTwoViewsAlsoWhileShardsRetire) {
  start_run(12);
  get_faults().reclaim_processes(get_non_voters());
  get_cluster().run_for(100ms);
  ASSERT_EQ(get_view().count_task_shards(), 12);
  const Epoch epoch = get_view().epoch;
  const Process& joiner = get_cluster().start_process();
  wait_until([&] { return joiner.get_history().all_workers_busy_time != never; }, 100ms);
  EXPECT_LE(get_config(get_task_shard(joiner)).version, epoch + 2);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(Retirement, R15TransferInAnOutboxBlocksTheDeletion) {
  Network::BlockId block{};
  const ShardId shard = retire_shard_during_transfer(block);
  get_cluster().run_for(900ms);
  EXPECT_FALSE(get_view().is_shard_deleted(shard));
  release_packets(block);
  wait_for_branch("chunks_drained");
  wait_for_deletion(shard);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(Retirement, R15TransferInAPendingCheckpointBlocksTheDeletion) {
  get_settings().workload = {.task_duration = 10ms, .padding_size = 3'000'000};
  const Process& victim = start_single_victim();
  const Network::BlockId block = hold_packets(match_appends(root_shard));
  Process& thief = get_cluster().start_process();
  wait_for_branch("checkpoint_part_staged");
  const ShardId shard = retire_shard(thief);
  get_cluster().run_for(900ms);
  ASSERT_TRUE(victim.get_node().get_replicas().at(root_shard)->get_channels().outboxes.empty());
  EXPECT_FALSE(get_view().is_shard_deleted(shard));
  release_packets(block);
  wait_for_deletion(shard);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

// The shard is empty when it answers a wave. It then receives the transfer and acknowledges it, so that the
// victim has no payload for it when it answers the same wave.
TEST_P(Retirement, R15ShardMustBeEmptyAfterItIsUnreferenced) {
  Network::BlockId transfer_block{};
  const ShardId shard = retire_shard_during_transfer(transfer_block);
  get_cluster().run_for(300ms);
  ASSERT_NE(get_config(shard).get_primary(), get_tree_root(get_view()));
  const Network::BlockId drain_block = hold_packets(match_payloads(shard));
  const Network::BlockId reply_block = hold_packets(match_type(MessageType::deletion_wave_reply));
  wait_for_packet([this, shard](const Packet& packet) {
    return packet.get_type() == MessageType::deletion_wave_reply &&
           read_header(packet).sender == get_view().get_shard(shard).get_primary();
  });
  release_packets(transfer_block);
  wait_for_packet(match_type(MessageType::channel_reply));
  get_cluster().run_for(10ms);
  release_packets(reply_block);
  get_cluster().run_for(700ms);
  EXPECT_FALSE(get_view().is_shard_deleted(shard));
  release_packets(drain_block);
  wait_for_deletion(shard);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(Retirement, R15WaveThatOmitsAReferenceIsCaught) {
  Network::BlockId block{};
  const ShardId shard = retire_shard_during_transfer(block);
  get_cluster().get_network().add_interceptor([shard](Packet& packet) {
    if (std::optional<DeletionWave::Request> request = read_message<DeletionWave::Request>(packet)) {
      request->query.unreferenced_shards.insert(shard);
      packet.message = encode(read_header(packet), *request);
    }
  });
  EXPECT_THAT([this] { finish_run(); },
              testing::ThrowsMessage<CheckFailure>(testing::ContainsRegex("^deletion: .* are lost")));
}

TEST_P(Retirement, ShardThatIsNeverDeletedIsCaught) {
  start_run(8);
  hold_packets(match_type(MessageType::deletion_wave_reply));
  retire_shard(*get_non_voters().back());
  EXPECT_THAT([this] { finish_run(); },
              testing::ThrowsMessage<CheckFailure>(testing::StartsWith("shard count: ")));
}

// The victim answers the waves with an acknowledgement that is not committed, and crashes after the deletion.
TEST_P(Retirement, R16DeletionAcknowledgesWhatANewPrimaryFindsInItsOutbox) {
  get_settings().job.checkpoint_interval = 100s;
  // The shard may drain to the victim, whose commits are held back. Then the run cannot reach the branch.
  for (int run_count = 0; run_count == 0 || count_branch("outbox_closed") == 0; ++run_count) {
    ASSERT_LT(run_count, 20);
    start_run(12, 5s);
    Process& thief = get_cluster().start_process();
    const Packet transfer = wait_for_packet([&thief](const Packet& packet) {
      return packet.destination == thief.get_endpoint() && packet.get_type() == MessageType::channel_data;
    });
    Process& victim = get_cluster().get_process(read_header(transfer).sender);
    block_packets(match_appends(get_task_shard(victim)), 900ms);
    wait_until([&] { return thief.get_workers().get_load().busy_worker_count > 0; });
    retire_shard(thief);
    get_cluster().run_for(800ms);
    get_faults().crash_processes({&victim}, CloseMode::reset);
    EXPECT_EQ(finish_run(), RunStatus::finished);
  }
}

// The root shard sends the receipt after the waves have found the shard unreferenced.
TEST_P(Retirement, R16DeletionAcknowledgesTheReceiptForSolutionLines) {
  get_settings().workload.solution_period = 100;
  get_settings().solution_files = std::make_shared<ModelSolutionFiles>();
  start_single_victim();
  Process& leaver = get_cluster().start_process();
  get_cluster().run_for(500ms);
  const Network::BlockId block = hold_packets(match_payloads(get_task_shard(leaver)));
  const ShardId shard = retire_shard(leaver);
  get_cluster().run_for(700ms);
  EXPECT_FALSE(get_view().is_shard_deleted(shard));
  hold_packets([shard](const Packet& packet) {
    const std::optional<ChannelReply> reply = read_message<ChannelReply>(packet);
    return reply && reply->target == shard;
  });
  release_packets(block);
  wait_for_branch("outbox_closed");
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(Retirement, R16LateCopyOfAPayloadFromADeletedShardIsRefused) {
  Network::BlockId block{};
  const ShardId shard = retire_shard_during_transfer(block);
  get_cluster().run_for(100ms);
  release_packets(block);
  const Packet drained = wait_for_packet(match_payloads(shard));
  wait_for_deletion(shard);
  get_cluster().run_for(10ms);
  ASSERT_GT(count_branch("channel_closed"), 0);
  get_cluster().get_process(read_header(drained).recipient).on_packet(drained);
  EXPECT_EQ(count_branch("payload_of_deleted_shard_refused"), 1);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(Retirement, R17SnapshotBlocksTheDeletionOfItsShardsAndTheNextOneHoldsTheirTotals) {
  get_settings().job.snapshot_interval = 3s;
  start_run(8);
  wait_until([&] { return get_view().recovery.has_running_snapshot(); });
  const Network::BlockId block = hold_packets(match_type(MessageType::snapshot_wave_reply));
  const ShardId shard = retire_shard(*get_non_voters().back());
  Process& joiner = get_cluster().start_process();
  wait_until([&] { return joiner.get_history().all_workers_busy_time != never; });
  get_cluster().run_for(100ms);
  wait_for_deletion(retire_shard(joiner));
  ASSERT_TRUE(get_view().recovery.has_running_snapshot());
  EXPECT_FALSE(get_view().is_shard_deleted(shard));
  release_packets(block);
  wait_for_deletion(shard);
  EXPECT_EQ(get_directory().read_latest_snapshot().state.deleted_totals.statistics.task_count, 0);
  get_faults().suspend_run(get_coordinator());
  ASSERT_EQ(finish_run(), RunStatus::suspended);

  start_nodes(3);
  EXPECT_TRUE(get_view().is_shard_deleted(shard));
  wait_until([&] { return get_view().count_task_shards() == 3; });
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(Retirement, R9PhaseStartsWithoutATransferWhileTheRootShardHasNoOwner) {
  get_settings().workload.phase_task_counts = {20'000, 1, 1, 20'000};
  start_nodes(4, {.worker_count = 0});
  const std::uint64_t drain_count = count_branch("chunks_drained");
  wait_until([&] { return get_view().phase.index == 3; });
  EXPECT_EQ(count_branch("chunks_drained"), drain_count);

  // A run that resumes the phase must not start it again, although its starting shard is gone.
  const ShardId shard = retire_shard(get_cluster().get_process(get_view().slots.front()));
  ASSERT_EQ(shard, get_view().starting_shard);
  wait_for_deletion(shard);
  get_faults().suspend_run(get_coordinator());
  ASSERT_EQ(finish_run(), RunStatus::suspended);
  start_nodes(3);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(Retirement, ResultMoveStartsAgainAfterItsPrimaryCrashes) {
  get_settings().workload = {.phase_task_counts = {60}, .task_duration = 1s, .padding_size = 5'000'000};
  start_nodes(6);
  Process& leaver = *get_non_voters().back();
  wait_until(
      [&] { return get_shards().get_committed_state(get_task_shard(leaver)).completed_tasks.count > 0; });
  const ShardId shard = retire_shard(leaver);
  wait_until([&] { return get_config(shard).get_primary() != leaver.get_id(); });  // R31 delays that.
  Process& primary = get_cluster().get_process(get_config(shard).get_primary());
  const ShardId target = get_task_shard(primary);
  wait_until([&] { return get_shards().get_committed_state(target).started_results.contains(shard); });
  ASSERT_EQ(count_branch("result_moved"), 0);
  get_faults().crash_processes({&primary}, CloseMode::reset);
  wait_for_deletion(shard);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(Retirement, R15ResultMoveIsAbandonedWhenItsTargetLosesItsOwner) {
  get_settings().workload = {.task_duration = 100ms, .padding_size = 5'000'000};
  Process& target = start_single_victim();
  Process& leaver = get_cluster().start_process();
  wait_until([&] { return leaver.get_workers().get_load().busy_worker_count > 0; });
  get_cluster().run_for(1s);
  const ShardId shard = retire_shard(leaver);
  wait_for_branch("result_fragment_sent");
  const Network::BlockId block = hold_packets(match_payloads(shard));
  get_cluster().start_process();
  get_faults().reclaim_processes({&target});
  wait_for_branch("result_move_abandoned");
  release_packets(block);
  wait_for_deletion(shard);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(Retirement, R18PhaseDoesNotEndWhileAResultMoves) {
  get_settings().workload = {.phase_task_counts = {40}, .task_duration = 500ms, .padding_size = 400'000};
  start_nodes(6);
  const Network::BlockId wave_block = hold_packets(match_type(MessageType::wave_reply));
  wait_until([&] { return get_cluster().get_work_context().executed_task_count == 40; });
  get_cluster().run_for(100ms);
  Process& leaver = *get_non_voters().back();
  const Network::BlockId copy_block = hold_packets(match_type(MessageType::copy_reply));
  const ShardId shard = retire_shard(leaver);
  // R31: the leaver remains the primary for the write time of its shard, and moves no result.
  wait_until([&] { return get_config(shard).get_primary() != leaver.get_id(); }, 500ms);
  release_packets(wave_block);
  get_cluster().run_for(500ms);
  ASSERT_EQ(count_branch("result_moved"), 0);
  EXPECT_FALSE(get_view().is_phase_complete);
  release_packets(copy_block);
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_EQ(count_branch("result_moved"), 1);
}

TEST_P(Retirement, R18NoResultMovesDuringACollection) {
  get_settings().workload = {.phase_task_counts = {60, 60}, .task_duration = 1s, .padding_size = 400'000};
  start_nodes(8);
  const Network::BlockId block = hold_packets(match_type(MessageType::result_reply));
  wait_for_branch("result_collection_started");
  const ShardId shard = retire_shard(*get_non_voters().back());
  get_cluster().run_for(900ms);
  EXPECT_FALSE(get_view().is_shard_deleted(shard));
  release_packets(block);
  wait_for_deletion(shard);
  EXPECT_EQ(get_view().phase.index, 1);
  EXPECT_EQ(count_branch("result_moved"), 0);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Retirement, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
