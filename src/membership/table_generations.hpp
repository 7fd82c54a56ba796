#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

namespace lifeline::detail {

/// R281: the latest phase in which set-up code has begun to destroy each Table. A table is named by its
/// *group*. Tables share 64 buckets, which bounds a view, and at worst discards the copy of an intact table.
struct TableGenerations {
  static constexpr std::uint64_t bucket_count = 64;

  std::map<std::uint8_t, std::uint64_t> generations;  ///< By bucket: 1 + that phase's index.

  [[nodiscard]] std::uint64_t get_generation(std::uint64_t group) const {
    const auto entry = generations.find(get_bucket(group));
    return entry == generations.end() ? 0 : entry->second;
  }

  void record_destruction(std::uint64_t group, std::uint64_t phase_index) {
    generations[get_bucket(group)] = phase_index + 1;
  }

  /// Returns whether a generation has increased.
  bool merge(const TableGenerations& other) {
    bool has_increased = false;
    for (const auto& [bucket, generation] : other.generations) {
      has_increased |= generation > generations[bucket];
      generations[bucket] = std::max(generations[bucket], generation);
    }
    return has_increased;
  }

  /// A group is an odd hash.
  static std::uint8_t get_bucket(std::uint64_t group) {
    return static_cast<std::uint8_t>(group / 2 % bucket_count);
  }

  friend bool operator==(const TableGenerations&, const TableGenerations&) = default;
};

}  // namespace lifeline::detail
