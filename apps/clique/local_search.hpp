#pragma once

#include "clique/graph.hpp"

namespace solvers::clique {

/// Returns a large clique of the densest part of `graph`, by a deterministic tabu search of some
/// milliseconds.
std::vector<Vertex> find_large_clique(const OrderedGraph& graph);

}  // namespace solvers::clique
