// A search's Result is a serializable type whose value-initialized state is the identity of an associative
// and commutative operation:
//
//   number                             the sum
//   std::map, std::unordered_map       the values of equal keys are combined
//   std::set, std::multiset, unordered the union
//   std::array                         the elements at equal indices are combined
//   Sum, Minimum, Maximum, Histogram   see below
//   struct                             its member `void combine(const T& other)`. A struct without this
//   member
//                                      is combined by field, unless a field is a bare number.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <utility>

#include "lifeline/arguments.hpp"
#include "lifeline/detail/encoding.hpp"

namespace lifeline {

namespace detail {

/// A `combine` that returns its result instead of storing it does not qualify.
template <typename T>
concept HasCombine = requires(T& target) {
  requires std::is_void_v<decltype(target.combine(std::declval<T>()))> ||
               std::is_same_v<decltype(target.combine(std::declval<T>())), T&>;
};

template <typename T>
concept SetLike = std::ranges::range<T> && !MapLike<T> && requires { typename T::key_type; };

template <typename T>
consteval bool is_combinable() {
  if constexpr (HasCombine<T> || Number<T> || SetLike<T>) {
    return true;
  } else if constexpr (requires { &T::combine; }) {
    return false;
  } else if constexpr (MapLike<T>) {
    return requires(T map) { map[map.begin()->first]; } && is_combinable<typename T::mapped_type>();
  } else if constexpr (FixedArray<T>) {
    return is_combinable<std::ranges::range_value_t<T>>();
  } else if constexpr (get_encoding<T>() == Encoding::aggregate) {
    // A bare number may be a count or an extreme, and a wrong guess would be a wrong result.
    return []<typename... Fields>(TypeList<Fields...>) {
      return ((!Number<Fields> && is_combinable<Fields>()) && ...);
    }(list_parts<T>());
  } else {
    return false;
  }
}

}  // namespace detail

template <typename T>
concept Combinable = detail::is_combinable<T>();

/// Combines `source` into `target`, and leaves `source` in an unspecified state.
template <Combinable T>
void combine(T& target, std::type_identity_t<T>&& source) {
  if constexpr (detail::HasCombine<T>) {
    target.combine(std::move(source));
  } else if constexpr (detail::Number<T>) {
    target += source;
  } else if constexpr (detail::SetLike<T> || detail::MapLike<T>) {
    if (target.size() < source.size()) {
      target.swap(source);
    }
    target.merge(source);
    if constexpr (detail::MapLike<T>) {
      for (auto& [key, value] : source) {
        lifeline::combine(target.find(key)->second, std::move(value));
      }
    }
  } else if constexpr (detail::FixedArray<T>) {
    for (std::size_t index = 0; index < std::size(target); ++index) {
      lifeline::combine(target[index], std::move(source[index]));
    }
  } else {
    [&]<std::size_t... Index>(std::index_sequence<Index...>) {
      (lifeline::combine(std::get<Index>(detail::tie_fields(target)),
                         std::move(std::get<Index>(detail::tie_fields(source)))),
       ...);
    }(std::make_index_sequence<detail::count_fields<T>()>());
  }
}

/// Combines a copy of `source` into `target`.
template <Combinable T>
void combine(T& target, const std::type_identity_t<T>& source) {
  lifeline::combine(target, T(source));
}

/// A number that is combined by addition.
template <typename T = std::uint64_t>
struct Sum {
  T value{};

  void add(const T& addend) { value += addend; }
  void combine(const Sum& other) { add(other.value); }
  [[nodiscard]] const T& report() const { return value; }
  friend bool operator==(const Sum&, const Sum&) = default;
};

/// The first of all added values in the order `Compare`, or no value.
template <typename T, typename Compare>
struct Extremum {
  std::optional<T> value;

  void add(const T& candidate) {
    if (!value || Compare()(candidate, *value)) {
      value = candidate;
    }
  }
  void combine(const Extremum& other) {
    if (other.value) {
      add(*other.value);
    }
  }
  [[nodiscard]] const std::optional<T>& report() const { return value; }
  friend bool operator==(const Extremum&, const Extremum&) = default;
};

template <typename T>
using Minimum = Extremum<T, std::less<>>;

template <typename T>
using Maximum = Extremum<T, std::greater<>>;

/// The number of occurrences of each key.
template <typename Key = std::int64_t>
struct Histogram {
  std::map<Key, std::uint64_t> counts;

  void add(const Key& key, std::uint64_t count = 1) { counts[key] += count; }
  void combine(Histogram other) { lifeline::combine(counts, std::move(other.counts)); }
  [[nodiscard]] const std::map<Key, std::uint64_t>& report() const { return counts; }
  friend bool operator==(const Histogram&, const Histogram&) = default;
};

}  // namespace lifeline
