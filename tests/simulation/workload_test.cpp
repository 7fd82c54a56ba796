#include "model/workload.hpp"

#include <gtest/gtest.h>

#include "lifeline/detail/codec.hpp"
#include "model/model_workers.hpp"

namespace lifeline::detail::simulator {
namespace {

TEST(ModelWorkers, UncollectedResultDeltasAreCombined) {
  const Workload workload{.phase_task_counts = {10'000}, .task_duration = 1ms};
  EventQueue events;
  Random random(1);
  WorkContext context{.workload = &workload, .events = &events, .random = &random};
  ModelApplication application;
  application.load_problem(encode(workload));
  ModelWorkers workers(context, application, 1, nullptr);
  workers.reset(1);
  workers.add_chunks({{.bytes = SharedBytes(workload.encode_chunk(workload.get_all_tasks()))}});
  for (int count = 0; count < 200; ++count) {
    workers.request_publication();
    events.run_next_event(events.get_time() + 2ms);
    workers.advance_tasks();
  }
  const Progress progress = workers.collect_progress();
  EXPECT_GE(progress.statistics.task_count, 200);
  EXPECT_LE(progress.result_deltas.size(), 17);
}

TEST(Workload, SumOfRangeEqualsSumOfItsTasks) {
  TaskSum sum;
  for (std::uint64_t task = 10; task < 50; ++task) {
    sum += compute_task_sum({task, task + 1});
  }
  EXPECT_EQ(sum, compute_task_sum({10, 50}));
  EXPECT_NE(sum, compute_task_sum({11, 51}));
}

TEST(Workload, RunningTaskFollowsFromDurations) {
  const Workload workload{.task_duration = 2ms, .long_task_period = 5, .long_task_duration = 1s};
  EXPECT_EQ(workload.get_duration({3, 7}), 1006ms);
  const TaskRange range{3, 23};
  for (std::uint64_t task = range.begin; task < range.end; ++task) {
    EXPECT_EQ(workload.find_running_task(range, workload.get_duration({range.begin, task})), task);
    EXPECT_EQ(workload.find_running_task(range, workload.get_duration({range.begin, task + 1}) - 1ns), task);
  }
  EXPECT_EQ(workload.find_running_task(range, 1h), range.end);
}

}  // namespace
}  // namespace lifeline::detail::simulator
