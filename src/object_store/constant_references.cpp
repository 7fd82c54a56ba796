#include "object_store/constant_references.hpp"

#include <algorithm>
#include <cstring>

namespace lifeline::detail {
namespace {

/// Of one call on one shard. The other requests to the shard wait meanwhile.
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
    const std::uint64_t start_id =
        std::max(group == scan.start.group ? scan.start.id_high : 0, table.get_range().first);
    for (std::optional<std::uint64_t> id_high = start_id;
         id_high && table.get_range().contains(*id_high) && group != skipped_group;) {
      if (result.scanned_size >= max_scanned_size) {
        result.end = {.group = group, .id_high = *id_high};
        break;
      }
      const auto [page, range] = table.get_page(*id_high);
      page.visit_objects([&](const StoredObject& object) {
        result.scanned_size += sizeof(object);
        if (object.type != constant_chunk_type && object.type != constant_registry_type) {
          finder.find_ids(object.state, result.found_ids);
          result.scanned_size += object.state.size();
        }
      });
      const std::uint64_t last_id = range.get_last();
      id_high = last_id == UINT64_MAX ? std::nullopt : std::optional(last_id + 1);
    }
  }
  return result;
}

}  // namespace lifeline::detail
