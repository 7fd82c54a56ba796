#pragma once

#include <optional>

#include "clique/kernel.hpp"

namespace solvers::clique {

/// Returns the vertices as a sequence of large independent sets, if the graph is dense and these sets form a
/// regular coloring with few more colors than `clique_size`. Greedy coloring in that order then reproduces
/// the sets, and bounds far better than in the order by degree. On other graphs it is far worse
/// (journal/clique.md).
std::optional<std::vector<Vertex>> find_color_order(const OrderedGraph& graph, std::int64_t clique_size,
                                                    const KernelOptions& options);

}  // namespace solvers::clique
