#pragma once

#include <map>
#include <optional>
#include <vector>

#include "objects/object_store.hpp"

namespace lifeline::detail {

/// When an operation is executed.
struct JournalPosition {
  SnapshotId snapshot = 0;  ///< The latest one that has started.
  std::uint64_t phase_index = 0;
};

/// R88: the updates of external clients in one object shard since the latest saved snapshot.
///
/// A replay over that snapshot restores no effect of set-up code or of a task's `add`, which the next run
/// repeats.
class ClientJournal {
 public:
  /// Calls `execute`, which runs a client's `operation` on `store` and consumes its result, and records the
  /// effect.
  void record_operation(ObjectStore& store, const Operation& operation, JournalPosition position,
                        const std::function<CallStatus()>& execute);

  /// R91: notes an operation of a task or of set-up code, which has ended with `status`, if it creates or
  /// destroys an object.
  void record_job_operation(const Operation& operation, CallStatus status, JournalPosition position);

  /// For a run that cannot save a snapshot. If the journal is large, drops it until the one after `snapshot`.
  void limit_memory(SnapshotId snapshot);

  /// Forgets the operations that `snapshot` holds.
  void discard_steps_before(SnapshotId snapshot);
  void narrow_range(HashRange range);

  [[nodiscard]] std::uint64_t get_memory_bytes() const {
    return get_step_bytes() + (job_updates_.size() * bytes_per_step);
  }
  /// The memory that a later snapshot frees.
  [[nodiscard]] std::uint64_t get_step_bytes() const { return (step_count_ * bytes_per_step) + byte_count_; }
  /// At least the size of the largest state in the journal.
  [[nodiscard]] std::uint64_t get_max_state_bytes() const { return max_state_bytes_; }

  /// With `store`, the pieces are for a learner: they add `job_updates_`, omit the states that `store`
  /// has too, and must follow those of its capture.
  [[nodiscard]] std::unique_ptr<StateCapture> capture_steps(ObjectStore* store) const;
  /// Returns false, and does nothing, unless `piece` is from capture_steps().
  bool restore_piece(BytesView piece, ObjectStore& store);

  /// Repeats the steps of `journal` on `store`, which is from a snapshot of phase `phase_index`. Skips those
  /// that depend on work that the next run must do once.
  static void replay_steps(const SavedJournal& journal, std::uint64_t phase_index, ObjectStore& store,
                           ReplayCounts& counts);

 private:
  /// Consecutive operations on one object.
  struct Step {
    SnapshotId snapshot = 0;
    /// R137: between a snapshot of this phase or a later one and this step, only tasks of one round have run.
    std::uint64_t min_phase_index = 0;
    /// `write`, `bind` or `destroy` with the new state; `read` for updates that changed nothing; `combine`,
    /// `update_min` or `update_max` with a sequence of operands; or `create` with the
    /// initial state that set-up code or a task has given the object.
    Opcode opcode = Opcode::read;
    TypeId type = 0;
    std::optional<std::uint64_t> expected_hash;  ///< Of the state on which the results depend.
    std::optional<std::uint64_t> result_hash;    ///< Absent unless a further update may extend the step.
    bool is_overwritten = false;                 ///< The new state does not depend on the expected one.
    bool is_state_omitted = false;
    bool is_job_update = false;  ///< It belongs to `job_updates_`, and is not replayed.
    /// R91: the job may have created the object after the capture of this snapshot.
    std::optional<SnapshotId> creation_snapshot;
    Bytes bytes;
    /// R138: the state after the operands. Empty if it is large, or if another update has come between them.
    Bytes result_state;
  };
  using Entry = std::pair<ObjectKey, Step>;

  static constexpr std::uint64_t bytes_per_step = 192;

  Step& add_step(const ObjectKey& key, Step step);
  Step* find_last_step(const ObjectKey& key, SnapshotId snapshot);
  void adopt_job_creation(const ObjectKey& key);
  [[nodiscard]] std::optional<SnapshotId> find_creation_snapshot(const ObjectStore& store,
                                                                 const Operation& operation) const;
  void record_home(ObjectStore& store, const Operation& operation, SnapshotId snapshot);
  // In these three, `new_step` has the fields that tell when the operation was executed.
  // With `is_cumulative`, the operand makes the earlier ones of its step redundant.
  Step& record_operand(const Operation& operation, Step new_step, bool is_cumulative = false);
  void record_summand(ObjectStore& store, const Operation& operation, Step new_step,
                      std::optional<std::uint64_t> previous_hash);
  void record_access(ObjectStore& store, const Operation& operation, Step new_step,
                     std::uint64_t previous_hash);
  template <typename Predicate>
  void erase_steps(const Predicate& is_erased);
  static Entry read_entry_without_phase(Decoder& decoder);
  static bool replay_step(const ObjectKey& key, const Step& step, bool is_same_round, ObjectStore& store);

  std::map<ObjectKey, std::vector<Step>> steps_;
  /// Some creations by tasks or by set-up code, and the latest other one in each bucket of objects with
  /// `combine`.
  std::map<ObjectKey, Step> job_updates_;
  SnapshotId first_snapshot_ = 0;  ///< The journal has every operation since the capture of this one.
  std::uint64_t step_count_ = 0;
  std::uint64_t byte_count_ = 0;
  std::uint64_t max_state_bytes_ = 0;
};

}  // namespace lifeline::detail
