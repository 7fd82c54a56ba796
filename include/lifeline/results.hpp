// A search's Result is a serializable type whose value-initialized state is the identity of an associative
// and commutative operation:
//
//   number                             the sum
//   std::map, std::unordered_map       the values of equal keys are combined
//   std::set, std::multiset, unordered the union
//   std::array                         the elements at equal indices are combined
//   Sum, Minimum, Maximum, Histogram   see below
//   struct                             its member `void combine(const T& other)`. Without that, it is
//                                      combined by field, unless a field is a bare number.
//
// A class that adds fields to its base needs its own `combine` and `report`.
//
// These rules hold for results, skeletons and global references, also with -Ofast:
//
// - A sum that overflows, or becomes infinite from finite values, throws std::overflow_error. Partial sums
//   must fit too. WrappingSum and `fetch_add` wrap around.
// - An integer argument that its parameter cannot hold throws std::range_error.
// - A floating-point argument for an integer or a narrower floating-point type is a compile error. Only a
//   floating-point sum rounds its addends.
// - A NaN in an objective value, a witness, an extreme, a TopK or a key throws std::domain_error. A NaN from
//   `get_bound` prunes nothing, and a sum can be NaN. 0.0 and -0.0 are one key.
// - A sum of n `double` values has an error of at most about n * 2^-53 times the sum of their absolute
//   values. Multiples of 2^k whose absolute values sum to at most 2^(53 + k) are exact.
//
// Different values of a type have different JSON forms. A class with `report() const` prints that value.
//
// - An integer, a `char` or an enum prints all its digits, and a floating-point number enough digits to
//   restore it, or "Infinity", "-Infinity" or "NaN". A std::complex is [real, imaginary].
// - A string, or a `char` array without its trailing null characters, is a string. A byte that is not valid
//   UTF-8, or belongs to a U+FFFD, becomes U+FFFD and two hexadecimal digits.
// - A std::optional is null or its value, which is put into an array if its type can print as null.
// - A std::variant is its alternative, or {"index": 1, "value": 97} if two alternatives can print alike.
// - A struct of several fields is an object, also if it has `begin` and `end`. A map is an object for string
//   or integer keys, and otherwise an array of pairs.
//
// Each publication passes over a dense Result, such as a std::array, of S bytes. A node with W workers needs
// about (1.2 W + 4) * S of memory, up to 12 * S for replicas, and S for each blocked task. Checkpoints are 1
// s apart for each 10 MB, and a handover between workers takes 0.5 ms for each MB. In a Result without its
// own `combine`, the workers of a node share one table for each large map or set. An encoding above 256 GiB
// fails the job with `result_too_large`.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <utility>

#include "lifeline/arguments.hpp"
#include "lifeline/detail/codec.hpp"
#include "lifeline/detail/exact_optional.hpp"

