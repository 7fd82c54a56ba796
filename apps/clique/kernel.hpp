// The sequential clique search on a bit matrix, in slices of bounded duration.
#pragma once

#include <vector>

#include "clique/graph.hpp"

namespace solvers::clique {

/// In ascending order of capability.
enum class InstructionSet : std::uint8_t { portable, avx2, avx512 };

InstructionSet detect_instruction_set();

/// The cliques among `candidates` that contain one of `branch_vertices`, or all of them if that is empty.
struct Subproblem {
  std::vector<Vertex> candidates;
  std::vector<Vertex> branch_vertices;  ///< A subsequence of `candidates`. The last is searched first.
};

/// One level of an interrupted depth-first search.
struct Level {
  Vertex vertex = 0;     ///< The vertex that this level adds to the clique.
  Subproblem remainder;  ///< What is left to search among the clique's common neighbors.
};

struct KernelOptions {
  InstructionSet instruction_set = detect_instruction_set();
  /// The number of 64-vertex colorings after which a call is interrupted.
  std::int64_t coloring_budget = 8192;
};

/// Searches `subproblem` for a clique of `clique_size` > 0 vertices, and returns no level if there is none.
/// Otherwise it stops at such a clique or at the end of the budget, and returns its stack, deepest level
/// first. The last level has no vertex: it holds the rest of `subproblem`. There are at least two levels.
std::vector<Level> search_subgraph(const OrderedGraph& graph, const Subproblem& subproblem,
                                   unsigned clique_size, const KernelOptions& options);

/// Reorders `vertices` so that each has the smallest degree among itself and its predecessors.
void sort_subgraph(const OrderedGraph& graph, std::vector<Vertex>& vertices);

}  // namespace solvers::clique
