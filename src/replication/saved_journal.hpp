// What the layers below `objects` know about the client journal of an object shard (R88).
#pragma once

#include <vector>

#include "membership/recovery_state.hpp"
#include "wire/hash_range.hpp"

namespace lifeline::detail {

/// Starts each piece of a journal. A journal without a piece is empty, and complete since its run began.
struct JournalPieceHeader {
  std::uint64_t tag = UINT64_MAX - 1;  ///< No other piece of an object shard starts with it.
  SnapshotId first_snapshot = 0;       ///< The journal has every operation since the capture of this one.
};

/// A journal of an earlier run, and the part of it that a restored shard needs.
struct SavedJournal {
  ShardId shard = ShardId::none;  ///< The restored one.
  HashRange range;
  SnapshotId first_snapshot = 0;
  bool is_loss_accepted = false;  ///< `lifeline restart` has accepted the loss of what cannot be replayed.
  std::vector<Bytes> pieces;
};

}  // namespace lifeline::detail
