// The workload of measure_solutions.py: each index stands for one structure, and gives one line of about 50
// bytes.
#pragma once

#include <array>
#include <cstdint>

namespace structures {

struct Range {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

/// A task of at most this many structures is not split.
inline constexpr std::uint64_t leaf_size = 64;

using Structure = std::array<std::uint64_t, 12>;

/// The first number is `index`. The others, below 256, take `step_count` dependent steps to compute.
inline Structure make_structure(std::uint64_t index, std::uint64_t step_count) {
  std::uint64_t state = index;
  for (std::uint64_t step = 0; step <= step_count; ++step) {
    state = ((state ^ (state >> 29U)) + 1) * 0x9E3779B97F4A7C15U;
  }
  Structure structure{index};
  for (std::size_t position = 1; position < structure.size(); ++position) {
    structure.at(position) = (state >> (5 * position)) & 0xFFU;
  }
  return structure;
}

}  // namespace structures
