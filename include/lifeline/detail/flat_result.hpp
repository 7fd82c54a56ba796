// The form in which the network thread combines results. Maps and sets are sorted vectors here, because
// merging those is over ten times as fast as inserting into node-based containers (journal/large-results.md).
// A FlatResult<T> has the same encoding as a T.
#pragma once

#include <algorithm>
#include <iterator>
#include <tuple>
#include <vector>

#include "lifeline/results.hpp"
#include "lifeline/serialization.hpp"

namespace lifeline::detail {

/// True if `operator<` is known to agree with `operator==`.
template <typename Key>
consteval bool has_builtin_order() {
  constexpr Encoding encoding = get_encoding<Key>();
  if constexpr (std::totally_ordered<Key> &&
                (encoding == Encoding::tuple || encoding == Encoding::fixed_array ||
                 is_specialization<Key, std::vector>)) {
    return []<typename... Parts>(TypeList<Parts...>) {
      return (has_builtin_order<Parts>() && ...);
    }(list_parts<Key>());
  } else {
    return std::is_arithmetic_v<Key> || std::is_enum_v<Key> || std::is_same_v<Key, std::string>;
  }
}

/// A map or set with unique keys, which are equivalent exactly if `operator<` says so.
template <typename T>
concept SortableContainer = get_encoding<T>() == Encoding::container && !HasCombine<T> &&
                            requires(T container) { container.insert(*container.begin()).second; } &&
                            (std::is_same_v<typename T::key_compare, std::less<typename T::key_type>> ||
                             std::is_same_v<typename T::key_compare, std::less<>> ||
                             (std::is_same_v<typename T::key_equal, std::equal_to<typename T::key_type>> &&
                              has_builtin_order<typename T::key_type>()));

template <typename T>
concept CombinedByField =
    get_encoding<T>() == Encoding::aggregate && (!HasCombine<T> || is_specialization<T, Histogram>);

template <typename T>
struct FlatResult {
  static constexpr bool needs_sorting = false;

  T value{};

  [[nodiscard]] static std::size_t count_entries() { return 0; }
  void combine(FlatResult&& other) { lifeline::combine(value, std::move(other.value)); }
};

template <typename Container>
struct FlatEntry {
  typename Container::key_type key;
};

template <MapLike Container>
struct FlatEntry<Container> {
  typename Container::key_type key;
  typename Container::mapped_type value;
};

template <SortableContainer Container>
class FlatResult<Container> {
 public:
  static constexpr bool needs_sorting = requires { typename Container::hasher; };

  [[nodiscard]] std::size_t count_entries() const { return entries_.size(); }

  /// Works in place, because the page faults of a new vector cost more than the merge.
  void combine(FlatResult&& other) {
    const auto old_count = std::ssize(entries_);
    std::size_t new_count = 0;
    auto next = entries_.begin();
    for (Entry& entry : other.entries_) {
      next = std::find_if_not(next, entries_.end(), [&](const Entry& own) { return precedes(own, entry); });
      if (next == entries_.end() || precedes(entry, *next)) {
        std::swap(other.entries_[new_count++], entry);
      } else if constexpr (MapLike<Container>) {
        lifeline::combine(next->value, std::move(entry.value));
      }
    }
    std::move(other.entries_.data(), other.entries_.data() + new_count, std::back_inserter(entries_));
    std::inplace_merge(entries_.begin(), entries_.begin() + old_count, entries_.end(), precedes);
  }

  void encode(Encoder& encoder) const { encoder.write(entries_); }

  void decode(Decoder& decoder) {
    decoder.read_into(entries_);
    if (!std::ranges::is_sorted(entries_, precedes)) {
      std::ranges::sort(entries_, precedes);
    }
  }

 private:
  using Entry = FlatEntry<Container>;

  static constexpr auto precedes = [](const Entry& left, const Entry& right) {
    if constexpr (needs_sorting) {
      return left.key < right.key;
    } else {
      return typename Container::key_compare()(left.key, right.key);
    }
  };

  std::vector<Entry> entries_;
};

template <typename Fields>
struct FlatFields;

template <typename... Fields>
struct FlatFields<TypeList<Fields...>> {
  static constexpr bool needs_sorting = (FlatResult<Fields>::needs_sorting || ...);

  std::tuple<FlatResult<Fields>...> fields;

  [[nodiscard]] std::size_t count_entries() const {
    return std::apply([](const auto&... field) { return (field.count_entries() + ... + std::size_t{0}); },
                      fields);
  }

  void combine(FlatFields&& other) {
    [&]<std::size_t... Index>(std::index_sequence<Index...>) {
      (std::get<Index>(fields).combine(std::move(std::get<Index>(other.fields))), ...);
    }(std::index_sequence_for<Fields...>());
  }

  void encode(Encoder& encoder) const { encoder.write(fields); }
  void decode(Decoder& decoder) { decoder.read_into(fields); }
};

template <CombinedByField T>
struct FlatResult<T> : FlatFields<decltype(list_parts<T>())> {};

}  // namespace lifeline::detail
