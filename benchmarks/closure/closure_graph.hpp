// The graphs of the closure benchmarks. A state is an integer below `state_count`, has up to four edges, and
// is reachable from state 0.
#pragma once

#include <bit>
#include <cstdint>

namespace closure {

struct Graph {
  std::uint64_t state_count = 0;
  /// If positive, the states form levels of this width, and edges lead to the next level.
  std::uint64_t level_width = 0;
  /// Two of the four edges then lead to state k with a probability of about 1 / k.
  bool is_zipf = false;

  static std::uint64_t mix_bits(std::uint64_t value) {
    value = (value ^ (value >> 31U)) * 0x9E3779B97F4A7C15U;
    return (value ^ (value >> 29U)) * 0xD1B54A32D192ED03U;
  }

  [[nodiscard]] static std::uint64_t scale_bits(std::uint64_t bits, std::uint64_t count) {
    __extension__ using Wide = unsigned __int128;
    return static_cast<std::uint64_t>((Wide{bits} * count) >> 64U);
  }

  template <typename Visitor>
  [[gnu::always_inline]] void visit_successors(std::uint64_t state, Visitor visit) const {
    const std::uint64_t bits = mix_bits(state + 1);
    const std::uint64_t width = level_width > 0 ? level_width : state_count;
    const std::uint64_t first_target = level_width > 0 ? state - (state % width) + width : 0;
    // Two edges form a binary tree in the first level. In a graph with levels, the third leads straight on.
    const std::uint64_t child = (2 * state) + 1;
    const std::uint64_t other_target = first_target + draw_target(std::rotl(bits, 32), width);
    for (const std::uint64_t target :
         {child < width ? child : first_target + scale_bits(bits << 16U, width),
          child + 1 < width ? child + 1 : first_target + scale_bits(bits << 24U, width),
          level_width > 0 ? state + width : other_target, first_target + draw_target(bits, width)}) {
      visit(target < state_count ? target : 0);
    }
  }

  [[nodiscard]] std::uint64_t draw_target(std::uint64_t bits, std::uint64_t width) const {
    const std::uint64_t target = scale_bits(bits, width);
    return is_zipf ? target >> ((bits & 0xFFFFU) * static_cast<unsigned>(std::bit_width(width)) >> 16U)
                   : target;
  }
};

}  // namespace closure
