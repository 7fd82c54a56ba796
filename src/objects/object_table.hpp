#pragma once

#include <array>
#include <memory>
#include <vector>

#include "lifeline/detail/object_call.hpp"

namespace lifeline::detail {

/// A byte string whose copies share their memory. A short one is stored inline.
class StoredBytes {
 public:
  void assign(BytesView bytes);
  [[nodiscard]] BytesView get_view() const { return {heap_ ? heap_.get() : inline_bytes_.data(), size_}; }

 private:
  std::shared_ptr<char[]> heap_;  // NOLINT(*-avoid-c-arrays)
  std::uint32_t size_ = 0;
  std::array<char, 20> inline_bytes_{};
};

struct StoredObject {
  std::uint64_t id_high = 0;  ///< 0 in an empty slot.
  std::uint32_t id_low = 0;
  bool is_watched = false;
  TypeId type = 0;
  StoredBytes state;
};

/// A hash table with extendible hashing over copy-on-write pages. Growth splits one page at a time, and a
/// capture copies one pointer per page, so neither pauses the network thread (journal/object-storage.md).
class ObjectTable {
 public:
  struct Page {
    std::vector<StoredObject> slots;  ///< Linear probing. The size is a power of two.
    std::uint32_t object_count = 0;
    std::uint32_t prefix_length = 0;  ///< The leading bits of `id_high` that all objects here share.
  };

  ObjectTable();

  [[nodiscard]] const StoredObject* find_object(const ObjectAddress& address) const;

  void prefetch_object(const ObjectAddress& address) const;

  /// Returns the object for modification. A new one has type 0.
  StoredObject& upsert_object(const ObjectAddress& address);
  void assign_state(StoredObject& object, BytesView state);
  void erase_object(const ObjectAddress& address);

  /// Returns the page for `id_high`, which has all objects whose id starts with the same `prefix_length`
  /// bits.
  [[nodiscard]] const Page& get_page(std::uint64_t id_high) const {
    return *pages_[directory_[get_directory_index(id_high)]];
  }

  [[nodiscard]] std::size_t size() const { return object_count_; }
  [[nodiscard]] std::uint64_t get_state_bytes() const { return state_bytes_; }

  /// A copy of these pointers is a capture: the table never modifies a shared page.
  [[nodiscard]] const std::vector<std::shared_ptr<Page>>& get_pages() const { return pages_; }

 private:
  [[nodiscard]] std::size_t get_directory_index(std::uint64_t id_high) const;
  Page& get_writable_page(std::uint64_t id_high);
  void make_room(Page& page, std::uint64_t id_high);

  std::vector<std::shared_ptr<Page>> pages_;
  std::vector<std::uint32_t> directory_;  ///< Maps the leading `prefix_length_` bits to an index in `pages_`.
  std::uint32_t prefix_length_ = 0;
  std::size_t object_count_ = 0;
  std::uint64_t state_bytes_ = 0;
};

}  // namespace lifeline::detail
