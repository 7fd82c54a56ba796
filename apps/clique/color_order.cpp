#include "clique/color_order.hpp"

#include <algorithm>
#include <numeric>

namespace solvers::clique {
namespace {

OrderedGraph make_complement(const OrderedGraph& graph) {
  OrderedGraph complement{graph.original_vertices, {0}, {}};
  for (Vertex vertex = 0; vertex < graph.get_vertex_count(); ++vertex) {
    std::vector<bool> is_neighbor(vertex);
    for (const Vertex neighbor : graph.get_lower_neighbors(vertex)) {
      is_neighbor[neighbor] = true;
    }
    for (Vertex other = 0; other < vertex; ++other) {
      if (!is_neighbor[other]) {
        complement.lower_neighbors.push_back(other);
      }
    }
    complement.neighbor_offsets.push_back(static_cast<std::uint32_t>(complement.lower_neighbors.size()));
  }
  return complement;
}

/// Returns the largest clique of at most `max_size` vertices that the kernel finds within its budget.
std::vector<Vertex> find_clique(const OrderedGraph& graph, const Subproblem& subproblem, std::size_t max_size,
                                const KernelOptions& options) {
  std::vector<Vertex> clique;
  while (clique.size() < max_size) {
    const std::vector<Level> levels = search_subgraph(graph, subproblem, clique.size() + 1, options);
    if (levels.size() != clique.size() + 2) {
      break;
    }
    clique.emplace_back();
    std::transform(levels.begin(), levels.end() - 1, clique.begin(),
                   [](const Level& level) { return level.vertex; });
  }
  std::ranges::sort(clique);
  return clique;
}

}  // namespace

std::optional<std::vector<Vertex>> find_color_order(const OrderedGraph& graph, std::int64_t clique_size,
                                                    const KernelOptions& options) {
  const std::size_t vertex_count = graph.get_vertex_count();
  const bool is_dense = 20 * graph.lower_neighbors.size() >= 7 * vertex_count * (vertex_count - 1);
  if (!is_dense || vertex_count > max_subgraph_size / 2) {
    return std::nullopt;
  }
  const OrderedGraph complement = make_complement(graph);
  Subproblem uncolored{std::vector<Vertex>(vertex_count), {}};
  std::iota(uncolored.candidates.begin(), uncolored.candidates.end(), 0);
  std::vector<Vertex> order;
  std::size_t class_size = vertex_count;
  for (std::int64_t free_color_count = clique_size + clique_size / 2; !uncolored.candidates.empty();) {
    const std::vector<Vertex> color_class = find_clique(complement, uncolored, class_size, options);
    class_size = color_class.size();
    order.insert(order.end(), color_class.begin(), color_class.end());
    std::erase_if(uncolored.candidates,
                  [&](Vertex vertex) { return std::ranges::binary_search(color_class, vertex); });
    const std::int64_t capacity = class_size > 1 ? --free_color_count * std::ssize(color_class) : 0;
    if (std::ssize(uncolored.candidates) > capacity) {
      return std::nullopt;
    }
  }
  return order;
}

}  // namespace solvers::clique
