// The form in which the runtime combines the maps and sets of a result: a hash table in flat arrays, divided
// into partitions that fit in a cache and have a lock each (journal/large-results.md).
//
// Equivalent keys with different encodings, such as 0.0 and -0.0, may stay separate entries. They are
// combined when the entries return to the user's container.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <mutex>
#include <numeric>
#include <span>
#include <vector>

#include "lifeline/results.hpp"
#include "lifeline/serialization.hpp"

namespace lifeline::detail {

inline constexpr unsigned partition_bit_count = 6;
inline constexpr std::size_t partition_count = std::size_t{1} << partition_bit_count;

struct PartitionRange {
  std::size_t begin = 0;
  std::size_t end = partition_count;
};

template <typename T>
concept HashedContainer = std::is_empty_v<typename T::key_equal>;

/// A map or set with unique keys and a stateless comparison.
template <typename T>
concept FlattenableContainer =
    get_encoding<T>() == Encoding::container && !HasCombine<T> &&
    (HashedContainer<T> || std::is_empty_v<typename T::key_compare>) &&
    requires(T container) { container.insert(*container.begin()).second; } &&
    (!MapLike<T> || requires(T map) { map.try_emplace(map.end(), map.begin()->first); });

template <typename Container>
struct FlatEntry {
  typename Container::key_type key;
};

template <MapLike Container>
struct FlatEntry<Container> {
  typename Container::key_type key;
  typename Container::mapped_type value;
};

/// Moves `items` to `output` in order of `get_group(item)`, and returns the end offset of each group.
template <std::size_t GroupCount, typename Item>
std::array<std::size_t, GroupCount> sort_by_group(std::vector<Item>& items, std::vector<Item>& output,
                                                  const auto& get_group) {
  std::array<std::size_t, GroupCount> offsets{};
  for (const Item& item : items) {
    ++offsets[get_group(item)];
  }
  std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), std::size_t{0});
  output.resize(items.size());
  for (Item& item : items) {
    output[offsets[get_group(item)]++] = std::move(item);
  }
  return offsets;
}

template <typename Container>
class FlatTable {
 public:
  /// Moves the entries of `container` into the table, and clears it. Several threads may call this at once.
  void absorb_container(Container& container) {
    thread_local std::vector<Source> sources;
    thread_local std::vector<Source> sorted_sources;
    for (auto element = container.begin(); element != container.end();) {
      for (sources.clear(); element != container.end() && sources.size() < max_batch_size; ++element) {
        if constexpr (MapLike<Container>) {
          sources.push_back({hash_key(element->first), &element->first, &element->second});
        } else {
          sources.push_back({hash_key(*element), &*element, nullptr});
        }
      }
      const auto ends = sort_by_group<partition_count>(
          sources, sorted_sources, [](const Source& source) { return get_partition_index(source.hash); });
      insert_groups(sorted_sources, ends);
    }
    container.clear();
  }

  /// Adds the entries of an encoded container.
  void merge_encoding(Decoder& decoder) {
    std::vector<Entry> entries;
    std::vector<Source> sources;
    for (std::size_t remaining_count = decoder.read_element_count(1); remaining_count > 0;) {
      entries.clear();
      sources.clear();
      for (; remaining_count > 0 && entries.size() < decoding_batch_size; --remaining_count) {
        entries.push_back(decoder.read_element<Entry>());
      }
      for (Entry& entry : entries) {
        sources.push_back({hash_key(entry.key), &entry.key, nullptr});
        if constexpr (MapLike<Container>) {
          sources.back().value = &entry.value;
        }
      }
      insert_sources(sources);
    }
  }

  [[nodiscard]] std::size_t count_entries(PartitionRange range) const {
    std::size_t entry_count = 0;
    for (std::size_t index = range.begin; index < range.end; ++index) {
      entry_count += partitions_[index].entries.size();
    }
    return entry_count;
  }

  /// Writes the encoding of a container with the entries of `range`.
  void encode_partitions(Encoder& encoder, PartitionRange range) const {
    encoder.write_length(count_entries(range));
    for (std::size_t index = range.begin; index < range.end; ++index) {
      encoder.write_elements_without_length(partitions_[index].entries);
    }
  }

