// R220: a task's update takes effect at once, and runs again if the task is rolled back. Until the task has
// committed, the home therefore refuses each update of a client that the repetition would undo
// (journal/uncommitted-updates.md).
#pragma once

#include <vector>

#include "object_store/provisional_update.hpp"

namespace lifeline::detail {

/// An `update_min`, an `update_max` or a user's operation of a task.
struct TaskUpdate {
  Opcode opcode = Opcode::update_min;
  BytesView operand;
};

/// Returns the update in a task's `operation`, which must not be read-only. No client can make the repetition
/// of another one take effect, because records only improve, and only set-up code destroys objects.
std::optional<TaskUpdate> find_task_update(const Operation& operation);

/// The listed updates of other proposers that equal an update, and whose tasks equal its task.
struct EqualUpdates {
  std::uint64_t update_hash = 0;
  std::vector<Proposer> proposers;
};

/// The bytes of a result with CallStatus::needs_confirmation.
struct UnconfirmedResult {
  bool is_listed = false;  ///< Otherwise only this execution of the task can confirm the update.
  std::optional<EqualUpdates> equal_updates;
  OperationResult result;
};

/// States that the updates of one publication with one opcode have committed. The argument of
/// Opcode::confirm_updates is a vector of these.
struct UpdateConfirmation {
  std::uint64_t publication_id = 0;
  Opcode opcode = Opcode::update_min;
  std::uint64_t unlisted_count = 0;
  /// For each update that repeats one of a rolled-back task. It has only the proposers that are rolled back.
  std::vector<EqualUpdates> repeated_updates;
};

/// The updates of one object in the current phase, with or without effect, whose tasks have not committed.
/// Snapshots store this.
struct UncommittedUpdates {
  /// Stands for the updates with `opcode` that did not fit into `listed_updates`.
  struct Summary {
    Opcode opcode = Opcode::update_min;
    std::uint64_t update_count = 0;
    Bytes extreme_operand;  ///< The least or the greatest. Empty for a user's operation.
  };

  Bytes listed_updates;  ///< A sequence of ListedUpdate.
  std::vector<Summary> summaries;

  [[nodiscard]] bool is_empty() const { return listed_updates.empty() && summaries.empty(); }

  /// Returns all but UnconfirmedResult::result.
  UnconfirmedResult add_update(TypeId type, const TaskUpdate& update, const UpdateOrigin& origin,
                               const Proposer& proposer);
  void confirm_updates(const UpdateConfirmation& confirmation);

  /// Whether a repetition may change `state`, which a client's operation with `client_opcode` has produced.
  [[nodiscard]] bool may_undo_update(TypeId type, Opcode client_opcode, BytesView state) const;
};

}  // namespace lifeline::detail
