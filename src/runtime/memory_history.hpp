#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace lifeline::detail {

/// Attributes the growth of a process to its replicas or to its tasks (journal/memory-exhaustion.md).
class MemoryHistory {
 public:
  struct Sample {
    std::int64_t resident_bytes = 0;
    std::int64_t replica_bytes = 0;
  };

  void add_sample(Sample sample) {
    // The samples increase geometrically, which bounds their count.
    while (!samples_.empty() && samples_.back().resident_bytes >= sample.resident_bytes) {
      samples_.pop_back();
    }
    // Replicas that have moved away stay resident, until the process shrinks.
    sample.replica_bytes =
        std::max(sample.replica_bytes, samples_.empty() ? 0 : samples_.back().replica_bytes);
    if (samples_.empty() || sample.resident_bytes >= samples_.back().resident_bytes / 32 * 33) {
      samples_.push_back(sample);
    }
    latest_ = sample;
  }

  /// Whether replicas account for an eighth of the growth since the process had three quarters of its size.
  /// Their messages, copies and the allocator's overhead are not counted, and can take twice their size.
  [[nodiscard]] bool is_growth_caused_by_replicas() const {
    Sample baseline;
    for (const Sample& sample : samples_) {
      if (baseline.resident_bytes == 0 || sample.resident_bytes <= latest_.resident_bytes / 4 * 3) {
        baseline = sample;
      }
    }
    return 8 * (latest_.replica_bytes - baseline.replica_bytes) >
           latest_.resident_bytes - baseline.resident_bytes;
  }

 private:
  std::vector<Sample> samples_;  ///< In order of time, and of `resident_bytes`.
  Sample latest_;
};

}  // namespace lifeline::detail
