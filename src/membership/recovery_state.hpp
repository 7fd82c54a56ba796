#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "wire/types.hpp"

namespace lifeline::detail {

/// Numbers the snapshots of one run from 1. Id 0 stands for the state from which the run started.
using SnapshotId = Ordinal<struct SnapshotTag>;

struct Suspension {
  /// R123: a later kind replaces an earlier one. Only a departure can be withdrawn.
  enum class Kind : std::uint16_t {
    departure,     ///< All members are leaving.
    interrupt,     ///< All nodes exit.
    cancellation,  ///< The job ends as cancelled, also if no final snapshot can be saved.
  };

  std::string cause;
  Kind kind = Kind::interrupt;

  /// Whether nodes that were not told to leave resume the job at once.
  [[nodiscard]] bool may_continue() const { return kind == Kind::departure; }

  friend bool operator==(const Suspension&, const Suspension&) = default;
};

struct SnapshotFailure {
  SnapshotId snapshot = 0;
  std::string cause;

  friend auto operator<=>(const SnapshotFailure&, const SnapshotFailure&) = default;
};

/// The part of a view that decides how the job continues when this run ends. Every field only grows from view
/// to view, except as in R123, so any member can report a change and the coordinator merges the reports.
struct RecoveryState {
  SnapshotId started_snapshot = 0;
  SnapshotId settled_snapshot = 0;  ///< Saved or failed.
  SnapshotId saved_snapshot = 0;
  SnapshotFailure failure;          ///< The latest one. It is current if `settled_snapshot > saved_snapshot`.
  SnapshotId overdue_snapshot = 0;  ///< A leaver has too little time left to wait for snapshots up to this.
  /// The run ends once a final snapshot is saved.
  std::optional<Suspension> suspension;
  /// The processes that a task has crashed.
  std::set<ProcessNonce> crashed_processes;

  [[nodiscard]] bool has_running_snapshot() const { return started_snapshot > settled_snapshot; }
  /// Returns 0 if none is running.
  [[nodiscard]] SnapshotId get_running_snapshot() const {
    return has_running_snapshot() ? started_snapshot : 0;
  }
  [[nodiscard]] bool is_snapshot_failing() const { return settled_snapshot > saved_snapshot; }

  void merge(const RecoveryState& other) {
    started_snapshot = std::max(started_snapshot, other.started_snapshot);
    settled_snapshot = std::max(settled_snapshot, other.settled_snapshot);
    saved_snapshot = std::max(saved_snapshot, other.saved_snapshot);
    failure = std::max(failure, other.failure);
    overdue_snapshot = std::max(overdue_snapshot, other.overdue_snapshot);
    if (!suspension || (other.suspension && other.suspension->kind > suspension->kind)) {
      suspension = other.suspension;
    }
    crashed_processes.insert(other.crashed_processes.begin(), other.crashed_processes.end());
  }

  /// R123: drops a suspension that leavers have requested. It holds only while View::is_vacating.
  void withdraw_leaver_suspension() {
    if (suspension && suspension->may_continue()) {
      suspension.reset();
    }
  }

  /// Forgets that a snapshot was saved or has failed if `decided` has started its successor without recording
  /// that. The successor deletes a snapshot whose manifest it does not find.
  void discard_late_save(const RecoveryState& decided) {
    if (saved_snapshot < decided.started_snapshot) {
      saved_snapshot = decided.saved_snapshot;
    }
    if (settled_snapshot < decided.started_snapshot) {
      settled_snapshot = decided.settled_snapshot;
    }
  }

  friend bool operator==(const RecoveryState&, const RecoveryState&) = default;
};

}  // namespace lifeline::detail
