#include <gmock/gmock.h>

#include <atomic>
#include <numeric>
#include <random>
#include <thread>

#include "barrier.hpp"
#include "pool_driver.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t task_count = 100'000;
constexpr std::uint64_t index_sum = task_count * (task_count - 1) / 2;
constexpr int threads_per_worker = 16;
/// How long a test observes that something does not happen.
constexpr auto observation_duration = 100ms;

/// Its deferred update is the number of tasks.
class BlockingService final : public WorkerService {
 public:
  explicit BlockingService(std::shared_ptr<std::atomic<int>> instance_count)
      : instance_count_(std::move(instance_count)) {
    ++*instance_count_;
  }
  BlockingService(const BlockingService&) = delete;
  BlockingService& operator=(const BlockingService&) = delete;
  ~BlockingService() override { --*instance_count_; }

  /// Plays an operation on a shared object, which lasts until `wait` returns.
  void run_operation(const std::function<void()>& wait) {
    listener_->on_wait();
    listener_->begin_blocking();
    wait();
    listener_->end_blocking();
  }

  void defer_increment() { ++count_; }
  Bytes take_deferred_updates() override { return encode(std::exchange(count_, 0)); }
  std::uint64_t take_wait_ns() override { return 0; }
  void set_wait_listener(WaitListener& listener) override { listener_ = &listener; }
  void begin_phase(const Phase& /*phase*/) override { count_ = 0; }

 private:
  std::shared_ptr<std::atomic<int>> instance_count_;
  WaitListener* listener_ = nullptr;
  std::uint64_t count_ = 0;
};

using TaskHook = std::function<void(std::uint64_t index, BlockingService&)>;
TaskHook current_hook;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

/// One task per index, in a binary tree. The result is the sum of the indices.
struct IndexSum {
  struct Task {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
  };
  using Result = std::uint64_t;

  static Task make_root() { return {0, task_count}; }

  /// The hook is in the middle, so a publication of half of a task would change the result.
  static void execute(const Task& task, Context<IndexSum>& context) {
    auto& service = dynamic_cast<BlockingService&>(*context.get_service());
    service.defer_increment();
    context.add(task.begin);
    const std::uint64_t middle = std::midpoint(task.begin + 1, task.end);
    if (middle < task.end) {
      context.spawn({middle, task.end});
    }
    current_hook(task.begin, service);
    if (task.begin + 1 < middle) {
      context.spawn({task.begin + 1, middle});
    }
  }
};

class BlockedTasks : public testing::Test {
 protected:
  void TearDown() override {
    reply_.release_tasks();
    if (driver_) {
      driver_->destroy_pool();
    }
    wait_for_thread_count(0);
  }

  PoolDriver& start_search(std::uint32_t worker_count, TaskHook hook, WorkerPoolOptions options = {}) {
    current_hook = std::move(hook);
    options.make_service = [this](std::uint32_t /*index*/) {
      return std::make_unique<BlockingService>(thread_count_);
    };
    driver_.emplace(load_program(IndexSum{}), worker_count, options).begin_phase();
    return *driver_;
  }

  /// One task in 100 blocks until `reply_` is released, except near the root, where no other task exists.
  TaskHook make_stalling_hook() {
    return [this](std::uint64_t index, BlockingService& service) {
      if (index == 0) {
        service.run_operation([] {});
      } else if (index % 100 == 99) {
        service.run_operation([this] { reply_.block_task(); });
      }
    };
  }

  void wait_for_thread_count(int expected_count) const {
    const auto deadline = std::chrono::steady_clock::now() + 60s;
    while (get_thread_count() != expected_count && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(1ms);
    }
    EXPECT_EQ(get_thread_count(), expected_count);
  }

  [[nodiscard]] int get_thread_count() const { return *thread_count_; }
  Barrier& get_reply() { return reply_; }

 private:
  Barrier reply_;
  std::shared_ptr<std::atomic<int>> thread_count_ = std::make_shared<std::atomic<int>>(0);
  std::optional<PoolDriver> driver_;
};

TEST_F(BlockedTasks, NoSpareThreadStartsWithoutThem) {
  PoolDriver& driver = start_search(3, [](std::uint64_t /*index*/, BlockingService& /*service*/) {});
  EXPECT_EQ(driver.finish_job(), std::to_string(index_sum));
  EXPECT_EQ(get_thread_count(), 3);
}

