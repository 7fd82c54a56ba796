#include "clique/graph.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "common/line_reader.hpp"

namespace solvers::clique {

std::size_t Graph::normalize_edges() {
  for (auto& [first, second] : edges) {
    if (first < second) {
      std::swap(first, second);
    }
  }
  std::ranges::sort(edges);
  edges.erase(std::ranges::unique(edges).begin(), edges.end());
  return std::erase_if(edges, [](Edge edge) { return edge.first == edge.second; });
}

OrderedGraph order_graph(const Graph& graph) {
  const Vertex vertex_count = graph.vertex_count;
  std::vector<std::uint32_t> degrees(vertex_count);
  for (const auto& [first, second] : graph.edges) {
    ++degrees[first];
    ++degrees[second];
  }
  std::vector<std::uint32_t> offsets(vertex_count + 1);
  std::inclusive_scan(degrees.begin(), degrees.end(), offsets.begin());
  offsets.back() = static_cast<std::uint32_t>(2 * graph.edges.size());
  std::vector<Vertex> neighbors(offsets.back());
  for (const auto& [first, second] : graph.edges) {
    neighbors[--offsets[first]] = second;
    neighbors[--offsets[second]] = first;
  }

  // `order` stays sorted by descending degree among the vertices not yet removed, which form its prefix.
  // bucket_ends[d] is the number of vertices with a degree of d or more.
  std::vector<Vertex> order(vertex_count);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](Vertex vertex) { return degrees[vertex]; });
  std::vector<Vertex> indices(vertex_count);
  std::vector<Vertex> bucket_ends(vertex_count + 1);
  for (Vertex index = 0; index < vertex_count; ++index) {
    indices[order[index]] = index;
    ++bucket_ends[degrees[order[index]]];
  }
  std::inclusive_scan(bucket_ends.rbegin(), bucket_ends.rend(), bucket_ends.rbegin());
  const auto get_neighbors = [&](Vertex vertex) {
    return std::span(neighbors.begin() + offsets[vertex], neighbors.begin() + offsets[vertex + 1]);
  };
  for (Vertex remaining_count = vertex_count; remaining_count-- > 0;) {
    const Vertex vertex = order[remaining_count];
    if (degrees[vertex] > max_subgraph_size) {
      throw InputError(fmt::format("the graph has a subgraph with minimum degree {}; the limit is {}",
                                   degrees[vertex], max_subgraph_size));
    }
    for (const Vertex neighbor : get_neighbors(vertex)) {
      if (indices[neighbor] < remaining_count) {
        Vertex& bucket_end = bucket_ends[degrees[neighbor]--];
        bucket_end = std::min(bucket_end, remaining_count) - 1;
        const Vertex displaced = std::exchange(order[bucket_end], neighbor);
        order[indices[neighbor]] = displaced;
        std::swap(indices[neighbor], indices[displaced]);
      }
    }
  }

  OrderedGraph ordered{order, {0}, {}};
  ordered.lower_neighbors.reserve(graph.edges.size());
  for (Vertex index = 0; index < vertex_count; ++index) {
    for (const Vertex neighbor : get_neighbors(order[index])) {
      if (indices[neighbor] < index) {
        ordered.lower_neighbors.push_back(indices[neighbor]);
      }
    }
    ordered.neighbor_offsets.push_back(static_cast<std::uint32_t>(ordered.lower_neighbors.size()));
  }
  if (!graph.labels.empty()) {
    for (Vertex& vertex : ordered.original_vertices) {
      vertex = graph.labels[vertex] - 1;
    }
  }
  return ordered;
}

}  // namespace solvers::clique
