#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <functional>
#include <iterator>
#include <mutex>
#include <numeric>
#include <utility>
#include <vector>

#include "lifeline/detail/codec.hpp"

namespace lifeline::detail {

/// The items of a large TopK. It reads like a sorted, constant vector of at most `Count` items, but sorts
/// only when it is read, so that an addition takes constant amortized time. Concurrent reads are safe.
///
/// Equivalent items stay in the order of their addition. So the times of the reads, which differ between the
/// replicas of an accumulator, do not decide which items are kept.
template <typename T, std::size_t Count, typename Compare>
class SortedItems {
 public:
  using value_type = T;  // NOLINT(readability-identifier-naming): as in a standard container.
  using LifelineEncoding = std::vector<T>;  ///< See hash_encoding().
  static constexpr bool has_copyable_members = true;

  SortedItems() = default;
  SortedItems(const SortedItems& other) { *this = other; }
  SortedItems(SortedItems&& other) noexcept { *this = std::move(other); }
  ~SortedItems() = default;

  SortedItems& operator=(const SortedItems& other) {  // NOLINT(*-self-assignment,cert-oop54-cpp): harmless.
    items_ = other.report();
    mark_sorted();
    return *this;
  }

  SortedItems& operator=(SortedItems&& other) noexcept {
    items_ = std::exchange(other.items_, {});
    sorted_size_ = std::exchange(other.sorted_size_, 0);
    has_threshold_ = std::exchange(other.has_threshold_, false);
    is_sorted_ = other.is_sorted_.exchange(true);
    return *this;
  }

  /// Returns an item that at least `Count` items do not follow, or null if none is known.
  [[nodiscard]] const T* find_threshold() const { return has_threshold_ ? &items_[Count - 1] : nullptr; }

  void append_item(T item) {
    items_.push_back(std::move(item));
    is_sorted_.store(false, std::memory_order_relaxed);
    if (items_.size() >= 2 * Count) {
      select_items();
    }
  }

  /// Visits the items, and perhaps some that a selection would drop, without sorting them.
  void visit_candidates(const auto& visit) const {
    const std::scoped_lock lock(mutex_);
    std::ranges::for_each(items_, visit);
  }

  [[nodiscard]] const std::vector<T>& report() const {
    // Acquire: another reader may have sorted the items.
    if (!is_sorted_.load(std::memory_order_acquire)) {
      const std::scoped_lock lock(mutex_);
      if (!is_sorted_.load(std::memory_order_relaxed)) {
        sort_items();
      }
    }
    return items_;
  }

  operator const std::vector<T>&() const { return report(); }  // NOLINT(google-explicit-constructor)
  [[nodiscard]] auto begin() const { return report().begin(); }
  [[nodiscard]] auto end() const { return report().end(); }
  [[nodiscard]] auto rbegin() const { return report().rbegin(); }
  [[nodiscard]] auto rend() const { return report().rend(); }
  [[nodiscard]] std::size_t size() const { return report().size(); }
  [[nodiscard]] bool empty() const { return report().empty(); }
  [[nodiscard]] const T& front() const { return report().front(); }
  [[nodiscard]] const T& back() const { return report().back(); }
  [[nodiscard]] const T& at(std::size_t index) const { return report().at(index); }
  const T& operator[](std::size_t index) const { return report()[index]; }
  friend bool operator==(const SortedItems& left, const SortedItems& right) {
    return left.report() == right.report();
  }

  void encode(Encoder& encoder) const { encoder.write(report()); }
  void decode(Decoder& decoder) {
    decoder.read_into(items_);
    mark_sorted();
  }

 private:
  static constexpr bool are_equivalent_items_equal =
      std::is_integral_v<T> &&
      (std::is_same_v<Compare, std::greater<>> || std::is_same_v<Compare, std::less<>>);

  void mark_sorted() const {
    sorted_size_ = items_.size();
    has_threshold_ = items_.size() >= Count;
    is_sorted_.store(true, std::memory_order_release);
  }

  void truncate_items() const {
    items_.erase(items_.begin() + static_cast<std::ptrdiff_t>(std::min(items_.size(), Count)), items_.end());
  }

  /// Moves the first `Count` items of a stable sort to the front, with the last of them at its final index.
  void partition_stably() const {
    Compare precedes{};
    std::vector<T*> order(items_.size());
    std::iota(order.begin(), order.end(), items_.data());
    std::nth_element(
        order.begin(), order.begin() + (Count - 1), order.end(), [&](const T* left, const T* right) {
          return left < right ? !precedes(*right, *left) : static_cast<bool>(precedes(*left, *right));
        });
    std::vector<bool> is_before_last(items_.size());
    for (std::size_t rank = 0; rank + 1 < Count; ++rank) {
      is_before_last[static_cast<std::size_t>(order[rank] - items_.data())] = true;
    }
    T last_item = std::move(*order[Count - 1]);
    for (std::size_t index = 0, kept_count = 0; index < items_.size(); ++index) {
      if (is_before_last[index] && kept_count++ != index) {
        items_[kept_count - 1] = std::move(items_[index]);
      }
    }
    items_[Count - 1] = std::move(last_item);
  }

  [[gnu::noinline]] void select_items() const {
    if constexpr (are_equivalent_items_equal) {
      std::nth_element(items_.begin(), items_.begin() + (Count - 1), items_.end(), Compare());
    } else {
      partition_stably();
    }
    truncate_items();
    sorted_size_ = 0;
    has_threshold_ = true;
  }

  void sort_items() const {
    if (sorted_size_ == 0 && items_.size() > Count) {
      select_items();
    }
    const auto first_unsorted = items_.begin() + static_cast<std::ptrdiff_t>(sorted_size_);
    std::stable_sort(first_unsorted, items_.end(), Compare());
    if (sorted_size_ > 0) {
      std::vector<T> merged_items;
      merged_items.reserve(items_.size());
      const auto middle = std::make_move_iterator(first_unsorted);
      std::merge(std::make_move_iterator(items_.begin()), middle, middle,
                 std::make_move_iterator(items_.end()), std::back_inserter(merged_items), Compare());
      items_ = std::move(merged_items);
    }
    truncate_items();
    mark_sorted();
  }

  mutable std::vector<T> items_;         ///< Fewer than 2 * `Count`.
  mutable std::size_t sorted_size_ = 0;  ///< Of the prefix of `items_` that is sorted.
  mutable bool has_threshold_ = false;   ///< Item `Count` - 1 precedes none of the items before it.
  mutable std::atomic<bool> is_sorted_ = true;
  mutable std::mutex mutex_;
};

}  // namespace lifeline::detail
