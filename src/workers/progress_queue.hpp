#pragma once

#include <deque>
#include <vector>

#include "tasks/workers.hpp"
#include "wire/types.hpp"

namespace lifeline::detail {

/// Holds the workers' collected progress until its release time (os/reclaim_delay.hpp), while they go on.
/// Every prefix of the collections is a consistent state, so the shard merely lags behind the workers.
class ProgressQueue {
 public:
  using PendingDeltas = PendingValue<std::vector<Bytes>>;

  /// `release_time` must not decrease from call to call.
  void add_progress(Progress progress, PendingDeltas pending_deltas, Time release_time);

  /// The release time of the oldest progress that is held, or `never`.
  [[nodiscard]] Time get_next_release_time() const {
    return held_.empty() ? never : held_.front().release_time;
  }
  void release_next();

  /// The workers' chunks up to this sequence number are in released progress, so they may leave the node.
  [[nodiscard]] std::uint64_t get_released_sequence() const { return released_sequence_; }

  /// Like Workers::collect_progress and Workers::take_pending_deltas, for the released progress.
  Progress take_progress();
  PendingDeltas take_pending_deltas();

 private:
  struct Collection {
    Progress progress;
    PendingDeltas pending_deltas;
    Time release_time;
  };

  std::deque<Collection> held_;
  Progress released_;  ///< Its `added_chunks` are ordered by id.
  std::vector<PendingDeltas> released_deltas_;
  std::uint64_t released_sequence_ = 0;
};

}  // namespace lifeline::detail
