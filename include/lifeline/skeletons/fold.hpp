// Computes the value of each state from those of its children. docs/skeletons.md is the reference.
#pragma once

#include <concepts>
#include <optional>
#include <variant>

#include "lifeline/cache.hpp"
#include "lifeline/skeletons/fold_stack.hpp"
#include "lifeline/skeletons/worker_space.hpp"

namespace lifeline {
namespace detail {

template <typename Space>
auto get_fold_operation(const Space& space, const typename Space::State& state) {
  if constexpr (requires { space.get_operation(state); }) {
    return space.get_operation(state);
  } else {
    return DefaultFoldOperation();
  }
}

template <typename Space>
using FoldOperationOf =
    decltype(get_fold_operation(std::declval<const Space&>(), std::declval<const typename Space::State&>()));

/// Returns a std::optional, or std::monostate for a space without keys.
template <typename Space>
auto get_memo_key(const Space& space, const typename Space::State& state) {
  if constexpr (!HasKeys<Space>) {
    return std::monostate();
  } else if constexpr (is_specialization<std::remove_cvref_t<decltype(space.get_key(state))>,
                                         std::optional>) {
    return space.get_key(state);
  } else {
    return std::make_optional(space.get_key(state));
  }
}

// An argument `{}` binds to a copy or a const reference, and not to a parameter that the member can change.
// clang-format off
// NOLINTBEGIN(readability-function-cognitive-complexity, readability-else-after-return): flat lists of checks.
template <typename Operation, typename Value>
consteval bool check_fold_operation() {
  LIFELINE_REQUIRE_SERIALIZABLE("the result of `get_operation`", Operation)
  LIFELINE_REQUIRE("the result of `get_operation` needs `void combine(Value& total, Value value) const`",
      requires(const Operation& operation, Value& total) {
        { operation.combine(total, std::move(total)) } -> std::same_as<void>;
        requires !requires { operation.combine({}, std::move(total)); };
        requires !LIFELINE_COPIES_ARGUMENT(Value, operation.combine, (), (, std::move(total))); })
  LIFELINE_REQUIRE_OPTIONAL(Operation, finish, "Value finish(Value total) const",
      requires(const Operation& operation, Value total) { { operation.finish(std::move(total)) } -> std::same_as<Value>; })
  return true;
}

template <typename Space>
consteval bool check_fold_space() {
  if constexpr (!check_tree<Space>()) {
    return false;
  } else
  LIFELINE_REQUIRE("a Fold needs `bool make_next_child(State&, State&) const`, and cannot change a state in place",
      MakesChildren<Space> && UnboundedTree<Space>)
  LIFELINE_REQUIRE("a Fold cannot have `get_cost`, because its `get_key` memoizes values", !HasCosts<Space>)
  LIFELINE_REQUIRE("the space needs a member type `Value`, and `Value get_initial_value(const State&) const`",
      requires(const Space& space, const typename Space::State& state) {
        { space.get_initial_value(state) } -> std::same_as<typename Space::Value>; })
  LIFELINE_REQUIRE_SERIALIZABLE("Value", typename Space::Value)
  LIFELINE_REQUIRE_OPTIONAL(Space, get_operation, "Operation get_operation(const State&) const",
      requires(const Space& space, const typename Space::State& state) { { space.get_operation(state) } -> NonVoid; })
  if constexpr (std::is_same_v<FoldOperationOf<Space>, DefaultFoldOperation>) {
    LIFELINE_REQUIRE("a Fold without `get_operation` needs a Value that combines like a Result",
        Combinable<typename Space::Value>)
    return true;
  } else {
    return check_fold_operation<FoldOperationOf<Space>, typename Space::Value>();
  }
}
// NOLINTEND(readability-function-cognitive-complexity, readability-else-after-return)
// clang-format on

}  // namespace detail

/// The search whose result is that of this recursion on the root, with the children in any order:
///
///   Value fold(State state) {
///     const auto operation = get_operation(state);
///     Value total = get_initial_value(state);
///     for (State child; make_next_child(state, child);) { operation.combine(total, fold(child)); }
///     return operation.finish(total);
///   }
///
/// `combine` is associative and commutative. `get_operation` and `finish` are optional. With `get_key`,
/// states with equal keys have equal values, which a MemoCache of at most `max_memo_bytes` keeps on each
/// node.
///
/// A state whose children ran on several nodes stays in their partial results until those merge. Each steal
/// between nodes leaves two or three such records, of about 50 bytes plus an Operation and a Value, and at
/// most one more for each level of the tree.
template <typename Space>
class Fold {
  using SkeletonSpace = detail::SkeletonSpace<Space>;
  static_assert(!detail::check_fold_space<SkeletonSpace>() || detail::UnboundedTree<SkeletonSpace>);

