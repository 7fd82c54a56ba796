#pragma once

#include <stdexcept>
#include <vector>

#include "lifeline/detail/object_types.hpp"
#include "lifeline/skeletons/state_bounds.hpp"

namespace lifeline::detail {

/// For `check`: wraps the visitor of a sequential branch-and-bound, and compares each visited solution with
/// the bounds that its ancestors had. The ancestors of a state with a key are known only as it is made.
template <typename Space, typename Visitor>
class BoundVerifier : public Visitor {
 public:
  using State = typename Space::State;
  using Value = typename Space::Value;

  BoundVerifier(const Space& space, Visitor visitor) : Visitor(std::move(visitor)), space_(&space) {}

  void begin_search(const State& root) {
    path_->clear();
    if constexpr (requires { space_->get_proven_bound(root); }) {
      get_root_bound() = space_->get_proven_bound(root);
    }
    Visitor::begin_search(root);
  }

  void visit(const State& state) {
    const std::optional<Value> value = get_exact_value(*space_, state);
    verify_value(state, value);
    Visitor::visit_value(state, value);
    if constexpr (!AppliesMoves<Space>) {
      enter_state();
    }
  }

  bool make_next_child(State& parent, State& child) {
    const Value bound = Visitor::get_bound(parent);
    Visitor::update_threshold();
    if (Visitor::is_relevant(bound) && Visitor::make_relevant_child(parent, child)) {
      tighten_bound(bound);  // It also holds for the later children.
      return true;
    }
    return leave_state();
  }

  // With moves, get_bound() begins a state, and the first false of the next two functions ends it.

  Value get_bound(const State& state) {
    const Value bound = Visitor::get_bound(state);
    enter_state();
    tighten_bound(bound);
    return bound;
  }

  bool is_relevant(Value bound) { return Visitor::is_relevant(bound) || leave_state(); }

  bool make_next_move(const State& state, auto& cursor, auto& move) {
    return Visitor::make_next_move(state, cursor, move) || leave_state();
  }

  void verify_state(const State& state) const { verify_value(state, get_exact_value(*space_, state)); }

  /// Returns false.
  bool leave_state() {
    if (!path_->empty()) {
      path_->pop_back();
    }
    return false;
  }

 private:
  /// The tightest bound on a path, and the depth of the state that had it.
  struct PathBound {
    Value bound;
    std::size_t depth;
  };

  // These outlive a batch of tasks.
  static std::vector<PathBound>& get_path() {
    thread_local std::vector<PathBound> path;
    return path;
  }
  static Value& get_root_bound() {
    thread_local Value bound{};
    return bound;
  }

  void enter_state() {
    path_->push_back(path_->empty() ? PathBound{ObjectiveOf<Space>::get_best_value(), 0} : path_->back());
  }

  void tighten_bound(Value bound) {
    if (!is_nan(bound) && ObjectiveOf<Space>::is_better(path_->back().bound, bound)) {
      path_->back() = {bound, path_->size() - 1};
    }
  }

  void verify_value(const State& state, std::optional<Value> value) const {
    if (value && !path_->empty()) {
      verify_bound(state, *value, "get_bound", path_->back());
      if constexpr (requires { space_->get_proven_bound(state); }) {
        verify_bound(state, *value, "get_proven_bound", {get_root_bound(), 0});
      }
    }
  }

  void verify_bound(const State& state, Value value, const char* function_name, PathBound ancestor) const {
    if (ObjectiveOf<Space>::is_beyond_bound(value, ancestor.bound)) [[unlikely]] {
      throw std::logic_error(
          "`" + std::string(function_name) + "` returned " + format_decimal(ancestor.bound) +
          " for a state at depth " + std::to_string(ancestor.depth) +
          ", but a descendant has the better value " + format_decimal(value) + ", with the witness " +
          format_json_if_printable(space_->get_witness(state)) +
          ". A bound must be at least as good as every solution below the remaining children");
    }
  }

  const Space* space_;
  std::vector<PathBound>* path_ = &get_path();
};

}  // namespace lifeline::detail