TEST_F(BlockedTasks, OneWorkerContinuesAndCountsAsOne) {
  PoolDriver& driver = start_search(1, make_stalling_hook());
  ASSERT_TRUE(get_reply().wait_for_arrivals(4));
  EXPECT_EQ(driver.get_pool().get_load().busy_worker_count, 1);
  get_reply().release_tasks();
  EXPECT_EQ(driver.finish_job(), std::to_string(index_sum));
  EXPECT_THAT(driver.get_events(), testing::UnorderedElementsAre("first_task", "all_workers_busy"));
}

TEST_F(BlockedTasks, SpareThreadsAreBoundedAndEndWhenIdle) {
  PoolDriver& driver = start_search(1, [this](std::uint64_t index, BlockingService& service) {
    std::this_thread::sleep_for(get_reply().get_arrival_count() == 1 ? 5ms : 0ms);  // Causes a stall.
    make_stalling_hook()(index, service);
  });
  ASSERT_TRUE(get_reply().wait_for_arrivals(threads_per_worker));
  std::this_thread::sleep_for(observation_duration);
  EXPECT_EQ(get_thread_count(), threads_per_worker);
  EXPECT_FALSE(driver.get_pool().get_load().needs_work);
  get_reply().release_tasks();
  ASSERT_TRUE(driver.wait_until(&WorkerLoad::is_idle));
  wait_for_thread_count(1);
  EXPECT_EQ(driver.finish_job(), std::to_string(index_sum));
}

TEST_F(BlockedTasks, MemoryGrowthLimitsTheSpareThreads) {
  const auto get_resident_bytes = [this] { return std::int64_t{get_thread_count()} * (15 << 20); };
  PoolDriver& driver = start_search(1, make_stalling_hook(), {.get_resident_bytes = get_resident_bytes});
  ASSERT_TRUE(get_reply().wait_for_arrivals(4));
  std::this_thread::sleep_for(observation_duration);
  EXPECT_EQ(get_thread_count(), 4);
  get_reply().release_tasks();
  EXPECT_EQ(driver.finish_job(), std::to_string(index_sum));
}

TEST_F(BlockedTasks, OnlyOneThreadPerWorkerRunsAfterThem) {
  const auto computation = std::make_shared<Barrier>();
  const auto is_computing = std::make_shared<std::atomic<bool>>(false);
  PoolDriver& driver = start_search(2, [=, this](std::uint64_t index, BlockingService& service) {
    if (*is_computing) {
      computation->block_task();
    } else {
      make_stalling_hook()(index, service);
    }
  });
  ASSERT_TRUE(get_reply().wait_for_arrivals(6));
  *is_computing = true;
  get_reply().release_tasks();
  EXPECT_TRUE(computation->wait_for_arrivals(2));
  std::this_thread::sleep_for(observation_duration);
  EXPECT_EQ(computation->get_arrival_count(), 2);
  computation->release_tasks();
  EXPECT_EQ(driver.finish_job(), std::to_string(index_sum));
}

TEST_F(BlockedTasks, LockThatIsHeldAcrossAnOperationCausesNoDeadlock) {
  const auto mutex = std::make_shared<std::mutex>();
  PoolDriver& driver = start_search(1, [mutex](std::uint64_t index, BlockingService& service) {
    const std::scoped_lock lock(*mutex);
    if (index % 2000 == 0) {
      service.run_operation([] { std::this_thread::sleep_for(2ms); });
    }
  });
  EXPECT_EQ(driver.finish_job(), std::to_string(index_sum));
}

TEST_F(BlockedTasks, CommitsStopsAndRollbacksKeepTheResultExact) {
  PoolDriver& driver = start_search(2, [](std::uint64_t index, BlockingService& service) {
    if (index % 16 == 0) {
      service.run_operation([index] { std::this_thread::sleep_for(index % 4096 == 0 ? 30ms : 300us); });
    }
  });
  std::mt19937 generator(1);  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  std::uint64_t update_count = 0;
  while (!driver.get_chunks().empty()) {
    std::this_thread::sleep_for(std::chrono::microseconds(generator() % 4000));
    const auto action = generator() % 16;
    if (action == 0) {
      driver.get_pool().stop();
      ASSERT_TRUE(driver.wait_until(&WorkerLoad::has_published));
    }
    for (const Bytes& update : driver.commit_progress().deferred_updates) {
      update_count += decode<std::uint64_t>(update);
    }
    ASSERT_EQ(update_count, driver.get_statistics().task_count);
    if (action < 2) {
      driver.resume_from_commit();
    }
  }
  EXPECT_EQ(update_count, task_count);
  EXPECT_EQ(driver.finish_job(), std::to_string(index_sum));
}

}  // namespace
}  // namespace lifeline::detail
