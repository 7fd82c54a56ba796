// A state of Redelmeier's enumeration of the site animals (fixed polyominoes) of the square lattice.
#pragma once

#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>

struct Animal {
  static constexpr int max_size = 24;
  static constexpr int row_length = 2 * max_size;
  /// The first site of every animal. Sites with a lower index are never occupied, which rules out translates.
  static constexpr int origin = row_length + max_size;
  using SiteSet = std::bitset<std::size_t{row_length} * (max_size + 2)>;

  SiteSet occupied;
  SiteSet reached;  // The sites other than `origin` that are or were candidates.
  std::array<std::int16_t, 2 * max_size + 2> candidates = {origin};  // The sites that may be added next.
  int candidate_count = 1;
  int site_count = 0;
  int contact_count = 0;  // Pairs of occupied nearest neighbors.

  /// Removes the last candidate, and returns a copy of this animal in which that site is occupied.
  Animal make_next_child() {
    const int site = candidates[--candidate_count];
    Animal child = *this;
    child.occupied[site] = true;
    ++child.site_count;
    for (const int neighbor : {site - row_length, site - 1, site + 1, site + row_length}) {
      child.contact_count += occupied[neighbor] ? 1 : 0;
      if (neighbor > origin && !reached[neighbor]) {
        child.reached[neighbor] = true;
        child.candidates[child.candidate_count++] = static_cast<std::int16_t>(neighbor);
      }
    }
    return child;
  }
};
