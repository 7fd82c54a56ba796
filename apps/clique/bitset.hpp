#pragma once

#include <array>
#include <bit>
#include <cstdint>

namespace solvers::clique {

/// A set of integers below 64 * WordCount. Unlike std::bitset, it exposes its words.
template <unsigned WordCount>
struct Bitset {
  std::array<std::uint64_t, WordCount> words;

  [[nodiscard]] bool contains(unsigned element) const {
    return (words[element / 64] >> (element % 64) & 1U) != 0;
  }
  void insert(unsigned element) { words[element / 64] |= std::uint64_t{1} << (element % 64); }
  void erase(unsigned element) {
    if constexpr (WordCount <= 4) {  // Constant indices let the compiler keep the words in registers.
      for (unsigned index = 0; index < WordCount; ++index) {
        words[index] &= ~(std::uint64_t{element / 64 == index} << (element % 64));
      }
    } else {
      words[element / 64] &= ~(std::uint64_t{1} << (element % 64));
    }
  }

  [[nodiscard]] bool empty() const {
    std::uint64_t all_bits = 0;
    for (const std::uint64_t word : words) {
      all_bits |= word;
    }
    return all_bits == 0;
  }

  [[nodiscard]] unsigned size() const {
    unsigned count = 0;
    for (const std::uint64_t word : words) {
      count += std::popcount(word);
    }
    return count;
  }

  /// Requires a non-empty set.
  [[nodiscard]] unsigned get_first() const {
    unsigned first = 0;
    for (unsigned index = WordCount; index-- > 0;) {
      first = words[index] != 0 ? 64 * index + std::countr_zero(words[index]) : first;
    }
    return first;
  }

  /// Requires a non-empty set.
  [[nodiscard]] unsigned get_last() const {
    unsigned last = 0;
    for (unsigned index = 0; index < WordCount; ++index) {
      last = words[index] != 0 ? 64 * index + 63 - std::countl_zero(words[index]) : last;
    }
    return last;
  }

  /// Visits the elements in ascending order.
  template <typename Visitor>
  [[gnu::always_inline]] void visit_elements(Visitor visit) const {
    for (unsigned index = 0; index < WordCount; ++index) {
      for (std::uint64_t word = words[index]; word != 0; word &= word - 1) {
        visit(64 * index + std::countr_zero(word));
      }
    }
  }

  friend Bitset operator&(Bitset left, const Bitset& right) {
    for (unsigned index = 0; index < WordCount; ++index) {
      left.words[index] &= right.words[index];
    }
    return left;
  }
};

}  // namespace solvers::clique
