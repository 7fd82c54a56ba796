// The upper bound of the clique search: greedy coloring, strengthened by unit propagation.
#pragma once

#include <algorithm>

#include "clique/bitset.hpp"

namespace solvers::clique {

/// Up to 64 independent sets, transposed so that one instruction can test a word of several of them.
template <unsigned WordCount>
struct ColorClasses {
  static constexpr unsigned capacity = 64;

  alignas(64) std::array<std::array<std::uint64_t, capacity>, WordCount> words;
  unsigned count = 0;

  [[nodiscard]] Bitset<WordCount> get_class(unsigned color) const {
    Bitset<WordCount> vertices;
    for (unsigned index = 0; index < WordCount; ++index) {
      vertices.words[index] = words[index][color];
    }
    return vertices;
  }
};

/// Bit masks over colors. Bits at and above ColorClasses::count are unspecified.
struct ClassScan {
  std::uint64_t empty_colors = 0;  ///< The class has no allowed vertex.
  std::uint64_t unit_colors = 0;   ///< The class has exactly one.
};

/// Removes `color_count` greedily chosen independent sets from `uncolored`, and keeps the last 64 in
/// `classes`, because they are the smallest.
template <unsigned WordCount>
[[gnu::always_inline]] inline void color_greedily(const Bitset<WordCount>* rows, unsigned color_count,
                                                  Bitset<WordCount>& uncolored,
                                                  ColorClasses<WordCount>& classes) {
  classes.count = std::min(color_count, classes.capacity);
  for (unsigned color = 0; color < color_count && !uncolored.empty(); ++color) {
    Bitset<WordCount> allowed = uncolored;
#pragma GCC unroll 4
    for (unsigned index = 0; index < WordCount; ++index) {
      std::uint64_t members = 0;
      for (std::uint64_t word = allowed.words[index]; word != 0;) {
        const Bitset<WordCount>& row = rows[64 * index + std::countr_zero(word)];
        members |= word & -word;
        word = (word & (word - 1)) & ~row.words[index];
        for (unsigned later_index = index + 1; later_index < WordCount; ++later_index) {
          allowed.words[later_index] &= ~row.words[later_index];
        }
      }
      uncolored.words[index] ^= members;
      classes.words[index][color % classes.capacity] = members;
    }
  }
}

/// Returns true if `vertex` can join the colored vertices without raising their clique bound.
///
/// Assumes a clique with `vertex` and one vertex of each free class, and follows the classes that leave one
/// choice. If a class then has no choice, `vertex` and the j classes involved hold no clique above size j.
/// Those classes leave `free_colors`, since each may support only one such proof.
template <typename InstructionSet, unsigned WordCount>
[[gnu::always_inline]] inline bool absorb_vertex(const Bitset<WordCount>* rows, unsigned vertex,
                                                 ColorClasses<WordCount>& classes,
                                                 std::uint64_t& free_colors) {
  struct Implication {
    std::uint16_t color;
    std::uint16_t vertex;
  };
  std::array<Implication, ColorClasses<WordCount>::capacity> implications;
  unsigned implication_count = 0;
  Bitset<WordCount> allowed = rows[vertex];
  std::uint64_t open_colors = free_colors;
  ClassScan scan = InstructionSet::scan_classes(classes, allowed);
  while ((scan.empty_colors & open_colors) == 0) {
    if ((scan.unit_colors & open_colors) == 0) {
      return false;
    }
    const unsigned color = std::countr_zero(scan.unit_colors & open_colors);
    const unsigned implied_vertex = (classes.get_class(color) & allowed).get_first();
    implications[implication_count++] = {static_cast<std::uint16_t>(color),
                                         static_cast<std::uint16_t>(implied_vertex)};
    open_colors ^= std::uint64_t{1} << color;
    allowed = allowed & rows[implied_vertex];
    scan = InstructionSet::scan_classes(classes, allowed);
  }

  // Keep only the implications that the conflict depends on.
  const unsigned conflict_color = std::countr_zero(scan.empty_colors & open_colors);
  std::uint64_t used_colors = std::uint64_t{1} << conflict_color;
  Bitset<WordCount> unexplained = classes.get_class(conflict_color) & rows[vertex];
  while (implication_count-- > 0) {
    const Implication implication = implications[implication_count];
    const Bitset<WordCount>& row = rows[implication.vertex];
    std::uint64_t explained_bits = 0;
    for (unsigned index = 0; index < WordCount; ++index) {
      explained_bits |= unexplained.words[index] & ~row.words[index];
    }
    const std::uint64_t reason_mask = explained_bits != 0 ? ~std::uint64_t{0} : 0;
    used_colors |= reason_mask & std::uint64_t{1} << implication.color;
    Bitset<WordCount> excluded = classes.get_class(implication.color) & rows[vertex];
    excluded.erase(implication.vertex);
    for (unsigned index = 0; index < WordCount; ++index) {
      unexplained.words[index] =
          (unexplained.words[index] & row.words[index]) | (excluded.words[index] & reason_mask);
    }
  }
  free_colors &= ~used_colors;
  return true;
}

/// Returns a subset of `candidates` that has a vertex of every clique of `clique_size` candidates.
template <typename InstructionSet, unsigned WordCount>
[[gnu::always_inline]] inline Bitset<WordCount> find_branch_vertices(const Bitset<WordCount>* rows,
                                                                     const Bitset<WordCount>& candidates,
                                                                     unsigned clique_size) {
  Bitset<WordCount> uncolored = candidates;
  ColorClasses<WordCount> classes;
  color_greedily(rows, clique_size - 1, uncolored, classes);
  if (classes.count < 2) {
    return uncolored;
  }
  std::uint64_t free_colors = ~std::uint64_t{0} >> (classes.capacity - classes.count);
  Bitset<WordCount> branch_vertices = uncolored;
  for (unsigned index = 0; index < WordCount; ++index) {
    for (std::uint64_t word = uncolored.words[index]; word != 0; word &= word - 1) {
      const unsigned vertex = 64 * index + std::countr_zero(word);
      if (absorb_vertex<InstructionSet>(rows, vertex, classes, free_colors)) {
        branch_vertices.erase(vertex);
      }
    }
  }
  return branch_vertices;
}

}  // namespace solvers::clique
