// The size of a best-first queue.
#include <gtest/gtest.h>

#include "search_driver.hpp"
#include "workers/chunk_pool.hpp"

namespace lifeline::testing {
namespace {

using Clock = std::chrono::steady_clock;

/// A binary tree of depth 60. An edge to a right child costs 1, and one to a left child `left_cost`.
struct DeepTree {
  using Value = int;
  static constexpr Goal goal = Goal::minimize;

  struct State {
    int depth = 0;
    int cost = 0;
    int child_count = 0;
    std::array<std::uint64_t, 64> padding{};
  };

  int left_cost = 1;
  int degree = 2;  ///< The children after the second are left ones too.

  static State make_root() { return {}; }
  bool make_next_child(State& parent, State& child) const {
    if (parent.depth == 60 || parent.child_count == degree) {
      return false;
    }
    child = {.depth = parent.depth + 1, .cost = parent.cost + (parent.child_count++ == 0 ? 1 : left_cost)};
    return true;
  }
  static Value get_bound(const State& state) { return state.cost; }
  static std::optional<Value> get_value(const State& /*state*/) { return std::nullopt; }
  static int get_witness(const State& /*state*/) { return 0; }
};

class BestFirstQueue : public ::testing::Test {
 protected:
  using Search = BranchAndBound<DeepTree>;
  static constexpr std::uint64_t default_limit = std::uint64_t{128} << 20U;

  void create_bag(const DeepTree& tree, std::uint64_t memory_limit) {
    search.emplace(tree);
    bag = std::make_unique<detail::BestFirstBag<Search, DeepTree>>(
        search->get_space(), memory_limit, *search, std::make_shared<detail::NoRound>(),
        std::make_shared<detail::ResultIdentity<Search::Result>>(), service.get());
  }

  std::uint64_t run_batch(std::uint64_t task_limit) {
    return bag->process_tasks(
        {.signal = &signal, .task_limit = task_limit, .inspection_mutex = &mutex, .task_signals = &signals});
  }

  /// Returns the size of the queue after one second. A slow machine only makes it smaller.
  std::uint64_t measure_queue_size(const DeepTree& tree) {
    create_bag(tree, default_limit);
    bag->load_chunk({});
    for (const auto end_time = Clock::now() + std::chrono::seconds(1); Clock::now() < end_time;) {
      run_batch(16);
    }
    return bag->estimate_encoded_size();
  }

  std::shared_ptr<detail::WorkerService> service = make_service();
  std::optional<Search> search;
  std::unique_ptr<detail::WorkerBag> bag;
  detail::TaskSignals signals;
  std::atomic<std::uint32_t> signal = 0;
  std::mutex mutex;
};

TEST_F(BestFirstQueue, CheapStatesAreRecomputedInsteadOfStored) {
  EXPECT_LT(measure_queue_size({}), 2U << 20U);
}

TEST_F(BestFirstQueue, SubtreeWithOneBoundDoesNotFillTheQueue) {
  EXPECT_LT(measure_queue_size({.left_cost = 0, .degree = 3}), 2U << 20U);
}

TEST_F(BestFirstQueue, TimeSlicesAtTheLimitContinueOneDescent) {
  constexpr std::uint64_t memory_limit = 16 << 10U;
  create_bag({}, memory_limit);
  detail::ChunkPool pool(1);
  pool.add_chunks({detail::Chunk{}});
  for (int slice = 0; slice < 100; ++slice) {
    bag->load_chunk(pool.take_chunk(0).bytes.get_view());
    signals.is_halted = true;  // It ends each probe after a few tasks.
    for (int batch = 0; batch < 4 && !bag->is_empty(); ++batch) {
      run_batch(16);
    }
    std::vector<detail::EncodedBag> released_bags;
    if (!bag->is_empty()) {
      bag->release_all_tasks(released_bags);
    }
    detail::Publication publication;
    for (detail::EncodedBag& released : released_bags) {
      publication.released_chunks.push_back(
          {.bytes = detail::SharedBytes(std::move(released.bytes)), .priority = released.priority});
    }
    pool.publish(0, std::move(publication));
    signals.available_size = pool.get_available_size();
    signals.earliest_priority = pool.get_earliest_priority();
  }
  constexpr std::uint64_t stack_size = 60 * sizeof(DeepTree::State);
  EXPECT_LT(pool.get_available_size(), (2 * memory_limit) + (2 * stack_size));
}

}  // namespace
}  // namespace lifeline::testing
