#include "runtime/heap_trimmer.hpp"

#include <malloc.h>

#include <algorithm>

#include "os/memory.hpp"

namespace lifeline::detail {
namespace {

/// Longer than the time between two views that delete shards.
constexpr Duration trim_delay = std::chrono::seconds(2);

/// A trim blocks the network thread's allocations for up to 0.25 ms for each MiB that it returns.
constexpr std::int64_t max_trimmed_process_bytes = std::int64_t{256} << 20U;

}  // namespace

Time HeapTrimmer::poll(std::size_t replica_count, Time now) {
  if (replica_count != replica_count_) {
    replica_count_ = replica_count;
    peak_replica_count_ = std::max(peak_replica_count_, replica_count);
    trim_time_ = 2 * replica_count <= peak_replica_count_ ? now + trim_delay : never;
  }
  if (now >= trim_time_) {
    trim_time_ = never;
    peak_replica_count_ = replica_count;
    thread_.post_operation([] {
      if (get_resident_bytes() <= max_trimmed_process_bytes) {
        malloc_trim(0);
      }
    });
  }
  return trim_time_;
}

}  // namespace lifeline::detail
