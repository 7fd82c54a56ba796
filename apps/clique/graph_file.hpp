#pragma once

#include <string_view>

#include "clique/graph.hpp"

namespace solvers::clique {

/// Parses a DIMACS graph, a MatrixMarket matrix or an edge list, recognized by content. Throws InputError.
Graph parse_graph(std::string_view contents);

/// The columns of an edge list. Only the two with the vertices are read.
struct EdgeColumns {
  std::size_t column_count = 2;
  std::size_t source_index = 0;
  std::size_t target_index = 1;
};

/// Parses the value of `--columns`, such as `index,source,target`. Throws InputError.
EdgeColumns parse_edge_columns(std::string_view text);

/// Throws InputError unless `contents` is an edge list with `columns`.
Graph parse_edge_list(std::string_view contents, const EdgeColumns& columns);

}  // namespace solvers::clique
