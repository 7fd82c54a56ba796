#pragma once

#include <cstdint>

namespace lifeline::detail {

/// The 64-bit hashes whose leading `depth` bits equal those of `first`. A split halves a range.
struct HashRange {
  static constexpr std::uint32_t max_depth = 16;

  std::uint64_t first = 0;
  std::uint32_t depth = 0;

  [[nodiscard]] std::uint64_t get_last() const { return first | (UINT64_MAX >> depth); }
  [[nodiscard]] bool contains(std::uint64_t hash) const { return hash >= first && hash <= get_last(); }

  [[nodiscard]] HashRange get_lower_half() const { return {.first = first, .depth = depth + 1}; }
  [[nodiscard]] HashRange get_upper_half() const {
    return {.first = get_lower_half().get_last() + 1, .depth = depth + 1};
  }

  friend bool operator==(const HashRange&, const HashRange&) = default;
};

}  // namespace lifeline::detail
