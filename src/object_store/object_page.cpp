#include "object_store/object_page.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <stdexcept>
#include <tuple>
#include <utility>

namespace lifeline::detail {
namespace {

constexpr std::uint32_t offset_mask = (1U << 24U) - 1;

// A record is `id_high`, `id_low`, a flag byte, optionally its type, and then its state or a LongStateIndex.
constexpr std::size_t id_low_offset = 8;
constexpr std::size_t flags_offset = 12;
constexpr std::size_t header_size = 13;
constexpr std::uint8_t watched_flag = 0x80;
constexpr std::uint8_t own_type_flag = 0x40;
constexpr std::uint8_t size_mask = 0x3F;  ///< A size with all of these bits stands for a long state.

/// Of the allocation and the reference count of a long state.
constexpr std::size_t long_state_overhead_bytes = 40;

struct LongStateIndex {
  std::uint32_t index = 0;
  std::uint32_t size = 0;
};

template <typename T>
T load_value(const char* data) {
  T value;
  std::memcpy(&value, data, sizeof(value));
  return value;
}

template <typename T>
char* store_value(char* data, const T& value) {
  std::memcpy(data, &value, sizeof(value));
  return data + sizeof(value);
}

bool is_long_state(BytesView state) {
  return state.size() >= size_mask;
}

}  // namespace

class ObjectPage::Record {
 public:
  explicit Record(const char* data) : data_(data) {}

  [[nodiscard]] std::uint64_t get_id_high() const { return load_value<std::uint64_t>(data_); }
  [[nodiscard]] std::uint32_t get_id_low() const { return load_value<std::uint32_t>(data_ + id_low_offset); }
  [[nodiscard]] std::uint8_t get_flags() const { return load_value<std::uint8_t>(data_ + flags_offset); }
  [[nodiscard]] bool is_long() const { return (get_flags() & size_mask) == size_mask; }
  [[nodiscard]] std::size_t get_state_offset() const {
    return header_size + ((get_flags() & own_type_flag) != 0 ? sizeof(TypeId) : 0);
  }
  [[nodiscard]] LongStateIndex get_long_state() const {
    return load_value<LongStateIndex>(data_ + get_state_offset());
  }
  [[nodiscard]] std::size_t get_size() const {
    return get_state_offset() + (is_long() ? sizeof(LongStateIndex) : get_flags() & size_mask);
  }

  [[nodiscard]] StoredObject read_object(const ObjectPage& page) const {
    return {.id_high = get_id_high(),
            .id_low = get_id_low(),
            .is_watched = (get_flags() & watched_flag) != 0,
            .type = (get_flags() & own_type_flag) != 0 ? load_value<TypeId>(data_ + header_size)
                                                       : page.common_type_,
            .state = is_long()
                         ? BytesView(page.long_states_[get_long_state().index].get(), get_long_state().size)
                         : BytesView(data_ + get_state_offset(), get_flags() & size_mask)};
  }

