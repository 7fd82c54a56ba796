#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "lifeline/detail/cache_store.hpp"
#include "lifeline/detail/object_access.hpp"

namespace lifeline::detail {

/// Returns how many more bytes the process can use. May be empty.
using MemoryReader = std::function<std::int64_t()>;

/// The stores of the caches that a set of workers shares. Thread-safe.
class NodeCaches {
 public:
  /// The address of a cache and the tag of its type.
  using Name = std::pair<ObjectAddress, const void*>;

  explicit NodeCaches(MemoryReader read_available_bytes = {})
      : read_available_bytes_(std::move(read_available_bytes)) {}

  /// Creates the store if necessary, and drops those that recent generations have not opened. Each `epoch`
  /// has stores of its own. Those of earlier epochs last while a worker holds them, since its running task
  /// may rely on them.
  std::shared_ptr<CacheStore> open_store(const Name& name, const CacheLayout& layout,
                                         std::uint64_t generation, std::uint64_t epoch);

 private:
  struct Entry {
    std::shared_ptr<CacheStore> store;
    std::uint64_t max_bytes = 0;
    std::uint64_t last_generation = 0;
  };

  [[nodiscard]] std::uint64_t choose_max_bytes(const CacheLayout& layout) const;

  MemoryReader read_available_bytes_;
  std::mutex mutex_;
  std::map<std::pair<std::uint64_t, Name>, Entry> entries_;  ///< By epoch and name.
};

}  // namespace lifeline::detail
