#pragma once

#include <cstddef>

#include "os/background_thread.hpp"
#include "wire/types.hpp"

namespace lifeline::detail {

/// Returns the node's free heap to the system. After a shrink, the nodes that stay hold the
/// shards of all leavers for a moment, and malloc would keep that memory resident for the rest of the job.
/// There is one trim for each halving of the replica count, once the count is steady.
class HeapTrimmer {
 public:
  /// Returns the time of the next call.
  Time poll(std::size_t replica_count, Time now);

 private:
  std::size_t replica_count_ = 0;
  std::size_t peak_replica_count_ = 0;  ///< Since the latest trim.
  Time trim_time_ = never;
  BackgroundThread thread_;
};

}  // namespace lifeline::detail
