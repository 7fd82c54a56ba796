#pragma once

#include <type_traits>
#include <utility>

#include "lifeline/dense_histogram.hpp"
#include "lifeline/objects/reference.hpp"
#include "lifeline/top_k.hpp"

namespace lifeline {

/// A value of any type that can be a search's Result (results.hpp), such as a number, a Histogram or a TopK.
template <typename T>
struct Accumulator;

namespace detail {

template <typename T, typename... Arguments>
concept AddsInPlace = requires(T& value, Arguments&&... arguments) {
  { value.add(std::forward<Arguments>(arguments)...) } -> NoCopyOf<T>;
};

}  // namespace detail

template <typename T>
inline constexpr detail::LayoutId detail::layout_id<Accumulator<T>> =
    detail::make_layout_id<T>("lifeline.accumulator");

template <typename T>
inline constexpr bool detail::is_combined<Accumulator<T>> = true;

/// An `add` costs time in proportion to its own size. For that, a value above 2 KiB stays decoded on its
/// replicas, which takes about five times its encoded size.
template <typename T>
class GlobalRef<Accumulator<T>> : public detail::ObjectRef<Accumulator<T>, T> {
 public:
  using GlobalRef::ObjectRef::ObjectRef;

  /// Calls the value's `add(arguments...)`, or combines one T into it, exactly once. For a set or a map, the
  /// argument is a container. In a task this returns at once, and the update commits with the task. Reads
  /// include it within 10 s, and always once the round has ended.
  template <detail::AnyContext Context, typename... Arguments>
  void add(Context& context, Arguments&&... arguments) const {
    if constexpr (detail::is_task_context<Context>) {
      detail::require_operations<Accumulator<T>, T, detail::CombineOperation<T>,
                                 detail::DescribeOperation<T>>();
      detail::ObjectAccess& access = *detail::TaskCaller(context).access;
      context.exclude_inspection();
      add_to(access.get_deferred_operand<Accumulator<T>, T>(this->get_address()),
             std::forward<Arguments>(arguments)...);
    } else {
      add_async(context, std::forward<Arguments>(arguments)...).get_result();
    }
  }

  /// In set-up code or a client: starts add().
  template <typename... Arguments>
  Future<void> add_async(detail::OnceCaller caller, Arguments&&... arguments) const {
    detail::CombineOperation<T> operation{};
    add_to(operation.operand, std::forward<Arguments>(arguments)...);
    return this->start_operation(caller, operation);
  }

 private:
  template <typename... Arguments>
  static void add_to(T& value, Arguments&&... arguments) {
    static_assert(Combinable<T>, "lifeline: the value of an Accumulator needs `void combine(const T&)`");
    LIFELINE_ASSERT_SERIALIZABLE("the state of an object", T);
    LIFELINE_ASSERT_OPTIONAL(T, add, "void add(the arguments of the Accumulator's add)",
                             (sizeof...(Arguments) == 1 && (std::is_convertible_v<Arguments, T> && ...)) ||
                                 detail::AddsInPlace<T, Arguments...>);
    if constexpr (detail::AddsInPlace<T, Arguments...>) {
      value.add(std::forward<Arguments>(arguments)...);
    } else if constexpr (detail::Number<T>) {
      detail::add_exactly<T>(value, detail::Addend<T>(arguments...));
    } else {
      // The other constructors of a container take a bucket count, a comparator or an allocator.
      static_assert(
          !(detail::SetLike<T> || detail::MapLike<T>) ||
              (sizeof...(Arguments) == 1 && (std::is_convertible_v<Arguments, T> && ...)),
          "lifeline: `add` of an Accumulator of a set or map takes a container of that type, not an "
          "element, as in `add(context, std::set{42})`");
      lifeline::combine(value, [&]<std::size_t... Indices>(std::index_sequence<Indices...>) {
        return T(convert_field<Indices>(std::forward<Arguments>(arguments))...);
      }(std::index_sequence_for<Arguments...>()));
    }
  }

  /// Checks the conversion to field `Index` of T, since an initialization with parentheses narrows silently.
  template <std::size_t Index, typename Argument>
  static decltype(auto) convert_field(Argument&& argument) {
    if constexpr (detail::Number<std::remove_cvref_t<Argument>> && detail::TupleLike<T>) {
      return convert_addend<std::tuple_element_t<Index, T>>(argument);
    } else if constexpr (detail::Number<std::remove_cvref_t<Argument>> &&
                         detail::get_encoding<T>() == detail::Encoding::aggregate) {
      return convert_addend<std::remove_cvref_t<std::tuple_element_t<Index, detail::FieldReferences<T>>>>(
          argument);
    } else {
      return std::forward<Argument>(argument);
    }
  }

  template <typename Field, detail::Number Source>
  static auto convert_addend(Source source) {
    if constexpr (detail::Number<Field>) {
      return static_cast<Field>(detail::Addend<Field>(source));
    } else {
      return source;
    }
  }
};

}  // namespace lifeline
