// One worker's part of the queue of a best-first search (journal/best-first.md).
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "lifeline/detail/bound_rank.hpp"
#include "lifeline/serialization.hpp"

namespace lifeline::detail {

/// The visited states that wait for their children to be made, each as an `Entry` of its bag. Of equal
/// bounds, the newest comes first.
///
/// A best-first search alone finds its first solution last. So a part of its tasks go into *dives*, each of
/// which follows the child with the best bound until there is none.
template <typename Entry>
class StateQueue {
 public:
  struct Item {
    BoundRank bound;
    Entry entry;
  };

  [[nodiscard]] bool is_empty() const { return heap_.empty() && !dive_item_; }
  [[nodiscard]] bool has_dive_item() const { return dive_item_.has_value(); }

  /// Returns BoundRank::infeasible if the queue is empty.
  [[nodiscard]] BoundRank get_bound() const {
    return std::min(heap_.empty() ? BoundRank::infeasible : heap_.front().bound,
                    dive_item_ ? dive_item_->bound : BoundRank::infeasible);
  }

  /// Both are estimates in bytes.
  [[nodiscard]] std::size_t get_entry_size() const { return entry_size_; }
  [[nodiscard]] std::size_t get_size() const { return heap_.size() * (entry_size_ + sizeof(Key)); }

  void push_item(Item item) {
    if (is_diving_ && !dive_item_) {
      dive_item_ = std::move(item);
      return;
    }
    if (is_diving_ && item.bound < dive_item_->bound) {
      std::swap(item, *dive_item_);
    }
    push_to_heap(std::move(item));
  }

  /// Continues the dive, or else takes the best item. Requires a queue that is not empty.
  Item pop_item() {
    if (dive_item_) {
      dive_credit_ -= tasks_per_dive_task;
      return *std::exchange(dive_item_, std::nullopt);
    }
    begin_expansion(1);
    return pop_from_heap();
  }

  /// Precedes the expansion of `state_count` states that belong to no dive. One may start at their children.
  void begin_expansion(std::size_t state_count) {
    dive_credit_ = std::min<std::int64_t>(dive_credit_ + static_cast<std::int64_t>(state_count), 0);
    is_diving_ = dive_credit_ == 0;
  }

  /// Removes all items but that of the dive, and passes them to `consume_item`, the best first.
  void drain_items(const auto& consume_item) {
    std::ranges::sort(heap_, [](const Key& left, const Key& right) { return is_later(right, left); });
    for (const Key& key : heap_) {
      consume_item(Item{key.bound, std::move(entries_[key.index])});
    }
    heap_.clear();
    entries_.clear();
    free_indices_.clear();
  }

  [[nodiscard]] std::size_t count_drained_items() const { return heap_.size(); }

 private:
  static constexpr std::int64_t tasks_per_dive_task = 16;
  static constexpr std::uint32_t size_sample_interval = 256;

  struct Key {
    BoundRank bound;
    std::uint32_t sequence;
    std::uint32_t index;  ///< In `entries_`.
  };

  static bool is_later(const Key& left, const Key& right) {
    return left.bound != right.bound ? left.bound > right.bound : left.sequence < right.sequence;
  }

  void push_to_heap(Item item) {
    if (sequence_++ % size_sample_interval == 0) {
      entry_size_ = std::max((entry_size_ + encode(item.entry).size()) / 2, sizeof(Entry));
    }
    auto index = static_cast<std::uint32_t>(entries_.size());
    if (free_indices_.empty()) {
      entries_.push_back(std::move(item.entry));
    } else {
      index = free_indices_.back();
      free_indices_.pop_back();
      entries_[index] = std::move(item.entry);
    }
    heap_.push_back({item.bound, sequence_, index});
    std::ranges::push_heap(heap_, [](const Key& left, const Key& right) { return is_later(left, right); });
  }

  Item pop_from_heap() {
    std::ranges::pop_heap(heap_, [](const Key& left, const Key& right) { return is_later(left, right); });
    const Key key = heap_.back();
    heap_.pop_back();
    free_indices_.push_back(key.index);
    return {key.bound, std::move(entries_[key.index])};
  }

  std::vector<Key> heap_;
  std::vector<Entry> entries_;
  std::vector<std::uint32_t> free_indices_;
  std::uint32_t sequence_ = 0;
  std::size_t entry_size_ = sizeof(Entry);
  std::optional<Item> dive_item_;  ///< The best child so far of the states that are being expanded.
  std::int64_t dive_credit_ = 0;   ///< Negative while the dives have had more than their share.
  bool is_diving_ = false;
};

}  // namespace lifeline::detail