  void release_partition(std::size_t index) {
    partitions_[index].entries = std::vector<Entry>();
    partitions_[index].slots = std::vector<std::uint32_t>();
  }

  /// Reads an encoded container, and combines the values of equivalent keys.
  static void decode_container(Decoder& decoder, Container& container) {
    auto entries = decoder.read<std::vector<Entry>>();
    container.clear();
    sort_for_insertion(entries, container);
    for (Entry& entry : entries) {
      if constexpr (MapLike<Container>) {
        const std::size_t old_size = container.size();
        const auto element =
            container.try_emplace(container.end(), std::move(entry.key), std::move(entry.value));
        if (container.size() == old_size) {  // try_emplace has not moved the value.
          lifeline::combine(element->second, std::move(entry.value));
        }
      } else {
        container.insert(container.end(), std::move(entry.key));
      }
    }
  }

 private:
  using Key = typename Container::key_type;
  using Entry = FlatEntry<Container>;

  static constexpr bool has_plain_key =
      std::is_integral_v<Key> || std::is_enum_v<Key> || std::is_same_v<Key, std::string>;
  static constexpr std::size_t max_batch_size = std::size_t{1} << 16U;
  static constexpr std::size_t decoding_batch_size = 1024;
  static constexpr std::size_t prefetch_block_size = 128;

  /// An entry that is about to be inserted.
  struct Source {
    std::uint64_t hash;
    const Key* key;
    void* value;  ///< Null for a set.
  };

  struct alignas(64) Partition {
    std::mutex mutex;
    std::vector<Entry> entries;
    /// Linear probing. The bits of get_mask() hold an entry's index plus 1, and the others part of its hash.
    std::vector<std::uint32_t> slots;

    [[nodiscard]] std::uint32_t get_mask() const { return static_cast<std::uint32_t>(slots.size() - 1); }

    [[nodiscard]] std::uint32_t make_slot(std::uint64_t hash, std::size_t entry_index) const {
      return static_cast<std::uint32_t>((hash & ~get_mask()) | (entry_index + 1));
    }

    /// Returns the first slot for `hash` that is empty, or whose hash bits match and whose entry `is_match`.
    std::uint32_t& find_slot(std::uint64_t hash, const auto& is_match) {
      const std::uint32_t mask = get_mask();
      for (std::size_t index = hash & mask;; index = (index + 1) & mask) {
        std::uint32_t& slot = slots[index];
        if (slot == 0 ||
            ((slot ^ static_cast<std::uint32_t>(hash)) <= mask && is_match(entries[(slot & mask) - 1]))) {
          return slot;
        }
      }
    }
  };

  /// The top bits select the partition, and the low 32 bits the slot.
  static std::uint64_t hash_key(const Key& key) {
    std::uint64_t hash = 0;
    if constexpr (std::is_same_v<Key, std::string>) {
      hash = std::hash<BytesView>()(key);
    } else if constexpr (has_plain_key && sizeof(Key) <= sizeof(hash)) {
      hash = static_cast<std::uint64_t>(key);
    } else {
      thread_local Bytes encoding;
      encoding.clear();
      Encoder(encoding).write(key);
      hash = std::hash<BytesView>()(encoding);
    }
    hash = (hash ^ (hash >> 32U)) * 0x9E3779B97F4A7C15U;
    hash = (hash ^ (hash >> 29U)) * 0xBF58476D1CE4E5B9U;
    return hash ^ (hash >> 32U);
  }

  static std::size_t get_partition_index(std::uint64_t hash) { return hash >> (64 - partition_bit_count); }

  static bool are_equivalent(const Key& left, const Key& right) {
    if constexpr (has_plain_key) {
      return left == right;
    } else if constexpr (HashedContainer<Container>) {
      return typename Container::key_equal()(left, right);
    } else {
      const typename Container::key_compare precedes{};
      return !precedes(left, right) && !precedes(right, left);
    }
  }

