#include "clique/kernel.hpp"

#include <memory>

#include "clique/coloring.hpp"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace solvers::clique {
namespace {

template <unsigned WordCount>
struct Subgraph {
  std::array<Bitset<WordCount>, 64 * WordCount> rows;
  std::array<Vertex, 64 * WordCount> vertices;
};

/// A stack holds at most one subgraph of each width, so each thread needs one buffer for each.
template <unsigned WordCount>
Subgraph<WordCount>& get_subgraph_buffer() {
  thread_local const auto subgraph = std::make_unique<Subgraph<WordCount>>();
  return *subgraph;
}

struct Search {
  std::int64_t coloring_budget = 0;
  std::vector<Level> levels;

  template <unsigned WordCount>
  [[gnu::noinline]] void save_level(const Subgraph<WordCount>& subgraph, const Bitset<WordCount>& candidates,
                                    const Bitset<WordCount>& branch_vertices) {
    Subproblem& remainder = levels.emplace_back().remainder;
    candidates.visit_elements([&](unsigned index) {
      remainder.candidates.push_back(subgraph.vertices[index]);
      if (branch_vertices.contains(index)) {
        remainder.branch_vertices.push_back(subgraph.vertices[index]);
      }
    });
  }
};

/// Renumbers the elements of `set & mask` by their rank in `mask`, which fills at most half of its words.
template <typename Instructions, unsigned WordCount>
[[gnu::always_inline]] inline Bitset<WordCount / 2> compress_set(const Bitset<WordCount>& set,
                                                                 const Bitset<WordCount>& mask) {
  if constexpr (WordCount == 2) {
    return {Instructions::extract_bits(set.words[0], mask.words[0]) |
            Instructions::extract_bits(set.words[1], mask.words[1]) << (std::popcount(mask.words[0]) % 64)};
  } else {
    std::array<std::uint64_t, WordCount / 2 + 2> words{};
    unsigned offset = 0;
    for (unsigned index = 0; index < WordCount; ++index) {
      const std::uint64_t bits = Instructions::extract_bits(set.words[index], mask.words[index]);
      words[offset / 64] |= bits << (offset % 64);
      words[offset / 64 + 1] = bits >> 1U >> (63 - offset % 64);
      offset += std::popcount(mask.words[index]);
    }
    Bitset<WordCount / 2> compressed;
    std::copy_n(words.begin(), WordCount / 2, compressed.words.begin());
    return compressed;
  }
}

/// Searches the cliques that contain one of `branch_vertices`. Returns true, with its level saved, if the
/// search is interrupted. Moves to a matrix of half the width when the candidates fit in it.
template <typename Instructions, unsigned WordCount>
[[gnu::always_inline]] inline bool search_branches(Search& search, const Subgraph<WordCount>& subgraph,
                                                   Bitset<WordCount> candidates,
                                                   Bitset<WordCount> branch_vertices, unsigned clique_size) {
  if constexpr (WordCount > 1) {
    if (candidates.size() <= 32 * WordCount) {
      auto& narrow_subgraph = get_subgraph_buffer<WordCount / 2>();
      unsigned rank = 0;
      for (unsigned index = 0; index < WordCount; ++index) {
        for (std::uint64_t word = candidates.words[index]; word != 0; word &= word - 1, ++rank) {
          const unsigned vertex = 64 * index + std::countr_zero(word);
          narrow_subgraph.rows[rank] = compress_set<Instructions>(subgraph.rows[vertex], candidates);
          narrow_subgraph.vertices[rank] = subgraph.vertices[vertex];
        }
      }
      return Instructions::branch(search, narrow_subgraph, compress_set<Instructions>(candidates, candidates),
                                  compress_set<Instructions>(branch_vertices, candidates), clique_size);
    }
  }
  while (!branch_vertices.empty()) {
    const unsigned vertex = branch_vertices.get_last();
    branch_vertices.erase(vertex);
    candidates.erase(vertex);
    const Bitset<WordCount> neighbors = candidates & subgraph.rows[vertex];
    if (clique_size == 1 || search.coloring_budget <= 0) {
      search.save_level(subgraph, neighbors, {});
    } else {
      search.coloring_budget -= WordCount * std::max(WordCount / 4, 1U);
      const auto next_vertices =
          find_branch_vertices<Instructions>(subgraph.rows.data(), neighbors, clique_size - 1);
      if (next_vertices.empty() ||
          !Instructions::branch(search, subgraph, neighbors, next_vertices, clique_size - 1)) {
        continue;
      }
    }
    search.levels.back().vertex = subgraph.vertices[vertex];
    search.save_level(subgraph, branch_vertices.empty() ? branch_vertices : candidates, branch_vertices);
    return true;
  }
  return false;
}

// Each instruction set compiles its own copy of the search, by inlining it into `branch`.

struct Portable {
  static std::uint64_t extract_bits(std::uint64_t word, std::uint64_t mask) {
    std::uint64_t bits = 0;
    for (unsigned rank = 0; mask != 0; mask &= mask - 1, ++rank) {
      bits |= (word >> std::countr_zero(mask) & 1U) << rank;
    }
    return bits;
  }

  template <unsigned WordCount>
  [[gnu::always_inline]] static ClassScan scan_classes(const ColorClasses<WordCount>& classes,
                                                       const Bitset<WordCount>& allowed) {
    ClassScan scan;
    for (unsigned color = classes.count; color-- > 0;) {
      const unsigned size = (classes.get_class(color) & allowed).size();
      scan.empty_colors = 2 * scan.empty_colors + (size == 0 ? 1 : 0);
      scan.unit_colors = 2 * scan.unit_colors + (size == 1 ? 1 : 0);
    }
    return scan;
  }

