// Waves while views follow one another without an end (R60), and a join request that outlives its process
// (R61).
#include "node/timeline_sampler.hpp"
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

class SampleRecorder final : public TimelineObserver {
 public:
  [[nodiscard]] std::uint64_t get_unix_time_ns() const override { return samples_.size(); }
  void on_sample(const TimelineSample& sample, bool /*is_own*/) override { samples_.push_back(sample); }
  [[nodiscard]] const std::vector<TimelineSample>& get_samples() const { return samples_; }

 private:
  std::vector<TimelineSample> samples_;
};

/// A base class, so that the recorder outlives the nodes.
struct RecordedTimeline {
  SampleRecorder recorder;
};

class ConstantChurn : protected RecordedTimeline, public Scenario {
 protected:
  static constexpr std::uint32_t node_count = 12;
  static constexpr std::size_t joiner_count = 6;

  /// The round trip of 20 ms stands for the deeper tree and the queues of a large cluster.
  void start_distant_run(Duration work_time) {
    get_settings().network.minimum_delay = 10ms;
    start_run(node_count, work_time, {.timeline_observer = &recorder});
  }

  /// Replaces a joiner ten times a second, until `is_complete` returns true. Returns false after `timeout`.
  bool replace_joiners_until(const std::function<bool()>& is_complete, Duration timeout) {
    for (const Time deadline = get_cluster().get_time() + timeout; get_cluster().get_time() < deadline;) {
      if (joiners_.size() >= joiner_count) {
        get_faults().announce_leaves({joiners_.front()});
        joiners_.pop_front();
      }
      joiners_.push_back(&get_cluster().start_process());
      if (get_cluster().run_until(is_complete, 100ms)) {
        return true;
      }
    }
    return false;
  }

  void replace_joiners_for(Duration duration) {
    replace_joiners_until([] { return false; }, duration);
  }

  /// Delays each message of `type` that a member sends within `duration` until the end of that time.
  void delay_messages(MessageType type, Duration duration) {
    Network& network = get_cluster().get_network();
    const Network::BlockId block =
        network.add_block({.matches = [type](const Packet& packet) { return packet.get_type() == type; },
                           .retains_packets = true});
    get_cluster().get_events().schedule_after(duration, [&network, block] { network.remove_block(block); });
  }

 private:
  std::deque<Process*> joiners_;
};

TEST_P(ConstantChurn, R60JobEndsWithin5sOfItsLastTask) {
  start_distant_run(3s);
  ASSERT_TRUE(replace_joiners_until([this] { return get_view().has_ended(); }, 20s));
  EXPECT_LT(get_cluster().get_time() - get_cluster().get_work_context().last_task_time, 5s);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ConstantChurn, ShardsOfLeaversAreDeleted) {
  start_distant_run(40s);
  replace_joiners_for(1s);
  const ShardId next_shard_id = get_view().next_shard_id;
  const auto is_overdue = [&](const ShardConfig& shard) {
    return shard.id < next_shard_id && to_number(shard.id) >= node_count;
  };
  EXPECT_TRUE(replace_joiners_until([&] { return std::ranges::none_of(get_view().shards, is_overdue); }, 6s));
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ConstantChurn, SnapshotIsSavedWithoutAPauseOfTheViews) {
  start_distant_run(40s);
  replace_joiners_for(100ms);
  const SnapshotId snapshot = get_view().recovery.started_snapshot + 1;
  get_coordinator().apply_input([](Node& node) { node.request_snapshot(); });
  EXPECT_TRUE(replace_joiners_until([&] { return get_view().recovery.saved_snapshot == snapshot; }, 1500ms));
  EXPECT_EQ(count_branch("views_deferred_for_waves"), 0);
  get_faults().crash_processes(get_cluster().get_live_processes(), CloseMode::silent);
  EXPECT_EQ(finish_run(), RunStatus::abandoned);
  start_nodes(4);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ConstantChurn, SnapshotWaveThatMissesTheSubtreeOfALeaverIsRepeated) {
  start_run(node_count);
  const SnapshotId snapshot = get_view().recovery.started_snapshot + 1;
  delay_messages(MessageType::snapshot_wave_reply, 1500ms);
  get_coordinator().apply_input([](Node& node) { node.request_snapshot(); });
  get_cluster().run_for(200ms);
  get_faults().announce_leaves(get_processes({get_view().slots.at(1)}));
  wait_until([&] { return get_view().recovery.settled_snapshot == snapshot; });
  EXPECT_EQ(get_view().recovery.saved_snapshot, snapshot);
  EXPECT_GT(count_branch("snapshot_wave_repeated"), 0);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ConstantChurn, TimelineGetsCompleteSamples) {
  start_distant_run(40s);
  const std::size_t previous_count = recorder.get_samples().size();
  replace_joiners_for(10s);
  EXPECT_GE(recorder.get_samples().size() - previous_count, 8);
  EXPECT_TRUE(std::ranges::is_sorted(recorder.get_samples(), {}, [](const TimelineSample& sample) {
    return sample.totals.work.task_count;
  }));
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ConstantChurn, R61DelayedJoinRequestAdmitsNoProcessThatHasLeft) {
  start_run(4);
  Process& joiner = get_cluster().start_process();
  const Packet request =
      wait_for_packet([](const Packet& packet) { return packet.get_type() == MessageType::join_request; });
  get_cluster().run_for(1s);
  get_faults().announce_leaves({&joiner});
  wait_until([&] { return !joiner.is_alive(); });
  get_cluster().run_for(11s);
  const NodeId last_node_id = get_view().last_node_id;
  inject_message(*get_cluster().get_live_processes().back(), get_coordinator(),
                 Report{.joins = {read_message<JoinRequest>(request).value().process}});
  get_cluster().run_for(1s);
  EXPECT_EQ(get_view().last_node_id, last_node_id);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ConstantChurn, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
