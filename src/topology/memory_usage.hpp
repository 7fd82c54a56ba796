#pragma once

#include <algorithm>
#include <cstdint>

#include "membership/view.hpp"

namespace lifeline::detail {

/// The bytes of the replicas that placement has assigned to one member, against its memory limit.
struct MemoryUsage {
  /// Up to this share of its limit, a member's memory does not affect placement.
  static constexpr double max_free_share = 0.5;

  std::uint64_t limit_bytes = 0;
  std::uint64_t used_bytes = 0;

  [[nodiscard]] double get_share(std::uint64_t bytes) const {
    return static_cast<double>(bytes) / static_cast<double>(std::max<std::uint64_t>(limit_bytes, 1));
  }

  /// Returns by which share of the limit the usage would exceed `max_free_share`, with `added_bytes` more.
  [[nodiscard]] double get_pressure(std::uint64_t added_bytes = 0) const {
    return std::max(get_share(used_bytes + added_bytes) - max_free_share, 0.0);
  }

  /// A member keeps a replica for longer than it would accept one, so that small changes move none.
  [[nodiscard]] bool has_capacity(std::uint64_t added_bytes, bool is_held) const {
    return added_bytes == 0 || get_share(used_bytes + added_bytes) <= (is_held ? 15.0 / 16 : 7.0 / 8);
  }
};

/// In a small process, the program, its threads and its connections need more than a share of the limit.
/// The heap limit also counts mappings that are not resident, and even a transient excess ends the process.
inline MemoryUsage make_memory_usage(const ProcessInfo& process) {
  constexpr std::uint64_t base_bytes = std::uint64_t{64} << 20U;
  const std::uint64_t limit = process.memory_limit_bytes;
  const std::uint64_t heap_limit = process.heap_limit_bytes;
  return {.limit_bytes = std::min({limit, (limit - std::min(limit, base_bytes)) / 3 * 4,
                                   heap_limit - std::min(heap_limit / 2, 4 * base_bytes)})};
}

}  // namespace lifeline::detail
