// The child count of a node of a geometric tree, as a function of the node's 31-bit random value.
//
// The benchmark defines it with log, pow and sin, whose last bit differs between processors and C libraries.
// Here they are evaluated in software with 113 bits and rounded to double, so all machines build the same
// tree.
#pragma once

#include <array>
#include <cstdint>

#include "parameters.hpp"

namespace uts {

/// Random values are below this limit.
inline constexpr std::uint32_t random_value_limit = 1U << 31U;

/// Applies to all nodes except those of a balanced tree and the root of a binomial tree.
inline constexpr std::uint32_t max_child_count = 100;

/// Evaluates the defining formula for the nodes of one depth. Construction takes microseconds.
class GeometricDistribution {
 public:
  GeometricDistribution(const TreeParameters& parameters, std::uint32_t depth);

  /// Does not decrease when `random_value` increases.
  [[nodiscard]] std::uint32_t get_child_count(std::uint32_t random_value) const;

  /// Returns the least random value with at least `child_count` children, or random_value_limit.
  [[nodiscard]] std::uint32_t find_threshold(std::uint32_t child_count) const;

 private:
  /// log(1 - p), where p is the probability of a leaf. -infinity if every node is a leaf.
  double log_parent_probability_;
};

/// A GeometricDistribution as integer thresholds.
class ChildCountTable {
 public:
  explicit ChildCountTable(const GeometricDistribution& distribution);

  [[nodiscard]] std::uint32_t get_child_count(std::uint32_t random_value) const {
    std::uint32_t child_count = bucket_minimums_[random_value >> bucket_shift];
    while (random_value >= upper_bounds_[child_count]) {
      ++child_count;
    }
    return child_count;
  }

  /// Returns the least random value of a node that has children.
  [[nodiscard]] std::uint32_t get_parent_threshold() const { return upper_bounds_[0]; }

  [[nodiscard]] const auto& get_derived_data() const { return upper_bounds_; }

 private:
  static constexpr unsigned bucket_shift = 21;

  /// Element k is the least random value with more than k children.
  std::array<std::uint32_t, max_child_count + 1> upper_bounds_{};
  /// The least child count among the random values with the same leading bits.
  std::array<std::uint8_t, (random_value_limit >> bucket_shift)> bucket_minimums_{};
};

}  // namespace uts
