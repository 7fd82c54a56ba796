#include "runtime/memory_history.hpp"

#include <gtest/gtest.h>

namespace lifeline::detail {
namespace {

class MemoryAttribution : public testing::Test {
 protected:
  /// Changes the process by these amounts in 100 steps, and returns whether replicas count as the cause.
  bool grow_process(std::int64_t task_mb, std::int64_t replica_mb) {
    for (int step = 0; step < 100; ++step) {
      sample_.resident_bytes += (task_mb + replica_mb) * 10'000;
      sample_.replica_bytes += replica_mb * 10'000;
      history_.add_sample(sample_);
    }
    return history_.is_growth_caused_by_replicas();
  }

  MemoryHistory::Sample sample_{.resident_bytes = 20'000'000};
  MemoryHistory history_;
};

TEST_F(MemoryAttribution, TaskIsTheCauseBesideLargeReplicasOrASlowerCopy) {
  EXPECT_TRUE(grow_process(0, 700));
  EXPECT_FALSE(grow_process(280, 0));
  EXPECT_FALSE(grow_process(900, 100));
}

TEST_F(MemoryAttribution, ReplicasAreTheCauseBesideLargeTasksAndWithOverhead) {
  EXPECT_FALSE(grow_process(700, 0));
  EXPECT_TRUE(grow_process(240, 80));
}

TEST_F(MemoryAttribution, MemoryThatWasReleasedDoesNotCount) {
  EXPECT_TRUE(grow_process(0, 900));
  grow_process(0, -800);
  EXPECT_FALSE(grow_process(400, 0));
}

}  // namespace
}  // namespace lifeline::detail