  /// Puts `entries` into the order in which `container` takes them without cache misses.
  static void sort_for_insertion(std::vector<Entry>& entries, Container& container) {
    if constexpr (!HashedContainer<Container>) {
      if (!std::ranges::is_sorted(entries, container.key_comp(), &Entry::key)) {
        std::ranges::sort(entries, container.key_comp(), &Entry::key);
      }
    } else if constexpr (requires { container.bucket(entries.front().key); }) {
      constexpr std::size_t group_count = 2048;
      if (entries.size() >= max_batch_size) {
        container.reserve(entries.size());
        const auto shift = std::bit_width(container.bucket_count() / group_count);
        std::vector<Entry> unsorted_entries = std::exchange(entries, {});
        sort_by_group<group_count>(unsorted_entries, entries,
                                   [&](const Entry& entry) { return container.bucket(entry.key) >> shift; });
      }
    }
  }

  /// Skips the partitions that another thread holds, and waits only if all remaining ones are held.
  void insert_groups(std::span<const Source> sources, const std::array<std::size_t, partition_count>& ends) {
    std::bitset<partition_count> is_done;
    for (bool must_wait = false; !is_done.all();) {
      const std::size_t done_count = is_done.count();
      for (std::size_t index = 0; index < partition_count; ++index) {
        std::unique_lock lock(partitions_[index].mutex, std::defer_lock);
        if (!is_done[index] && (std::exchange(must_wait, false) ? (lock.lock(), true) : lock.try_lock())) {
          const std::size_t begin = index == 0 ? 0 : ends[index - 1];
          insert_sources(sources.subspan(begin, ends[index] - begin));
          is_done.set(index);
        }
      }
      must_wait = is_done.count() == done_count;
    }
  }

  /// Works in blocks, so that the cache misses of the slots overlap, and then those of the entries.
  void insert_sources(std::span<const Source> sources) {
    while (!sources.empty()) {
      const std::span block = sources.first(std::min(sources.size(), prefetch_block_size));
      sources = sources.subspan(block.size());
      for (const Source& source : block) {
        Partition& partition = get_partition(source.hash);
        if (partition.slots.empty()) {
          grow_slots(partition);
        }
        __builtin_prefetch(&partition.slots[source.hash & partition.get_mask()]);
      }
      for (const Source& source : block) {
        // GCC removes a prefetch inside the predicate, because that call has no other effect.
        Partition& partition = get_partition(source.hash);
        if (const std::uint32_t slot = partition.find_slot(source.hash, [](const Entry&) { return true; })) {
          __builtin_prefetch(&partition.entries[(slot & partition.get_mask()) - 1], 1);
        }
      }
      for (const Source& source : block) {
        insert_source(source);
      }
    }
  }

  void insert_source(const Source& source) {
    Partition& partition = get_partition(source.hash);
    if (partition.entries.size() >= partition.slots.size() / 2) {
      grow_slots(partition);
    }
    const std::uint32_t mask = partition.get_mask();
    std::uint32_t& slot = partition.find_slot(
        source.hash, [&](const Entry& entry) { return are_equivalent(entry.key, *source.key); });
    if constexpr (MapLike<Container>) {
      auto& value = *static_cast<decltype(Entry::value)*>(source.value);
      if (slot != 0) {
        return lifeline::combine(partition.entries[(slot & mask) - 1].value, std::move(value));
      }
      partition.entries.push_back({*source.key, std::move(value)});
    } else {
      if (slot != 0) {
        return;
      }
      partition.entries.push_back({*source.key});
    }
    slot = partition.make_slot(source.hash, partition.entries.size() - 1);
  }

  [[gnu::noinline]] static void grow_slots(Partition& partition) {
    partition.slots.assign(std::max<std::size_t>(2 * partition.slots.size(), 16), 0);
    for (std::size_t index = 0; index < partition.entries.size(); ++index) {
      const std::uint64_t hash = hash_key(partition.entries[index].key);
      partition.find_slot(hash, [](const Entry& /*entry*/) { return false; }) =
          partition.make_slot(hash, index);
    }
  }

  Partition& get_partition(std::uint64_t hash) { return partitions_[get_partition_index(hash)]; }

  std::array<Partition, partition_count> partitions_;
};

}  // namespace lifeline::detail
