// The named scenarios of rules R52 and R53: leaves whose state exceeds what the links carry within a notice.
#include <gmock/gmock.h>

#include "object_store/messages.hpp"
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

class HandoverOrder : public Scenario {
 protected:
  static constexpr std::uint32_t node_count = 8;
  static constexpr std::uint32_t shard_count = 32;
  static constexpr std::size_t value_size = std::size_t{64} << 10U;
  static constexpr int value_count = 4096;

  /// Each node holds 96 MiB of replicas, which is 25 s of its link's time at the default rate.
  void start_large_run(double bytes_per_second = 4e6) {
    fill_table(node_count, value_count);
    get_faults().limit_links(get_cluster().get_live_processes(), 12s, bytes_per_second);
  }

  void fill_table(std::uint32_t initial_node_count, int key_count) {
    get_settings().workload.uses_objects = true;
    get_settings().job.object_shard_count = shard_count;
    get_directory().get_conditions().maximum_write_time = 100us;  // Each insertion waits for a sync.
    start_run(initial_node_count, 30s * node_count / initial_node_count);
    while (next_key_ < key_count) {
      const CallPointer call = insert_value();
      wait_until([&] { return call->is_done != 0; });
    }
    get_directory().get_conditions() = {};
    get_cluster().run_for(2s);
  }

  CallPointer insert_value() {
    CallPointer call =
        make_call(make_entry_key(make_address("table"), encode(next_key_++)),
                  get_type_id<Register<std::int64_t>>(), Opcode::get_or_insert, Bytes(value_size, 'x'));
    get_objects().get_client().submit_call(call);
    return call;
  }

  /// Reclaims half of the nodes, among them all replicas of the first object shard.
  ProcessList reclaim_half() {
    std::vector<NodeId> nodes =
        std::ranges::find(get_view().shards, ShardKind::objects, &ShardConfig::kind)->replicas;
    for (const Member& member : get_view().members) {
      if (nodes.size() < node_count / 2 && std::ranges::count(nodes, member.id) == 0) {
        nodes.push_back(member.id);
      }
    }
    ProcessList leavers = get_processes(nodes);
    get_faults().reclaim_processes(leavers);
    return leavers;
  }

  /// Offers 6.5 MB/s of writes for 11 s. Returns the keys of all acknowledged writes of the run.
  std::vector<int> write_during_notice() {
    std::vector<CallPointer> calls;
    for (int count = 0; count < 1100; ++count) {
      calls.push_back(insert_value());
      get_cluster().run_for(10ms);
    }
    std::vector<int> keys;
    for (int key = 0; key < next_key_; ++key) {
      const Call* call =
          key < value_count ? nullptr : calls.at(static_cast<std::size_t>(key - value_count)).get();
      if (call == nullptr || (call->is_done != 0 && call->status == CallStatus::ok)) {
        keys.push_back(key);
      }
    }
    return keys;
  }

  static void expect_leaves(const ProcessList& leavers) {
    for (const Process* leaver : leavers) {
      EXPECT_EQ(leaver->get_history().exit.value_or(NodeExit{}).reason, ExitReason::left);
    }
  }

  void expect_complete_handover(const ProcessList& leavers) {
    expect_leaves(leavers);
    EXPECT_EQ(finish_run(), RunStatus::finished);
  }

 private:
  int next_key_ = 0;
};

TEST_P(HandoverOrder, R52ShardsWithoutAStayingReplicaAreCopiedFirst) {
  start_large_run();
  const ProcessList leavers = reclaim_half();
  get_cluster().run_for(11s);
  ASSERT_FALSE(get_view().has_ended());
  EXPECT_GT(count_branch("left_before_last_copy"), 0);
  expect_complete_handover(leavers);
}