 private:
  const char* data_;
};

const char* ObjectPage::get_record_data(std::uint32_t slot) const {
  return &records_[(slot & offset_mask) - 1];
}

std::size_t ObjectPage::find_slot(std::uint64_t id_high, std::uint32_t id_low) const {
  const std::size_t mask = slots_.size() - 1;
  for (std::size_t index = (id_high >> 1U) & mask;; index = (index + 1) & mask) {
    const std::uint32_t slot = slots_[index];
    if (slot == 0) {
      return index;
    }
    if ((slot ^ id_low) <= offset_mask) {
      if (const Record record(get_record_data(slot));
          record.get_id_high() == id_high && record.get_id_low() == id_low) {
        return index;
      }
    }
  }
}

std::optional<StoredObject> ObjectPage::read_slot(std::size_t index) const {
  return slots_[index] == 0 ? std::nullopt
                            : std::optional(Record(get_record_data(slots_[index])).read_object(*this));
}

std::optional<StoredObject> ObjectPage::find_object(std::uint64_t id_high, std::uint32_t id_low) const {
  return read_slot(find_slot(id_high, id_low));
}

void ObjectPage::prefetch_object(std::uint64_t id_high) const {
  __builtin_prefetch(&slots_[(id_high >> 1U) & (slots_.size() - 1)]);
  __builtin_prefetch(records_.data() + records_.size());
}

void ObjectPage::store_object(const StoredObject& object) {
  const std::size_t index = find_slot(object.id_high, object.id_low);
  const std::optional<StoredObject> previous = read_slot(index);
  if (previous && previous->type == object.type && previous->is_watched == object.is_watched &&
      previous->state.size() == object.state.size() && !is_long_state(object.state)) {
    std::ranges::copy(object.state, records_.begin() + (previous->state.data() - records_.data()));
    return;
  }
  if (records_.size() + header_size >= offset_mask) {
    throw std::length_error("too many objects have ids with the same leading bits");
  }
  std::array<char, size_mask> short_state{};
  LongState long_state;
  if (is_long_state(object.state)) {
    long_state = std::make_shared_for_overwrite<LongState::element_type[]>(
        object.state.size());  // NOLINT(*-avoid-c-arrays)
  }
  char* const state = long_state ? long_state.get() : short_state.data();
  std::ranges::copy(object.state, state);
  StoredObject copy = object;
  copy.state = {state, object.state.size()};
  if (previous) {
    release_record(slots_[index]);
  }
  append_record(copy, std::move(long_state));
  const bool is_crowded = object_count_ > slots_.size() * full_object_count / 256;
  if (is_crowded || garbage_bytes_ > records_.size() / 4) {
    *this = copy_objects(is_crowded ? 2 * slots_.size() : slots_.size());
  }
}

/// The slot of `object` is empty, or its record is released.
void ObjectPage::append_record(const StoredObject& object, LongState long_state) {
  const std::size_t index = find_slot(object.id_high, object.id_low);
  const std::size_t offset = records_.size();
  common_type_ = offset == 0 ? object.type : common_type_;
  const bool has_own_type = object.type != common_type_;
  const std::size_t end_offset = offset + header_size + (has_own_type ? sizeof(TypeId) : 0) +
                                 (long_state ? sizeof(LongStateIndex) : object.state.size());
  if (end_offset > records_.capacity()) {
    records_.reserve(end_offset + (end_offset / 8));
  }
  records_.resize(end_offset);
  const auto flags = static_cast<std::uint8_t>((object.is_watched ? watched_flag : 0U) |
                                               (has_own_type ? own_type_flag : 0U) |
                                               (long_state ? size_mask : object.state.size()));
  char* data = store_value(store_value(store_value(&records_[offset], object.id_high), object.id_low), flags);
  data = has_own_type ? store_value(data, object.type) : data;
  if (long_state) {
    store_value(data, LongStateIndex{.index = static_cast<std::uint32_t>(long_states_.size()),
                                     .size = static_cast<std::uint32_t>(object.state.size())});
    long_states_.push_back(std::move(long_state));
    long_state_bytes_ += object.state.size() + long_state_overhead_bytes;
  } else {
    std::ranges::copy(object.state, data);
  }
  slots_[index] = (object.id_low & ~offset_mask) | static_cast<std::uint32_t>(offset + 1);
  state_bytes_ += object.state.size();
  ++object_count_;
}

void ObjectPage::release_record(std::uint32_t slot) {
  const Record record(get_record_data(slot));
  state_bytes_ -= record.read_object(*this).state.size();
  if (record.is_long()) {
    long_states_[record.get_long_state().index].reset();
    long_state_bytes_ -= record.get_long_state().size + long_state_overhead_bytes;
  }
  garbage_bytes_ += static_cast<std::uint32_t>(record.get_size());
  --object_count_;
}

void ObjectPage::erase_object(std::uint64_t id_high, std::uint32_t id_low) {
  const std::size_t mask = slots_.size() - 1;
  std::size_t index = find_slot(id_high, id_low);
  if (slots_[index] == 0) {
    return;
  }
  release_record(std::exchange(slots_[index], 0));
  // The objects that follow in the same probe sequence are inserted again.
  for (index = (index + 1) & mask; slots_[index] != 0; index = (index + 1) & mask) {
    const std::uint32_t slot = std::exchange(slots_[index], 0);
    const Record record(get_record_data(slot));
    slots_[find_slot(record.get_id_high(), record.get_id_low())] = slot;
  }
  if (garbage_bytes_ > records_.size() / 2) {
    *this = copy_objects(slots_.size());
  }
}

ObjectPage ObjectPage::copy_objects(std::size_t slot_count, std::uint64_t mask, std::uint64_t bits) const {
  ObjectPage copy;
  copy.slots_.resize(slot_count);
  copy.records_.reserve((records_.size() - garbage_bytes_) / (mask == 0 ? 1 : 2));
  for (const std::uint32_t slot : slots_) {
    if (slot == 0) {
      continue;
    }
    if (const Record record(get_record_data(slot)); (record.get_id_high() & mask) == bits) {
      copy.append_record(record.read_object(*this),
                         record.is_long() ? long_states_[record.get_long_state().index] : nullptr);
    }
  }
  return copy;
}

ObjectPage ObjectPage::split_page(std::uint64_t bit) {
  ObjectPage upper_half = copy_objects(slots_.size(), bit, bit);
  *this = copy_objects(slots_.size(), bit, 0);
  return upper_half;
}

void ObjectPage::encode(Encoder& encoder) const {
  encoder.write(std::tie(slots_, records_, common_type_, object_count_, garbage_bytes_, state_bytes_));
}

void ObjectPage::decode(Decoder& decoder) {
  std::apply([&](auto&... fields) { (decoder.read_into(fields), ...); },
             std::tie(slots_, records_, common_type_, object_count_, garbage_bytes_, state_bytes_));
}

std::uint64_t ObjectPage::get_memory_bytes() const {
  constexpr std::size_t allocation_overhead_bytes = 96;
  // The records of all pages grow in step, so the heap cannot reuse all of the blocks that they have
  // outgrown.
  const std::size_t record_bytes = records_.capacity() + (records_.capacity() * 3 / 8);
  return sizeof(*this) + allocation_overhead_bytes + (slots_.size() * sizeof(std::uint32_t)) + record_bytes +
         (long_states_.capacity() * sizeof(LongState)) + long_state_bytes_;
}

}  // namespace lifeline::detail
