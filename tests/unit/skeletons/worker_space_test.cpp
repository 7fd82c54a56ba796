#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "search_driver.hpp"

namespace lifeline::testing {
namespace {

struct WorkerCounts {
  std::atomic<int> made_count = 0;
  std::atomic<int> live_count = 0;
};

/// The binary numbers of up to 6 digits. The value of a leaf is its distance from 37.
struct NumberSpace {
  struct State {
    int number = 0;
    int depth = 0;
    int child_count = 0;
  };
  struct Worker {
    explicit Worker(WorkerCounts& worker_counts) : counts(&worker_counts) {
      ++counts->made_count;
      ++counts->live_count;
    }
    Worker(Worker&&) = delete;
    ~Worker() { --counts->live_count; }

    WorkerCounts* counts;
    int target = 37;
  };
  using Result = std::int64_t;
  using Value = int;
  static constexpr Goal goal = Goal::minimize;

  WorkerCounts* counts;

  [[nodiscard]] Worker make_worker() const { return Worker(*counts); }
  static State make_root() { return {}; }
  static bool make_next_child(State& parent, State& child, Worker& /*worker*/) {
    child = {(2 * parent.number) + parent.child_count, parent.depth + 1, 0};
    return parent.depth < 6 && parent.child_count++ < 2;
  }
  static void visit(const State& /*state*/, Result& result, Worker& worker) { result += worker.target; }
  static bool is_solution(const State& state, const Worker& worker) { return state.number == worker.target; }
  static Value get_bound(const State& /*state*/) { return 0; }
  static std::optional<Value> get_value(const State& state, Worker& worker) {
    return state.depth == 6 ? std::optional(std::abs(state.number - worker.target)) : std::nullopt;
  }
  static int get_witness(const State& state) { return state.number; }
};

TEST(WorkerSpace, EverySkeletonPassesOneWorkerToTheMembersThatTakeIt) {
  WorkerCounts counts;
  {
    const Enumeration enumeration(NumberSpace{&counts});
    const BranchAndBound optimization(NumberSpace{&counts});
    const Decision decision(NumberSpace{&counts});
    for (unsigned seed = 0; seed < 3; ++seed) {
      EXPECT_EQ(run_with_steals(enumeration, seed).result, 127 * 37);
      EXPECT_EQ(run_with_steals(optimization, seed).result.solutions.begin()->witness, 37);
      EXPECT_EQ(decision.report(run_with_steals(decision, seed).result).witness, 37);
    }
    EXPECT_EQ(counts.made_count, 3);
  }
  EXPECT_EQ(counts.live_count, 0);
}

TEST(WorkerSpace, EachThreadHasAWorkerUntilItExits) {
  WorkerCounts counts;
  const Enumeration search(NumberSpace{&counts});
  run_in_order(search);
  std::jthread([&] {
    run_in_order(search);
    EXPECT_EQ(counts.live_count, 2);
  }).join();
  EXPECT_EQ(counts.live_count, 1);
  run_in_order(search);
  EXPECT_EQ(counts.made_count, 2);
}

}  // namespace
}  // namespace lifeline::testing