TEST_P(HandoverOrder, R53WritesDoNotStarveTheFirstCopies) {
  start_large_run(6e6);
  const ProcessList leavers = reclaim_half();
  write_during_notice();
  ASSERT_FALSE(get_view().has_ended());
  EXPECT_GT(count_branch("request_throttled"), 0);
  expect_complete_handover(leavers);
}

TEST_P(HandoverOrder, WritesOnLinksOf2MegabytesPerSecondAreRestored) {
  start_large_run(2e6);
  reclaim_half();
  const std::vector<int> keys = write_during_notice();
  ASSERT_EQ(finish_run(), RunStatus::lost);
  start_nodes(3);
  for (const int key : keys) {
    const CallPointer call = make_call(make_entry_key(make_address("table"), encode(key)),
                                       get_type_id<Register<std::int64_t>>(), Opcode::read, {});
    get_objects().get_client().submit_call(call);
    wait_until([&] { return call->is_done != 0; });
    ASSERT_EQ(call->status, CallStatus::ok) << "key " << key;
  }
}

TEST_P(HandoverOrder, WritesOnLinksOf4MegabytesPerSecondLoseNoShard) {
  start_large_run();
  const ProcessList leavers = reclaim_half();
  write_during_notice();
  expect_complete_handover(leavers);
}

// The founder holds 16 MiB in shards of about 512 KiB, which is 4.2 s of its link's time.
TEST_P(HandoverOrder, R52FounderSendsEachSmallShardOnceBeforeAnyTwice) {
  fill_table(1, 256);
  for (std::uint32_t count = 1; count < node_count; ++count) {
    get_cluster().start_process();
  }
  get_faults().limit_links(get_cluster().get_live_processes(), 12s, 4e6);
  const auto count_object_shards = [this](std::size_t replica_count) {
    return std::ranges::count_if(get_view().shards, [&](const ShardConfig& shard) {
      return shard.kind == ShardKind::objects && shard.replicas.size() == replica_count;
    });
  };
  // Copies that all run at once end only after the link has carried the table twice.
  for (int count = 0; count < 80 && count_object_shards(1) > shard_count / 2; ++count) {
    insert_value();
    get_cluster().run_for(100ms);
  }
  EXPECT_LE(count_object_shards(1), shard_count / 2);
  EXPECT_EQ(count_object_shards(3), 0);
  EXPECT_GT(count_branch("request_throttled"), 0);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

// The paused joiner is the first learner of about half of the shards, which exceeds the concurrent copies.
TEST_P(HandoverOrder, R52CopiesToAPausedLearnerDelayNoOtherCopy) {
  get_settings().job.lease = 8s;
  fill_table(1, 256);
  const ProcessList joiners{&get_cluster().start_process(), &get_cluster().start_process()};
  wait_until([&] { return get_view().members.size() == 3; });
  get_faults().pause_processes({joiners.front()}, 7s);
  wait_until(
      [&] {
        return std::ranges::all_of(get_view().shards, [&](const ShardConfig& shard) {
          return shard.kind != ShardKind::objects || shard.has_replica(joiners.back()->get_id());
        });
      },
      4s);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(HandoverOrder, LearnersOfTheFirstJoinersMoveToLaterOnes) {
  fill_table(1, 64);
  block_packets([](const Packet& packet) { return packet.get_type() == MessageType::copy_piece; }, 1s, true);
  for (const std::size_t member_count : {3, 40}) {
    while (get_cluster().get_live_processes().size() < member_count) {
      get_cluster().start_process();
    }
    wait_until([&] { return get_view().members.size() == member_count; });
  }
  for (const Member& member : get_view().members) {
    EXPECT_LE(std::ranges::count_if(
                  get_view().shards,
                  [&](const ShardConfig& shard) { return shard.find_learner(member.id) != nullptr; }),
              shard_count / 2);
  }
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

// One seed, because a run holds about 1 GB.
INSTANTIATE_TEST_SUITE_P(Seeds, HandoverOrder, testing::Values(1));

}  // namespace
}  // namespace lifeline::detail::simulator
