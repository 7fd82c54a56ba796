// The form in which the runtime combines the maps and sets of a result: a hash table in flat arrays, divided
// into partitions that fit in a cache and have a lock each (journal/large-results.md).
//
// Equivalent keys with different encodings, as a comparator that ignores letter case has, may stay separate
// entries. So may equal keys, up to a third of the entries, since a large partition in which few keys repeat
// only appends. They are combined when the entries return to the user's container.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "lifeline/detail/distinct_counter.hpp"
#include "lifeline/detail/flat_entries.hpp"
#include "lifeline/detail/parallel_loop.hpp"

namespace lifeline::detail {

inline constexpr unsigned partition_bit_count = 6;
inline constexpr std::size_t partition_count = std::size_t{1} << partition_bit_count;

struct PartitionRange {
  std::size_t begin = 0;
  std::size_t end = partition_count;
};

template <typename Container>
class FlatTable {
 public:
  /// Moves the entries of `container` into the table, and clears it. Several threads may call this at once.
  void merge_moved_container(Container& container) {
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
      insert_batch(sources, sorted_sources);
    }
    container.clear();
  }

  /// Adds the entries of an encoded container. Several threads may call this at once.
  void merge_encoding(Decoder& decoder) {
    std::size_t remaining_count = read_entry_count<Entry>(decoder);
    if (remaining_count >= min_parallel_element_count) {
      return merge_in_parallel(decoder, remaining_count);
    }
    while (remaining_count > 0) {
      auto entries = read_entries<Entry>(decoder, std::min(remaining_count, decoding_batch_size));
      remaining_count -= entries.size();
      insert_entries(entries);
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
  void encode_partitions(Bytes& output, PartitionRange range) const {
    const std::size_t entry_count = count_entries(range);
    if constexpr (is_raw<Entry>()) {
      reserve_more_bytes(output, entry_count * sizeof(Entry));
    }
    Encoder encoder(output);
    encoder.write_length(entry_count);
    const std::span partitions = std::span(partitions_).first(range.end).subspan(range.begin);
    if (is_raw<Entry>() || entry_count < min_parallel_element_count) {
      for (const Partition& partition : partitions) {
        encoder.write_elements_without_length(partition.entries);
      }
      return;
    }
    std::vector<Bytes> parts(partitions.size());
    run_parallel_loop(
        parts.size(),
        [&](std::size_t index) {
          Encoder(parts[index]).write_elements_without_length(partitions[index].entries);
        },
        [&](std::size_t index) {
          const Bytes part = std::move(parts[index]);
          encoder.write_raw(part.data(), part.size());
        });
  }

  void release_partitions(PartitionRange range) {
    for (std::size_t index = range.begin; index < range.end; ++index) {
      partitions_[index].entries = std::vector<Entry>();
      partitions_[index].slots = std::vector<std::uint32_t>();
    }
  }

 private:
  using Key = typename Container::key_type;
  using Entry = FlatEntry<Container>;

  static constexpr bool has_plain_key =
      std::is_integral_v<Key> || std::is_enum_v<Key> || std::is_same_v<Key, std::string>;
  static constexpr std::size_t max_batch_size = std::size_t{1} << 16U;
  static constexpr std::size_t decoding_batch_size = 2048;
  static constexpr std::size_t min_slot_count = 16;
  static constexpr std::size_t prefetch_block_size = 128;
  /// A partition of this size starts to append if under an eighth of its insertions have found their key.
  static constexpr std::size_t min_appending_size = 4096;
  static constexpr std::size_t estimate_period = 1024;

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
    /// Replaces `slots` while the partition only appends, which it does at most once.
    std::unique_ptr<DistinctCounter> distinct_keys;
    std::size_t combined_count = 0;  ///< Insertions that have found their key.

    [[nodiscard]] bool has_repeated_keys() const { return 8 * combined_count >= min_appending_size; }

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
      Encoder::make_key_encoder(encoding, "a key in the result").write(key);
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
    } else if constexpr (UnorderedContainer<Container>) {
      return typename Container::key_equal()(left, right);
    } else {
      const typename Container::key_compare precedes{};
      return !precedes(left, right) && !precedes(right, left);
    }
  }

  void insert_entries(std::span<Entry> entries) {
    std::vector<Source> sources;
    std::vector<Source> sorted_sources;
    while (!entries.empty()) {
      sources.clear();
      for (Entry& entry : entries.first(std::min(entries.size(), decoding_batch_size))) {
        sources.push_back(make_source(entry));
      }
      entries = entries.subspan(sources.size());
      insert_batch(sources, sorted_sources);
    }
  }

  /// The encoding of a FlatTable is in order of partition, so the threads rarely need the same lock.
  void merge_in_parallel(Decoder& decoder, std::size_t entry_count) {
    EntrySlices<Entry> slices(decoder, entry_count);
    run_parallel_loop(partition_count, [&](std::size_t index) {
      const std::size_t expected_count = entry_count / partition_count * 17 / 16;
      const std::scoped_lock lock(partitions_[index].mutex);
      partitions_[index].entries.reserve(expected_count);
      if (!partitions_[index].distinct_keys && partitions_[index].has_repeated_keys() &&
          partitions_[index].slots.size() < 2 * expected_count) {
        resize_slots(partitions_[index], std::bit_ceil(2 * expected_count));
      }
    });
    run_parallel_loop(EntrySlices<Entry>::slice_count, [&](std::size_t index) {
      std::vector<Entry> entries = slices.take_slice(index);
      insert_entries(entries);
    });
  }

