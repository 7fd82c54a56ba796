#include "os/background_thread.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <future>
#include <vector>

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

TEST(BackgroundThread, BlockedOperationBlocksNoCallerAndBoundsTheQueue) {
  std::promise<void> release;
  std::vector<std::size_t> indices;
  const std::future<void> released = release.get_future();
  BackgroundThread thread;
  thread.post_operation([&] { released.wait(); });
  std::size_t accepted_count = 0;
  while (thread.post_operation([&indices, index = accepted_count] { indices.push_back(index); })) {
    ++accepted_count;
  }
  EXPECT_EQ(accepted_count, BackgroundThread::max_pending_count - 1);
  EXPECT_FALSE(thread.wait_until_idle(1ms));
  release.set_value();
  ASSERT_TRUE(thread.wait_until_idle(60s));
  EXPECT_EQ(indices.size(), accepted_count);
  EXPECT_TRUE(std::ranges::is_sorted(indices));
}

}  // namespace
}  // namespace lifeline::detail
