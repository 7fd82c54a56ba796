#pragma once

#include <algorithm>
#include <type_traits>

#include "lifeline/objects/reference.hpp"

namespace lifeline {

/// One value, which must be created before use. `lifeline client` operates on Register<std::int64_t>.
template <typename T>
struct Register;

namespace detail {

template <typename T>
inline constexpr LayoutId layout_id<Register<T>> = make_layout_id<T>("lifeline.register");

inline constexpr const char* register_value_role = "a value in update_min or update_max";

/// Returns the previous value.
template <typename T, Opcode Code>
struct ArithmeticOperation {
  static constexpr Opcode opcode = Code;
  T operand;

  T apply(T& value) const {
    const T previous = value;
    if constexpr (Code != Opcode::fetch_add) {
      check_comparable(value, register_value_role);
    }
    if constexpr (Code == Opcode::update_min) {
      value = std::min(value, operand);
    } else if constexpr (Code == Opcode::update_max) {
      value = std::max(value, operand);
    } else if constexpr (Integer<T>) {
      static_cast<void>(__builtin_add_overflow(previous, operand, &value));
    } else {
      value += operand;
    }
    return previous;
  }
};

/// What `update_min` and `update_max` return to a task.
template <typename T>
struct NoPreviousValue {
  operator T() const {  // NOLINT(google-explicit-constructor, hicpp-explicit-conversions)
    static_assert(sizeof(T) == 0,
                  "lifeline: in a task, update_min and update_max return no value, because a task that runs "
                  "again after a crash would get its own update back. Prune by `get_cached_bound` of a "
                  "record, or remove duplicates with `claim` of a Table");
    return {};
  }
};

template <typename Context, typename T>
using PreviousValue = std::conditional_t<is_task_context<Context>, NoPreviousValue<T>, T>;

}  // namespace detail

/// All operations are linearizable. A task may read, and call update_min and update_max, whose repetition is
/// harmless. Those are tracked until the task commits, which costs about 5% in tasks of 200 microseconds.
template <typename T>
class GlobalRef<Register<T>> : public detail::ObjectRef<Register<T>, T, false> {
  using Opcode = detail::Opcode;
  using Parameter = detail::ExactParameter<T>;
  using Addend = detail::Addend<T, const T&, detail::Narrowing::wrap>;

 public:
  using GlobalRef::ObjectRef::ObjectRef;

  // NOLINTBEGIN(modernize-use-nodiscard): the previous value is often of no interest.

  /// In set-up code or a client: replaces the value.
  void write(detail::OnceCaller caller, Parameter value) const { write_async(caller, value).get_result(); }

  Future<void> write_async(detail::OnceCaller caller, Parameter value) const {
    return caller.start_call(this->make_object_call(Opcode::write, detail::encode<T>(value)),
                             &detail::decode_call_result<void>);
  }

  /// In set-up code or a client: writes `desired` if the value has the bytes of `expected` or equals it.
  /// Returns the previous value.
  T compare_exchange(detail::OnceCaller caller, Parameter expected, Parameter desired) const {
    return compare_exchange_async(caller, expected, desired).get_result();
  }

  Future<T> compare_exchange_async(detail::OnceCaller caller, Parameter expected, Parameter desired) const {
    return caller.start_call(
        this->make_object_call(Opcode::compare_exchange,
                               detail::encode<detail::Bytes, T>(detail::encode<T>(expected), desired)),
        &detail::decode_call_result<T>);
  }

  /// In set-up code or a client: adds `addend`, and returns the previous value. Integers wrap around.
  T fetch_add(detail::OnceCaller caller, Addend addend) const {
    return fetch_add_async(caller, addend).get_result();
  }

  Future<T> fetch_add_async(detail::OnceCaller caller, Addend addend) const {
    return this->start_operation(caller, detail::ArithmeticOperation<T, Opcode::fetch_add>{addend});
  }

  /// Writes `value` if it is less. Returns the previous value, except to a task.
  template <detail::AnyContext Context>
  detail::PreviousValue<Context, T> update_min(Context& context, Parameter value) const {
    return update_min_async(context, value).get_result();
  }

  template <detail::AnyContext Context>
  Future<detail::PreviousValue<Context, T>> update_min_async(Context& context, Parameter value) const {
    return start_extremum_update<Opcode::update_min>(context, value);
  }

  /// Writes `value` if it is greater. Returns the previous value, except to a task.
  template <detail::AnyContext Context>
  detail::PreviousValue<Context, T> update_max(Context& context, Parameter value) const {
    return update_max_async(context, value).get_result();
  }

  template <detail::AnyContext Context>
  Future<detail::PreviousValue<Context, T>> update_max_async(Context& context, Parameter value) const {
    return start_extremum_update<Opcode::update_max>(context, value);
  }

  // NOLINTEND(modernize-use-nodiscard)

 private:
  template <Opcode Code, typename Context>
  Future<detail::PreviousValue<Context, T>> start_extremum_update(Context& context, const T& value) const {
    const detail::ArithmeticOperation<T, Code> operation{
        detail::normalize_key(value, detail::register_value_role)};
    if constexpr (detail::is_task_context<Context>) {
      static_cast<void>(&detail::type_use_registration<Register<T>, detail::TypeUse::task_update>);
      return detail::Caller(context).start_call<detail::NoPreviousValue<T>>(
          this->make_operation_call(operation), [](const detail::Call& call) {
            detail::get_call_result(call);
            return detail::NoPreviousValue<T>();
          });
    } else {
      return this->start_operation(context, operation);
    }
  }
};

}  // namespace lifeline
