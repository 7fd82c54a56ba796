#include "objects/constant_references.hpp"

#include <cstring>

namespace lifeline::detail {
namespace {

/// Of one call on one shard. A node may be the primary of 64 shards, and scans them in one poll.
constexpr std::size_t max_scanned_size = std::size_t{512} << 10U;

}  // namespace

void ReferenceFinder::add_id(ConstantId id) {
  ids_.insert(id);
  has_low_bits_.set(static_cast<std::uint16_t>(id));
}

void ReferenceFinder::find_ids(BytesView bytes, std::set<ConstantId>& found_ids) const {
  for (std::size_t offset = 0; offset + sizeof(ConstantId) <= bytes.size() && found_ids.size() < ids_.size();
       ++offset) {
    ConstantId id = 0;
    std::memcpy(&id, bytes.data() + offset, sizeof(id));
    if (has_low_bits_[static_cast<std::uint16_t>(id)] && ids_.contains(id)) {
      found_ids.insert(id);
    }
  }
}

ReferenceScanResult scan_objects(const std::map<std::uint64_t, ObjectTable>& groups,
                                 std::uint64_t skipped_group, const ReferenceScan& scan) {
  ReferenceFinder finder;
  for (const ConstantId id : scan.ids) {
    finder.add_id(id);
  }
  ReferenceScanResult result;
  for (auto entry = groups.lower_bound(scan.start.group); entry != groups.end() && !result.end; ++entry) {
    const auto& [group, table] = *entry;
    std::optional<std::uint64_t> id_high = group == scan.start.group ? scan.start.id_high : 0;
    while (id_high && group != skipped_group) {
      if (result.scanned_size >= max_scanned_size) {
        result.end = {.group = group, .id_high = *id_high};
        break;
      }
      const ObjectTable::Page& page = table.get_page(*id_high);
      result.scanned_size += page.slots.size() * sizeof(StoredObject);
      for (const StoredObject& object : page.slots) {
        if (object.type != constant_chunk_type && object.type != constant_registry_type) {
          finder.find_ids(object.state.get_view(), result.found_ids);
          result.scanned_size += object.state.get_view().size();
        }
      }
      const std::uint64_t last_id = *id_high | (UINT64_MAX >> page.prefix_length);
      id_high = last_id == UINT64_MAX ? std::nullopt : std::optional(last_id + 1);
    }
  }
  return result;
}

}  // namespace lifeline::detail
