#pragma once

#include <cstdint>
#include <optional>

#include "lifeline/detail/key_record.hpp"
#include "membership/shard_totals.hpp"

namespace lifeline::detail {

/// What checkpoints and termination waves need to know about the key records of tasks.
///
/// R42: a checkpoint is appended only once all records of its tasks are acknowledged, or kept in the task
/// shard by RecordKeeper. So a task whose records may be lost is repeated.
class SpawnTracker {
 public:
  /// Grows with each block of records.
  using Ticket = std::uint64_t;

  virtual ~SpawnTracker() = default;

  /// Returns a ticket for the records of all publications so far.
  virtual Ticket collect_records() = 0;

  /// Sends `block` like the records of a publication, and returns its ticket.
  virtual Ticket add_records(RecordBlock block) = 0;

  /// Returns the unacknowledged blocks with tickets above `after` and up to `last`, or nothing if they have
  /// more than `max_bytes`.
  [[nodiscard]] virtual std::optional<RecordBlocks> list_unacknowledged_records(
      Ticket after, Ticket last, std::size_t max_bytes) const = 0;

  /// The node is polled when this becomes true.
  [[nodiscard]] virtual bool is_acknowledged(Ticket ticket) const = 0;

  /// Whether this node has no unacknowledged record, its partitions are idle and fully committed, and no
  /// partition of the view is unavailable.
  [[nodiscard]] virtual bool is_idle() const = 0;

  /// Counts the tasks that the partitions of which this node is primary have sent to task shards.
  [[nodiscard]] virtual TransferCounters sum_counters() const = 0;
};

}  // namespace lifeline::detail
