#include "model/workload.hpp"

#include <gtest/gtest.h>

namespace lifeline::detail::simulator {
namespace {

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
