#pragma once

#include <string_view>

#include "clique/graph.hpp"

namespace solvers::clique {

/// Parses a graph in the ASCII or the binary DIMACS format. Throws InputError.
Graph parse_dimacs(std::string_view contents);

}  // namespace solvers::clique
