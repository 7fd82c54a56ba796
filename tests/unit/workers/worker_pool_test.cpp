#include <gmock/gmock.h>

#include <future>

#include "barrier.hpp"
#include "pool_driver.hpp"

namespace lifeline::detail {
namespace {

using testing::UnorderedElementsAre;

std::shared_ptr<Barrier> current_barrier;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

/// A chain of short tasks, the last of which spawns long tasks. The result counts the tasks.
struct LongTasks {
  std::int64_t chain_length = 1;
  int long_task_count = 0;

  using Task = std::int64_t;  ///< The remaining chain length, or 0 for a long task.
  using Result = std::uint64_t;

  struct Search {
    using Task = LongTasks::Task;
    using Result = LongTasks::Result;

    const LongTasks* problem;
    std::shared_ptr<Barrier> barrier;

    [[nodiscard]] static auto get_derived_data() { return std::tie(); }
    [[nodiscard]] Task make_root() const { return problem->chain_length; }

    void execute(Task task, Context<Search>& context) const {
      context.add(1);
      if (task == 0) {
        barrier->block_task();
      }
      for (int child = 0; child < (task == 1 ? problem->long_task_count : std::min<Task>(task, 1)); ++child) {
        context.spawn(task - 1);
      }
    }
  };

  [[nodiscard]] Search make_search() const { return {this, current_barrier}; }
};

/// The parameter is the chain length. A long chain uses up the workers' credit for isolating tasks in
/// advance.
class WorkerPoolWithLongTasks : public testing::TestWithParam<std::int64_t> {
 protected:
  static std::shared_ptr<Program> load_long_tasks(int long_task_count) {
    return load_program(LongTasks{.chain_length = GetParam(), .long_task_count = long_task_count});
  }

  void SetUp() override { current_barrier = std::make_shared<Barrier>(); }
  void TearDown() override { current_barrier->release_tasks(); }
};

TEST_P(WorkerPoolWithLongTasks, EveryWorkerGetsOne) {
  PoolDriver driver(load_long_tasks(4), 4);
  driver.begin_phase();
  ASSERT_TRUE(current_barrier->wait_for_arrivals(4));
  EXPECT_THAT(driver.get_events(), UnorderedElementsAre("first_task", "all_workers_busy"));
  EXPECT_FALSE(driver.get_pool().get_load().needs_work);
  current_barrier->release_tasks();
  EXPECT_EQ(driver.finish_job(), std::to_string(GetParam() + 4));
}

TEST_P(WorkerPoolWithLongTasks, LateThiefGetsTheTasksBehindOne) {
  PoolDriver driver(load_long_tasks(8), 1);
  driver.begin_phase();
  ASSERT_TRUE(current_barrier->wait_for_arrivals(1));
  driver.get_pool().request_chunks(4);
  ASSERT_TRUE(driver.wait_until([](const WorkerLoad& load) { return load.available_chunk_count > 0; }));
  EXPECT_FALSE(driver.get_pool().withdraw_chunks({4, 4}).empty());
  driver.commit_progress();
  EXPECT_EQ(driver.get_statistics().task_count, GetParam());
}

TEST_P(WorkerPoolWithLongTasks, StopIsAnsweredWhileOneRuns) {
  PoolDriver driver(load_long_tasks(8), 2);
  driver.begin_phase();
  ASSERT_TRUE(current_barrier->wait_for_arrivals(2));
  driver.get_pool().stop();
  ASSERT_TRUE(driver.wait_until(&WorkerLoad::has_published));
  EXPECT_FALSE(driver.get_pool().get_load().needs_work);
  current_barrier->release_tasks();
  driver.commit_progress();
  driver.resume_from_commit();
  EXPECT_EQ(driver.finish_job(), std::to_string(GetParam() + 8));
}

TEST_P(WorkerPoolWithLongTasks, IdleWorkerAsksForRemoteWorkWhileOneRuns) {
  PoolDriver driver(load_long_tasks(1), 2);
  driver.begin_phase();
  ASSERT_TRUE(current_barrier->wait_for_arrivals(1));
  EXPECT_TRUE(driver.wait_until([](const WorkerLoad& load) { return load.needs_work && !load.is_idle(); }));
}

TEST_P(WorkerPoolWithLongTasks, ResetDiscardsTheRunningOneAndThePoolIsReusable) {
  PoolDriver driver(load_long_tasks(1), 2);
  driver.begin_phase();
  ASSERT_TRUE(current_barrier->wait_for_arrivals(1));
  driver.resume_from_commit();
  ASSERT_TRUE(current_barrier->wait_for_arrivals(2));
  current_barrier->release_tasks();
  EXPECT_EQ(driver.finish_job(), std::to_string(GetParam() + 1));
  EXPECT_EQ(driver.get_statistics().task_count, GetParam() + 1);
}

TEST_P(WorkerPoolWithLongTasks, DestructorDoesNotWaitForOne) {
  PoolDriver driver(load_long_tasks(1), 2);
  driver.begin_phase();
  ASSERT_TRUE(current_barrier->wait_for_arrivals(1));
  auto destruction = std::async(std::launch::async, [&driver] { driver.destroy_pool(); });
  EXPECT_EQ(destruction.wait_for(std::chrono::seconds(60)), std::future_status::ready);
  current_barrier->release_tasks();
}

TEST_P(WorkerPoolWithLongTasks, CrashDuringOneKeepsTheCompletedTasks) {
  PoolDriver driver(load_long_tasks(3), 1);
  driver.begin_phase();
  ASSERT_TRUE(current_barrier->wait_for_arrivals(1));
  driver.get_pool().request_publication();
  ASSERT_TRUE(driver.wait_until(&WorkerLoad::has_published));
  driver.commit_progress();
  EXPECT_EQ(driver.get_statistics().task_count, GetParam());
  driver.resume_from_commit();
  current_barrier->release_tasks();
  EXPECT_EQ(driver.finish_job(), std::to_string(GetParam() + 3));
  EXPECT_EQ(driver.get_statistics().task_count, GetParam() + 3);
}

INSTANTIATE_TEST_SUITE_P(ChainLengths, WorkerPoolWithLongTasks, testing::Values(1, 1'000'000));

TEST(WorkerPool, WithoutWorkersKeepsChunksForThieves) {
  PoolDriver driver(load_program(LongTasks{}), 0);
  EXPECT_FALSE(driver.get_pool().get_load().needs_work);
  driver.begin_phase();
  EXPECT_EQ(driver.get_pool().withdraw_chunks({1, 1}).size(), 1);
  EXPECT_TRUE(driver.get_pool().get_load().is_idle());
}

/// Each task of a chain emits its number. The last one emits 0 before it blocks, and -1 afterwards.
struct EmittingChain {
  static constexpr bool emits_solutions = true;
  static constexpr int length = 1'000'000;
  using Task = int;
  using Result = int;

