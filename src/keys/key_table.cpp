#include "keys/key_table.hpp"

#include <algorithm>
#include <utility>

#include "keys/key_hash.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t min_slot_count = 16;
constexpr std::size_t max_entry_block_size = std::size_t{8} << 20U;

}  // namespace

bool KeyTable::insert_record(const KeyRecord& record, std::uint64_t hash) {
  if (is_full(key_count_)) {
    grow_slots();
  }
  auto* const slots = memory_.get_slots<Slot>();
  std::size_t index = find_slot(hash, scale_hash(hash, slot_count_));
  for (; slots[index].entry != nullptr; index = find_slot(hash, index + 1)) {
    // NOLINTNEXTLINE(bugprone-string-constructor): an entry states its own size.
    BytesView input(slots[index].entry, PTRDIFF_MAX);
    const KeyRecord stored = take_record(RecordFormat::general, input);
    if (stored.cost.has_value() != record.cost.has_value() || stored.key != record.key) {
      continue;
    }
    if (!record.cost || stored.cost <= record.cost) {
      return false;
    }
    write_record(slots[index].entry, {.key = record.key, .cost = record.cost});
    return true;
  }
  slots[index] = {hash, store_entry({.key = record.key, .cost = record.cost})};
  ++key_count_;
  return true;
}

void KeyTable::prefetch_slot(std::uint64_t hash) const {
  __builtin_prefetch(memory_.get_slots<Slot>() + scale_hash(hash, slot_count_));
}

void KeyTable::prefetch_entry(std::uint64_t hash) const {
  if (slot_count_ > 0) {
    __builtin_prefetch(memory_.get_slots<Slot>()[find_slot(hash, scale_hash(hash, slot_count_))].entry);
  }
}

std::size_t KeyTable::find_slot(std::uint64_t hash, std::size_t index) const {
  for (const auto* slots = memory_.get_slots<Slot>();; ++index) {
    index = index == slot_count_ ? 0 : index;
    if (slots[index].hash == hash || slots[index].entry == nullptr) {
      return index;
    }
  }
}

char* KeyTable::store_entry(const KeyRecord& record) {
  if (const std::size_t max_size = get_max_encoded_size(record); free_entry_bytes_.size() < max_size) {
    const std::size_t size = std::max(max_size, std::min(entry_bytes_ / 4, max_entry_block_size));
    free_entry_bytes_ = {entry_blocks_.emplace_back(size).get_slots<char>(), size};
    entry_bytes_ += size;
  }
  char* const entry = free_entry_bytes_.data();
  free_entry_bytes_ =
      free_entry_bytes_.subspan(static_cast<std::size_t>(write_record(entry, record) - entry));
  return entry;
}

void KeyTable::grow_slots() {
  const std::size_t old_count = std::exchange(slot_count_, std::max(slot_count_ / 2 * 3, min_slot_count));
  TableMemory old_memory = std::exchange(memory_, TableMemory(slot_count_ * sizeof(Slot)));
  auto* const slots = memory_.get_slots<Slot>();
  for (std::size_t old_index = 0; old_index < old_count; ++old_index) {
    if (const Slot slot = old_memory.get_slots<Slot>()[old_index]; slot.entry != nullptr) {
      std::size_t index = find_slot(slot.hash, scale_hash(slot.hash, slot_count_));
      while (slots[index].entry != nullptr) {
        index = find_slot(slot.hash, index + 1);
      }
      slots[index] = slot;
    }
    old_memory.release_prefix(old_index * sizeof(Slot));
  }
}

}  // namespace lifeline::detail
