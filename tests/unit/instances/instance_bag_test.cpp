// R315: whichever publications a report sees, it ends no instance early, and its bound holds.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <random>

#include "instances/dispatching_program.hpp"
#include "instances/instance_list.hpp"
#include "lifeline/skeletons.hpp"
#include "object_access/worker_access.hpp"

namespace lifeline::detail {
namespace {

/// A complete binary tree whose leaves have the values from `leaf_count` - 1 down to 0, in the search's
/// order. The bound of a state is minus its height, so nothing is pruned.
struct DescendingLeaves {
  using Value = int;
  static constexpr Goal goal = Goal::minimize;

  struct State {
    int first_value = 0;
    int height = 0;
    int child_count = 0;
  };

  int height = 0;

  [[nodiscard]] auto get_derived_data() const { return std::tie(); }
  [[nodiscard]] auto make_search() const { return BranchAndBound(*this); }
  [[nodiscard]] State make_root() const { return {.height = height}; }

  static bool make_next_child(State& parent, State& child) {
    if (parent.height == 0 || parent.child_count == 2) {
      return false;
    }
    child = {parent.first_value + (parent.child_count++ == 0 ? 1 << (parent.height - 1) : 0),
             parent.height - 1};
    return true;
  }

  static Value get_bound(const State& state) { return -1 - state.height; }
  static std::optional<Value> get_value(const State& state) {
    return state.height == 0 ? std::optional(state.first_value) : std::nullopt;
  }
  static int get_witness(const State& state) { return state.first_value; }
};

class InstanceBagTest : public ::testing::Test {
 protected:
  static constexpr int height = 5;

  InstanceBagTest() {
    InstanceList list;
    list.add_problem(encode(DescendingLeaves{height}));
    program_->load_problem(list.encode_list());
  }

  /// Runs the chunks in a random order, with random splits. Returns the result of each publication.
  std::vector<SharedBytes> run_instance(std::mt19937_64& generator) const {
    const std::unique_ptr<WorkerService> service = make_sequential_access();
    service->begin_phase({});
    const std::atomic<std::uint32_t> signal = 0;
    std::mutex inspection_mutex;
    std::vector<SharedBytes> results;
    for (std::vector<EncodedBag> chunks(1); !chunks.empty();) {
      std::ranges::shuffle(chunks, generator);
      const std::unique_ptr<WorkerBag> bag = program_->make_bag({}, service.get());
      bag->load_chunk(chunks.back().bytes);
      chunks.pop_back();
      for (bool holds_chunk = true; holds_chunk; results.emplace_back(bag->take_result())) {
        bag->process_tasks(
            {.signal = &signal, .task_limit = 1 + (generator() % 3), .inspection_mutex = &inspection_mutex});
        holds_chunk = !bag->is_empty() && generator() % 4 != 0;
        if (holds_chunk) {
          generator() % 2 == 0 ? bag->isolate_next_task(chunks) : bag->split_shares(1, chunks);
          std::ignore = bag->spill_and_encode(chunks);
        } else if (!bag->is_empty()) {
          bag->release_all_tasks(chunks);
        }
      }
    }
    return results;
  }

  [[nodiscard]] SearchProgress report_progress(const std::vector<SharedBytes>& results) const {
    const std::shared_ptr<const ProgressReporter> reporter = program_->find_progress_reporter();
    return reporter->report_progress({}, reporter->abridge_results(results, {}, 0), {});
  }

  [[nodiscard]] int get_proven_bound(const std::vector<SharedBytes>& results) const {
    const nlohmann::json running = nlohmann::json::parse(report_progress(results).instances).at("running");
    return running.empty() ? INT_MIN : running.at(0).value("proven_bound", INT_MIN);
  }

 private:
  std::shared_ptr<Program> program_ = add_instance_support(make_program<DescendingLeaves>());
};

TEST_F(InstanceBagTest, InstanceEndsOnlyWithEachPublicationOnce) {
  for (std::mt19937_64 generator(1); const int seed : std::views::iota(0, 20)) {
    SCOPED_TRACE(seed);
    const std::vector<SharedBytes> results = run_instance(generator);
    for (std::size_t index = 0; index < results.size(); ++index) {
      std::vector<SharedBytes> others = results;
      others.push_back(results[index]);
      ASSERT_EQ(report_progress(others).ended_instances, "");
      std::erase(others, results[index]);
      ASSERT_EQ(report_progress(others).ended_instances, "");
    }
    ASSERT_EQ(report_progress(results).ended_instances,
              R"([{"index":0,"state":"finished","result":{"optimum":0,"witness":0},"task_count":63}])");
  }
}

TEST_F(InstanceBagTest, BoundRisesWithThePublicationsInAnyOrder) {
  int max_bound = INT_MIN;
  for (std::mt19937_64 generator(2); const int seed : std::views::iota(0, 20)) {
    SCOPED_TRACE(seed);
    std::vector<SharedBytes> results = run_instance(generator);
    // Without the root's publication, later ones prove nothing.
    EXPECT_EQ(get_proven_bound({results.begin() + 1, results.end()}), INT_MIN);
    std::ranges::shuffle(results, generator);
    int previous_bound = INT_MIN;
    for (auto end = results.begin(); end != results.end(); ++end) {
      const int bound = get_proven_bound({results.begin(), end});
      ASSERT_GE(bound, previous_bound);
      ASSERT_LE(bound, 0);
      previous_bound = bound;
    }
    max_bound = std::max(max_bound, previous_bound);
  }
  EXPECT_GT(max_bound, -1 - height);
}

}  // namespace
}  // namespace lifeline::detail