  using Operation = detail::FoldOperationOf<SkeletonSpace>;
  using MemoKey = decltype(detail::get_memo_key(std::declval<const SkeletonSpace&>(),
                                                std::declval<const typename Space::State&>()));

 public:
  using State = typename Space::State;
  using Value = typename Space::Value;
  using Result = detail::FoldResult<Operation, Value>;
  using Bag = detail::FoldStack<State, Operation, Value, MemoKey>;

  /// `space` may point into the problem, which outlives the search.
  explicit Fold(Space space, std::uint64_t max_memo_bytes = MemoCache<int, int>::default_max_bytes)
      : space_(std::move(space)), max_memo_bytes_(max_memo_bytes) {}

  /// For the fingerprint of the search.
  [[nodiscard]] const Space& tie_parts() const { return space_; }

  /// For the runtime.
  [[nodiscard]] Bag make_root_bag() const { return Bag(space_.make_root()); }
  /// Returns the value of the root, which the job prints.
  [[nodiscard]] static Value report(const Result& result) { return result.compute_root_value(); }

 private:
  friend Bag;

  static constexpr bool has_keys = detail::HasKeys<SkeletonSpace>;

  static auto make_memo(std::uint64_t max_bytes) {
    if constexpr (has_keys) {
      return MemoCache<typename MemoKey::value_type, Value>("lifeline.fold", max_bytes);
    } else {
      return std::monostate();
    }
  }

  template <typename Memo>
  struct Evaluator {
    const SkeletonSpace& space;
    const BagContext<Fold>& context;
    Memo memo;

    bool make_next_child(State& parent, State& child) const { return space.make_next_child(parent, child); }

    [[nodiscard]] MemoKey get_key(const State& state) const { return detail::get_memo_key(space, state); }
    [[nodiscard]] Operation get_operation(const State& state) const {
      return detail::get_fold_operation(space, state);
    }
    [[nodiscard]] Value get_initial_value(const State& state) const { return space.get_initial_value(state); }

    [[nodiscard, gnu::always_inline]] std::optional<Value> find_value(const MemoKey& key) const {
      if constexpr (has_keys) {
        return key ? find_memoized_value(*key) : std::nullopt;
      } else {
        return std::nullopt;
      }
    }

    [[nodiscard, gnu::noinline]] std::optional<Value> find_memoized_value(const auto& key) const {
      return memo.find(context, key);
    }
    [[gnu::noinline]] void insert_value(const auto& key, const Value& value) const {
      memo.insert(context, key, value);
    }

    void memoize_value(const MemoKey& key, const Value& value) const {
      if constexpr (has_keys) {
        if (key) {
          insert_value(*key, value);
        }
      }
    }
  };

  [[nodiscard]] auto make_evaluator(const BagContext<Fold>& context) const {
    return Evaluator<decltype(make_memo(0))>{space_, context, make_memo(max_memo_bytes_)};
  }

  SkeletonSpace space_;
  std::uint64_t max_memo_bytes_;
};

}  // namespace lifeline
