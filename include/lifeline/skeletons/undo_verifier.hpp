#pragma once

#include <chrono>
#include <vector>

#include "lifeline/skeletons/spaces.hpp"

namespace lifeline::detail {

/// Set by `check` during its sequential search.
inline bool verifies_spaces = false;  // NOLINT(*-avoid-non-const-global-variables)

/// For `check`: compares the state after a move was undone with the state before it was applied.
///
/// At first it verifies every move. Later it verifies only the moves of the root, which covers all moves
/// below them at no cost per task.
template <typename State>
class UndoVerifier {
 public:
  [[nodiscard]] bool is_exhaustive() const { return is_exhaustive_; }

  /// Precedes the move from `state`, which is at `depth`.
  void record_state(const State& state, std::size_t depth) {
    is_exhaustive_ = is_exhaustive_ && depth < max_exhaustive_depth && Clock::now() < exhaustive_deadline_;
    if (is_exhaustive_ || depth == 0) {
      snapshots_.push_back({depth, take_snapshot(state)});
    }
  }

  /// Follows the undo that led back to `depth`. Returns false if `state` differs from the recorded one.
  bool verify_state(const State& state, std::size_t depth) {
    if (snapshots_.empty() || snapshots_.back().depth != depth) {
      return true;
    }
    const bool is_restored = snapshots_.back().value == take_snapshot(state);
    snapshots_.pop_back();
    return is_restored;
  }

 private:
  using Clock = std::chrono::steady_clock;
  using Value = std::conditional_t<ComparableState<State>, State, Bytes>;

  static constexpr std::size_t max_exhaustive_depth = 1000;

  struct Snapshot {
    std::size_t depth;
    Value value;
  };

  static Value take_snapshot(const State& state) {
    if constexpr (ComparableState<State>) {
      return state;
    } else {
      return encode_contents(state);
    }
  }

  Clock::time_point exhaustive_deadline_ = Clock::now() + std::chrono::milliseconds(100);
  bool is_exhaustive_ = true;
  std::vector<Snapshot> snapshots_;
};

}  // namespace lifeline::detail
