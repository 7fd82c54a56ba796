#include "workers/thread_set.hpp"

#include <gmock/gmock.h>

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

constexpr WorkerClock::time_point start_time{1h};

std::uint32_t start_spare_thread(ThreadSet& threads) {
  const std::uint32_t index = threads.reserve_slot().thread_index;
  threads.finish_start(index, true, start_time);
  return index;
}

TEST(ThreadSet, ThreadThatBecameIdleLastRunsFirst) {
  ThreadSet threads(3);
  EXPECT_EQ(threads.take_idle_thread(), 0);
  EXPECT_EQ(threads.take_idle_thread(), 1);
  EXPECT_FALSE(threads.are_all_idle());
  threads.make_idle(1);
  threads.make_idle(0);
  EXPECT_TRUE(threads.are_all_idle());
  EXPECT_EQ(threads.take_idle_thread(), 0);
  EXPECT_TRUE(threads.is_busy(0));
}

TEST(ThreadSet, OnlyAnIdleThreadStarves) {
  ThreadSet threads(1);
  threads.mark_starving(0);
  threads.mark_starving(0);
  EXPECT_EQ(threads.get_starving_count(), 1);
  threads.take_idle_thread();
  threads.mark_starving(0);
  EXPECT_EQ(threads.get_starving_count(), 0);
}

TEST(ThreadSet, FailedStartSuspendsFurtherStarts) {
  ThreadSet threads(1);
  const std::uint32_t startable_count = threads.get_startable_count();
  const SpareSlot slot = threads.reserve_slot();
  EXPECT_EQ(slot.spare_count, 1);
  threads.finish_start(slot.thread_index, false, start_time);
  threads.update_time(start_time + 1ms);
  EXPECT_EQ(threads.get_startable_count(), 0);
  threads.update_time(start_time + 1s);
  EXPECT_EQ(threads.get_startable_count(), startable_count);
}

TEST(ThreadSet, AnyIdleThreadMayEndUntilOnePerWorkerIsLeft) {
  ThreadSet threads(1);
  const std::uint32_t spare_index = start_spare_thread(threads);
  ASSERT_EQ(threads.take_idle_thread(), spare_index);
  EXPECT_FALSE(threads.end_spare_thread(spare_index));
  EXPECT_TRUE(threads.end_spare_thread(0));
  threads.make_idle(spare_index);
  EXPECT_FALSE(threads.end_spare_thread(spare_index));
}

TEST(ThreadSet, ReusedIndexIsNotReportedAsEnded) {
  ThreadSet threads(1);
  for (int count = 0; count < 4; ++count) {
    start_spare_thread(threads);
  }
  for (std::uint32_t index = 1; index <= 4; ++index) {
    EXPECT_FALSE(threads.has_ended_batch());
    ASSERT_TRUE(threads.end_spare_thread(index));
  }
  EXPECT_TRUE(threads.has_ended_batch());
  EXPECT_EQ(start_spare_thread(threads), 1);
  EXPECT_THAT(threads.take_ended_threads(), testing::ElementsAre(2, 3, 4));
}

}  // namespace
}  // namespace lifeline::detail
