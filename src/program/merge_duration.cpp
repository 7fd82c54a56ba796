#include "program/merge_duration.hpp"

#include <algorithm>
#include <array>
#include <atomic>

namespace lifeline::detail {
namespace {

/// Concurrent writers may replace each other's samples, which is harmless.
struct MergeSamples {
  std::array<std::atomic<Duration>, 3> durations{};
  std::atomic<std::size_t> count = 0;
};

MergeSamples& get_samples() {
  static MergeSamples samples;
  return samples;
}

}  // namespace

// The median ignores one preemption, and one merge into the identity.
Duration get_merge_duration() {
  const auto& [first, second, third] = get_samples().durations;
  std::array durations{first.load(), second.load(), third.load()};
  std::ranges::sort(durations);
  return durations[1];
}

void record_merge_duration(Duration duration) {
  MergeSamples& samples = get_samples();
  samples.durations.at(samples.count++ % samples.durations.size()) = duration;
}

}  // namespace lifeline::detail
