#include "workers/share_throttle.hpp"

#include <gtest/gtest.h>

#include "workers/worker_pacing.hpp"
#include "workers/worker_requests.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

void record_short_pieces(ShareThrottle& throttle, int count) {
  for (int index = 0; index < count; ++index) {
    throttle.record_piece(2us, 10us);
  }
}

TEST(ShareThrottle, DelayOfAChainExceedsTheHandoverAndIsBounded) {
  ShareThrottle throttle;
  record_short_pieces(throttle, 10'000);
  EXPECT_GE(throttle.get_delay(), 1ms);
  EXPECT_LE(throttle.get_delay(), 50ms);
}

TEST(ShareThrottle, OneLongPieceRepaysManyShortOnes) {
  ShareThrottle throttle;
  record_short_pieces(throttle, 20);
  throttle.record_piece(1ms, 10us);
  EXPECT_EQ(throttle.get_delay(), 0ms);
}

TEST(ShareThrottle, PreemptedHandoverDoesNotDelayTasksOfTypicalLength) {
  ShareThrottle throttle;
  throttle.record_piece(276us, 20ms);
  EXPECT_EQ(throttle.get_delay(), 0ms);
}

TEST(ShareThrottle, DelayStartsWithEachPiece) {
  constexpr WorkerClock::time_point start_time{1h};
  ShareThrottle throttle;
  WorkerPacing pacing;
  pacing.begin_piece(start_time);
  EXPECT_EQ(pacing.get_split_time(throttle), start_time);
  pacing.record_handover(50us);
  pacing.end_piece(start_time + 2us, throttle);
  pacing.begin_piece(start_time + 1s);
  EXPECT_GT(pacing.get_split_time(throttle), start_time + 1s + 50us);
}

TEST(WorkerRequests, HandoversWaitForTheMergesBeyondOneSecondButAtMostFourSeconds) {
  WorkerRequests requests(1, 1);
  const WorkerClock::time_point now(1h);
  requests.record_slow_merge(now, 600ms);
  EXPECT_LT(requests.get_handover_time(), now);
  requests.record_slow_merge(now, 600ms);
  EXPECT_EQ(requests.get_handover_time(), now + 200ms);
  requests.record_slow_merge(now, 60s);
  EXPECT_EQ(requests.get_handover_time(), now + 4s);
}

}  // namespace
}  // namespace lifeline::detail
