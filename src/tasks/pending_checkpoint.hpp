#pragma once

#include <optional>
#include <vector>

#include "replication/primary.hpp"
#include "tasks/task_machine.hpp"

namespace lifeline::detail {

/// A collected checkpoint on its way into the log. Other threads may still be encoding its result deltas and
/// deferred updates, and a large one is staged in parts (tasks/progress_parts.hpp).
class PendingCheckpoint {
 public:
  using PendingBatches = PendingValue<std::vector<Bytes>>;

  /// `deltas` adds to the result deltas of `checkpoint`, and `updates` yields its deferred updates. Either
  /// may be empty.
  PendingCheckpoint(Checkpoint checkpoint, Urgency urgency, PendingBatches deltas, PendingBatches updates);

  /// Appends as much as the backups keep up with. Returns true if that was all, after which it must not
  /// be called again.
  bool append_entries(MemberContext& context, Primary& primary);

  [[nodiscard]] bool is_staged() const { return staged_part_count_ > 0; }

  /// Returns the size of its chunks and result deltas at the collection.
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

  [[nodiscard]] const std::vector<Transfer>& get_transfers() const { return checkpoint_.transfers; }

 private:
  /// Returns false while deltas or updates are being encoded.
  bool poll_progress();

  Checkpoint checkpoint_;
  Urgency urgency_;
  std::size_t byte_count_;
  PendingBatches pending_deltas_;
  PendingBatches pending_updates_;
  std::optional<ProgressSplitter> splitter_;  ///< Set once the checkpoint has all its deltas and updates.
  std::uint64_t staged_part_count_ = 0;
};

}  // namespace lifeline::detail
