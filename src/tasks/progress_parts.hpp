// A checkpoint can hold gigabytes, and one log entry of that size would stall the network threads of all
// replicas past the lease. So its chunks, result deltas and deferred updates are staged in the shard first,
// one part per entry. They take effect with the checkpoint's own entry, or never.
#pragma once

#include <vector>

#include "tasks/workers.hpp"

namespace lifeline::detail {

/// At most about `piece_bytes` of a Progress, unless one chunk is larger.
struct ProgressPart {
  std::vector<Chunk> chunks;
  SharedBytes delta_fragment;
  bool ends_delta = false;
  SharedBytes deferred_batch;
};

/// Removes chunks from the back of `chunks` until they fill one piece, and returns them.
std::vector<Chunk> take_piece(std::vector<Chunk>& chunks);

/// Returns the size of the chunks, result deltas and deferred updates of `progress`.
std::size_t count_stageable_bytes(const Progress& progress);

/// Moves the chunks, result deltas and deferred updates of a Progress into parts, until the rest is small
/// enough for one entry.
class ProgressSplitter {
 public:
  explicit ProgressSplitter(const Progress& progress);

  [[nodiscard]] bool has_next_part() const;

  /// `progress` is the argument of the constructor. Requires has_next_part().
  ProgressPart take_part(Progress& progress);

 private:
  std::size_t remaining_size_ = 0;
  std::size_t delta_offset_ = 0;  ///< Of the next fragment in the last result delta.
};

}  // namespace lifeline::detail
