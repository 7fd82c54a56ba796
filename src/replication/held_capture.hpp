#pragma once

#include <memory>
#include <vector>

#include "replication/log_entry.hpp"
#include "replication/shard_machine.hpp"

namespace lifeline::detail {

/// What a replica knows about the latest `capture` entry of its log.
struct CaptureRecord {
  SnapshotId snapshot = 0;
  LogIndex index = 0;
  ShardSize size;
  SharedBytes receipt;  ///< From a `capture_receipt` entry: where the capture is stored. Empty before.
};

/// R19: every replica holds the capture until it is stored, so that any later primary can write it.
struct HeldCapture {
  CaptureRecord record;
  /// Is never read, only cloned. Null once the capture is stored or its snapshot is settled.
  std::unique_ptr<const StateCapture> state;
};

/// Returns a capture that consists of `pieces`.
std::unique_ptr<StateCapture> make_encoded_capture(std::vector<SharedBytes> pieces);

}  // namespace lifeline::detail
