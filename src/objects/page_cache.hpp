#pragma once

#include <functional>
#include <map>

#include "lifeline/detail/object_access.hpp"
#include "object_store/table_page.hpp"
#include "objects/epoch_reclaimer.hpp"

namespace lifeline::detail {

/// The pages that a node has of tables. One thread changes it, and workers read it without a lock.
class PageCache {
 public:
  /// One worker's access.
  class Reader {
   public:
    explicit Reader(PageCache& cache) : cache_(&cache) {}

    /// Finds nothing unless `session` is the cache's current one.
    PageLookup find_entry(std::uint64_t session, const ObjectKey& key, TypeId type, Bytes& entry);

   private:
    static constexpr std::size_t recent_tag_count = 4096;

    PageCache* cache_;
    std::shared_ptr<EpochReclaimer::Reader> epoch_;  ///< Null until the cache has a page.
    std::vector<std::uint16_t> recent_tags_;         ///< Direct-mapped hashes of the entries found.
  };

  /// Begins a phase, or a membership. The readers of earlier sessions run rolled-back tasks.
  void set_session(std::uint64_t session) { session_ = session; }

  /// Replaces the pages in the range of `page`, which is valid. `root_index` is below `root_count`, which is
  /// the same in all calls.
  void insert_page(TableId table_id, std::uint32_t root_count, std::uint32_t root_index,
                   const TablePage& page);

  /// Returns null if no page covers `key`. The result is valid until the next change.
  [[nodiscard]] const TablePage* find_page(const ObjectKey& key, TypeId type) const;

  void erase_tables(const std::function<bool(TableId)>& is_erased);

  /// Returns whether a page of `table` fits within `max_bytes`. For that it erases the least recently read
  /// tables, but none that this session has read.
  bool reserve_page(TableId table, std::uint64_t max_bytes);

  /// Thread-safe.
  [[nodiscard]] std::uint64_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] EpochReclaimer& get_reclaimer() { return reclaimer_; }

 private:
  /// Each new table copies the list of all.
  static constexpr std::size_t max_table_count = 1024;

  /// An immutable value that the writer replaces.
  template <typename Value>
  struct Published {
    std::atomic<const Value*> pointer = nullptr;
    std::shared_ptr<const Value> owner;

    void replace_value(std::shared_ptr<const Value> value, EpochReclaimer& reclaimer);
  };

  /// The pages of one root shard, by the leading `depth` bits of `id_high`. A larger range fills several
  /// slots. Only a page with a greater depth replaces the directory.
  struct Directory {
    std::uint32_t depth = 0;
    mutable std::vector<Published<TablePage>> slots = std::vector<Published<TablePage>>(1);

    [[nodiscard]] std::size_t get_index(std::uint64_t id_high) const { return id_high >> 1U >> (63 - depth); }
    [[nodiscard]] Directory copy_with_depth(std::uint32_t new_depth) const;
    /// Of the slots in `range`, with their shares of the pages.
    [[nodiscard]] std::uint64_t count_bytes(HashRange range) const;
  };

  struct Table {
    std::vector<Published<Directory>> roots;
    std::atomic<std::uint64_t> last_session = 0;  ///< In which it was read.
    std::uint64_t byte_count = 0;
  };

  using TableMap = std::map<TableId, std::shared_ptr<Table>>;

  [[nodiscard]] Table* find_table(TableId id) const;
  static const TablePage* find_page(const Table& table, const ObjectAddress& address);

  EpochReclaimer reclaimer_;
  std::atomic<std::uint64_t> session_ = 0;
  Published<TableMap> tables_;
  std::atomic<std::uint64_t> byte_count_ = 0;
};

}  // namespace lifeline::detail
