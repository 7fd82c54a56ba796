#include "os/background_thread.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <future>
#include <memory>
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

TEST(BackgroundThread, AcceptsOperationsWhileItDestroysOne) {
  std::promise<void> start;
  std::promise<void> destruction;
  std::promise<void> release;
  const std::future<void> has_started = start.get_future();
  const std::future<void> is_destroying = destruction.get_future();
  const std::future<void> is_released = release.get_future();
  BackgroundThread thread;
  const auto close_file = [&](void* /*file*/) {
    destruction.set_value();
    is_released.wait();
  };
  thread.post_operation(
      [&has_started, file = std::shared_ptr<void>(nullptr, close_file)] { has_started.wait(); });
  start.set_value();
  is_destroying.wait();
  const std::future<bool> post = std::async(std::launch::async, [&] { return thread.post_operation([] {}); });
  EXPECT_EQ(post.wait_for(10s), std::future_status::ready);
  release.set_value();
}

}  // namespace
}  // namespace lifeline::detail
