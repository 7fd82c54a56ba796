// Identifies the results whose merges run no user code, and so cannot depend on `make_search`.
#pragma once

#include <array>
#include <map>
#include <set>
#include <string>
#include <unordered_map>
#include <unordered_set>

#include "lifeline/dense_histogram.hpp"
#include "lifeline/detail/flat_result.hpp"

namespace lifeline::detail {

/// Whether the library alone decodes, compares and combines a T. False for any type that is not listed.
template <typename T>
inline constexpr bool is_builtin_value = Number<T> || std::is_same_v<T, std::string>;
// NOLINTBEGIN(misc-redundant-expression): the operands are equal only for equal template arguments.
template <typename T>
inline constexpr bool is_builtin_value<Sum<T>> = is_builtin_value<T>;
template <Integer T>
inline constexpr bool is_builtin_value<WrappingSum<T>> = true;
template <typename T>
inline constexpr bool is_builtin_value<Minimum<T>> = is_builtin_value<T>;
template <typename T>
inline constexpr bool is_builtin_value<Maximum<T>> = is_builtin_value<T>;
template <typename Key>
inline constexpr bool is_builtin_value<Histogram<Key>> = is_builtin_value<Key>;
template <Number Weight>
inline constexpr bool is_builtin_value<DenseHistogram<Weight>> = true;
template <typename T, std::size_t Size>
inline constexpr bool is_builtin_value<std::array<T, Size>> = is_builtin_value<T>;
template <typename Key>
inline constexpr bool is_builtin_value<std::set<Key>> = is_builtin_value<Key>;
template <typename Key>
inline constexpr bool is_builtin_value<std::unordered_set<Key>> = is_builtin_value<Key>;
template <typename Key, typename T>
inline constexpr bool is_builtin_value<std::map<Key, T>> = is_builtin_value<Key> && is_builtin_value<T>;
template <typename Key, typename T>
inline constexpr bool is_builtin_value<std::unordered_map<Key, T>> = is_builtin_value<std::map<Key, T>>;
template <typename... Leaves>
inline constexpr bool is_builtin_value<std::tuple<Leaves&...>> = (is_builtin_value<Leaves> && ...);
// NOLINTEND(misc-redundant-expression)
template <typename Result>
concept BuiltinResult = is_builtin_value<decltype(tie_leaves(std::declval<Result&>()))>;

}  // namespace lifeline::detail
