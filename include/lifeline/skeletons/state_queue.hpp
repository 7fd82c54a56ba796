// One worker's part of the queue of a best-first search (journal/best-first.md).
#pragma once

#include <algorithm>
#include <vector>

#include "lifeline/detail/bound_rank.hpp"
#include "lifeline/serialization.hpp"

namespace lifeline::detail {

/// The states that wait for their expansion, each as an `Entry` of its bag. Of equal bounds, the newest comes
/// first.
template <typename Entry>
class StateQueue {
 public:
  struct Item {
    BoundRank bound;
    Entry entry;
  };

  [[nodiscard]] std::size_t get_item_count() const { return heap_.size(); }

  /// Returns BoundRank::infeasible if the queue is empty.
  [[nodiscard]] BoundRank get_bound() const {
    return heap_.empty() ? BoundRank::infeasible : heap_.front().bound;
  }

  /// Both are estimates in bytes.
  [[nodiscard]] std::size_t get_entry_size() const { return entry_size_; }
  [[nodiscard]] std::size_t get_size() const { return heap_.size() * (entry_size_ + sizeof(Key)); }

  void push_item(BoundRank bound, Entry&& entry) {
    if (sequence_++ % size_sample_interval == 0) {
      entry_size_ = std::max(encode(entry).size(), sizeof(Entry));
    }
    auto index = static_cast<std::uint32_t>(entries_.size());
    if (free_indices_.empty()) {
      entries_.push_back(std::move(entry));
    } else {
      index = free_indices_.back();
      free_indices_.pop_back();
      entries_[index] = std::move(entry);
    }
    heap_.push_back({bound, sequence_, index});
    std::ranges::push_heap(heap_, IsLater());
  }

  /// Requires a queue that is not empty.
  Item pop_item() {
    std::ranges::pop_heap(heap_, IsLater());
    const Key key = heap_.back();
    heap_.pop_back();
    free_indices_.push_back(key.index);
    return {key.bound, std::move(entries_[key.index])};
  }

 private:
  static constexpr std::uint32_t size_sample_interval = 64;

  struct Key {
    BoundRank bound;
    std::uint32_t sequence;
    std::uint32_t index;  ///< In `entries_`.
  };

  struct IsLater {
    bool operator()(const Key& left, const Key& right) const {
      return left.bound != right.bound ? left.bound > right.bound : left.sequence < right.sequence;
    }
  };

  std::vector<Key> heap_;
  std::vector<Entry> entries_;
  std::vector<std::uint32_t> free_indices_;
  std::uint32_t sequence_ = 0;
  std::size_t entry_size_ = sizeof(Entry);
};

}  // namespace lifeline::detail
