#include <gtest/gtest.h>

#include <thread>

#include "lifeline/lifeline.hpp"
#include "program/tree_sampler.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

std::vector<std::uint64_t> list_keys(const RecordBlocks& blocks) {
  std::vector<std::uint64_t> keys;
  for (const RecordBlock& block : blocks) {
    visit_records(block.format, block.bytes.get_view(), [&](const KeyRecord& record, BytesView /*encoding*/) {
      keys.push_back(decode<std::uint64_t>(record.key));
    });
  }
  std::ranges::sort(keys);
  return keys;
}

class RunningTaskRecords : public testing::TestWithParam<std::uint64_t> {
 protected:
  RunningTaskRecords() { buffer.track_tasks(task_number); }

  /// Adds GetParam() records in both formats, and returns their keys.
  std::vector<std::uint64_t> add_records() {
    std::vector<std::uint64_t> keys;
    for (; keys.size() < GetParam(); ++next_key) {
      buffer.add_unique(next_key, next_key + (next_key % 2));
      keys.push_back(next_key);
    }
    return keys;
  }

  RecordBuffer buffer;
  std::uint64_t task_number = 5;
  std::uint64_t next_key = 0;
};

TEST_P(RunningTaskRecords, StayInTheBuffer) {
  const std::vector<std::uint64_t> completed_keys = add_records();
  --task_number;
  const std::vector<std::uint64_t> running_keys = add_records();
  EXPECT_EQ(list_keys(buffer.take_completed_blocks()), completed_keys);
  EXPECT_EQ(list_keys(buffer.take_blocks()), running_keys);
  EXPECT_EQ(buffer.get_byte_count(), 0U);
}

TEST_P(RunningTaskRecords, ExcludeThoseOfAnEarlierBatch) {
  const std::vector<std::uint64_t> completed_keys = add_records();
  buffer.begin_batch({});
  EXPECT_EQ(list_keys(buffer.take_completed_blocks()), completed_keys);
  EXPECT_EQ(buffer.get_byte_count(), 0U);
}

INSTANTIATE_TEST_SUITE_P(RecordCounts, RunningTaskRecords, testing::Values(0, 3, 50'000));

/// The root returns once it should split, or fails after a minute.
struct PollingSearch {
  using Task = int;
  using Result = std::uint64_t;

  [[nodiscard]] static Task make_root() { return 0; }

  static void execute(const Task& /*task*/, Context<PollingSearch>& context) {
    for (const auto deadline = std::chrono::steady_clock::now() + 1min; !context.should_split();) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      std::this_thread::sleep_for(1ms);
    }
  }
};

TEST(SampledTask, IsAskedToSplit) {
  const std::shared_ptr<Program> program = make_program<PollingSearch>();
  program->load_problem(program->parse_problem({}));
  std::mt19937_64 random_generator(1);  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  TreeSampler sampler(*program, {.chunks = {SharedBytes()}, .population_size = 1}, random_generator);
  EXPECT_TRUE(sampler.run_tasks([] { return true; }));
}

}  // namespace
}  // namespace lifeline::detail
