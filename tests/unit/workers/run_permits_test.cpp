#include "workers/run_permits.hpp"

#include <gtest/gtest.h>

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

constexpr RunPermits::Time start_time{1h};

/// Returns one permit, which thread 0 holds, after a task of `task_duration`.
RunPermits make_permits(RunPermits::Duration task_duration) {
  RunPermits permits(1, start_time);
  permits.record_tasks({.task_count = 1, .busy_worker_ns = count_nanoseconds(task_duration)});
  permits.acquire_permit();
  return permits;
}

void block_thread(RunPermits& permits, std::uint32_t thread_index) {
  permits.begin_blocking(thread_index, start_time, {});
  permits.release_due_permits(start_time);
}

TEST(RunPermits, ResumedThreadWaitsUntilAPermitIsReleased) {
  RunPermits permits = make_permits(1ms);
  block_thread(permits, 0);
  ASSERT_EQ(permits.get_free_count(), 1);
  permits.acquire_permit();
  EXPECT_EQ(permits.end_blocking(0), start_time);
  EXPECT_EQ(permits.grant_free_permit(), std::nullopt);
  EXPECT_EQ(permits.get_surplus_count(), 1);
  permits.release_permit();
  EXPECT_EQ(permits.grant_free_permit(), 0);
  EXPECT_EQ(permits.get_surplus_count(), 0);
  EXPECT_EQ(permits.get_free_count(), 0);
}

TEST(RunPermits, ExtraPermitIsASurplusUntilOneIsReleased) {
  RunPermits permits = make_permits(1ms);
  block_thread(permits, 0);
  permits.acquire_permit();
  permits.end_blocking(0);
  permits.grant_extra_permit(0);
  EXPECT_EQ(permits.get_surplus_count(), 1);
  permits.release_permit();
  EXPECT_EQ(permits.get_surplus_count(), 0);
  EXPECT_EQ(permits.get_free_count(), 0);
}

TEST(RunPermits, ShortWaitOfALongTaskKeepsThePermit) {
  RunPermits permits = make_permits(10s);
  block_thread(permits, 0);
  permits.release_due_permits(start_time + 9s);
  EXPECT_EQ(permits.get_free_count(), 0);
  EXPECT_EQ(permits.end_blocking(0), std::nullopt);
  block_thread(permits, 0);
  permits.release_due_permits(start_time + 11s);
  EXPECT_EQ(permits.get_free_count(), 1);
}

TEST(RunPermits, InterruptedWorkIsBounded) {
  RunPermits permits = make_permits(100ms);
  for (std::uint32_t thread_index = 0; thread_index < 2; ++thread_index) {
    block_thread(permits, thread_index);
    ASSERT_EQ(permits.get_free_count(), 1);
    permits.acquire_permit();
  }
  block_thread(permits, 2);
  EXPECT_EQ(permits.get_free_count(), 0);
  EXPECT_TRUE(permits.has_pending_release());
}

TEST(RunPermits, ReleaseWaitsForTheMinimumTime) {
  RunPermits permits = make_permits(1us);
  permits.begin_blocking(0, start_time, start_time + 1s);
  permits.release_due_permits(start_time + 999ms);
  EXPECT_EQ(permits.get_free_count(), 0);
  permits.release_due_permits(start_time + 1s);
  EXPECT_EQ(permits.get_free_count(), 1);
}

TEST(RunPermits, WaitForAnObjectCountsOnlyWhileThePermitIsFree) {
  RunPermits permits = make_permits(1ms);
  block_thread(permits, 0);
  permits.account_time(start_time + 3ns, &WorkStatistics::waiting_worker_ns);
  permits.acquire_permit();
  permits.account_time(start_time + 10ns, &WorkStatistics::waiting_worker_ns);
  const WorkStatistics statistics = permits.take_statistics();
  EXPECT_EQ(statistics.granted_worker_ns, 10);
  EXPECT_EQ(statistics.object_wait_worker_ns, 3);
  EXPECT_EQ(statistics.waiting_worker_ns + statistics.joining_worker_ns, 0);
}

}  // namespace
}  // namespace lifeline::detail
