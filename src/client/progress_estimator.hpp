#pragma once

#include <cstdint>
#include <deque>

namespace lifeline::detail {

struct ProgressEstimate {
  double total_task_count = 0;
  double remaining_task_count = 0;
  /// The search has kept outgrowing the estimates, as it does if a few deep subtrees hold most tasks.
  bool is_unreliable = false;

  [[nodiscard]] double get_fraction() const { return 1 - (remaining_task_count / total_task_count); }
};

/// Averages the successive estimates of one search.
class ProgressEstimator {
 public:
  /// `remaining_task_count` is the sum of the nodes' estimates, and may be negative.
  ProgressEstimate add_sample(std::uint64_t task_count, double remaining_task_count);

 private:
  struct Sample {
    double task_count = 0;
    double total_task_count = 0;
  };

  std::deque<Sample> samples_;
};

}  // namespace lifeline::detail
