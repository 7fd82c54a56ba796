// The one state that a worker changes in place.
#pragma once

#include <algorithm>
#include <cstring>
#include <memory>
#include <span>
#include <stdexcept>
#include <vector>

#include "lifeline/detail/object_types.hpp"
#include "lifeline/skeletons/undo_verifier.hpp"

namespace lifeline::detail {

/// A move on a path. The wrapper avoids std::vector<bool>.
template <typename Move>
struct PathStep {
  Move move{};

  [[nodiscard]] const Move& report() const { return move; }
};

/// A state, and the moves that led to it from the root. `space` must outlive it.
template <typename Space>
class AppliedPath {
 public:
  using State = typename Space::State;
  using Move = typename Space::Move;
  using Step = PathStep<Move>;

  explicit AppliedPath(const Space& space)
      : space_(&space),
        state_(space.make_root()),
        verifier_(verifies_spaces ? std::make_unique<UndoVerifier<State>>() : nullptr) {
    register_type_size<State>();
    register_type_size<UndoStep>();
  }

  [[nodiscard]] State& get_state() { return state_; }
  [[nodiscard]] std::span<const Step> get_steps() const { return steps_; }

  /// True if every move should go through apply_move(), so that its undo is verified.
  [[nodiscard]] bool is_verifying() const { return verifier_ && verifier_->is_exhaustive(); }

  void apply_move(Move move) {
    if (verifier_) [[unlikely]] {
      verifier_->record_state(state_, steps_.size());
    }
    UndoRecordOf<Space> record = detail::apply_move(*space_, state_, move);
    append_move(std::move(move), std::move(record));
  }

  /// For a move that the caller has applied to get_state().
  void append_move(Move move, UndoRecordOf<Space> record) {
    steps_.push_back({std::move(move)});
    undo_steps_.push_back({std::move(record)});
  }

  /// Undoes all but the first `depth` moves.
  void undo_moves(std::size_t depth) {
    while (steps_.size() > depth) {
      detail::undo_move(*space_, state_, steps_.back().move, undo_steps_.back().record);
      if (verifier_ && !verifier_->verify_state(state_, steps_.size() - 1)) [[unlikely]] {
        throw_undo_error();
      }
      steps_.pop_back();
      undo_steps_.pop_back();
    }
  }

  /// Goes to the end of `path`. Only the moves after the common prefix are undone and applied.
  void replay_path(std::vector<Step> path) {
    const auto first_new_step = std::ranges::mismatch(path, steps_, is_same_step).in1;
    undo_moves(static_cast<std::size_t>(first_new_step - path.begin()));
    for (Step& step : std::span(first_new_step, path.end())) {
      apply_move(std::move(step.move));
    }
  }

 private:
  struct UndoStep {
    UndoRecordOf<Space> record;
  };

  /// A user's `operator==` may ignore fields on which `apply_move` depends.
  static bool is_same_step(const Step& left, const Step& right) {
    if constexpr (std::has_unique_object_representations_v<Move>) {
      return std::memcmp(&left.move, &right.move, sizeof(Move)) == 0;
    } else {
      return encode(left.move) == encode(right.move);
    }
  }

  [[noreturn, gnu::cold]] void throw_undo_error() const {
    throw std::logic_error(
        "`undo_move` does not restore the state: it differs after the undo of move " +
        std::to_string(steps_.size()) + " of the path " + format_json_if_printable(steps_) +
        (is_verifying() ? "" : ", or of a move below it") +
        ". If the fields that differ are scratch space, give State an `operator==` that ignores them");
  }

  const Space* space_;
  State state_;
  std::vector<Step> steps_;
  std::vector<UndoStep> undo_steps_;  ///< One for each of `steps_`.
  std::unique_ptr<UndoVerifier<State>> verifier_;
};

}  // namespace lifeline::detail
