// The entries of a map or set as plain values. A vector of them has an encoding of the container.
#pragma once

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

#include "lifeline/results.hpp"
#include "lifeline/serialization.hpp"

namespace lifeline::detail {

/// A map or set with unique keys.
template <typename T>
concept FlattenableContainer =
    get_encoding<T>() == Encoding::container && !HasCombine<T> && KeyedContainer<T> && requires(T container) {
      container.insert(*container.begin()).second;
    } && (!MapLike<T> || requires(T map) { map.try_emplace(map.end(), map.begin()->first); });

template <typename Container>
struct FlatEntry {
  typename Container::key_type key;
};

template <MapLike Container>
struct FlatEntry<Container> {
  typename Container::key_type key;
  typename Container::mapped_type value;
};

/// Moves `items` to `output` in order of `get_group(item)`. Returns `group_count` + 1 offsets: group G
/// occupies the range from offset G to offset G + 1.
template <typename Item>
std::vector<std::size_t> sort_by_group(std::vector<Item>& items, std::vector<Item>& output,
                                       std::size_t group_count, const auto& get_group) {
  std::vector<std::size_t> offsets(group_count + 1);
  for (const Item& item : items) {
    ++offsets[get_group(item) + 1];
  }
  std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), std::size_t{0});
  output.resize(items.size());
  for (Item& item : items) {
    output[offsets[get_group(item) + 1]++] = std::move(item);
  }
  return offsets;
}

template <typename Entry>
std::size_t read_entry_count(Decoder& decoder) {
  decoder.read_bucket_layout();  // The order of a result's entries is irrelevant.
  return decoder.read_element_count(is_raw<Entry>() ? sizeof(Entry) : 1);
}

template <typename Entry>
std::vector<Entry> read_entries(Decoder& decoder, std::size_t entry_count) {
  std::vector<Entry> entries;
  if constexpr (is_raw<Entry>()) {
    entries.resize(entry_count);
    decoder.read_array(entries.data(), entry_count);
  } else {
    entries.reserve(entry_count);
    while (entries.size() < entry_count) {
      entries.push_back(decoder.read_element<Entry>());
    }
  }
  return entries;
}

/// Divides a sequence of encoded entries among threads.
template <typename Entry>
class EntrySlices {
 public:
  static constexpr std::size_t slice_count = 64;

  /// Consumes `entry_count` entries. The input of `decoder` must outlive this object.
  EntrySlices(Decoder& decoder, std::size_t entry_count) {
    for (std::size_t index = 0; index < slice_count; ++index) {
      const std::size_t slice_size = (entry_count + index) / slice_count;
      if constexpr (is_raw<Entry>()) {
        slices_.push_back(decoder.read_raw(slice_size * sizeof(Entry)));
      } else {  // Only decoding finds the end of an entry.
        slices_.push_back(read_entries<Entry>(decoder, slice_size));
      }
    }
  }

  /// Call it once for each `index`. Calls may be concurrent.
  std::vector<Entry> take_slice(std::size_t index) {
    if constexpr (is_raw<Entry>()) {
      Decoder decoder(slices_[index]);
      return read_entries<Entry>(decoder, slices_[index].size() / sizeof(Entry));
    } else {
      return std::move(slices_[index]);
    }
  }

 private:
  std::vector<std::conditional_t<is_raw<Entry>(), BytesView, std::vector<Entry>>> slices_;
};

}  // namespace lifeline::detail
