// R220: a task's update takes effect at once, and runs again if the task is rolled back. Until the task has
// committed, the home therefore refuses each update of a client that the repetition would undo
// (journal/uncommitted-updates.md).
#pragma once

#include <vector>

#include "objects/operation.hpp"

namespace lifeline::detail {

/// An `update_min`, an `update_max` or a user's operation of a task.
struct TaskUpdate {
  Opcode opcode = Opcode::update_min;
  BytesView operand;

  friend bool operator==(const TaskUpdate&, const TaskUpdate&) = default;
};

/// Returns the update in a task's `operation`. No client can make the repetition of another one take effect,
/// because records only improve, and only set-up code destroys objects.
std::optional<TaskUpdate> find_task_update(const Operation& operation);

/// The bytes of a result with CallStatus::needs_confirmation.
struct UnconfirmedResult {
  bool is_listed = false;  ///< See UncommittedUpdates::add_update.
  OperationResult result;
};

/// The argument of Opcode::confirm_updates is a sequence of these.
struct UpdateConfirmation {
  bool is_listed = false;
  TaskUpdate update;  ///< The operand is empty unless `is_listed`.
};

/// The updates that have changed one object in the current phase, and that no committed task has confirmed.
/// Snapshots store this.
struct UncommittedUpdates {
  /// Stands for the updates with `opcode` that did not fit into `listed_updates`.
  struct Summary {
    Opcode opcode = Opcode::update_min;
    std::uint64_t update_count = 0;
    Bytes extreme_operand;  ///< The least or the greatest. Empty for a user's operation.
  };

  Bytes listed_updates;  ///< A sequence of TaskUpdate.
  std::vector<Summary> summaries;

  [[nodiscard]] bool is_empty() const { return listed_updates.empty() && summaries.empty(); }
  [[nodiscard]] bool is_listed(const TaskUpdate& update) const;

  /// Returns whether `update` is listed. If so, any task that makes an equal update can confirm it, as the
  /// repetition of its own task does. Otherwise only this execution can.
  bool add_update(TypeId type, const TaskUpdate& update);
  void confirm_update(const UpdateConfirmation& confirmation);

  /// Whether a repetition may change `state`, which a client's operation with `client_opcode` has produced.
  [[nodiscard]] bool may_undo_update(TypeId type, Opcode client_opcode, BytesView state) const;
};

}  // namespace lifeline::detail
