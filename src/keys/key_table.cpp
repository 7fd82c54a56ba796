#include "keys/key_table.hpp"

#include <algorithm>
#include <utility>

#include "keys/key_hash.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t min_slot_count = 16;
constexpr std::size_t max_entry_block_size = std::size_t{8} << 20U;
constexpr std::size_t encoded_cost_size = sizeof(KeyCost::rounded) + sizeof(KeyCost::remainder);
constexpr std::size_t max_length_size = 10;

}  // namespace

bool KeyTable::insert_record(const KeyRecord& record, std::uint64_t hash) {
  if (is_full(key_count_)) {
    grow_slots();
  }
  auto* const slots = memory_.get_slots<Slot>();
  const std::uint64_t header = (4 * record.key.size()) + (record.cost ? 2 : 0);
  std::size_t index = find_slot(hash, scale_hash(hash, slot_count_));
  for (; slots[index].entry != nullptr; index = find_slot(hash, index + 1)) {
    Decoder decoder({slots[index].entry, max_length_size});
    if (decoder.read_length() != header) {
      continue;
    }
    char* const key = slots[index].entry + (max_length_size - decoder.get_remainder().size());
    if (BytesView(key, record.key.size()) != record.key) {
      continue;
    }
    char* const cost = key + record.key.size();
    if (!record.cost || decode<KeyCost>(BytesView(cost, encoded_cost_size)) <= *record.cost) {
      return false;
    }
    encode(*record.cost).copy(cost, encoded_cost_size);
    return true;
  }
  scratch_.clear();
  append_record(scratch_, {.key = record.key, .cost = record.cost});
  slots[index] = {hash, store_entry(scratch_)};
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

char* KeyTable::store_entry(BytesView entry) {
  if (free_entry_bytes_.size() < entry.size()) {
    const std::size_t size = std::max(entry.size(), std::min(entry_bytes_ / 4, max_entry_block_size));
    free_entry_bytes_ = {entry_blocks_.emplace_back(size).get_slots<char>(), size};
    entry_bytes_ += size;
  }
  std::ranges::copy(entry, free_entry_bytes_.begin());
  return std::exchange(free_entry_bytes_, free_entry_bytes_.subspan(entry.size())).data();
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