  template <typename... Arguments>
  [[gnu::flatten, gnu::noinline]] static bool branch(Search& search, const auto& subgraph,
                                                     Arguments... arguments) {
    return search_branches<Portable>(search, subgraph, arguments...);
  }
};

#ifdef __x86_64__
#define AVX2_TARGET "avx2,bmi,bmi2,lzcnt,popcnt"
#define AVX512_TARGET AVX2_TARGET ",avx512f,avx512vl,avx512dq,avx512bw,avx512vpopcntdq"

struct Avx2 : Portable {
  [[gnu::target(AVX2_TARGET)]] static std::uint64_t extract_bits(std::uint64_t word, std::uint64_t mask) {
    return _pext_u64(word, mask);
  }

  template <typename... Arguments>
  [[gnu::target(AVX2_TARGET), gnu::flatten, gnu::noinline]] static bool branch(Search& search,
                                                                               const auto& subgraph,
                                                                               Arguments... arguments) {
    return search_branches<Avx2>(search, subgraph, arguments...);
  }
};

struct Avx512 : Avx2 {
  template <unsigned WordCount>
  [[gnu::target(AVX512_TARGET)]] static ClassScan scan_classes(const ColorClasses<WordCount>& classes,
                                                               const Bitset<WordCount>& allowed) {
    ClassScan scan;
    for (unsigned color = 0; color < classes.count; color += 8) {
      __m512i sizes = _mm512_setzero_si512();
      for (unsigned index = 0; index < WordCount; ++index) {
        sizes += _mm512_popcnt_epi64(_mm512_load_si512(&classes.words[index][color]) &
                                     _mm512_set1_epi64(static_cast<std::int64_t>(allowed.words[index])));
      }
      scan.empty_colors |= std::uint64_t{_mm512_testn_epi64_mask(sizes, sizes)} << color;
      scan.unit_colors |= std::uint64_t{_mm512_cmpeq_epi64_mask(sizes, _mm512_set1_epi64(1))} << color;
    }
    return scan;
  }

  template <typename... Arguments>
  [[gnu::target(AVX512_TARGET), gnu::flatten, gnu::noinline]] static bool branch(Search& search,
                                                                                 const auto& subgraph,
                                                                                 Arguments... arguments) {
    return search_branches<Avx512>(search, subgraph, arguments...);
  }
};
#else
using Avx2 = Portable;
using Avx512 = Portable;
#endif

/// Fills the narrowest matrix that holds `vertices`, and calls `function(subgraph, all_vertices)`.
template <unsigned WordCount = 1, typename Function>
void visit_subgraph(const OrderedGraph& graph, std::span<const Vertex> vertices, Function function) {
  if constexpr (64 * WordCount < max_subgraph_size) {
    if (vertices.size() > 64 * WordCount) {
      return visit_subgraph<2 * WordCount>(graph, vertices, function);
    }
  }
  auto& subgraph = get_subgraph_buffer<WordCount>();
  Bitset<WordCount> all_vertices{};
  for (unsigned index = 0; index < vertices.size(); ++index) {
    all_vertices.insert(index);
    subgraph.rows[index] = {};
    subgraph.vertices[index] = vertices[index];
  }
  graph.visit_subgraph_edges(vertices, [&](unsigned first, unsigned second) {
    subgraph.rows[first].insert(second);
    subgraph.rows[second].insert(first);
  });
  function(subgraph, all_vertices);
}

}  // namespace

InstructionSet detect_instruction_set() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512vpopcntdq") && __builtin_cpu_supports("avx512vl")) {
    return InstructionSet::avx512;
  }
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2")) {
    return InstructionSet::avx2;
  }
#endif
  return InstructionSet::portable;
}

std::vector<Level> search_subgraph(const OrderedGraph& graph, const Subproblem& subproblem,
                                   unsigned clique_size, const KernelOptions& options) {
  Search search{options.coloring_budget, {}};
  visit_subgraph(
      graph, subproblem.candidates,
      [&]<unsigned WordCount>(const Subgraph<WordCount>& subgraph, const Bitset<WordCount>& all_vertices) {
        Bitset<WordCount> branch_vertices{};
        if (subproblem.branch_vertices.empty()) {
          branch_vertices = find_branch_vertices<Portable>(subgraph.rows.data(), all_vertices, clique_size);
        }
        unsigned index = 0;
        for (const Vertex vertex : subproblem.branch_vertices) {
          while (subproblem.candidates[index] != vertex) {
            ++index;
          }
          branch_vertices.insert(index);
        }
        switch (options.instruction_set) {
          case InstructionSet::avx512:
            return Avx512::branch(search, subgraph, all_vertices, branch_vertices, clique_size);
          case InstructionSet::avx2:
            return Avx2::branch(search, subgraph, all_vertices, branch_vertices, clique_size);
          default:
            return Portable::branch(search, subgraph, all_vertices, branch_vertices, clique_size);
        }
      });
  return std::move(search.levels);
}

void sort_subgraph(const OrderedGraph& graph, std::vector<Vertex>& vertices) {
  visit_subgraph(graph, vertices, [&](const auto& subgraph, auto remaining) {
    std::vector<unsigned> degrees(vertices.size());
    remaining.visit_elements([&](unsigned vertex) { degrees[vertex] = subgraph.rows[vertex].size(); });
    for (std::size_t index = vertices.size(); index-- > 0;) {
      const auto vertex =
          static_cast<unsigned>(degrees.rend() - std::min_element(degrees.rbegin(), degrees.rend()) - 1);
      vertices[index] = subgraph.vertices[vertex];
      degrees[vertex] = max_subgraph_size;
      remaining.erase(vertex);
      (subgraph.rows[vertex] & remaining).visit_elements([&](unsigned neighbor) { --degrees[neighbor]; });
    }
  });
}

}  // namespace solvers::clique