  [[nodiscard]] static auto get_derived_data() { return std::tie(); }
  static Task make_root() { return length; }

  static void execute(Task number, Context<EmittingChain>& context) {
    if (number <= 3) {
      context.emit(number);
    }
    if (number > 0) {
      return context.spawn(number - 1);
    }
    current_barrier->block_task();
    context.emit(-1);
  }
};

TEST(WorkerPool, PublishesTheSolutionsBeforeALongTaskButNotItsOwn) {
  current_barrier = std::make_shared<Barrier>();
  const std::shared_ptr<Program> program = make_program<EmittingChain>();
  program->load_problem(encode(std::string("solutions.jsonl"), EmittingChain{}));
  PoolDriver driver(program, 1);
  const auto commit_lines = [&driver] {
    const Progress progress = driver.commit_progress();
    return concatenate_bytes(progress.solutions);
  };
  driver.begin_phase();
  ASSERT_TRUE(current_barrier->wait_for_arrivals(1));
  driver.get_pool().request_publication();
  EXPECT_TRUE(driver.wait_until(&WorkerLoad::has_published));
  EXPECT_EQ(commit_lines(), "3\n2\n1\n");
  current_barrier->release_tasks();
  ASSERT_TRUE(driver.wait_until(&WorkerLoad::is_idle));
  EXPECT_EQ(commit_lines(), "0\n-1\n");
}

struct ThrowingSearch {
  using Task = int;
  using Result = int;

  static Task make_root() { return 12; }

  static void execute(Task depth, Context<ThrowingSearch>& context) {
    if (depth == 0) {
      throw std::runtime_error("leaf reached");
    }
    context.spawn(depth - 1);
    context.spawn(depth - 1);
  }
};

TEST(WorkerPool, ReportsAnExceptionAndNeverBecomesIdle) {
  PoolDriver driver(load_program(ThrowingSearch{}), 3);
  driver.begin_phase();
  ASSERT_TRUE(driver.wait_for_event("exception: leaf reached"));
  driver.get_pool().stop();
  ASSERT_TRUE(driver.wait_until(&WorkerLoad::has_published));
  EXPECT_FALSE(driver.get_pool().get_load().is_idle());
}

struct BlockedThrows {
  using Task = int;
  using Result = int;

  [[nodiscard]] static Task make_root() { return 0; }

