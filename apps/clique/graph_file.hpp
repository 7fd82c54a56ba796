#pragma once

#include <string_view>

#include "clique/graph.hpp"

namespace solvers::clique {

/// Parses a DIMACS graph, a MatrixMarket matrix or an edge list, recognized by content. Throws InputError.
Graph parse_graph(std::string_view contents);

}  // namespace solvers::clique
