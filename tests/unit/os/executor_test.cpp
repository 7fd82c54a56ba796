#include <gmock/gmock.h>

#include <future>
#include <latch>
#include <numeric>
#include <thread>

#include "os/thread_pool.hpp"
#include "wire/invariant.hpp"
#include "wire/user_code.hpp"

namespace lifeline::detail {
namespace {

using testing::ElementsAre;

class ManualExecutor final : public Executor {
 public:
  void post_job(std::function<void()> job) override { jobs_.push_back(std::move(job)); }
  void wake_network_thread() override { ++wake_count_; }

  /// The latest job runs first.
  void run_jobs() {
    while (!jobs_.empty()) {
      const std::function<void()> job = std::move(jobs_.back());
      jobs_.pop_back();
      job();
    }
  }
  [[nodiscard]] int get_wake_count() const { return wake_count_; }

 private:
  std::vector<std::function<void()>> jobs_;
  int wake_count_ = 0;
};

TEST(Strand, RunsOperationsAndCompletionsInOrderOnThePool) {
  constexpr int operation_count = 10000;
  Strand strand(get_thread_pool());
  std::vector<int> operations;
  std::vector<int> completions;
  for (int index = 0; index < operation_count; ++index) {
    strand.post_operation([&, index] { operations.push_back(index); }, 1,
                          [&, index] { completions.push_back(index); });
  }
  while (completions.size() < operation_count) {
    strand.run_completions();
    std::this_thread::yield();
  }
  std::vector<int> expected(operation_count);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(operations, expected);
  EXPECT_EQ(completions, expected);
  EXPECT_TRUE(strand.is_idle());
  EXPECT_EQ(strand.get_pending_bytes(), 0);
}

TEST(Strand, WakesOnlyForAnAwaitedOperation) {
  ManualExecutor executor;
  Strand strand(executor);
  strand.post_operation([] {}, 1000);
  EXPECT_GE(strand.get_pending_bytes(), 1000);
  executor.run_jobs();
  EXPECT_EQ(executor.get_wake_count(), 0);
  strand.post_operation([] {});
  EXPECT_FALSE(strand.has_finished(strand.get_last_ticket()));
  executor.run_jobs();
  EXPECT_EQ(executor.get_wake_count(), 1);
  EXPECT_TRUE(strand.has_finished(strand.get_last_ticket()));
}

TEST(Strand, AnExceptionReachesTheOwnerAndStopsLaterOperations) {
  ManualExecutor executor;
  Strand strand(executor);
  strand.post_operation([] { throw std::bad_alloc(); });
  strand.post_operation([] { ADD_FAILURE(); });
  executor.run_jobs();
  EXPECT_FALSE(strand.is_idle());
  EXPECT_THROW(strand.run_completions(), std::bad_alloc);
}

TEST(Strand, AForkStartsAfterTheEarlierOperationsOfItsParent) {
  ManualExecutor executor;
  Strand parent(executor);
  std::vector<int> order;
  parent.post_operation([&] { order.push_back(1); });
  Strand child = parent.fork_strand();
  EXPECT_FALSE(child.is_idle());
  child.post_operation([&] { order.push_back(2); });
  executor.run_jobs();
  EXPECT_THAT(order, ElementsAre(1, 2));
}

TEST(ThreadPool, ABlockedJobDelaysNoOther) {
  const auto latch = std::make_shared<std::latch>(4);
  for (int index = 0; index < 3; ++index) {
    get_thread_pool().post_job([latch] { latch->arrive_and_wait(); });
  }
  latch->arrive_and_wait();
}

TEST(ThreadPool, DisposesOfAValueOnAnotherThread) {
  const auto thread = std::make_shared<std::promise<std::thread::id>>();
  get_thread_pool().dispose_value(
      std::shared_ptr<void>(nullptr, [thread](void*) { thread->set_value(std::this_thread::get_id()); }));
  EXPECT_NE(thread->get_future().get(), std::this_thread::get_id());
}

TEST(UserCodeScope, ThrowsOnTheNetworkThread) {
  const auto enter_scope = [](const auto&... origin) {
    std::async(std::launch::async, [&] {
      mark_network_thread();
      const UserCodeScope scope(origin...);
    }).get();
  };
  EXPECT_THROW(enter_scope(), InvariantViolation);
  EXPECT_THROW(enter_scope(TaskOrigin{}), InvariantViolation);
}

}  // namespace
}  // namespace lifeline::detail
