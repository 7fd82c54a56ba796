#include "objects/object_table.hpp"

#include <algorithm>
#include <utility>

namespace lifeline::detail {
namespace {

constexpr std::size_t initial_slot_count = 4;
constexpr std::size_t max_slot_count = 256;

/// Returns the index of the slot with this id, or of the empty slot where it belongs.
std::size_t find_slot(const ObjectTable::Page& page, std::uint64_t id_high, std::uint32_t id_low) {
  const std::size_t mask = page.slots.size() - 1;
  for (std::size_t index = id_high >> 1U;; ++index) {
    const StoredObject& slot = page.slots[index & mask];
    if (slot.id_high == 0 || (slot.id_high == id_high && slot.id_low == id_low)) {
      return index & mask;
    }
  }
}

void move_into_page(ObjectTable::Page& page, StoredObject object) {
  const std::size_t index = find_slot(page, object.id_high, object.id_low);
  page.slots[index] = std::move(object);
  ++page.object_count;
}

}  // namespace

void StoredBytes::assign(BytesView bytes) {
  size_ = static_cast<std::uint32_t>(bytes.size());
  // NOLINTNEXTLINE(*-avoid-c-arrays)
  heap_ =
      bytes.size() > inline_bytes_.size() ? std::make_shared_for_overwrite<char[]>(bytes.size()) : nullptr;
  std::ranges::copy(bytes, heap_ ? heap_.get() : inline_bytes_.data());
}

ObjectTable::ObjectTable() : pages_{std::make_shared<Page>()}, directory_{0} {
  pages_.front()->slots.resize(initial_slot_count);
}

std::size_t ObjectTable::get_directory_index(std::uint64_t id_high) const {
  return id_high >> 1U >> (63 - prefix_length_);
}

const StoredObject* ObjectTable::find_object(const ObjectAddress& address) const {
  const Page& page = *pages_[directory_[get_directory_index(address.id_high)]];
  const StoredObject& slot = page.slots[find_slot(page, address.id_high, address.id_low)];
  return slot.id_high == 0 ? nullptr : &slot;
}

void ObjectTable::prefetch_object(const ObjectAddress& address) const {
  const Page& page = *pages_[directory_[get_directory_index(address.id_high)]];
  const StoredObject& slot = page.slots[(address.id_high >> 1U) & (page.slots.size() - 1)];
  __builtin_prefetch(&slot);
  __builtin_prefetch(&slot + 1);
}

ObjectTable::Page& ObjectTable::get_writable_page(std::uint64_t id_high) {
  std::shared_ptr<Page>& page = pages_[directory_[get_directory_index(id_high)]];
  if (page.use_count() > 1) {
    page = std::make_shared<Page>(*page);
  }
  return *page;
}

StoredObject& ObjectTable::upsert_object(const ObjectAddress& address) {
  while (true) {
    Page& page = get_writable_page(address.id_high);
    StoredObject& slot = page.slots[find_slot(page, address.id_high, address.id_low)];
    if (slot.id_high != 0) {
      return slot;
    }
    if (std::size_t{page.object_count} * 4 < page.slots.size() * 3) {
      slot.id_high = address.id_high;
      slot.id_low = address.id_low;
      ++page.object_count;
      ++object_count_;
      return slot;
    }
    make_room(page, address.id_high);
  }
}

/// Doubles a small page, and splits a large one by the next bit of the ids.
void ObjectTable::make_room(Page& page, std::uint64_t id_high) {
  // Ids are hashes, but a client can send any. The limit keeps the directory proportional to the table.
  const bool can_split =
      page.prefix_length < prefix_length_ || directory_.size() < 1024 * (pages_.size() + 64);
  const bool should_split = page.slots.size() >= max_slot_count && can_split;
  const std::size_t slot_count = should_split ? page.slots.size() : 2 * page.slots.size();
  std::vector<StoredObject> objects = std::exchange(page.slots, std::vector<StoredObject>(slot_count));
  page.object_count = 0;
  if (should_split) {
    if (page.prefix_length++ == prefix_length_) {
      ++prefix_length_;
      directory_.resize(2 * directory_.size());
      for (std::size_t index = directory_.size(); index-- > 0;) {
        directory_[index] = directory_[index / 2];
      }
    }
    const std::size_t half_size = std::size_t{1} << (prefix_length_ - page.prefix_length);
    const std::size_t upper_half = (get_directory_index(id_high) | half_size) & ~(half_size - 1);
    std::fill_n(&directory_[upper_half], half_size, pages_.size());
    pages_.push_back(std::make_shared<Page>(page));
  }
  for (StoredObject& object : objects) {
    if (object.id_high != 0) {
      Page& target = get_writable_page(object.id_high);
      move_into_page(target, std::move(object));
    }
  }
}

void ObjectTable::assign_state(StoredObject& object, BytesView state) {
  state_bytes_ += state.size() - object.state.get_view().size();
  object.state.assign(state);
}

void ObjectTable::erase_object(const ObjectAddress& address) {
  if (find_object(address) == nullptr) {
    return;
  }
  Page& page = get_writable_page(address.id_high);
  const std::size_t mask = page.slots.size() - 1;
  std::size_t index = find_slot(page, address.id_high, address.id_low);
  state_bytes_ -= page.slots[index].state.get_view().size();
  page.slots[index] = {};
  --page.object_count;
  --object_count_;
  // The objects that follow in the same probe sequence are inserted again.
  for (index = (index + 1) & mask; page.slots[index].id_high != 0; index = (index + 1) & mask) {
    --page.object_count;
    move_into_page(page, std::exchange(page.slots[index], {}));
  }
}

}  // namespace lifeline::detail
