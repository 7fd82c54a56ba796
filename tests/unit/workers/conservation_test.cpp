// Commits, steals, stops and rolls back at random moments. The result must equal the sequential one.
#include <random>
#include <thread>

#include "pool_driver.hpp"

namespace lifeline::detail {
namespace {

std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 31U)) * 0x9E3779B97F4A7C15U;
  return (value ^ (value >> 29U)) * 0xBF58476D1CE4E5B9U;
}

struct LargeResult {
  WrappingSum<> checksum;
  Histogram<std::uint32_t> depths;
};

struct SmallTask {
  std::uint64_t state = 0;
  std::uint32_t depth = 0;
  std::array<char, 2> label{};
};

struct OrderedTask {
  std::uint64_t state = 0;
  std::uint32_t depth = 0;
  std::string label{};

  [[nodiscard]] std::uint64_t get_priority() const { return state % 8; }
};

/// A binomial tree whose root has many children, with a few long tasks. If `IsSmall`, the task and the result
/// are trivially copyable; otherwise the search is ordered.
template <bool IsSmall>
struct RandomTree {
  std::uint64_t seed = 0;

  using Task = std::conditional_t<IsSmall, SmallTask, OrderedTask>;
  using Result = std::conditional_t<IsSmall, WrappingSum<>, LargeResult>;

  [[nodiscard]] Task make_root() const { return {.state = mix_bits(seed + 1)}; }

  static void execute(const Task& task, Context<RandomTree>& context) {
    sleep_rarely(task.state);
    if constexpr (IsSmall) {
      context.add({task.state});
    } else {
      context.get_result().checksum.add(task.state + task.label.size());
      context.get_result().depths.add(task.depth);
    }
    const std::uint64_t inner_child_count = (task.state >> 20U) % 1000 < 245 ? 4 : 0;
    for (std::uint64_t index = 0; index < (task.depth == 0 ? 2000 : inner_child_count); ++index) {
      Task child{mix_bits(task.state + index + 1), task.depth + 1};
      if constexpr (!IsSmall) {
        child.label.resize(index % 4 * 10);
      }
      context.spawn(std::move(child));
    }
    sleep_rarely(task.state + 1);
  }

  static void sleep_rarely(std::uint64_t state) {
    if (state % 20000 == 0) {
      std::this_thread::sleep_for(std::chrono::milliseconds(15));
    }
  }
};

/// A bag with only the required members: the integers of one interval.
struct IntervalSum {
  std::uint64_t seed = 0;

  using Result = WrappingSum<>;
  struct Bag {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;

    [[nodiscard]] std::size_t size() const { return end - begin; }
    Bag split() {
      const std::uint64_t middle = end - (size() / 2);
      return {middle, std::exchange(end, middle)};
    }
    void merge(Bag other) {
      ASSERT_EQ(size(), 0);
      *this = other;
    }
    std::uint64_t process(const IntervalSum& search, BagContext<IntervalSum>& context) {
      std::uint64_t task_count = 0;
      do {
        context.get_result().add(mix_bits(search.seed + begin++));
      } while (size() > 0 && !context.should_yield(++task_count));
      return task_count + (size() == 0 ? 1 : 0);
    }
  };

  static Bag make_root_bag() { return {0, 3'000'000}; }
};

void steal_and_return_chunks(PoolDriver& driver) {
  std::vector<Chunk> chunks = driver.get_pool().withdraw_chunks({2, 3});
  driver.commit_progress();
  for (const Chunk& chunk : chunks) {
    EXPECT_EQ(chunk.bytes, driver.get_chunks().at(chunk.id).bytes);
  }
  driver.get_pool().add_chunks(std::move(chunks));
}

void apply_random_action(PoolDriver& driver, std::uint64_t action) {
  switch (action) {
    case 0:
      driver.resume_from_commit();
      break;
    case 1:
      driver.get_pool().stop();
      ASSERT_TRUE(driver.wait_until(&WorkerLoad::has_published));
      driver.commit_progress();
      driver.resume_from_commit();
      break;
    case 2:
    case 3:
      driver.get_pool().request_chunks(random() % 3 * 4);
      break;
    case 4:
    case 5:
      steal_and_return_chunks(driver);
      break;
    case 6:
    case 7:
      driver.get_pool().request_publication();
      break;
    default:
      driver.commit_progress();
  }
}

template <typename Problem>
void check_conservation(std::uint64_t seed) {
  const std::shared_ptr<Program> program = load_program(Problem{.seed = seed});
  const SequentialOutcome expected = run_sequential(*program);
  std::mt19937_64 random(seed);
  PoolDriver driver(program, 1 + (seed % 6));
  driver.begin_phase();
  for (int step = 0; step < 2000 && !driver.get_chunks().empty(); ++step) {
    std::this_thread::sleep_for(std::chrono::microseconds(random() % 300));
    // Rollbacks come in bursts, so that long tasks also complete.
    apply_random_action(driver, step % 200 < 20 ? random() % 12 : 2 + (random() % 10));
  }
  EXPECT_EQ(driver.finish_job(), expected.result_json);
  EXPECT_EQ(driver.get_statistics().task_count, expected.task_count);
}

class Conservation : public testing::TestWithParam<std::uint64_t> {};

TEST_P(Conservation, HoldsForSmallTasksAndResults) {
  check_conservation<RandomTree<true>>(GetParam());
}

TEST_P(Conservation, HoldsForLargeTasksAndResults) {
  check_conservation<RandomTree<false>>(GetParam());
}

TEST_P(Conservation, HoldsForABag) {
  check_conservation<IntervalSum>(GetParam());
}

INSTANTIATE_TEST_SUITE_P(Seeds, Conservation, testing::Range<std::uint64_t>(0, 12));

}  // namespace
}  // namespace lifeline::detail
