#pragma once

#include <vector>

#include "membership/view.hpp"

namespace lifeline::detail {

/// Finds the shard of a hash in a pool. A pool starts with its *roots*, and each split adds a shard with the
/// upper half of its parent's range. The index of a shard counts the earlier shards of its kind, and is
/// stable.
struct PoolDirectory {
  struct Entry {
    std::uint32_t root_index = 0;
    HashRange range;
    std::uint32_t shard_index = 0;
  };

  std::uint32_t root_count = 1;
  std::vector<Entry> entries;  ///< In order of root and range. Empty until the pool exists.

  /// `root_hash` selects the root, and `hash` the range within it. Requires that the pool exists.
  [[nodiscard]] std::uint32_t find_shard_index(std::uint64_t root_hash, std::uint64_t hash) const;
};

/// The roots are the first `root_count` shards of `kind`. A later one without a parent is not in the pool.
PoolDirectory make_pool_directory(const View& view, ShardKind kind, std::uint32_t root_count);

}  // namespace lifeline::detail
