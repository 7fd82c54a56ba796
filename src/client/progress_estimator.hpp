#pragma once

#include <cstdint>
#include <deque>

#include "wire/types.hpp"

namespace lifeline::detail {

struct ProgressEstimate {
  double total_task_count = 0;
  double remaining_task_count = 0;
  /// The search has kept outgrowing the estimates, as it does if a few deep subtrees hold most tasks.
  bool is_outgrown = false;
  /// The samples are too few or too far apart. In an uneven tree most of them miss the largest subtrees.
  bool is_imprecise = false;

  [[nodiscard]] bool is_reliable() const { return !is_outgrown && !is_imprecise; }
  [[nodiscard]] double get_fraction() const { return 1 - (remaining_task_count / total_task_count); }
};

/// Averages the successive estimates of one search.
class ProgressEstimator {
 public:
  /// `remaining_task_count` is the sum of the nodes' estimates, and may be negative.
  ProgressEstimate add_sample(Time time, std::uint64_t task_count, double remaining_task_count);

 private:
  struct Sample {
    double task_count = 0;
    double total_task_count = 0;
  };

  std::deque<Sample> samples_;
  Time next_sample_time_ = Time::min();  ///< An earlier sample replaces the latest one.
};

}  // namespace lifeline::detail
