// Prints the CPU time of the skeletons on a node's workers, beside that of plain recursion on the same space.
//
//   skeleton-benchmark [WORKER_COUNT [CASE_NAME_PREFIX]]
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ctime>
#include <thread>

#include "../../examples/lattice_gas.hpp"
#include "move_spaces.hpp"
#include "object_access/worker_access.hpp"
#include "recursions.hpp"
#include "workers/worker_pool.hpp"

namespace {

using namespace lifeline;
using namespace lifeline::detail;

constexpr int repeat_count = 9;

/// The cheapest possible states.
struct FibonacciTree {
  int index = 36;

  using Value = std::uint64_t;

  struct State {
    int index = 0;
    int child_count = 0;
  };

  [[nodiscard]] State make_root() const { return {index}; }
  static Value get_initial_value(const State& state) { return state.index == 1 ? 1 : 0; }

  static bool make_next_child(State& parent, State& child) {
    if (parent.index < 2 || parent.child_count == 2) {
      return false;
    }
    child = {parent.index - ++parent.child_count};
    return true;
  }
};

template <typename Space>
struct Problem {
  Space space;

  [[nodiscard]] auto make_search() const {
    if constexpr (OptimizationSpace<Space>) {
      return BranchAndBound(space);
    } else if constexpr (DecisionSpace<Space>) {
      return Decision(space);
    } else if constexpr (FoldedSpace<Space>) {
      return Fold(space);
    } else {
      return Enumeration(space);
    }
  }
};

/// The workers do not share an incumbent, so a branch-and-bound is meaningful only with one.
SequentialOutcome run_on_workers(const std::shared_ptr<Program>& program, std::uint32_t worker_count) {
  WorkerPool pool(program, {.worker_count = worker_count, .make_service = [](std::uint32_t /*index*/) {
                              return make_sequential_access();
                            }});
  pool.reset(1);
  pool.begin_phase({});
  pool.add_chunks({Chunk()});
  while (!pool.get_load().is_idle()) {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  const Progress progress = pool.collect_progress();
  const std::unique_ptr<ResultAccumulator> accumulator = program->make_accumulator();
  for (const Bytes& delta : progress.result_deltas) {
    accumulator->merge(delta);
  }
  return {std::string(program->finish_phase({}, accumulator->encode_result()).output.get_view()),
          progress.statistics.task_count};
}

double measure_cpu_ns(const auto& function) {
  const std::clock_t start_time = std::clock();
  function();
  return 1e9 * static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC;
}

struct Benchmark {
  std::uint32_t worker_count;
  std::string_view name_prefix;
  bool has_failed = false;

  template <typename Space>
  void compare_with_recursion(std::string_view name, const Space& space) {
    if (!name.starts_with(name_prefix)) {
      return;
    }
    const std::shared_ptr<Program> program = make_program<Problem<Space>>();
    program->load_problem(encode(Problem<Space>{space}));
    const auto opaque_space = decode<Space>(encode(space));
    std::vector<double> ratios;
    double min_recursion_ns = HUGE_VAL;
    double min_skeleton_ns = HUGE_VAL;
    SequentialOutcome outcome;
    for (int repeat = 0; repeat < repeat_count; ++repeat) {
      std::string expected;
      const double recursion_ns = measure_cpu_ns([&] { expected = run_recursion(opaque_space); });
      const double skeleton_ns = measure_cpu_ns([&] { outcome = run_on_workers(program, worker_count); });
      min_recursion_ns = std::min(min_recursion_ns, recursion_ns);
      min_skeleton_ns = std::min(min_skeleton_ns, skeleton_ns);
      ratios.push_back(skeleton_ns / recursion_ns);
      if (outcome.result_json.find(expected) == std::string::npos) {
        fmt::print("{}: expected {}, got {}\n", name, expected, outcome.result_json);
        has_failed = true;
      }
    }
    std::ranges::sort(ratios);
    fmt::print("{:<22} {:>10} tasks of {:8.1f} ns: {:.2f} x between the fastest runs, median {:.2f} x\n",
               name, outcome.task_count, min_recursion_ns / static_cast<double>(outcome.task_count),
               min_skeleton_ns / min_recursion_ns, ratios[repeat_count / 2]);
  }
};

}  // namespace

int main(int argc, char** argv) {
  Benchmark benchmark{argc > 1 ? parse_number<std::uint32_t>(argv[1], 1, 1024) : 1, argc > 2 ? argv[2] : ""};
  benchmark.compare_with_recursion("subsets", SubsetMoves());
  benchmark.compare_with_recursion("queens", QueenMoves());
  benchmark.compare_with_recursion("walks", WalkMoves());
  benchmark.compare_with_recursion("deep tree", DeepMoves());
  benchmark.compare_with_recursion("coloring", ColoringMoves::make_instance(70));
  benchmark.compare_with_recursion("tour", TourMoves::make_instance(18, 0));
  benchmark.compare_with_recursion("tour, slower bound", TourMoves::make_instance(16, 12));
  benchmark.compare_with_recursion("fold, lattice gas", LatticeGas::make_grid(7, 6));
  benchmark.compare_with_recursion("fold, Fibonacci", FibonacciTree());
  return benchmark.has_failed ? 1 : 0;
}
