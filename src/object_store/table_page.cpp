#include "object_store/table_page.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>

#include "object_store/object_table.hpp"
#include "object_store/type_registry.hpp"

namespace lifeline::detail {
namespace {

using Offset = std::uint32_t;

struct [[gnu::packed]] RecordHeader {
  std::uint64_t id_high = 0;
  std::uint32_t id_low = 0;
  std::uint16_t size = 0;
};
static_assert(TablePage::max_entry_size <= UINT16_MAX);

constexpr std::size_t records_per_bucket = 2;
/// Ids are hashes, so only crafted ones reach this size.
constexpr std::size_t max_record_bytes = 4 * TablePage::target_size;

template <typename T>
T load_value(BytesView bytes, std::size_t offset) {
  T value;
  std::memcpy(&value, bytes.data() + offset, sizeof(value));
  return value;
}

/// The leading bits of `id_high` select the page, and its last bit is always 1.
std::size_t get_bucket(std::uint64_t id_high, std::uint32_t bucket_count) {
  return (std::uint64_t{static_cast<std::uint32_t>(id_high >> 1U)} * bucket_count) >> 32U;
}

HashRange choose_page_range(const ObjectTable& table, std::uint64_t id_high) {
  const TableSize& size = table.get_size();
  const std::uint64_t byte_count = size.state_bytes + (size.object_count * sizeof(RecordHeader));
  const auto added_depth = static_cast<std::uint32_t>(std::bit_width(byte_count / TablePage::target_size));
  const std::uint32_t depth = std::min(table.get_range().depth + added_depth, TablePage::max_depth);
  return {.first = id_high & ~(UINT64_MAX >> depth), .depth = depth};
}

template <typename Visitor>
void visit_range(const ObjectTable& table, HashRange range, const Visitor& visit) {
  for (std::uint64_t id_high = range.first;;) {
    const auto [page, page_range] = table.get_page(id_high);
    page.visit_objects([&](const StoredObject& object) {
      if (range.contains(object.id_high)) {
        visit(object);
      }
    });
    if (page_range.get_last() >= range.get_last()) {
      return;
    }
    id_high = page_range.get_last() + 1;
  }
}

/// A counting sort by bucket.
Bytes encode_buckets(const std::vector<StoredObject>& entries, std::uint32_t bucket_count) {
  std::vector<Offset> offsets(bucket_count + 1);
  offsets.front() = static_cast<Offset>(offsets.size() * sizeof(Offset));
  for (const StoredObject& entry : entries) {
    offsets[get_bucket(entry.id_high, bucket_count) + 1] += sizeof(RecordHeader) + entry.state.size();
  }
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  Bytes bytes(offsets.back(), '\0');
  std::memcpy(bytes.data(), offsets.data(), offsets.front());
  for (const StoredObject& entry : entries) {
    Offset& offset = offsets[get_bucket(entry.id_high, bucket_count)];
    const RecordHeader header{entry.id_high, entry.id_low, static_cast<std::uint16_t>(entry.state.size())};
    std::memcpy(bytes.data() + offset, &header, sizeof(header));
    entry.state.copy(bytes.data() + offset + sizeof(header), header.size);
    offset += sizeof(header) + header.size;
  }
  return bytes;
}

}  // namespace

bool TablePage::is_valid() const {
  return range.depth <= max_depth && (range.first & (UINT64_MAX >> range.depth)) == 0 && bucket_count > 0 &&
         bucket_count < bytes.size() / sizeof(Offset);
}

std::optional<BytesView> TablePage::find_entry(const ObjectAddress& address) const {
  const BytesView page = bytes.get_view();
  const std::size_t bucket_offset = get_bucket(address.id_high, bucket_count) * sizeof(Offset);
  const std::size_t end_offset =
      std::min<std::size_t>(load_value<Offset>(page, bucket_offset + sizeof(Offset)), page.size());
  for (std::size_t offset = load_value<Offset>(page, bucket_offset);
       offset + sizeof(RecordHeader) <= end_offset;) {
    const auto header = load_value<RecordHeader>(page, offset);
    offset += sizeof(header);
    if (header.id_high == address.id_high && header.id_low == address.id_low) {
      return page.substr(offset, header.size);
    }
    offset += header.size;
  }
  return std::nullopt;
}

TablePage make_table_page(const ObjectTable& table, TableId id, std::uint64_t id_high,
                          const std::vector<ObjectKey>& excluded_keys) {
  const HashRange range = choose_page_range(table, id_high);
  std::vector<StoredObject> entries;
  entries.reserve((table.get_size().object_count >> (range.depth - table.get_range().depth)) * 9 / 8);
  std::size_t record_bytes = 0;
  visit_range(table, range, [&](const StoredObject& object) {
    const ObjectKey key{.address = {.id_high = object.id_high, .id_low = object.id_low}, .group = id.group};
    if (object.state.size() <= TablePage::max_entry_size && record_bytes < max_record_bytes &&
        (object.type == id.type || is_same_type(id.type, object.type)) &&
        !std::ranges::binary_search(excluded_keys, key)) {
      entries.push_back(object);
      record_bytes += sizeof(RecordHeader) + object.state.size();
    }
  });
  const auto bucket_count = static_cast<std::uint32_t>((entries.size() / records_per_bucket) + 1);
  return {.range = range,
          .bucket_count = bucket_count,
          .bytes = SharedBytes(encode_buckets(entries, bucket_count))};
}

}  // namespace lifeline::detail
