// Evaluates a RandomExpression with slow leaves. `fold-search oracle` prints the value and the number of
// states by the plain recursion.
#include <cstdio>

#include "fold_spaces.hpp"

namespace {

using lifeline::testing::MemoizedExpression;
using lifeline::testing::RandomExpression;

struct Problem {
  RandomExpression space{.depth = 10, .min_child_count = 1, .max_child_count = 4, .seed_count = 2000};
  bool memoizes = false;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("--sleep-us", "The duration of a leaf", space.leaf_sleep_us);
    arguments.add_flag("--memoize", "Give the states keys", memoizes);
  }

  using Search = std::variant<lifeline::Fold<RandomExpression>, lifeline::Fold<MemoizedExpression>>;

  [[nodiscard]] Search make_search() const {
    return memoizes ? Search(lifeline::Fold(MemoizedExpression{space})) : Search(lifeline::Fold(space));
  }
};

}  // namespace

int main(int argc, char** argv) {
  if (argc == 2 && std::string_view(argv[1]) == "oracle") {
    const RandomExpression space = Problem().space;
    std::uint64_t state_count = 0;
    const std::uint64_t value = evaluate_recursively(space, space.make_root(), state_count);
    std::printf("%lu %lu\n", value, state_count);
    return 0;
  }
  return lifeline::run_main<Problem>(argc, argv);
}
