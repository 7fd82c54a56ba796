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

/// A bag that stands for `weight` bags like it.
struct WeightedBag {
  SharedBytes bytes;
  double weight = 1;
};

/// Computes an unbiased estimate of the number of tasks that descend from the chunks, their own included.
///
/// This is stochastic enumeration: each generation is a weighted random sample of the children of the
/// previous one. It runs copies of tasks, and discards their results and solutions.
class TreeSampler {
 public:
  TreeSampler(const Program& program, TreeSample sample, std::mt19937_64& random_generator);

  /// Continues the sample, and returns whether it is complete. Returns false once `should_continue` does,
  /// which is called before each task. Propagates the exception of a task.
  bool run_tasks(const std::function<bool()>& should_continue);

  /// Requires a complete sample. Returns nothing for a set-up phase, and if tasks spawn by key.
  [[nodiscard]] std::optional<double> get_task_count() const { return task_count_; }

 private:
  /// Adds the parts or the children of `parent` to `children_`. Returns false if the phase has no estimate.
  bool expand_bag(const WeightedBag& parent);

  const Program* program_;
  TreeSample sample_;
  std::mt19937_64* random_generator_;
  std::vector<WeightedBag> parents_;  ///< The remainder of the current generation, in reverse order.
  std::vector<WeightedBag> children_;
  std::size_t generation_count_ = 0;
  std::optional<double> task_count_ = 0;
};

}  // namespace lifeline::detail
