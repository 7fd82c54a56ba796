#include <gtest/gtest.h>

#include "client/progress_estimator.hpp"
#include "lifeline/lifeline.hpp"
#include "program/tree_sampler.hpp"

namespace lifeline::detail {
namespace {

/// Task n spawns n - 1 and n - 2, so siblings have subtrees of different sizes.
struct FibonacciTree {
  using Task = int;
  using Result = std::uint64_t;

  [[nodiscard]] static Task make_root() { return 24; }

  static void execute(const Task& task, Context<FibonacciTree>& context) {
    if (task > 1) {
      context.spawn(task - 1);
      context.spawn(task - 2);
    }
  }
};

class TreeSamplerTest : public testing::Test {
 protected:
  TreeSamplerTest() {
    program->load_problem(program->parse_problem({}));
    exact_count = static_cast<double>(run_sequential(*program).task_count);
    const std::unique_ptr<WorkerBag> bag = program->make_bag({}, nullptr);
    bag->load_chunk({});
    std::vector<EncodedBag> spilled_bags;
    chunk = SharedBytes(bag->spill_and_encode(spilled_bags).bytes);
  }

  std::optional<double> estimate_with_population(std::size_t size, std::size_t max_step_count) {
    std::size_t step_count = 0;
    TreeSampler sampler(*program, {.chunks = {chunk}, .population_size = size}, random_generator);
    return sampler.run_tasks([&] { return ++step_count <= max_step_count; }) ? sampler.get_task_count()
                                                                             : std::nullopt;
  }

  std::shared_ptr<Program> program = make_program<FibonacciTree>();
  double exact_count = 0;
  SharedBytes chunk;
  std::mt19937_64 random_generator{1};  // NOLINT(cert-msc32-c, cert-msc51-cpp)
};

struct EmptyRootSearch {
  using Result = std::uint64_t;

  struct Bag {
    std::uint32_t task_count = 0;

    [[nodiscard]] std::size_t size() const { return task_count; }
    static std::uint64_t process(const EmptyRootSearch& /*search*/,
                                 BagContext<EmptyRootSearch>& /*context*/) {
      throw std::logic_error("`process` was called on an empty bag");
    }
    static Bag split() { return {}; }
    void merge(Bag other) { task_count += other.task_count; }
  };

  static Bag make_root_bag() { return {}; }
};

TEST_F(TreeSamplerTest, ProcessesNoEmptyBag) {
  program = make_program<EmptyRootSearch>();
  program->load_problem(program->parse_problem({}));
  chunk = {};
  EXPECT_EQ(estimate_with_population(8, SIZE_MAX), 0);
}

TEST_F(TreeSamplerTest, IsExactIfThePopulationHoldsEveryGeneration) {
  EXPECT_EQ(estimate_with_population(1'000'000, SIZE_MAX), exact_count);
}

TEST_F(TreeSamplerTest, IsUnbiasedAndRunsOnlyThePopulation) {
  constexpr int sample_count = 400;
  constexpr std::size_t population_size = 16;
  double sum = 0;
  for (int index = 0; index < sample_count; ++index) {
    sum += estimate_with_population(population_size, population_size * 25).value_or(-1e9);
  }
  EXPECT_NEAR(sum / sample_count / exact_count, 1, 0.1);
}

TEST_F(TreeSamplerTest, StopsOnRequest) {
  EXPECT_EQ(estimate_with_population(16, 5), std::nullopt);
}

struct TreeWithSetUp : FibonacciTree {
  struct Round {};

  static Round set_up(SetupContext& /*context*/) { throw std::logic_error("set-up code ran"); }
  static void execute(const Task& /*task*/, Context<TreeWithSetUp>& /*context*/) {}
};

TEST_F(TreeSamplerTest, NeverRunsSetUpCode) {
  program = make_program<TreeWithSetUp>();
  program->load_problem(program->parse_problem({}));
  EXPECT_EQ(estimate_with_population(16, SIZE_MAX), std::nullopt);
}

TEST(ProgressEstimatorTest, AveragesNoisySamples) {
  ProgressEstimator estimator;
  ProgressEstimate estimate;
  for (int task_count = 1; task_count <= 250; ++task_count) {
    estimate = estimator.add_sample(std::chrono::seconds(task_count), task_count,
                                    (1000 - task_count) * (task_count % 2 == 0 ? 1.5 : 0.5));
  }
  EXPECT_NEAR(estimate.get_fraction(), 0.25, 0.01);
  EXPECT_TRUE(estimate.is_reliable());
}

TEST(ProgressEstimatorTest, NeedsTenSamplesThatAreASecondApart) {
  ProgressEstimator estimator;
  for (int index = 0; index < 24; ++index) {
    const Time time = std::chrono::milliseconds(500) * index;
    EXPECT_EQ(estimator.add_sample(time, index, 1000 - index).is_reliable(), index >= 18) << index;
  }
}

TEST(ProgressEstimatorTest, IsImpreciseWhileTheSamplesDisagree) {
  ProgressEstimator estimator;
  for (int index = 0; index < 30; ++index) {
    const double remaining_count = index % 10 == 0 ? 9000 : 100;
    EXPECT_TRUE(
        estimator.add_sample(std::chrono::seconds(index), 1000 + index, remaining_count).is_imprecise);
  }
}

TEST(ProgressEstimatorTest, IsUnreliableOnceTheTaskCountExceedsEarlierEstimates) {
  ProgressEstimator estimator;
  for (std::uint64_t task_count = 1000; task_count < 5000; task_count += 1000) {
    estimator.add_sample(std::chrono::seconds(task_count), task_count, 100);
  }
  const ProgressEstimate estimate = estimator.add_sample(std::chrono::seconds(5000), 5000, 100);
  EXPECT_TRUE(estimate.is_outgrown);
  EXPECT_LT(estimate.get_fraction(), 1);
}

}  // namespace
}  // namespace lifeline::detail
