// Finds references to constants in encoded values. The search is conservative: any 8 bytes that equal the
// `id_high` of a constant count, wherever a user's type has put them.
#pragma once

#include <bitset>
#include <compare>
#include <map>
#include <optional>
#include <set>

#include "lifeline/detail/type_id.hpp"
#include "object_store/object_table.hpp"

namespace lifeline::detail {

inline constexpr TypeId constant_chunk_type = make_layout_id<Bytes>("lifeline.constant_chunk");
inline constexpr TypeId constant_registry_type = make_layout_id<Bytes>("lifeline.constant_registry");

/// The `id_high` of a constant's address.
using ConstantId = std::uint64_t;

class ReferenceFinder {
 public:
  void add_id(ConstantId id);

  /// Adds the ids that occur in `bytes` to `found_ids`, which holds only ids of this finder.
  void find_ids(BytesView bytes, std::set<ConstantId>& found_ids) const;

 private:
  std::set<ConstantId> ids_;
  std::bitset<std::size_t{1} << 16U> has_low_bits_;  ///< Spares the lookup at almost every offset.
};

/// Orders the objects of all shards alike, so that a scan of all of them needs only one position.
struct ScanPosition {
  std::uint64_t group = 0;
  std::uint64_t id_high = 0;

  friend auto operator<=>(const ScanPosition&, const ScanPosition&) = default;
};

/// The argument of Opcode::find_references.
struct ReferenceScan {
  std::set<ConstantId> ids;
  ScanPosition start;
};

/// One shard's part of the result.
struct ReferenceScanResult {
  std::set<ConstantId> found_ids;
  std::uint64_t scanned_size = 0;
  std::optional<ScanPosition> end;  ///< Present if the shard has unscanned objects from there on.
};

/// R85: the state of a shard between Opcode::track_references and Opcode::take_tracked_references. The
/// argument of both is a set of ids.
struct TrackedReferences {
  std::set<ConstantId> ids;
  std::set<ConstantId> found_ids;
};

/// Scans a bounded part of `groups`, except `skipped_group` and the objects that store constants.
ReferenceScanResult scan_objects(const std::map<std::uint64_t, ObjectTable>& groups,
                                 std::uint64_t skipped_group, const ReferenceScan& scan);

}  // namespace lifeline::detail
