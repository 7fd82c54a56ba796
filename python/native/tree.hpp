// The members that the spaces of all skeletons share.
#pragma once

#include <algorithm>

#include "lifeline/skeletons.hpp"
#include "programs.hpp"

namespace lifeline::python {

/// A generator cannot be pickled, so a state lists all its children when the first one is needed.
template <typename Bound>
struct TreeState {
  mutable PythonValue value;  ///< A method may change it in place, and the later ones get that change.
  std::vector<PythonValue> children;  ///< Those that remain, with the next one last.
  bool is_expanded = false;
  /// From the only call of `get_bound`. Only the owning bag reads it.
  mutable std::optional<Bound> bound;

  [[nodiscard]] std::string report() const { return value.report(); }

  void encode(Encoder& encoder) const { encoder.write(std::tie(value, children, is_expanded, bound)); }

  void decode(Decoder& decoder) {
    auto fields = std::tie(value, children, is_expanded, bound);
    decoder.read_into(fields);
  }
};

enum class Keys : std::uint8_t { none, unique, with_costs };

template <Keys KeyKind, typename Bound = bool>
struct Tree {
  using State = TreeState<Bound>;
  using LifelineAdapter = void;  ///< Its optional members have constraints.

  static State make_root() {
    return {{run_user_code([] { return copy_task(call_function(methods.make_root)); })}};
  }

  static std::optional<std::string> get_key(const State& state)
    requires(KeyKind != Keys::none)
  {
    return call_method(methods.get_key, state, [](py::handle key) {
      return key.is_none() ? std::nullopt : std::optional(encode_key(key));
    });
  }

  static double get_cost(const State& state)
    requires(KeyKind == Keys::with_costs)
  {
    return call_method(methods.get_cost, state, [](py::handle cost) {
      return convert_to_number<double>(cost, "the result of get_cost");
    });
  }

  static Value get_witness(const State& state) {
    return call_method(methods.get_witness, state,
                       [](py::handle witness) { return convert_to_value(witness, Form::ordered); });
  }

  /// Returns `convert(method(state))`.
  static auto call_method(py::handle method, const State& state, const auto& convert) {
    return run_user_code([&] {
      const py::object argument = state.value.get_object();
      auto result = convert(call_function(method, argument));
      state.value.keep_changes(argument);
      return result;
    });
  }

  /// Implements `make_next_child`. `make_children()` returns an iterable or None.
  static bool take_child(State& parent, State& child, const auto& make_children) {
    if (!parent.is_expanded) {
      run_user_code([&] { append_children(make_children(), parent.children); });
      parent.is_expanded = true;
    }
    if (parent.children.empty()) {
      return false;
    }
    child.value = std::move(parent.children.back());
    parent.children.pop_back();
    child.children.clear();
    child.is_expanded = false;
    child.bound.reset();
    return true;
  }

  static bool take_child(State& parent, State& child) {
    return take_child(parent, child,
                      [&] { return call_function(methods.make_children, parent.value.get_object()); });
  }

 private:
  static void append_children(py::handle iterable, std::vector<PythonValue>& children) {
    if (!iterable.is_none()) {
      for (const py::handle child : iterable) {
        children.push_back({copy_task(child)});
      }
    }
    std::ranges::reverse(children);
  }
};

/// Like select_skeleton(), for a skeleton whose keys have no costs.
template <template <typename> typename Skeleton, template <Keys> typename Space>
std::variant<Skeleton<Space<Keys::none>>, Skeleton<Space<Keys::unique>>> select_skeleton_without_costs() {
  if (methods.get_key) {
    return Skeleton<Space<Keys::unique>>({});
  }
  return Skeleton<Space<Keys::none>>({});
}

/// Returns the skeleton of the space with the key methods that the loaded search has.
template <template <typename> typename Skeleton, template <Keys> typename Space>
std::variant<Skeleton<Space<Keys::none>>, Skeleton<Space<Keys::unique>>, Skeleton<Space<Keys::with_costs>>>
select_skeleton(const auto&... arguments) {
  if (!methods.get_key) {
    return Skeleton<Space<Keys::none>>({}, arguments...);
  }
  if (!methods.get_cost) {
    return Skeleton<Space<Keys::unique>>({}, arguments...);
  }
  return Skeleton<Space<Keys::with_costs>>({}, arguments...);
}

}  // namespace lifeline::python
