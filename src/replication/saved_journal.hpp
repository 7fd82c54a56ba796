// What the layers below `objects` know about the client journals that release 0.3.0 stored.
#pragma once

#include <vector>

#include "membership/recovery_state.hpp"
#include "wire/hash_range.hpp"

namespace lifeline::detail {

/// Starts each piece of a journal. A journal without a piece is empty, and complete since its run began.
struct JournalPieceHeader {
  std::uint64_t tag = UINT64_MAX - 2;  ///< No other piece of an object shard starts with it.
  SnapshotId first_snapshot = 0;       ///< The journal has every operation since the capture of this one.
};

/// A journal of an earlier run, and the part of it that a restored shard needs.
struct SavedJournal {
  ShardId shard = ShardId::none;  ///< The restored one.
  HashRange range;
  SnapshotId first_snapshot = 0;
  bool reserved = false;  ///< Keeps the layout of existing replay files.
  std::vector<Bytes> pieces;
};

/// Counts the steps of a replay that their clients may not find again. A step is a sequence of updates of one
/// object.
struct ReplayCounts {
  std::uint64_t skipped_count = 0;
  std::uint64_t early_count = 0;  ///< Restored, but set-up code or an earlier round is repeated after them.
};

}  // namespace lifeline::detail
