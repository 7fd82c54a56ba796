// R98: a live replica is evicted, and the other two replicas of its shard crash. That exceeds the fault
// budget, so each scenario asserts its outcome itself.
#include <fmt/format.h>

#include "../unit/known_issue.hpp"
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

enum class Outage : std::uint8_t { pause, isolation, broken_link };

class EvictedReplica : public Scenario {
 protected:
  /// Starts a new job, and selects an object shard that has no replica on the coordinator.
  void start_job(std::uint32_t node_count) {
    get_directory() = JobDirectory();
    get_settings().workload.uses_objects = true;
    get_settings().workload.task_duration = 100ms;
    get_settings().job.object_shard_count = 8;
    start_run(node_count, 8s);
    get_objects().start_traffic(50ms);
    get_cluster().run_for(500ms);
    const auto shard = std::ranges::find_if(get_view().shards, [&](const ShardConfig& config) {
      return config.kind == ShardKind::objects && !config.has_replica(get_view().voters.front());
    });
    if (shard == get_view().shards.end()) {
      throw std::runtime_error("the coordinator has a replica of every object shard");
    }
    shard_ = shard->id;
  }

  const ShardConfig& get_selected_config() { return get_config(shard_); }

  /// Starts an outage of the replica at `replica_index`, and returns the other two.
  ProcessList start_outage(Outage outage, std::size_t replica_index, Duration duration) {
    ProcessList replicas = get_processes(get_selected_config().replicas);
    Process& live_replica = *replicas.at(replica_index);
    std::erase(replicas, &live_replica);
    live_id_ = live_replica.get_id();
    if (outage == Outage::pause) {
      get_faults().pause_processes({&live_replica}, duration);
    } else {
      // R50: after an outage of its own, this replica is the endpoint that is evicted for the link.
      get_faults().isolate_processes({&live_replica}, outage == Outage::isolation ? duration : 1500ms);
      get_faults().break_link(live_replica, *replicas.front(), duration);
    }
    return replicas;
  }

  void wait_for_eviction() {
    wait_until([&] { return get_view().find_member(live_id_) == nullptr; });
  }

  void expect_survival(const ProcessList& victims, CloseMode mode) {
    get_faults().crash_processes(victims, mode);
    EXPECT_EQ(finish_run(), RunStatus::finished);
  }

  /// Runs a job for each outage, role of the live replica and close mode. `wait_for_crash` runs between the
  /// start of the outage and the crashes.
  void sweep_faults(std::uint32_t node_count, const std::function<void()>& wait_for_crash) {
    for (const Outage outage : {Outage::pause, Outage::isolation, Outage::broken_link}) {
      for (const std::size_t replica_index : {0U, 1U}) {
        for (const CloseMode mode : {CloseMode::silent, CloseMode::reset}) {
          SCOPED_TRACE(fmt::format("node_count {}, outage {}, replica_index {}, close mode {}", node_count,
                                   to_number(outage), replica_index, to_number(mode)));
          start_job(node_count);
          const ProcessList victims = start_outage(outage, replica_index, 5s);
          wait_for_crash();
          expect_survival(victims, mode);
        }
      }
    }
  }

  void block_copies(Duration duration) {
    block_packets([](const Packet& packet) { return packet.get_type() == MessageType::copy_piece; },
                  duration);
  }

 private:
  ShardId shard_ = ShardId::none;
  NodeId live_id_ = NodeId::none;
};

TEST_P(EvictedReplica, SurvivesTwoCrashesAtAnyTimeOfTheOutage) {
  for (Duration delay = static_cast<int>(GetParam()) * 300ms; delay <= 5s; delay += 900ms) {
    SCOPED_TRACE(fmt::format("delay {} s", to_seconds(delay)));
    sweep_faults(6, [&] { get_cluster().run_for(delay); });
  }
}

TEST_P(EvictedReplica, SurvivesTwoCrashesBetweenTheEvictionAndTheReplacement) {
  for (const std::uint32_t node_count : {6U, 9U}) {
    for (const Duration delay :
         {0us, static_cast<int>(GetParam()) * 150us, static_cast<int>(GetParam()) * 1000us}) {
      SCOPED_TRACE(fmt::format("delay {} s", to_seconds(delay)));
      sweep_faults(node_count, [&] {
        wait_for_eviction();
        get_cluster().run_for(delay);
      });
    }
  }
}

TEST_P(EvictedReplica, KeepsItsCopyAfterItHasJoinedAgain) {
  start_job(9);
  const ProcessList victims = start_outage(Outage::pause, 0, 2800ms);
  block_copies(4s);
  wait_for_eviction();
  wait_until([&] { return get_view().members.size() == 9; });
  get_cluster().run_for(100ms);
  expect_survival(victims, CloseMode::reset);
}

TEST_P(EvictedReplica, SlowCopyStallsTheShardForOneLease) {
  start_job(9);
  start_outage(Outage::pause, 1, 10s);
  block_copies(8s);
  wait_for_eviction();
  get_cluster().run_for(get_settings().job.lease * 3 / 4);
  EXPECT_EQ(get_selected_config().evicted_replicas.size(), 1U);
  get_cluster().run_for(get_settings().job.lease / 2);
  EXPECT_TRUE(get_selected_config().evicted_replicas.empty());
  EXPECT_EQ(get_selected_config().replicas.size(), 2U);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(EvictedReplica, SurvivesTwoCrashesLateInASlowCopy) {
  start_job(9);
  const ProcessList victims = start_outage(Outage::pause, 1, 10s);
  block_copies(8s);
  wait_for_eviction();
  get_cluster().run_for(get_settings().job.lease * 5 / 4);
  get_faults().crash_processes(victims, CloseMode::reset);
  expect_known_issue(finish_run() == RunStatus::lost, "the two replicas have resumed their commits");
}

INSTANTIATE_TEST_SUITE_P(Seeds, EvictedReplica, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
