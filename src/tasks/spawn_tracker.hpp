#pragma once

#include <cstdint>

#include "membership/shard_totals.hpp"

namespace lifeline::detail {

/// What checkpoints and termination waves need to know about the key records of tasks.
///
/// R42: a checkpoint is appended only once all records of its tasks are acknowledged. So a task shard holds
/// no record, and a task whose records may be lost is repeated.
class SpawnTracker {
 public:
  /// Grows with each block of records.
  using Ticket = std::uint64_t;

  virtual ~SpawnTracker() = default;

  /// Returns a ticket for the records of all publications so far.
  virtual Ticket collect_records() = 0;

  /// The node is polled when this becomes true.
  [[nodiscard]] virtual bool is_acknowledged(Ticket ticket) const = 0;

  /// Whether this node has no unacknowledged record, its partitions are idle and fully committed, and no
  /// partition of the view is unavailable.
  [[nodiscard]] virtual bool is_idle() const = 0;

  /// Counts the tasks that the partitions of which this node is primary have sent to task shards.
  [[nodiscard]] virtual TransferCounters sum_counters() const = 0;
};

}  // namespace lifeline::detail
