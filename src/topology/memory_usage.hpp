#pragma once

#include <algorithm>
#include <cstdint>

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
};

}  // namespace lifeline::detail
