#include "client/progress_estimator.hpp"

#include <algorithm>

namespace lifeline::detail {

ProgressEstimate ProgressEstimator::add_sample(std::uint64_t task_count, double remaining_task_count) {
  constexpr std::size_t max_sample_count = 30;
  const auto completed_count = static_cast<double>(task_count);
  samples_.push_back(
      {.task_count = completed_count, .total_task_count = completed_count + remaining_task_count});
  if (samples_.size() > max_sample_count) {
    samples_.pop_front();
  }
  // A sample's error is proportional to the tasks that remained at its time. The weights use a common
  // estimate of those, because weights that depend on each sample's own value would favor the low ones.
  double mean_total = 0;
  for (const Sample& sample : samples_) {
    mean_total += sample.total_task_count / static_cast<double>(samples_.size());
  }
  const double reference_total = std::max(mean_total, completed_count + std::max(remaining_task_count, 1.0));
  double weight_sum = 0;
  double weighted_total = 0;
  for (const Sample& sample : samples_) {
    const double scale = reference_total - sample.task_count;
    weight_sum += 1 / (scale * scale);
    weighted_total += sample.total_task_count / (scale * scale);
  }
  const double remaining_count = std::max((weighted_total / weight_sum) - completed_count, 1.0);
  const auto outgrown_count = std::ranges::count_if(samples_, [&](const Sample& sample) {
    return completed_count - sample.task_count >
           2 * std::max(sample.total_task_count - sample.task_count, 0.0);
  });
  return {.total_task_count = completed_count + remaining_count,
          .remaining_task_count = remaining_count,
          .is_unreliable = remaining_count == 1 || 3 * outgrown_count > std::ssize(samples_)};
}

}  // namespace lifeline::detail
