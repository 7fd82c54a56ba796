#pragma once

#include <map>
#include <optional>
#include <vector>

#include "objects/object_store.hpp"

namespace lifeline::detail {

/// R88: what external clients have read and written in one object shard since the latest saved snapshot.
///
/// A replay over that snapshot succeeds only if the clients' operations would have had the same results with
/// no task running after the capture. So it restores no effect of a task, which the next run repeats.
class ClientJournal {
 public:
  /// Calls `execute`, which runs a client's `operation` on `store` and consumes its result, and records the
  /// effect. `snapshot` is the latest one that has started.
  void record_operation(ObjectStore& store, const Operation& operation, SnapshotId snapshot,
                        const std::function<CallStatus()>& execute);

  /// R91: notes an operation of a task or of set-up code, which has ended with `status`. A run that repeats
  /// it after the replay could undo the later updates of clients, or act on them.
  void record_job_operation(const Operation& operation, CallStatus status, SnapshotId snapshot,
                            std::uint64_t phase_index);

  /// Forgets the operations that `snapshot` holds.
  void discard_steps_before(SnapshotId snapshot);
  void narrow_range(HashRange range);

  [[nodiscard]] std::uint64_t get_memory_bytes() const {
    return ((step_count_ + job_updates_.size()) * bytes_per_step) + byte_count_;
  }

  /// With `store`, the pieces are for a learner: they add `job_updates_`, omit the states that `store`
  /// has too, and must follow those of its capture.
  [[nodiscard]] std::unique_ptr<StateCapture> capture_steps(ObjectStore* store) const;
  /// Returns false, and does nothing, unless `piece` is from capture_steps().
  bool restore_piece(BytesView piece, ObjectStore& store);

  /// Repeats the steps of `journal` on `store`, and skips those that depend on another state than it has.
  /// Returns false if there was such a step.
  static bool replay_steps(const SavedJournal& journal, ObjectStore& store);

 private:
  /// Consecutive operations on one object.
  struct Step {
    SnapshotId snapshot = 0;
    /// `read`; `write`, `bind` or `destroy` with the new state; `combine` with a sequence of operands; or
    /// `create` with the initial state that set-up code has given the object.
    Opcode opcode = Opcode::read;
    TypeId type = 0;
    std::optional<std::uint64_t> expected_hash;  ///< Of the state on which the results depend.
    std::uint64_t result_hash = 0;
    bool is_overwritten = false;  ///< The new state does not depend on the expected one.
    bool is_state_omitted = false;
    bool is_job_update = false;  ///< It belongs to `job_updates_`, and is not replayed.
    /// A replay over this snapshot or an earlier one does not restore the step faithfully.
    std::optional<SnapshotId> conflict_snapshot;
    Bytes bytes;
  };
  using Entry = std::pair<ObjectKey, Step>;

  static constexpr std::uint64_t bytes_per_step = 192;

  Step& add_step(const ObjectKey& key, Step step);
  Step* find_last_step(const ObjectKey& key, SnapshotId snapshot);
  void adopt_set_up_creation(const ObjectKey& key, ObjectStore& store);
  void mark_conflict(const ObjectKey& key, SnapshotId snapshot);
  void limit_memory(SnapshotId snapshot);
  void record_operand(const Operation& operation, SnapshotId snapshot);
  void record_access(ObjectStore& store, const Operation& operation, SnapshotId snapshot,
                     std::uint64_t previous_hash, CallStatus status);
  template <typename Predicate>
  void erase_steps(const Predicate& is_erased);
  static bool replay_step(const ObjectKey& key, const Step& step, ObjectStore& store);

  std::map<ObjectKey, std::vector<Step>> steps_;
  /// The latest update by a task or step of set-up code in each bucket of objects, and some creations by
  /// set-up code.
  std::map<ObjectKey, Step> job_updates_;
  SnapshotId first_snapshot_ = 0;  ///< The journal has every operation since the capture of this one.
  std::uint64_t step_count_ = 0;
  std::uint64_t byte_count_ = 0;
};

}  // namespace lifeline::detail
