#include "objects/node_caches.hpp"

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <numeric>

#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

/// A round is two generations, and its set-up code opens no cache.
constexpr std::uint64_t max_unused_generation_count = 4;

/// Each shard has two maps. When the recent one is full, it replaces the older one.
class ShardedByteStore final : public ByteStore {
 public:
  explicit ShardedByteStore(std::uint64_t max_bytes)
      : shards_(std::clamp<std::uint64_t>(std::bit_floor(max_bytes / min_shard_bytes), 1, max_shard_count)),
        max_map_bytes_(max_bytes / shards_.size() / 2) {}

  bool find_entry(std::uint64_t generation, BytesView key, Bytes& value) override {
    Shard& shard = get_shard(key);
    const std::scoped_lock lock(shard.mutex);
    if (shard.generation != generation) {
      return false;
    }
    for (const Map* map : {&shard.recent_entries, &shard.older_entries}) {
      if (const auto entry = map->find(key); entry != map->end()) {
        value = entry->second;
        return true;
      }
    }
    return false;
  }

  void insert_entry(std::uint64_t generation, BytesView key, BytesView value) override {
    const std::uint64_t entry_bytes = key.size() + value.size() + entry_overhead_bytes;
    Shard& shard = get_shard(key);
    std::array<Map, 2> dropped_entries;  // They are freed after the lock is released.
    const std::scoped_lock lock(shard.mutex);
    if (generation < shard.generation) {
      return;
    }
    if (std::exchange(shard.generation, generation) != generation) {
      dropped_entries = {std::exchange(shard.recent_entries, {}), std::exchange(shard.older_entries, {})};
      shard.recent_bytes = 0;
    }
    if (const auto entry = shard.recent_entries.find(key); entry != shard.recent_entries.end()) {
      shard.recent_bytes -= key.size() + entry->second.size() + entry_overhead_bytes;
      shard.recent_entries.erase(entry);
    }
    if (entry_bytes > max_map_bytes_) {
      shard.older_entries.erase(key);
      return;
    }
    if (shard.recent_bytes + entry_bytes > max_map_bytes_) {
      dropped_entries.back() = std::exchange(shard.older_entries, std::exchange(shard.recent_entries, {}));
      shard.recent_bytes = 0;
    }
    shard.recent_entries.emplace(key, value);
    shard.recent_bytes += entry_bytes;
  }

  void clear_partition(std::uint8_t partition) override {
    const auto is_in_partition = [&](const auto& entry) {
      return entry.first.ends_with(static_cast<char>(partition));
    };
    for (Shard& shard : shards_) {
      const std::scoped_lock lock(shard.mutex);
      erase_if(shard.recent_entries, is_in_partition);
      erase_if(shard.older_entries, is_in_partition);
      shard.recent_bytes = 0;
      for (const auto& [key, value] : shard.recent_entries) {
        shard.recent_bytes += key.size() + value.size() + entry_overhead_bytes;
      }
    }
  }

 private:
  static constexpr std::uint64_t min_shard_bytes = std::uint64_t{2} << 20U;
  static constexpr std::uint64_t max_shard_count = 4096;
  /// Two strings in a table that may be half empty, and the headers of their allocations.
  static constexpr std::uint64_t entry_overhead_bytes = 176;

  struct Hash {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    std::size_t operator()(BytesView key) const { return hash_bytes(key); }
  };
  using Map = boost::unordered_flat_map<Bytes, Bytes, Hash, std::equal_to<>>;

  struct alignas(64) Shard {
    std::mutex mutex;
    std::uint64_t generation = 0;
    std::uint64_t recent_bytes = 0;
    Map recent_entries;
    Map older_entries;
  };

  Shard& get_shard(BytesView key) { return shards_[hash_bytes(key) & (shards_.size() - 1)]; }

  std::vector<Shard> shards_;
  std::uint64_t max_map_bytes_;
};

}  // namespace

std::shared_ptr<const CachePartition> NodeCaches::open_partition(const Name& name, const CacheLayout& layout,
                                                                 std::uint64_t generation,
                                                                 std::uint64_t epoch) {
  const std::scoped_lock lock(mutex_);
  const bool lacks_memory = !entries_.contains(name) && choose_max_bytes(layout) < layout.max_bytes;
  std::erase_if(entries_, [&](const auto& entry) {
    return entry.first != name && entry.second.last_generation + max_unused_generation_count < generation &&
           (entry.second.lifetime == CacheLifetime::execution || lacks_memory);
  });
  Entry& entry = entries_[name];
  free_earlier_partitions(entry, epoch);
  if (!entry.partitions.contains(epoch)) {
    if (entry.free_indices.empty()) {
      create_store(entry, layout);
    }
    entry.partitions[epoch] =
        std::make_shared<CachePartition>(CachePartition{entry.store, entry.free_indices.back()});
    entry.free_indices.pop_back();
  }
  entry.last_generation = std::max(entry.last_generation, generation);
  return entry.partitions.at(epoch);
}

void NodeCaches::free_earlier_partitions(Entry& entry, std::uint64_t epoch) {
  std::erase_if(entry.partitions, [&](const auto& element) {
    const auto& [partition_epoch, partition] = element;
    const bool is_unused = partition_epoch < epoch && partition.use_count() == 1;
    if (is_unused) {
      entry.store->clear_partition(partition->index);
      entry.free_indices.push_back(partition->index);
    }
    return is_unused;
  });
}

void NodeCaches::create_store(Entry& entry, const CacheLayout& layout) const {
  entry = {.lifetime = layout.lifetime};
  entry.max_bytes = choose_max_bytes(layout);
  if (layout.has_fixed_size) {
    entry.store =
        std::make_shared<WordStore>(layout.key_word_count, layout.value_word_count, entry.max_bytes);
  } else {
    entry.store = std::make_shared<ShardedByteStore>(entry.max_bytes);
  }
  entry.free_indices.resize(CacheStore::partition_count);
  std::iota(entry.free_indices.begin(), entry.free_indices.end(), std::uint8_t{0});
}

/// The other stores may still grow to their limits.
std::uint64_t NodeCaches::choose_max_bytes(const CacheLayout& layout) const {
  if (!read_available_bytes_) {
    return layout.max_bytes;
  }
  auto available_bytes = static_cast<std::uint64_t>(std::max<std::int64_t>(read_available_bytes_(), 0));
  for (const auto& [name, entry] : entries_) {
    available_bytes -= std::min(available_bytes, entry.max_bytes);
  }
  return std::min(layout.max_bytes, available_bytes / layout.memory_divisor);
}

}  // namespace lifeline::detail