  static void execute(Task /*task*/, Context<BlockedThrows>& context) {
    const std::shared_ptr<Barrier> barrier = current_barrier;
    barrier->block_task();
    throw std::runtime_error(context.is_leaving() ? "leaving" : "staying");
  }
};

TEST(WorkerPool, ExceptionFollowsAStopThatWasWithdrawnDuringItsTask) {
  current_barrier = std::make_shared<Barrier>();
  PoolDriver driver(load_program(BlockedThrows{}), 1);
  driver.begin_phase();
  ASSERT_TRUE(current_barrier->wait_for_arrivals(1));
  driver.get_pool().stop();
  driver.get_pool().restart();
  current_barrier->release_tasks();
  ASSERT_TRUE(driver.wait_for_event("exception after a stop: staying"));
  driver.resume_from_commit();
  EXPECT_TRUE(driver.wait_for_event("exception: staying"));
}

TEST(WorkerPool, ExtractsTheResultsOfChunksOfRelease04) {
  PoolDriver driver(load_program(BlockedThrows{}), 0);
  const PendingValue<PhaseOutcome> poll_outcome = driver.get_pool().start_result_extraction(
      {}, {SharedBytes(encode(ChunkKind::bag_and_result, std::vector{1, 2}, 7)),
           SharedBytes(encode(ChunkKind::bag_and_result, std::vector{3}, 30))});
  std::optional<PhaseOutcome> outcome;
  while (!(outcome = poll_outcome())) {
    std::this_thread::yield();
  }
  EXPECT_EQ(outcome.value().output.get_view(), encode(ResultKind::search, 37));
}

/// Each task of a chain leaves one leaf on the stack, so the stack grows to the chain's length.
struct ChainWithLeaves {
  std::uint32_t length = 0;

  using Task = std::uint32_t;
  using Result = Histogram<std::uint32_t>;

  [[nodiscard]] Task make_root() const { return length; }

  static void execute(Task remaining_length, Context<ChainWithLeaves>& context) {
    context.get_result().add(remaining_length % 4);
    if (remaining_length > 0) {
      context.spawn(0);
      context.spawn(remaining_length - 1);
    }
  }
};

TEST(WorkerPool, CheckpointsOfADeepStackCostWhatChanged) {
  constexpr std::uint32_t length = 1'000'000;
  PoolDriver driver(load_program(ChainWithLeaves{.length = length}), 1);
  driver.begin_phase();
  std::size_t total_size = 0;
  std::size_t commit_count = 0;
  for (; !driver.get_chunks().empty(); ++commit_count) {
    driver.get_pool().request_publication();
    ASSERT_TRUE(driver.wait_until(&WorkerLoad::has_published));
    for (const Chunk& chunk : driver.commit_progress().added_chunks) {
      EXPECT_LE(chunk.bytes.size(), 3 * target_chunk_size);
      total_size += chunk.bytes.size();
    }
  }
  EXPECT_LE(total_size,
            (2 * sizeof(ChainWithLeaves::Task) * length) + (commit_count * 3 * target_chunk_size));
  EXPECT_EQ(driver.finish_job(), R"({"0":1250001,"1":250000,"2":250000,"3":250000})");
}

/// An endless chain at the lowest priority. Any other task throws.
struct OrderedSearch {
  struct Task {
    std::uint64_t priority = 0;
    [[nodiscard]] std::uint64_t get_priority() const { return priority; }
  };
  using Result = int;

  static Task make_root() { return {9}; }

  static void execute(const Task& task, Context<OrderedSearch>& context) {
    if (task.priority < 9) {
      throw std::runtime_error("earlier task");
    }
    context.spawn(task);
  }
};

TEST(WorkerPool, BusyWorkerSwitchesToAnEarlierChunk) {
  PoolDriver driver(load_program(OrderedSearch{}), 1);
  driver.begin_phase();
  const Bytes earlier_bag = encode(ChunkKind::bag, std::vector<OrderedSearch::Task>{{1}});
  driver.get_pool().add_chunks({{.id = {99, 1}, .bytes = SharedBytes(earlier_bag), .priority = 2}});
  EXPECT_TRUE(driver.wait_for_event("exception: earlier task"));
}

TEST_P(WorkerPoolWithLongTasks, StopMergesTheChunksBehindOne) {
  PoolDriver driver(load_long_tasks(64), 1);
  driver.begin_phase();
  ASSERT_TRUE(current_barrier->wait_for_arrivals(1));
  driver.get_pool().stop();
  ASSERT_TRUE(driver.wait_until(&WorkerLoad::has_published));
  driver.commit_progress();
  ASSERT_GT(driver.get_chunks().size(), 2U);
  current_barrier->release_tasks();
  while (driver.get_pool().get_load().busy_worker_count > 0) {
    std::this_thread::yield();
  }
  driver.commit_progress();
  EXPECT_EQ(driver.get_chunks().size(), 1U);
  driver.resume_from_commit();
  EXPECT_EQ(driver.finish_job(), std::to_string(GetParam() + 64));
}

TEST(WorkerBag, ReleasesABagWithoutPrioritiesAsOneChunk) {
  const std::shared_ptr<Program> program = load_program(LongTasks{.long_task_count = 16});
  const std::unique_ptr<WorkerBag> bag = program->make_bag({}, nullptr);
  bag->load_chunk(encode(ChunkKind::bag, std::vector<LongTasks::Task>(16)));
  std::vector<EncodedBag> chunks;
  bag->release_all_tasks(chunks);
  EXPECT_EQ(chunks.size(), 1U);
  EXPECT_TRUE(bag->is_empty());
}

class CountingService final : public WorkerService {
 public:
  void defer_increment() { ++count_; }
  Bytes take_deferred_updates() override { return encode(std::exchange(count_, 0)); }
  std::uint64_t take_wait_ns() override { return 1; }
  void begin_phase(const Phase& /*phase*/) override { count_ = 0; }

