#include "workers/scheduler.hpp"

#include <gmock/gmock.h>

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;
using testing::SizeIs;

constexpr Scheduler::Time start_time{1h};

/// Three workers, of which thread 0 holds the only chunk.
class SchedulerTest : public testing::Test {
 protected:
  SchedulerTest() {
    scheduler.reset(1);
    scheduler.get_chunk_pool().add_chunks({Chunk()});
    first_grants = dispatch_chunks();
  }

  Grants dispatch_chunks(WorkerClock::duration time = {}) { return scheduler.dispatch(start_time + time); }

  bool release_chunks(std::size_t count, NextStep next_step = NextStep::continue_chunk) {
    Publication publication{.released_chunks = std::vector<Chunk>(count)};
    if (!is_idle_step(next_step)) {
      publication.held_chunk = Chunk();
    }
    return scheduler.publish(0, std::move(publication), next_step);
  }

  Scheduler scheduler{3, start_time};
  WorkerRequests* requests = &scheduler.get_requests();
  Grants first_grants;
};

TEST_F(SchedulerTest, ReleasedChunksGoToIdleThreadsAtOnce) {
  ASSERT_THAT(first_grants, SizeIs(1));
  EXPECT_TRUE(first_grants[0].assignment.value_or(Assignment()).is_first_task);
  release_chunks(3);
  const Grants grants = dispatch_chunks();
  ASSERT_THAT(grants, SizeIs(2));
  EXPECT_TRUE(grants[1].assignment.value_or(Assignment()).makes_all_workers_busy);
  EXPECT_EQ(scheduler.get_load().available_chunk_count, 1);
  EXPECT_FALSE(requests->has_demand());
}

TEST_F(SchedulerTest, DemandOfIdleWorkersAndThievesIsClaimedOnce) {
  scheduler.request_chunks(4);
  dispatch_chunks();
  EXPECT_EQ(requests->claim_shares(), 6);
  EXPECT_EQ(requests->claim_shares(), 0);
  requests->release_shares(6);
  EXPECT_EQ(requests->claim_shares(), 6);
}

TEST_F(SchedulerTest, OnlyLongTasksKeepAReserveOfChunks) {
  release_chunks(2);
  for (const std::uint64_t task_ns : {1'000, 100'000}) {
    scheduler.publish(0, {.held_chunk = Chunk(), .statistics = {.task_count = 1, .busy_worker_ns = task_ns}},
                      NextStep::continue_chunk);
    dispatch_chunks();
    EXPECT_EQ(requests->has_demand(), task_ns > 1'000);
  }
  release_chunks(2);
  dispatch_chunks();
  EXPECT_FALSE(requests->has_demand());
}

TEST_F(SchedulerTest, NodeNeedsWorkOnceAThreadStarves) {
  EXPECT_FALSE(scheduler.get_load().needs_work);
  scheduler.get_threads().mark_starving(1);
  EXPECT_TRUE(scheduler.get_load().needs_work);
}

TEST_F(SchedulerTest, IsolatedTaskGetsNoPublicationRequest) {
  scheduler.request_publication();
  EXPECT_FALSE(scheduler.get_load().has_published);
  release_chunks(0, NextStep::run_isolated_task);
  scheduler.request_publication();
  EXPECT_TRUE(scheduler.get_load().has_published);
}

TEST_F(SchedulerTest, StopIsAnsweredOnlyByAReleaseOfTheBag) {
  scheduler.stop();
  release_chunks(1);
  EXPECT_THAT(dispatch_chunks(), IsEmpty());
  EXPECT_FALSE(scheduler.get_load().has_published);
  release_chunks(1, NextStep::wait_for_chunk);
  EXPECT_TRUE(scheduler.get_load().has_published);
}

TEST_F(SchedulerTest, PublicationFromBeforeAResetIsDiscarded) {
  EXPECT_EQ(scheduler.get_oldest_task_age(start_time + 2s), 2s);
  scheduler.reset(2);
  EXPECT_EQ(scheduler.get_oldest_task_age(start_time + 2s), std::nullopt);
  EXPECT_FALSE(release_chunks(1, NextStep::wait_for_chunk));
  EXPECT_TRUE(scheduler.get_load().is_idle());
  EXPECT_FALSE(requests->is_stale(0));
}

/// With one worker, a program may call code that is not reentrant.
TEST(Scheduler, RolledBackTaskKeepsTheOnlyWorkerUntilItReturns) {
  Scheduler scheduler(1, start_time);
  scheduler.reset(1);
  scheduler.get_chunk_pool().add_chunks({Chunk()});
  ASSERT_THAT(scheduler.dispatch(start_time), SizeIs(1));
  scheduler.reset(2);
  scheduler.get_chunk_pool().add_chunks({Chunk()});
  EXPECT_THAT(scheduler.dispatch(start_time), IsEmpty());
  EXPECT_FALSE(scheduler.needs_thread());
  scheduler.publish(0, {}, NextStep::wait_for_chunk);
  EXPECT_THAT(scheduler.dispatch(start_time), SizeIs(1));
}

TEST_F(SchedulerTest, FailedThreadKeepsItsChunkAndHaltsTheOthers) {
  release_chunks(1);
  EXPECT_TRUE(scheduler.fail_assignment(0));
  EXPECT_THAT(dispatch_chunks(), IsEmpty());
  EXPECT_EQ(scheduler.get_load().busy_worker_count, 1);
}

TEST_F(SchedulerTest, BlockedTaskGetsAPermitBeforeAChunkDoes) {
  release_chunks(4);
  dispatch_chunks();
  scheduler.get_permits().begin_blocking(1, start_time, {});
  EXPECT_THAT(dispatch_chunks(1min), IsEmpty());
  ASSERT_TRUE(scheduler.needs_thread());
  scheduler.get_threads().finish_start(scheduler.reserve_slot().thread_index, true, start_time);
  ASSERT_THAT(dispatch_chunks(1min), SizeIs(1));

  scheduler.get_permits().end_blocking(1);
  EXPECT_THAT(dispatch_chunks(1min), IsEmpty());
  EXPECT_TRUE(requests->claim_surplus());
  EXPECT_FALSE(requests->claim_surplus());
  release_chunks(1, NextStep::park);
  EXPECT_FALSE(scheduler.expects_chunk(0));
  const Grants grants = dispatch_chunks(1min);
  ASSERT_THAT(grants, SizeIs(1));
  EXPECT_EQ(grants[0].thread_index, 1);
  EXPECT_FALSE(grants[0].assignment);
}

}  // namespace
}  // namespace lifeline::detail
