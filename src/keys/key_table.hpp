#pragma once

#include <deque>

#include "keys/table_memory.hpp"
#include "lifeline/detail/key_record.hpp"

namespace lifeline::detail {

/// An exact set of keys of any size, each with its least cost if it has one.
class KeyTable {
 public:
  /// Returns whether the key of `record` is new, or its cost is below the stored one. `hash` is that of the
  /// key.
  bool insert_record(const KeyRecord& record, std::uint64_t hash);

  /// These precede insert_record(), in this order, each by some other work.
  void prefetch_slot(std::uint64_t hash) const;
  void prefetch_entry(std::uint64_t hash) const;

  /// Whether `key_count` further keys cause no rehash of a large table.
  [[nodiscard]] bool is_quick_insertion(std::size_t key_count) const {
    return slot_count_ * sizeof(Slot) <= max_small_table_bytes || !is_full(key_count_ + key_count);
  }

  [[nodiscard]] std::size_t get_memory_bytes() const { return (slot_count_ * sizeof(Slot)) + entry_bytes_; }

 private:
  struct Slot {
    std::uint64_t hash;
    char* entry;  ///< A record without a task, in the general format. Null in an empty slot.
  };

  [[nodiscard]] bool is_full(std::size_t key_count) const { return 4 * key_count >= 3 * slot_count_; }

  /// Returns the first slot from `index` on that is empty or has `hash`.
  [[nodiscard]] std::size_t find_slot(std::uint64_t hash, std::size_t index) const;
  char* store_entry(const KeyRecord& record);
  void grow_slots();

  TableMemory memory_;
  std::size_t slot_count_ = 0;
  std::size_t key_count_ = 0;
  std::deque<TableMemory> entry_blocks_;
  std::span<char> free_entry_bytes_;
  std::size_t entry_bytes_ = 0;
};

}  // namespace lifeline::detail
