#include <gtest/gtest.h>

#include <sstream>

#include "model/task_tree.hpp"
#include "studies/schedule_study.hpp"

namespace lifeline::detail::simulator {
namespace {

StudyResult run_schedule(std::string_view schedule, std::uint32_t node_count, Duration work_time,
                         StudySettings settings = {}) {
  settings.cluster.workload.phase_task_counts = {static_cast<std::uint64_t>(work_time / 10us) * node_count};
  settings.cluster.workload.task_duration = 10us;
  settings.cluster.workload.group_size = 32;
  settings.schedule = parse_schedule(schedule);
  settings.initial_node_count = node_count;
  settings.worker_count = 1;
  settings.rack_size = 8;
  std::ostringstream output;
  return run_study(settings, output);
}

TEST(Study, ChurnCycleKeepsEfficiencyAndFencesNobody) {
  const StudyResult result = run_schedule("3s churn every=3s", 64, 20s);
  EXPECT_EQ(result.status, RunStatus::finished);
  EXPECT_GT(result.efficiency, 0.97);
  EXPECT_LE(result.efficiency, 1);
  EXPECT_EQ(result.fencing_count, 0);
}

TEST(Study, OnlyReportsThroughTheTreeBoundTheConnectionsInBursts) {
  constexpr std::string_view bursts = "3s join 200\n6s leave 200 oldest";
  StudySettings settings;
  EXPECT_LE(run_schedule(bursts, 200, 14s, settings).maximum_connection_count, 64);
  settings.cluster.job.max_direct_reporter_count = 1000;
  EXPECT_GT(run_schedule(bursts, 200, 14s, settings).maximum_connection_count, 64);
}

TEST(Study, MessagesTakeTheirCpuTimeFromTheWorkers) {
  StudySettings settings;
  const double efficiency = run_schedule("", 16, 10s, settings).efficiency;
  settings.cluster.network.message_cpu_time = 1ms;
  EXPECT_LT(run_schedule("", 16, 10s, settings).efficiency, efficiency - 0.01);
}

StudyResult run_deep_tree(std::string_view schedule) {
  static const auto tree = std::make_shared<const TaskTree>(uts::get_named_trees().at("T3"));
  StudySettings settings{
      .cluster = {.workload = {.phase_task_counts = {tree->get_task_count()}},
                  .tree = tree,
                  .network = {.minimum_delay = 667us, .maximum_jitter = 667us, .message_cpu_time = 250us}},
      .schedule = parse_schedule(schedule),
      .initial_node_count = 32,
      .worker_count = 4};
  std::ostringstream output;
  return run_study(settings, output);
}

TEST(Study, TreeIsSearchedExactlyUnderFaults) {
  EXPECT_EQ(run_deep_tree("1s join 8\n2s crash 1\n5s leave 8 oldest\n6s pause 1 for=500ms").status,
            RunStatus::finished);
}

/// Searches a tree with about 15 pending tasks for each of 96 one-core nodes, and returns the efficiency.
double measure_narrow_tree(std::uint32_t worker_count) {
  static const auto tree =
      std::make_shared<const TaskTree>(uts::TreeParameters{.type = uts::TreeType::binomial,
                                                           .branching_factor = 2000,
                                                           .root_seed = 1,
                                                           .parent_probability = 0.1996,
                                                           .binomial_child_count = 5});
  const StudySettings settings{
      .cluster = {.workload = {.phase_task_counts = {tree->get_task_count()},
                               .task_duration = worker_count * 276us},
                  .tree = tree,
                  .network = {.minimum_delay = 1ms, .maximum_jitter = 1ms, .message_cpu_time = 250us}},
      .initial_node_count = 96,
      .worker_count = worker_count,
      .cores_per_worker = 1.0 / worker_count,
      .has_stalls = true};
  std::ostringstream output;
  return run_study(settings, output).efficiency;
}

// If every thief passes on undelivered work, the stalls add up along the commits, and the efficiency is 35%.
TEST(Study, BriefStallsDoNotAddUpOnADeepTree) {
  EXPECT_GT(measure_narrow_tree(4), 0.42);
}

TEST(Study, BlockingTasksFinishExactlyUnderFaults) {
  constexpr std::uint32_t node_count = 16;
  for (const CallSettings& calls :
       {CallSettings{.key_count = 100'000},
        CallSettings{.kind = CallSettings::Kind::accumulators, .key_count = 500}}) {
    const StudySettings settings{
        .cluster = {.job = {.max_direct_reporter_count = 2},
                    .workload = {.phase_task_counts = calls.list_task_counts(20'000),
                                 .task_duration = 5ms,
                                 .has_set_up_phases = true},
                    .calls = calls,
                    .network = {.minimum_delay = 1ms, .maximum_jitter = 1ms, .message_cpu_time = 250us}},
        .schedule = parse_schedule("800ms crash 1\n900ms join 2\n1s leave 2 oldest"),
        .initial_node_count = node_count,
        .worker_count = 4};
    std::ostringstream output;
    EXPECT_EQ(run_study(settings, output).status, RunStatus::finished);
  }
}

TEST(Study, RoundsWithARecordKeepAFifthOfTheTimeOf100SlowNodes) {
  constexpr std::uint32_t node_count = 100;
  constexpr int tasks_per_node = 200;
  const RoundSettings rounds{.round_count = 8};
  const StudySettings settings{
      .cluster = {.workload = {.phase_task_counts =
                                   rounds.list_task_counts(std::uint64_t{node_count} * tasks_per_node),
                               .has_set_up_phases = true},
                  .rounds = rounds,
                  .network = {.minimum_delay = 1ms, .maximum_jitter = 1ms, .message_cpu_time = 250us}},
      .initial_node_count = node_count,
      .worker_count = 1};
  std::ostringstream output;
  const StudyResult result = run_study(settings, output);
  const Duration work_time = tasks_per_node * settings.cluster.workload.task_duration;
  EXPECT_EQ(result.status, RunStatus::finished);
  EXPECT_GT(result.round_duration, work_time);
  EXPECT_LT(result.round_duration, 5 * work_time);
}

TEST(Study, PausedTimeCountsAsGranted) {
  const StudyResult result = run_schedule("1s pause all for=10s", 8, 10s);
  EXPECT_EQ(result.status, RunStatus::finished);
  EXPECT_NEAR(result.efficiency, 0.5, 0.02);
}

TEST(Study, RulesSelectRoles) {
  const StudyResult result =
      run_schedule("1s crash coordinator\n5s leave all voters\n6s pause 1 for=4s", 16, 10s);
  EXPECT_EQ(result.status, RunStatus::finished);
  EXPECT_EQ(result.fencing_count, 1);
}

}  // namespace
}  // namespace lifeline::detail::simulator