  /// Skips the partitions that another thread holds, and waits only if all remaining ones are held.
  /// `sorted_sources` is scratch space.
  void insert_batch(std::vector<Source>& sources, std::vector<Source>& sorted_sources) {
    const std::vector<std::size_t> offsets =
        sort_by_group(sources, sorted_sources, partition_count,
                      [](const Source& source) { return get_partition_index(source.hash); });
    std::bitset<partition_count> is_done;
    for (std::size_t index = 0; index < partition_count; ++index) {
      is_done[index] = offsets[index] == offsets[index + 1];
    }
    for (bool must_wait = false; !is_done.all();) {
      const std::size_t done_count = is_done.count();
      for (std::size_t index = 0; index < partition_count; ++index) {
        std::unique_lock lock(partitions_[index].mutex, std::defer_lock);
        if (!is_done[index] && (std::exchange(must_wait, false) ? (lock.lock(), true) : lock.try_lock())) {
          insert_sources(partitions_[index],
                         std::span(sorted_sources).first(offsets[index + 1]).subspan(offsets[index]));
          is_done.set(index);
        }
      }
      must_wait = is_done.count() == done_count;
    }
  }

  static void insert_sources(Partition& partition, std::span<const Source> sources) {
    while (!sources.empty()) {
      const std::span block = sources.first(std::min(sources.size(), prefetch_block_size));
      sources = sources.subspan(block.size());
      if (partition.distinct_keys) {
        append_block(partition, block);
        continue;
      }
      insert_block(partition, block);
      if (partition.entries.size() >= min_appending_size && !partition.has_repeated_keys()) {
        begin_appending(partition);
      }
    }
  }

  /// The cache misses of the slots overlap, and then those of the entries.
  static void insert_block(Partition& partition, std::span<const Source> block) {
    if (partition.slots.empty()) {
      resize_slots(partition, min_slot_count);
    }
    for (const Source& source : block) {
      __builtin_prefetch(&partition.slots[source.hash & partition.get_mask()]);
    }
    for (const Source& source : block) {
      // GCC removes a prefetch inside the predicate, because that call has no other effect.
      if (const std::uint32_t slot = partition.find_slot(source.hash, [](const Entry&) { return true; })) {
        __builtin_prefetch(&partition.entries[(slot & partition.get_mask()) - 1], 1);
      }
    }
    for (const Source& source : block) {
      insert_source(partition, source);
    }
  }

  static void insert_source(Partition& partition, const Source& source) {
    if (partition.entries.size() >= partition.slots.size() / 2) {
      resize_slots(partition, 2 * partition.slots.size());
    }
    std::uint32_t& slot = partition.find_slot(
        source.hash, [&](const Entry& entry) { return are_equivalent(entry.key, *source.key); });
    if (slot == 0) {
      append_entry(partition, source);
      slot = partition.make_slot(source.hash, partition.entries.size() - 1);
      return;
    }
    ++partition.combined_count;
    if constexpr (MapLike<Container>) {
      lifeline::combine(partition.entries[(slot & partition.get_mask()) - 1].value,
                        std::move(*static_cast<decltype(Entry::value)*>(source.value)));
    }
  }

  static void append_entry(Partition& partition, const Source& source) {
    if constexpr (MapLike<Container>) {
      partition.entries.push_back(
          {*source.key, std::move(*static_cast<decltype(Entry::value)*>(source.value))});
    } else {
      partition.entries.push_back({*source.key});
    }
  }

  static void append_block(Partition& partition, std::span<const Source> block) {
    for (const Source& source : block) {
      partition.distinct_keys->add_hash(source.hash);
      append_entry(partition, source);
    }
    const std::size_t size = partition.entries.size();
    if (size % estimate_period < block.size() &&
        static_cast<double>(size) > 1.5 * partition.distinct_keys->estimate_count()) {
      end_appending(partition);
    }
  }

  [[gnu::noinline]] static void begin_appending(Partition& partition) {
    partition.slots = std::vector<std::uint32_t>();
    partition.distinct_keys = std::make_unique<DistinctCounter>();
    for (const Entry& entry : partition.entries) {
      partition.distinct_keys->add_hash(hash_key(entry.key));
    }
  }

  [[gnu::noinline]] static void end_appending(Partition& partition) {
    partition.distinct_keys.reset();
    partition.combined_count = min_appending_size;
    std::vector<Entry> entries = std::exchange(partition.entries, {});
    resize_slots(partition, std::bit_ceil(entries.size()));
    for (Entry& entry : entries) {
      insert_source(partition, make_source(entry));
    }
  }

  static Source make_source(Entry& entry) {
    if constexpr (MapLike<Container>) {
      return {hash_key(entry.key), &entry.key, &entry.value};
    } else {
      return {hash_key(entry.key), &entry.key, nullptr};
    }
  }

  [[gnu::noinline]] static void resize_slots(Partition& partition, std::size_t slot_count) {
    partition.slots.assign(slot_count, 0);
    for (std::size_t index = 0; index < partition.entries.size(); ++index) {
      const std::uint64_t hash = hash_key(partition.entries[index].key);
      partition.find_slot(hash, [](const Entry& /*entry*/) { return false; }) =
          partition.make_slot(hash, index);
    }
  }

  std::array<Partition, partition_count> partitions_;
};

}  // namespace lifeline::detail
