#pragma once

#include <algorithm>
#include <cstddef>
#include <functional>
#include <vector>

#include "lifeline/detail/sorted_items.hpp"
#include "lifeline/results.hpp"

namespace lifeline {

/// The first `Count` of all added items in the order `Compare`, with duplicates: by default the greatest.
template <typename T, std::size_t Count, typename Compare = std::greater<>>
struct TopK {
  static_assert(Count > 0);
  static_assert(std::is_class_v<Compare>, "lifeline: `Compare` must be a struct with `operator()`");

  /// An insertion into a longer sorted vector costs more than a share of a later selection.
  static constexpr bool is_vector = Count <= 1024;

  /// Sorted by `Compare`. Above a `Count` of 1,024 it is a read-only range that converts to a std::vector,
  /// and add() takes constant amortized time unless `items` is read between the additions.
  std::conditional_t<is_vector, std::vector<T>, detail::SortedItems<T, Count, Compare>> items;

  /// Keeps `item` if it is among the first `Count`. Timing decides which of equivalent items are kept, so
  /// compare whole items for a repeatable result. Throws std::domain_error for a NaN.
  void add(detail::ExactParameter<T> item) { add<const T&>(item); }

  template <typename Item>
    requires std::same_as<std::remove_cvref_t<Item>, T>
  void add(Item&& item) {
    constexpr const char* role = "the item of a TopK";
    if (const T* threshold = find_threshold(); threshold == nullptr) {
      detail::check_comparable(item, role);
    } else if (!detail::precedes_checked<Compare>(item, *threshold, role)) {
      return;
    }
    if constexpr (is_vector) {
      const auto position = std::upper_bound(items.begin(), items.end(), item, Compare());
      items.insert(position, std::forward<Item>(item));
      items.resize(std::min(items.size(), Count));
    } else {
      items.append_item(std::forward<Item>(item));
    }
  }
  /// Adds the items of `other`.
  void combine(const TopK& other) {
    const auto add_item = [this](const T& item) { add(item); };
    if constexpr (is_vector) {
      std::ranges::for_each(other.items, add_item);
    } else {
      other.items.visit_candidates(add_item);
    }
  }
  /// Returns `items`.
  [[nodiscard]] const std::vector<T>& report() const { return items; }
  friend bool operator==(const TopK&, const TopK&) = default;

 private:
  /// Returns an item that a new one must precede, or null.
  [[nodiscard]] const T* find_threshold() const {
    if constexpr (is_vector) {
      return items.size() < Count ? nullptr : &items.back();
    } else {
      return items.find_threshold();
    }
  }
};

}  // namespace lifeline
