#pragma once

#include <memory>
#include <vector>

#include "object_store/object_page.hpp"
#include "wire/hash_range.hpp"

namespace lifeline::detail {

struct TableSize {
  std::uint64_t object_count = 0;
  std::uint64_t state_bytes = 0;
  std::uint64_t memory_bytes = 0;  ///< Includes the states.

  /// Accounts for a part whose size has changed from `previous` to `current`.
  void replace_part(const TableSize& previous, const TableSize& current) {
    object_count += current.object_count - previous.object_count;
    state_bytes += current.state_bytes - previous.state_bytes;
    memory_bytes += current.memory_bytes - previous.memory_bytes;
  }
};

/// A hash table with extendible hashing over copy-on-write pages. Growth splits one page at a time, and a
/// capture or the split of a shard copies one pointer per page (journal/object-storage.md).
class ObjectTable {
 public:
  using PagePointer = std::shared_ptr<const ObjectPage>;

  /// The `id_high` of the objects lies in `range`.
  explicit ObjectTable(HashRange range = {});
  ObjectTable(ObjectTable&&) = default;
  ObjectTable& operator=(ObjectTable&&) = default;

  [[nodiscard]] std::optional<StoredObject> find_object(const ObjectAddress& address) const {
    return get_entry(address.id_high).page->find_object(address.id_high, address.id_low);
  }
  void prefetch_object(const ObjectAddress& address) const {
    get_entry(address.id_high).page->prefetch_object(address.id_high);
  }

  /// Inserts or replaces. `object.state` may point into this table.
  void store_object(const StoredObject& object);
  void erase_object(const ObjectAddress& address);

  /// Returns the page for `id_high`, and the ids that belong to it. Requires that get_range() contains it.
  [[nodiscard]] std::pair<const ObjectPage&, HashRange> get_page(std::uint64_t id_high) const;

  template <typename Visitor>
  void visit_objects(const Visitor& visit) const {
    for (const PageEntry& entry : pages_) {
      entry.page->visit_objects(visit);
    }
  }

  [[nodiscard]] const TableSize& get_size() const { return size_; }
  [[nodiscard]] const HashRange& get_range() const { return range_; }

  /// Returns the pages, which any thread may read: the table never modifies a shared page.
  std::vector<PagePointer> share_pages();
  ObjectTable clone_table();

  /// Builds a new table from the results of another one's get_page(), in order of their ids.
  void restore_page(HashRange range, ObjectPage page);

  /// Removes the objects outside `range`, which is a part of get_range().
  void narrow_range(HashRange range);

 private:
  struct PageEntry {
    std::shared_ptr<ObjectPage> page;
    std::uint32_t prefix_length = 0;  ///< The leading bits of `id_high` that all objects of the page share.
    std::uint32_t generation = 0;     ///< If it equals `generation_`, the page is not shared.
  };

  ObjectTable(const ObjectTable&) = default;

  [[nodiscard]] std::size_t get_directory_index(std::uint64_t id_high) const {
    return (id_high >> 1U >> (63 - prefix_length_)) & (directory_.size() - 1);
  }
  [[nodiscard]] const PageEntry& get_entry(std::uint64_t id_high) const {
    return pages_[directory_[get_directory_index(id_high)]];
  }
  template <typename Function>
  void modify_page(std::uint64_t id_high, const Function& modify);
  void assign_range(HashRange range, std::size_t page_index);
  void split_page(std::uint64_t id_high);

  HashRange range_;
  std::vector<PageEntry> pages_;
  /// Maps the bits of `id_high` from `range_.depth` up to `prefix_length_` to an index in `pages_`.
  std::vector<std::uint32_t> directory_{0};
  std::uint32_t prefix_length_;
  std::uint32_t generation_ = 0;  ///< Counts the times that the pages were shared.
  TableSize size_;
};

}  // namespace lifeline::detail
