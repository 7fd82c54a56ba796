#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "lifeline/detail/cache_store.hpp"
#include "lifeline/detail/object_access.hpp"

namespace lifeline::detail {

/// Returns how many more bytes the process can use. May be empty.
using MemoryReader = std::function<std::int64_t()>;

/// The entries of one cache epoch in a store.
struct CachePartition {
  std::shared_ptr<CacheStore> store;
  std::uint8_t index = 0;
};

/// The stores of the caches that a set of workers shares. Thread-safe.
class NodeCaches {
 public:
  /// The address of a cache and the tag of its type.
  using Name = std::pair<ObjectAddress, const void*>;

  explicit NodeCaches(MemoryReader read_available_bytes = {})
      : read_available_bytes_(std::move(read_available_bytes)) {}

  /// Creates the store if necessary, and drops those that recent generations have not opened: all whose
  /// entries have expired, and the others if a new store needs their memory. Each `epoch`
  /// has its own partition. That of an earlier epoch lasts while a worker holds it, since its running task
  /// may rely on it.
  std::shared_ptr<const CachePartition> open_partition(const Name& name, const CacheLayout& layout,
                                                       std::uint64_t generation, std::uint64_t epoch);

 private:
  struct Entry {
    CacheLifetime lifetime = CacheLifetime::execution;
    std::shared_ptr<CacheStore> store;
    std::uint64_t max_bytes = 0;
    std::uint64_t last_generation = 0;
    std::map<std::uint64_t, std::shared_ptr<const CachePartition>> partitions;  ///< By epoch.
    std::vector<std::uint8_t> free_indices;  ///< The partitions of `store` that are empty and unused.
  };

  static void free_earlier_partitions(Entry& entry, std::uint64_t epoch);
  void create_store(Entry& entry, const CacheLayout& layout) const;
  [[nodiscard]] std::uint64_t choose_max_bytes(const CacheLayout& layout) const;

  MemoryReader read_available_bytes_;
  std::mutex mutex_;
  std::map<Name, Entry> entries_;
};

}  // namespace lifeline::detail
