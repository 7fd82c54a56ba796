#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

namespace lifeline::detail {

/// Estimates the number of distinct hashes by HyperLogLog, with a standard error of 6.5% from 1,000 on. It
/// uses the low 56 bits.
class DistinctCounter {
 public:
  void add_hash(std::uint64_t hash) {
    std::uint8_t& rank = ranks_[hash % register_count];
    const std::uint64_t bits = (hash / register_count) | (std::uint64_t{1} << 48U);
    rank = std::max(rank, static_cast<std::uint8_t>(std::countr_zero(bits) + 1));
  }

  [[nodiscard]] double estimate_count() const {
    constexpr double bias_correction = 0.718;
    double sum = 0;
    for (const std::uint8_t rank : ranks_) {
      sum += 1 / static_cast<double>(std::uint64_t{1} << rank);
    }
    return bias_correction * register_count * register_count / sum;
  }

 private:
  static constexpr std::size_t register_count = 256;

  std::array<std::uint8_t, register_count> ranks_{};
};

}  // namespace lifeline::detail
