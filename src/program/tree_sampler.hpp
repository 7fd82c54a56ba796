#pragma once

#include <functional>
#include <optional>
#include <random>
#include <vector>

#include "lifeline/detail/program.hpp"

namespace lifeline::detail {

struct TreeSample {
  Phase phase;
  std::vector<SharedBytes> chunks;
  WorkerService* service = nullptr;  ///< Must keep the tasks from changing any shared object.
  std::size_t population_size = 0;   ///< A larger one costs more and has less variance.
};

/// Returns an unbiased estimate of the number of tasks that descend from the chunks, their own included.
///
/// This is stochastic enumeration: each generation is a weighted random sample of the children of the
/// previous one. It runs copies of tasks, and discards their results and solutions. `should_continue` is
/// called before each task; returns nothing once that is false. Returns nothing for a set-up phase too.
/// Propagates the exception of a task.
std::optional<double> estimate_task_count(const Program& program, const TreeSample& sample,
                                          std::mt19937_64& random_generator,
                                          const std::function<bool()>& should_continue);

}  // namespace lifeline::detail
