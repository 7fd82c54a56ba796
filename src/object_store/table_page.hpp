#pragma once

#include <optional>

#include "lifeline/detail/object_call.hpp"
#include "wire/hash_range.hpp"

namespace lifeline::detail {

class ObjectTable;

/// Identifies a Table, as the references of one type see it.
struct TableId {
  std::uint64_t group = 0;
  TypeId type = 0;

  friend auto operator<=>(const TableId&, const TableId&) = default;
};

/// The entries of a table in one range of a root shard, as an immutable hash table. A reader uses the bytes
/// that it has received as they are (journal/table-reads.md). An entry that a page lacks may exist.
struct TablePage {
  /// A page has between half of this size and all of it, on average, unless its shard has less.
  static constexpr std::size_t target_size = std::size_t{128} << 10U;
  /// A larger entry is left out, since its own request costs no more than its transfer.
  static constexpr std::size_t max_entry_size = std::size_t{16} << 10U;
  static constexpr std::uint32_t max_depth = 22;

  HashRange range;
  std::uint32_t bucket_count = 0;
  /// `bucket_count` + 1 offsets of 32 bits, and then the records of each bucket: both ids, a size of 16 bits,
  /// and the value.
  SharedBytes bytes;

  /// Whether find_entry() is safe to call.
  [[nodiscard]] bool is_valid() const;
  [[nodiscard]] std::optional<BytesView> find_entry(const ObjectAddress& address) const;
};

/// Returns the page of `table` around `id_high`, with the entries of `type` that are not among the sorted
/// `excluded_keys`. Requires that the range of `table` contains `id_high`.
TablePage make_table_page(const ObjectTable& table, TableId id, std::uint64_t id_high,
                          const std::vector<ObjectKey>& excluded_keys);

}  // namespace lifeline::detail
