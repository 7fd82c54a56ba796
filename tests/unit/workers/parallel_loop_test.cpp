#include "lifeline/detail/parallel_loop.hpp"

#include <gtest/gtest.h>

#include <latch>
#include <numeric>
#include <stdexcept>
#include <thread>
#include <vector>

#include "os/system.hpp"

namespace lifeline::detail {
namespace {

TEST(ParallelLoop, CommitsFollowTheirBodiesInOrder) {
  std::vector<std::size_t> values(1000);
  std::vector<std::size_t> committed_values;
  run_parallel_loop(
      values.size(), [&](std::size_t index) { values[index] = index + 1; },
      [&](std::size_t index) { committed_values.push_back(values[index]); });
  std::iota(values.begin(), values.end(), 1);
  EXPECT_EQ(committed_values, values);
}

TEST(ParallelLoop, BodiesOverlapAndNestedLoopsStayOnTheirThread) {
  if (get_allowed_cpus().size() < 2) {
    GTEST_SKIP() << "needs 2 CPUs";
  }
  std::latch started_bodies(2);
  run_parallel_loop(2, [&](std::size_t /*index*/) {
    started_bodies.arrive_and_wait();
    run_parallel_loop(1000, [thread = std::this_thread::get_id()](std::size_t /*index*/) {
      EXPECT_EQ(std::this_thread::get_id(), thread);
    });
  });
}

TEST(ParallelLoop, ExceptionOfABodyOrCommitIsRethrown) {
  const LoopBody failing_body = [](std::size_t index) {
    if (index == 10) {
      throw std::domain_error("index 10");
    }
  };
  const LoopBody checking_commit = [](std::size_t index) { EXPECT_LT(index, 10); };
  EXPECT_THROW(run_parallel_loop(1000, failing_body, checking_commit), std::domain_error);
  EXPECT_THROW(run_parallel_loop(1000, [](std::size_t /*index*/) {}, failing_body), std::domain_error);
}

}  // namespace
}  // namespace lifeline::detail
