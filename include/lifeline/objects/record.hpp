// The best solution that is known, with its witness: the shared bound of a branch-and-bound search.
#pragma once

#include <cstring>
#include <limits>
#include <optional>
#include <type_traits>

#include "lifeline/detail/exact_optional.hpp"
#include "lifeline/detail/numbers.hpp"
#include "lifeline/objects/reference.hpp"

namespace lifeline {

/// The witness of a record that holds only a value.
struct NoWitness {};

namespace detail {

/// Whether every task copies this witness into its own result before it prunes by the value. A rollback then
/// loses no solution, so a proposal need not be provisional.
template <typename Witness>
inline constexpr bool is_copied_before_pruning = requires { typename Witness::CopiedBeforePruning; };

inline constexpr const char* record_value_role = "the value of a record";

}  // namespace detail

/// Among solutions of equal value, the first one stays. If the witness has a member `get_display_value()`,
/// the tools print its result as the value.
template <typename Value, typename Witness, bool IsMaximum>
struct Record {
  static_assert(std::is_arithmetic_v<Value> && sizeof(Value) <= sizeof(std::uint64_t),
                "lifeline: the value of a record must be a number of at most 64 bits");

  /// The bound while there is no solution.
  static constexpr Value worst_value = [] {
    using Limits = std::numeric_limits<Value>;
    if constexpr (Limits::has_infinity) {
      return IsMaximum ? -Limits::infinity() : Limits::infinity();
    } else {
      return IsMaximum ? Limits::lowest() : Limits::max();
    }
  }();

  detail::OptionalValue<Value> value;  ///< Empty until the first solution.
  /// The solution that has `value`.
  Witness witness{};

  /// Whether `left` is strictly better than `right`.
  static constexpr bool is_better(Value left, Value right) { return IsMaximum ? left > right : left < right; }

  /// Keeps `other` if it is better. Throws std::domain_error for a NaN.
  void combine(Record other) {
    if (other.value) {
      detail::check_comparable(*other.value, detail::record_value_role);
      if (!value || is_better(*other.value, *value)) {
        *this = std::move(other);
      }
    }
  }

  /// For the library: returns the members "value" and "witness" of a reply to a tool.
  [[nodiscard]] std::string format_json_members() const {
    LIFELINE_ASSERT_OPTIONAL(
        Witness, get_display_value, "Output get_display_value() const", requires(const Witness& solution) {
          { solution.get_display_value() } -> detail::NonVoid;
        });
    std::string text = detail::format_json(value);
    if constexpr (requires { witness.get_display_value(); }) {
      text = value ? detail::format_json(witness.get_display_value()) : text;
    }
    return std::string(detail::value_member_prefix) + text +
           ",\"witness\":" + (value ? detail::format_json_if_printable(witness) : "null");
  }
};

/// The least value so far, with its witness.
template <typename Value, typename Witness = NoWitness>
using MinimumRecord = Record<Value, Witness, false>;

/// The greatest value so far, with its witness.
template <typename Value, typename Witness = NoWitness>
using MaximumRecord = Record<Value, Witness, true>;

/// The best value that this node knows. Valid until the task, or the bag's `process`, returns.
template <typename Value>
class CachedBound {
 public:
  explicit CachedBound(const detail::BoundCell& cell) : cell_(&cell) {}

  /// One load. Relaxed: the witness is read under a lock, if at all.
  [[nodiscard]] Value get_value() const {
    const std::uint64_t bits = cell_->load(std::memory_order_relaxed);
    Value value;
    std::memcpy(&value, &bits, sizeof(Value));
    return value;
  }

