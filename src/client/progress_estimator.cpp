#include "client/progress_estimator.hpp"

#include <algorithm>
#include <cmath>

namespace lifeline::detail {

ProgressEstimate ProgressEstimator::add_sample(Time time, std::uint64_t task_count,
                                               double remaining_task_count) {
  constexpr std::size_t max_sample_count = 30;
  // journal/progress-estimate.md has the errors of other limits.
  constexpr std::size_t min_sample_count = 10;
  constexpr double max_standard_error = 0.05;
  // A node renews its estimate about once a second, so closer samples are not independent.
  constexpr Duration min_sample_interval = std::chrono::milliseconds(900);
  if (time < next_sample_time_) {
    samples_.pop_back();
  } else {
    next_sample_time_ = time + min_sample_interval;
  }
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
  // With std::pow, every program would count as a user of that function (math_fingerprint.hpp).
  const auto square = [](double value) { return value * value; };
  const auto get_weight = [&](const Sample& sample) {
    return 1 / square(reference_total - sample.task_count);
  };
  double weight_sum = 0;
  double weighted_total = 0;
  for (const Sample& sample : samples_) {
    weight_sum += get_weight(sample);
    weighted_total += get_weight(sample) * sample.total_task_count;
  }
  const double remaining_count = std::max((weighted_total / weight_sum) - completed_count, 1.0);
  const double total_count = completed_count + remaining_count;
  double total_variance = 0;
  for (const Sample& sample : samples_) {
    total_variance += square(get_weight(sample) / weight_sum * (sample.total_task_count - total_count));
  }
  const double fraction_error = completed_count * std::sqrt(total_variance) / (total_count * total_count);
  const auto outgrown_count = std::ranges::count_if(samples_, [&](const Sample& sample) {
    return completed_count - sample.task_count >
           2 * std::max(sample.total_task_count - sample.task_count, 0.0);
  });
  return {.total_task_count = total_count,
          .remaining_task_count = remaining_count,
          .is_outgrown = remaining_count == 1 || 3 * outgrown_count > std::ssize(samples_),
          .is_imprecise = samples_.size() < min_sample_count || fraction_error > max_standard_error};
}

}  // namespace lifeline::detail
