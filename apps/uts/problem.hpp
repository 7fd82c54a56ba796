#pragma once

#include <optional>
#include <variant>

#include "lifeline/arguments.hpp"
#include "searches.hpp"

namespace uts {

struct Problem {
  TreeParameters parameters;
  std::optional<double> task_duration_us;
  /// The narrower kernels are for comparisons with programs that use a scalar hash, and for tests. They give
  /// the same result and are slower: see journal/uts-kernel.md.
  Kernel widest_kernel = Kernel::avx512;

  void declare_arguments(lifeline::Arguments& arguments);
  /// No static variable depends on the problem.
  [[nodiscard]] static auto get_derived_data() { return std::tie(lifeline::ignore_task_writes); }
  [[nodiscard]] std::variant<BatchedSearch, TimedSearch> make_search() const;
};

}  // namespace uts