 private:
  std::uint64_t count_ = 0;
};

struct DeferringSearch {
  using Task = int;
  using Result = int;

  static Task make_root() { return 20; }

  static void execute(Task depth, Context<DeferringSearch>& context) {
    dynamic_cast<CountingService&>(*context.get_service()).defer_increment();
    for (int child = 0; depth > 0 && child < 2; ++child) {
      context.spawn(depth - 1);
    }
  }
};

TEST(WorkerPool, DeferredUpdatesCommitWithTheirTasks) {
  PoolDriver driver(load_program(DeferringSearch{}), 3, {.make_service = [](std::uint32_t /*index*/) {
                      return std::make_unique<CountingService>();
                    }});
  driver.begin_phase();
  std::uint64_t update_count = 0;
  for (int step = 0; !driver.get_chunks().empty(); ++step) {
    driver.get_pool().request_publication();
    ASSERT_TRUE(driver.wait_until(&WorkerLoad::has_published));
    for (const Bytes& update : driver.commit_progress().deferred_updates) {
      update_count += decode<std::uint64_t>(update);
    }
    ASSERT_EQ(update_count, driver.get_statistics().task_count);
    if (step % 10 == 0) {
      driver.resume_from_commit();
    }
  }
  EXPECT_EQ(update_count, (1U << 21U) - 1);
  EXPECT_GT(driver.get_statistics().object_wait_worker_ns, 0);
}

TEST(WorkerPool, ResultDeltasDoNotPileUpAndTimeIsAccountedFor) {
  PoolDriver driver(load_program(ChainWithLeaves{.length = 300'000}), 4);
  driver.begin_phase();
  ASSERT_TRUE(driver.wait_until(&WorkerLoad::is_idle));
  const Progress progress = driver.commit_progress();
  const WorkStatistics& statistics = progress.statistics;
  EXPECT_GT(statistics.publication_count, 1);
  EXPECT_LE(progress.result_deltas.size(), 4 * 16);
  EXPECT_EQ(driver.finish_job(), R"({"0":375001,"1":75000,"2":75000,"3":75000})");
  EXPECT_GT(statistics.busy_worker_ns, 0);
  EXPECT_GT(statistics.joining_worker_ns, 0);
  EXPECT_GT(statistics.publishing_worker_ns, 0);
  EXPECT_LE(statistics.busy_worker_ns + statistics.joining_worker_ns + statistics.waiting_worker_ns,
            statistics.granted_worker_ns);
  EXPECT_EQ(statistics.leaving_worker_ns, 0);
}

TEST(WorkerPool, PauseIsAttributedToItsCause) {
  const std::array accounts{std::pair(PauseCause::output_backlog, &WorkStatistics::output_wait_worker_ns),
                            std::pair(PauseCause::object_backlog, &WorkStatistics::object_wait_worker_ns),
                            std::pair(PauseCause::suspension, &WorkStatistics::leaving_worker_ns)};
  for (const auto& [cause, paused_account] : accounts) {
    PoolDriver driver(load_program(ChainWithLeaves{.length = 100}), 1);
    driver.get_pool().set_pause_cause(cause);
    driver.begin_phase();
    while (driver.get_statistics().*paused_account == 0) {
      driver.get_pool().request_publication();
      ASSERT_TRUE(driver.wait_until([](const WorkerLoad& load) { return load.has_published; }));
      driver.commit_progress();
    }
    for (const auto& [other_cause, account] : accounts) {
      EXPECT_EQ(driver.get_statistics().*account > 0, other_cause == cause);
    }
  }
}

}  // namespace
}  // namespace lifeline::detail
