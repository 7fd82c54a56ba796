// The parameters of an Unbalanced Tree Search (UTS) tree, and the result of searching it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <string>

namespace uts {

/// The values are those of the flag -t.
enum class TreeType : std::uint8_t { binomial, geometric, hybrid, balanced };

/// How the mean child count of a geometric tree depends on depth. The values are those of the flag -a.
enum class Shape : std::uint8_t { linear, power_law, cyclic, fixed };

/// The defaults are those of the reference benchmark.
struct TreeParameters {
  TreeType type = TreeType::geometric;     ///< -t
  Shape shape = Shape::linear;             ///< -a
  std::uint32_t depth = 6;                 ///< -d
  double branching_factor = 4.0;           ///< -b
  std::int32_t root_seed = 0;              ///< -r
  double parent_probability = 15.0 / 64;   ///< -q
  std::uint32_t binomial_child_count = 4;  ///< -m
  double geometric_fraction = 0.5;         ///< -f
  std::uint32_t hash_repeat_count = 1;     ///< -g
};

/// Returns the trees of the flag --tree, by name.
const std::map<std::string, TreeParameters>& get_named_trees();

struct TreeStatistics {
  std::uint64_t task_count = 0;
  std::uint64_t leaf_count = 0;
  std::uint64_t max_depth = 0;
  std::uint64_t checksum = 0;  ///< The sum modulo 2^64 of the first 8 bytes of every state, read big-endian.

  void combine(const TreeStatistics& other) {
    task_count += other.task_count;
    leaf_count += other.leaf_count;
    max_depth = std::max(max_depth, other.max_depth);
    checksum += other.checksum;
  }

  friend bool operator==(const TreeStatistics&, const TreeStatistics&) = default;
};

}  // namespace uts
