// The named scenarios of rules R6 to R9.
#include "balancer/messages.hpp"
#include "membership/messages.hpp"
#include "replication/messages.hpp"
#include "scenario.hpp"
#include "topology/topology.hpp"

namespace lifeline::detail::simulator {
namespace {

using TaskRules = Scenario;

bool requests_promotion(const Packet& packet) {
  const std::optional<Report> report = read_message<Report>(packet);
  return report && !report->promotions.empty();
}

LogIndex get_commit_index(const Process& primary, ShardId shard) {
  return primary.get_node().get_replicas().at(shard)->get_commit_index();
}

TEST_P(TaskRules, R6LearnerHoldsEntriesCommittedBeforeItsPromotion) {
  start_run(12);
  Process& primary = *get_non_voters().front();
  const ShardId shard = get_task_shard(primary);
  const ProcessList replicas = get_processes(get_config(shard).replicas);
  block_packets(requests_promotion, 2s);
  get_faults().crash_processes({replicas.at(2)}, CloseMode::reset);
  wait_for_branch("learner_counted");
  get_cluster().run_for(50ms);
  const LogIndex copied_index = get_commit_index(primary, shard);
  const NodeId learner = get_config(shard).learners.at(0).node;

  wait_until([&] { return get_tolerated_crash_count(get_view()) == 2; });
  ASSERT_TRUE(get_config(shard).has_replica(learner));
  EXPECT_GT(get_commit_index(primary, shard), copied_index);
  get_faults().crash_processes({replicas.at(0), replicas.at(1)}, CloseMode::reset);
  wait_until([&] { return get_config(shard).get_primary() == learner; });
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(TaskRules, R6DelayedPromotionIsIgnoredAfterPrimaryMoved) {
  start_run(12);
  Process& primary = *get_non_voters().front();
  const ShardId shard = get_task_shard(primary);
  get_faults().crash_processes({get_processes(get_config(shard).replicas).at(2)}, CloseMode::reset);
  const Packet request = wait_for_packet([&primary](const Packet& packet) {
    return packet.source == primary.get_endpoint() && requests_promotion(packet);
  });
  const Term term = get_config(shard).term;
  get_faults().reclaim_processes({&primary});
  wait_until([&] { return get_config(shard).term != term; });

  const std::uint64_t ignored_count = count_branch("outdated_promotion_ignored");
  get_coordinator().on_packet(request);
  EXPECT_GT(count_branch("outdated_promotion_ignored"), ignored_count);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

// A backup answers a new primary's request for its log, and is then demoted and deletes its replica.
TEST_P(TaskRules, R6DelayedSyncReplyOfALearnerDoesNotReplaceItsCopy) {
  start_run(12);
  Process& crashed = *get_non_voters().front();
  const ShardId shard = get_task_shard(crashed);
  const ProcessList replicas = get_processes(get_config(shard).replicas);
  block_packets(
      [replicas](const Packet& packet) {
        return packet.get_type() == MessageType::sync_reply &&
               std::ranges::count(replicas, packet.source, &Process::get_endpoint) > 0;
      },
      100ms, true);
  get_faults().crash_processes({&crashed}, CloseMode::reset);
  get_cluster().run_for(50ms);
  const ShardConfig config = get_config(shard);
  const Process& primary = get_cluster().get_process(config.get_primary());
  Process& learner = get_cluster().get_process(config.learners.at(0).node);
  inject_message(learner, primary,
                 SyncReply{.target = {.shard = shard, .term = config.term},
                           .last_index = primary.get_node().get_replicas().at(shard)->get_last_index()});
  wait_until([&] { return get_config(shard).has_replica(learner.get_id()); }, 1s);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

// A transfer is in transit when its receiver's primary crashes, and only a learner has that primary's last
// entries. The sole surviving replica then passes the commit index and decides a view within one step. The
// shard checker must not take the learner's state for the committed one, whichever index it has.
TEST_P(TaskRules, LearnerHoldsEntriesOfAnEarlierTermThatNoReplicaHas) {
  get_settings().batching_probability = 1;
  get_settings().job.checkpoint_interval = 10ms;
  struct ViewObserver : Observer {
    std::function<void()> check_view;
    void on_view(const View& /*view*/) override { check_view(); }
  } observer;
  for (int repetition = 0; repetition < 30; ++repetition) {
    start_run(1, 1000s);
    Random& random = get_cluster().get_random();
    const Process& backup = get_coordinator();
    Process& primary = get_cluster().start_process();
    wait_until([&] { return primary.get_workers().get_load().busy_worker_count > 0; });
    get_cluster().run_for(200ms);
    const ShardId shard = get_task_shard(primary);
    inject_message(primary, backup, StealRequest{.is_lifeline = true});
    wait_for_packet([](const Packet& packet) { return packet.get_type() == MessageType::channel_data; });
    block_packets(
        [&](const Packet& packet) {
          return packet.source == primary.get_endpoint() && packet.destination == backup.get_endpoint() &&
                 (packet.get_type() == MessageType::append || packet.get_type() == MessageType::append_reply);
        },
        1s);
    get_cluster().run_for(random.draw_duration(10ms, 25ms));
    const Process& learner = get_cluster().start_process();
    get_cluster().run_for(random.draw_duration(3ms, 10ms));
    ASSERT_NE(get_config(shard).find_learner(learner.get_id()), nullptr);
    ASSERT_GT(learner.get_node().get_replicas().at(shard)->get_last_index(),
              backup.get_node().get_replicas().at(shard)->get_last_index());
    const ShardState stale_state =
        read_shard_state(*learner.get_node().get_replicas().at(shard), get_settings().workload,
                         [](ShardId /*id*/) { return true; });
    observer.check_view = [&] { EXPECT_NE(get_shards().get_committed_state(shard), stale_state); };
    get_cluster().add_observer(observer);
    get_faults().crash_processes({&primary}, CloseMode::reset);
    wait_until([&] { return get_config(shard).has_replica(learner.get_id()); });
  }
}

TEST_P(TaskRules, R7RetransmittedTransferToRetiringShardIsAppliedOnce) {
  start_run(5);
  block_packets([](const Packet& packet) { return packet.get_type() == MessageType::channel_reply; }, 1500ms);
  Process& thief = get_cluster().start_process();
  wait_until([&] { return thief.get_workers().get_load().busy_worker_count > 0; });
  const ShardId shard = get_task_shard(thief);
  const NodeId thief_id = thief.get_id();
  get_faults().reclaim_processes({&thief});
  wait_until([&] { return get_config(shard).get_primary() != thief_id; }, 500ms);
  const std::uint64_t duplicate_count = count_branch("duplicate_payload_ignored");
  wait_until([&] { return !thief.is_alive(); }, 500ms);
  get_cluster().run_for(100ms);
  EXPECT_GT(count_branch("duplicate_payload_ignored"), duplicate_count);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(TaskRules, JoinerGetsWorkWhileAReplicaOfARetiringShardIsSilent) {
  start_run(24);
  Process& leaver = *get_non_voters().back();
  const ShardId shard = get_task_shard(leaver);
  get_faults().reclaim_processes({&leaver});
  wait_until([&] { return !leaver.is_alive(); });
  const std::vector<NodeId> replicas = get_config(shard).replicas;
  const NodeId silent_node =
      replicas.front() != get_view().voters.front() ? replicas.front() : replicas.back();
  get_faults().crash_processes(get_processes({silent_node}), CloseMode::silent);
  Process& joiner = get_cluster().start_process();
  wait_until([&] { return joiner.get_workers().get_load().busy_worker_count > 0; }, 2s);
  EXPECT_GT(get_task_shard(joiner), shard);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(TaskRules, R7TransferThatReachesRetiringShardIsRun) {
  start_run(5);
  block_packets([](const Packet& packet) { return packet.get_type() == MessageType::channel_data; }, 500ms);
  Process& thief = get_cluster().start_process();
  wait_for_packet([&thief](const Packet& packet) {
    return packet.destination == thief.get_endpoint() && packet.get_type() == MessageType::channel_data;
  });
  get_faults().reclaim_processes({&thief});
  wait_until([&] { return !thief.is_alive(); }, 400ms);
  wait_for_branch("chunks_drained");
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(TaskRules, R8LeaverHandsOverAllButItsLongTasksAtOnce) {
  get_settings().workload = {.phase_task_counts = {4000}, .task_duration = 1ms, .long_task_period = 100};
  start_nodes(6);
  const ProcessList processes = get_cluster().get_live_processes();
  Process& leaver = *processes.at(1);
  const NodeId id = leaver.get_id();
  const ShardId own_shard = get_task_shard(leaver);
  ASSERT_GT(leaver.get_workers().get_load().busy_worker_count, 0);
  const std::uint64_t checkpoint_count = count_branch("checkpoint_without_running_task");
  get_faults().reclaim_processes({&leaver});
  const auto is_handed_over = [&](const ShardConfig& shard) {
    return shard.id == own_shard ? shard.replicas.size() == 4 : !shard.has_replica(id);
  };
  wait_until(
      [&] { return !get_view().is_voter(id) && std::ranges::all_of(get_view().shards, is_handed_over); },
      200ms);
  EXPECT_GT(count_branch("checkpoint_without_running_task"), checkpoint_count);
  EXPECT_EQ(leaver.get_workers().get_load().available_chunk_count, 0);
  wait_until([&] { return !leaver.is_alive(); }, 5s);
  EXPECT_EQ(leaver.get_history().exit.value().reason, ExitReason::left);
  get_faults().crash_processes({processes.at(2)}, CloseMode::silent);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(TaskRules, R8PartsOfUnfinishedCheckpointHaveNoEffect) {
  get_settings().workload = {.phase_task_counts = {400}, .task_duration = 30ms, .padding_size = 1'200'000};
  start_nodes(3);
  const ProcessList processes = get_cluster().get_live_processes();
  Process& primary = *processes.back();
  wait_for_packet([&primary](const Packet& packet) {
    return packet.source == primary.get_endpoint() && packet.get_type() == MessageType::append &&
           packet.message.size() >= piece_bytes;
  });
  EXPECT_GT(count_branch("checkpoint_part_staged"), 0);
  get_faults().crash_processes({&primary}, CloseMode::silent);
  get_cluster().run_for(3s);
  get_cluster().start_process();
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(TaskRules, CollectionOfLargeResultsOutlivesViews) {
  get_settings().workload = {.phase_task_counts = {60, 4}, .task_duration = 1s, .padding_size = 400'000};
  start_nodes(7);
  const Packet packet =
      wait_for_packet([](const Packet& sent) { return sent.get_type() == MessageType::result_request; });
  block_packets([](const Packet& sent) { return sent.get_type() == MessageType::result_reply; }, 400ms);
  const std::uint64_t collection_count = count_branch("result_collection_started");
  get_cluster().start_process();
  get_faults().crash_processes({&get_cluster().get_process(read_header(packet).recipient)}, CloseMode::reset);
  wait_until([this] { return get_view().phase.index == 1; });
  EXPECT_GT(count_branch("result_collection_reassigned"), 0);
  EXPECT_EQ(count_branch("result_collection_started"), collection_count);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(TaskRules, R9ShardThatMovesDuringWavesRestartsThem) {
  start_run(8, 2s);
  const std::uint64_t task_count = get_settings().workload.phase_task_counts.front();
  wait_for_packet([this, task_count](const Packet& packet) {
    return packet.get_type() == MessageType::wave_reply &&
           get_cluster().get_work_context().executed_task_count == task_count;
  });
  block_packets([](const Packet& packet) { return packet.get_type() == MessageType::wave_reply; }, 300ms,
                true);
  const Epoch epoch = get_view().epoch;
  get_faults().reclaim_processes({get_non_voters().front()});
  get_cluster().run_for(290ms);
  EXPECT_GT(get_view().epoch, epoch);
  wait_for_branch("outdated_wave_ignored");
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(TaskRules, R9PhaseDoesNotEndBeforeItsRootTasksCommit) {
  get_settings().workload.phase_task_counts = {20'000, 10'000};
  start_nodes(7);
  wait_for_packet([](const Packet& packet) {
    const std::optional<Accept> accept = read_message<Accept>(packet);
    return accept && decode<ViewDelta>(accept->delta.get_view()).phase.has_value();
  });
  // The root shard's next primary cannot serve, so every shard is empty in the new phase.
  block_packets([](const Packet& packet) { return packet.get_type() == MessageType::sync_request; }, 1500ms);
  get_faults().crash_processes({&get_cluster().get_process(get_config(root_shard).get_primary())},
                               CloseMode::reset);
  wait_for_branch("accepted_value_adopted");
  get_cluster().run_for(1s);
  EXPECT_EQ(get_view().phase.index, 1);
  EXPECT_FALSE(get_view().has_ended());
  EXPECT_EQ(get_cluster().get_work_context().executed_task_count, 20'000);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TaskRules, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