 private:
  const detail::BoundCell* cell_;
};

template <typename Value, typename Witness, bool IsMaximum>
inline constexpr detail::LayoutId detail::layout_id<Record<Value, Witness, IsMaximum>> =
    detail::make_layout_id<Record<Value, Witness, IsMaximum>>(IsMaximum ? "lifeline.maximum"
                                                                        : "lifeline.minimum");

template <typename Value, typename Witness, bool IsMaximum>
inline constexpr bool detail::holds_witness<Record<Value, Witness, IsMaximum>> = !std::is_empty_v<Witness>;

template <typename Value, typename Witness, bool IsMaximum>
inline constexpr bool detail::is_combined<Record<Value, Witness, IsMaximum>> = true;

/// The value of a task's update is *provisional* until that task has committed, normally a millisecond or two
/// after it returns. If the task is rolled back, the cached bounds ignore the value, but the record keeps it
/// with its witness. So several tasks can find solutions of one value. If a repeated task may not find its
/// solution again, as with a randomized heuristic, take the answer from the record.
template <typename Value, typename Witness, bool IsMaximum>
class GlobalRef<Record<Value, Witness, IsMaximum>>
    : public detail::ObjectRef<Record<Value, Witness, IsMaximum>, Record<Value, Witness, IsMaximum>> {
  using State = Record<Value, Witness, IsMaximum>;
  using ValueParameter = detail::ExactParameter<Value>;

 public:
  using GlobalRef::ObjectRef::ObjectRef;

  /// Stores the solution if it is better. Returns once that is committed. Throws std::domain_error for a NaN.
  void update(detail::Caller caller, ValueParameter value, Witness witness = {}) const {
    update_async(caller, value, std::move(witness)).get_result();
  }

  Future<void> update_async(detail::Caller caller, ValueParameter value, Witness witness = {}) const {
    require_record_operations();
    return this->start_operation(
        caller, detail::CombineOperation<State>{{normalize_value(value), std::move(witness)}});
  }

  /// Like update(), but in a task it returns at once. The worker's cached bound improves immediately, and the
  /// record holds this solution or a better one when the round ends. Every node caches every proposed record,
  /// at about 15 microseconds and 1 KB each, so prefer update_async for a large family.
  template <detail::AnyContext Context>
  void propose(Context& context, ValueParameter value, Witness witness = {}) const {
    if constexpr (detail::is_task_context<Context>) {
      propose_locally(context, normalize_value(value), std::move(witness));
    } else {
      update(context, value, std::move(witness));
    }
  }

  /// Returns the best value that this node knows, or `worst_value`. It may lag behind the record. The value
  /// of another worker counts once its task has committed.
  [[nodiscard, gnu::always_inline]] Value get_cached_bound(detail::TaskCaller caller) const {
    return watch_bound(caller).get_value();
  }

  /// For a loop that reads the cached bound many times.
  [[nodiscard, gnu::always_inline]] CachedBound<Value> watch_bound(detail::TaskCaller caller) const {
    require_record_operations();
    const void* cell = caller.access->template get_local_copy<State>(
        this->get_address(), [&]() __attribute__((always_inline)) { return load_bound(*caller.access); });
    return CachedBound<Value>(*static_cast<const detail::BoundCell*>(cell));
  }

  /// Returns the cached bound with its witness. It is at least as good as every bound that this task has got.
  [[nodiscard]] State get_cached_record(detail::TaskCaller caller) const {
    return get_local_record(caller, detail::RecordScope::committed);
  }

  /// Also includes the solutions of tasks that have not committed. A rollback can take those back, so a task
  /// that prunes by this value must first add the solution to its own result.
  [[nodiscard]] State get_provisional_record(detail::TaskCaller caller) const {
    return get_local_record(caller, detail::RecordScope::provisional);
  }

 private:
  [[gnu::noinline, gnu::cold]] const detail::BoundCell* load_bound(detail::ObjectAccess& access) const {
    return access.load_bound(this->get_address(), GlobalRef::get_type_id(),
                             [] { return detail::encode(State{}); });
  }

  [[nodiscard]] State get_local_record(detail::TaskCaller caller, detail::RecordScope scope) const {
    static_cast<void>(watch_bound(caller));
    const detail::Bytes record = caller.access->get_cached_record(this->get_address(), scope);
    return record.empty() ? State{} : detail::decode<State>(record);
  }

  /// Unlike the constant `worst_value`, this stays infinite with -Ofast.
  static Value get_worst_value() { return detail::get_extreme_value<Value>(!IsMaximum); }

  /// The runtime compares values by their bytes.
  static Value normalize_value(Value value) {
    return detail::normalize_key(value, detail::record_value_role);
  }

  struct GetBound {
    static constexpr detail::Opcode opcode = detail::Opcode::get_bound;
    [[nodiscard]] Value apply(const State& state) const { return state.value.value_or(get_worst_value()); }
  };

  struct GetProvisionalBound : GetBound {
    static constexpr detail::Opcode opcode = detail::Opcode::get_provisional_bound;
  };

  static void require_record_operations() {
    detail::require_operations<State, State, GetBound, detail::CombineOperation<State>,
                               detail::DescribeOperation<State>>();
    // The runtime makes proposals provisional exactly if their type has this operation.
    if constexpr (!detail::is_copied_before_pruning<Witness>) {
      detail::require_operations<State, State, GetProvisionalBound>();
    }
  }

  void propose_locally(detail::TaskCaller caller, Value value, Witness witness) const {
    if (State::is_better(value, get_cached_bound(caller)) || value == get_worst_value()) {
      caller.access->propose_record(this->get_address(), GlobalRef::get_type_id(),
                                    detail::encode(State{value, std::move(witness)}));
    }
  }
};

}  // namespace lifeline
