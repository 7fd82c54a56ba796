#pragma once

#include <cstdint>
#include <vector>

#include "workers/chunk_pool.hpp"
#include "workers/spin_policy.hpp"

namespace lifeline::detail {

/// Keeps one worker's uncollected result deltas from accumulating in the chunk pool. It holds copies of them,
/// so the user's `combine` runs on the worker and outside the pool's lock. It combines them only once their
/// size has doubled, so the total cost is proportional to the size of the deltas.
class ResultCompactor {
 public:
  /// True if the deltas that `worker_count` workers would keep apart take a replica too long to merge.
  [[nodiscard]] static bool is_merge_slow(Duration merge_duration, std::uint32_t worker_count);

  /// The time of a merge depends on the results, so it is measured repeatedly, before deltas accumulate.
  [[nodiscard]] bool is_sample_due(WorkerClock::time_point now) const { return now >= next_sample_time_; }

  /// Sets `publication.combined_result` if that is due. `collection_count` is a recent value of the chunk
  /// pool's. With `is_eager`, it is due for any two small deltas, and their merge is a sample of
  /// get_merge_duration().
  void prepare_publication(const Application& application, std::uint64_t collection_count,
                           Publication& publication, bool is_eager = false);

  /// `collection_count` is the chunk pool's at the time of the publication. Returns whether the publication
  /// has increased the number of uncollected deltas.
  bool confirm_publication(std::uint64_t collection_count);

  void discard_collected_deltas(std::uint64_t collection_count);

 private:
  std::uint64_t collection_count_ = 0;
  std::vector<Bytes> deltas_;  ///< Equal to the chunk pool's list while it has `collection_count_`.
  std::size_t total_size_ = 0;
  Bytes pending_delta_;
  Bytes pending_combination_;
  WorkerClock::time_point next_sample_time_;
};

}  // namespace lifeline::detail