namespace lifeline {

namespace detail {

/// A `combine` that returns its result instead of storing it does not qualify.
template <typename T>
concept HasCombine = requires(T& target) {
  requires std::is_void_v<decltype(target.combine(std::declval<T>()))> ||
               std::is_same_v<decltype(target.combine(std::declval<T>())), T&>;
};

template <typename T>
concept InheritsPartialCombine =
    AddsFields<T, std::remove_pointer_t<decltype(detail::find_declaring_class(&T::combine))>> ||
    AddsFields<T, std::remove_pointer_t<decltype(detail::find_class_with_operand(&T::combine))>>;

template <typename T>
concept SetLike = std::ranges::range<T> && !MapLike<T> && requires { typename T::key_type; };

template <typename T>
consteval bool is_combinable() {
  if constexpr (HasCombine<T>) {
    return !InheritsPartialCombine<T>;
  } else if constexpr (ExtendedContainer<T> || !LIFELINE_IS_ABSENT_OR(T, combine, HasCombine<T>)) {
    return false;
  } else if constexpr (Number<T> || SetLike<T>) {
    return true;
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

/// Whether `left` precedes `right`, which contains no NaN. Throws for a `left` that contains one. The check
/// comes first, because the outcome of a comparison with a NaN depends on `Compare` and on compiler options.
template <typename Compare, typename T>
[[gnu::always_inline]] inline bool precedes_checked(const T& left, const T& right, const char* role) {
  check_comparable(left, role);
  return Compare()(left, right);
}

}  // namespace detail

/// Whether T can be a Result, by the list above.
template <typename T>
concept Combinable = detail::is_combinable<T>();

/// Combines `source` into `target`, and leaves `source` in an unspecified state.
template <Combinable T>
void combine(T& target, std::type_identity_t<T>&& source) {
  if constexpr (detail::HasCombine<T>) {
    target.combine(std::move(source));
  } else if constexpr (detail::Number<T>) {
    detail::add_exactly(target, source);
  } else if constexpr (detail::SetLike<T> || detail::MapLike<T>) {
    if (target.size() < source.size()) {
      target.swap(source);
    }
    detail::check_container_keys(source);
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

/// Adds a number of another type, which `target` must be able to hold.
template <detail::Number T, detail::Number Source>
  requires(!std::is_same_v<T, Source>)
void combine(T& target, Source source) {
  detail::add_exactly<T>(target, detail::Addend<T>(source));
}

// In each type below, combine() merges another partial result, and report() returns the value to print.

/// A number that is combined by addition. Throws std::overflow_error.
template <typename T = std::uint64_t>
struct Sum {
  T value{};

  /// Adds `addend` to `value`.
  void add(detail::Addend<T> addend) {
    if constexpr (detail::Number<T>) {
      detail::add_exactly<T>(value, addend);
    } else {
      value += addend;
    }
  }
  void combine(const Sum& other) { add(other.value); }
  [[nodiscard]] const T& report() const { return value; }
  friend bool operator==(const Sum&, const Sum&) = default;
};

/// A sum of 128 unsigned bits. `Sum<Int128>` is signed.
using Sum128 = Sum<UInt128>;

/// A sum modulo 2 to the width of T, such as a checksum.
template <detail::Integer T = std::uint64_t>
struct WrappingSum {
  T value{};

  /// Adds `addend` to `value`.
  void add(detail::Exact<T, detail::Narrowing::wrap> addend) {
    static_cast<void>(__builtin_add_overflow(value, static_cast<T>(addend), &value));
  }
  void combine(const WrappingSum& other) { add(other.value); }
  [[nodiscard]] const T& report() const { return value; }
  friend bool operator==(const WrappingSum&, const WrappingSum&) = default;
};

/// The first of all added values in the order `Compare`, or no value. Throws std::domain_error for a NaN.
template <typename T, typename Compare>
struct Extremum {
  static_assert(std::is_class_v<Compare>, "lifeline: `Compare` must be a struct with `operator()`");
  /// A std::optional, which is empty until the first add().
  detail::OptionalValue<T> value;

  /// Keeps `candidate` if it precedes `value`. Timing decides which of equivalent values is kept.
  void add(detail::ExactParameter<T> candidate) { add<T>(candidate); }

  template <std::same_as<T> Same>
  void add(const Same& candidate) {
    constexpr const char* role = "the value of a Minimum or Maximum";
    if (!value) {
      detail::check_comparable(candidate, role);
      value = candidate;
    } else if (detail::precedes_checked<Compare>(candidate, *value, role)) {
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

/// The least of all added values. A std::pair holds a value with its witness.
template <typename T>
using Minimum = Extremum<T, std::less<>>;

/// The greatest of all added values.
template <typename T>
using Maximum = Extremum<T, std::greater<>>;

/// The number of occurrences of each key. Throws std::domain_error for a NaN.
template <typename Key = std::int64_t>
struct Histogram {
  std::map<Key, std::uint64_t> counts;

  /// Adds `count` occurrences of `key` to `counts`.
  void add(detail::ExactParameter<Key> key, detail::Exact<std::uint64_t> count = 1) { add<Key>(key, count); }

  template <std::same_as<Key> Same>
  void add(const Same& key, detail::Exact<std::uint64_t> count = 1) {
    detail::add_exactly<std::uint64_t>(counts[detail::normalize_key(key, "the key of a Histogram")], count);
  }
  void combine(Histogram other) { lifeline::combine(counts, std::move(other.counts)); }
  [[nodiscard]] const std::map<Key, std::uint64_t>& report() const { return counts; }
  friend bool operator==(const Histogram&, const Histogram&) = default;
};

}  // namespace lifeline
