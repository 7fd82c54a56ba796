#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "lifeline/arguments.hpp"

namespace lifeline {

template <typename Value>
struct BranchAndBoundOptions {
  /// Also list the solutions within this distance of the optimum.
  std::optional<Value> window{};
  /// The longest list for `window`. The best solutions are kept.
  std::uint32_t max_solution_count = 1000;
  /// Return the least optimal witness, which is the same in every run. Off by default, because subtrees that
  /// can only tie must be searched (journal/skeletons.md); turn it on to compare the output of runs.
  bool is_deterministic = false;
  /// Stop all nodes at the first solution that is at least this good.
  std::optional<Value> target{};

  /// Declares --window, --max-solutions, --deterministic and --target.
  void declare_arguments(Arguments& arguments) {
    declare_arguments(arguments, [](std::string_view text) { return parse_number<Value>(text); });
  }

  /// `parse_value` converts the text of --window and --target.
  void declare_arguments(Arguments& arguments, const std::function<Value(std::string_view)>& parse_value) {
    arguments.add_parser("--window", "Also list the solutions within this distance of the optimum",
                         [=, this](std::string_view text) {
                           window = parse_value(text);
                           check_values();
                         });
    arguments.add("--max-solutions", "The longest list for --window (default 1000)", max_solution_count, 1);
    arguments.add_flag("--deterministic", "Return the same witness in every run", is_deterministic);
    arguments.add_parser("--target", "Stop at the first solution that is at least this good",
                         [=, this](std::string_view text) {
                           target = parse_value(text);
                           check_values();
                         });
  }

  /// Throws InputError.
  void check_values() const {
    if ((window && detail::is_nan(*window)) || (target && detail::is_nan(*target))) {
      throw InputError("the window and the target must not be NaN");
    }
    if (window && *window < 0) {
      throw InputError("the window must not be negative");
    }
    if (target && (window || is_deterministic)) {
      throw InputError("a target cannot be combined with a window or a deterministic witness");
    }
  }
};

}  // namespace lifeline
