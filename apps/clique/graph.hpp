#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

namespace solvers::clique {

using Vertex = std::uint32_t;
using Edge = std::pair<Vertex, Vertex>;

inline constexpr Vertex max_vertex_count = 1U << 24U;
inline constexpr std::int64_t max_edge_count = 1U << 27U;
/// The largest subgraph that the search holds as an adjacency matrix, and so the largest degeneracy.
inline constexpr Vertex max_subgraph_size = 4096;

/// A simple undirected graph with 0-based vertices.
struct Graph {
  Vertex vertex_count = 0;
  std::vector<Edge> edges;  ///< Sorted and distinct, with first > second.
  /// The number of each vertex in the file. Empty if that is its index plus 1.
  std::vector<Vertex> labels;

  /// Establishes the order of `edges`, and removes repeated edges and loops. Returns the count of distinct
  /// loops.
  std::size_t normalize_edges();

  friend bool operator==(const Graph&, const Graph&) = default;
};

/// A graph renumbered so that each vertex has the smallest degree among itself and the lower vertices. The
/// densest part comes first, and no vertex has more lower neighbors than the graph's degeneracy.
struct OrderedGraph {
  std::vector<Vertex> original_vertices;  ///< Each vertex's number in the file minus 1, modulo 2^32.
  std::vector<std::uint32_t> neighbor_offsets;
  std::vector<Vertex> lower_neighbors;

  [[nodiscard]] Vertex get_vertex_count() const { return static_cast<Vertex>(original_vertices.size()); }

  [[nodiscard]] std::span<const Vertex> get_lower_neighbors(Vertex vertex) const {
    return {lower_neighbors.begin() + neighbor_offsets[vertex],
            lower_neighbors.begin() + neighbor_offsets[vertex + 1]};
  }

  /// Calls `visit(i, j)` once for each edge between `vertices[i]` and `vertices[j]`. `vertices` has at most
  /// max_subgraph_size elements.
  template <typename Visitor>
  void visit_subgraph_edges(std::span<const Vertex> vertices, Visitor visit) const {
    // Maps a vertex to its index in `vertices` plus 1, and is all zero between calls.
    thread_local std::vector<std::uint16_t> position_storage;
    position_storage.resize(get_vertex_count());
    std::uint16_t* const positions = position_storage.data();
    for (unsigned index = 0; index < vertices.size(); ++index) {
      positions[vertices[index]] = static_cast<std::uint16_t>(index + 1);
    }
    std::array<std::uint16_t, max_subgraph_size + 1> matches;
    for (unsigned index = 0; index < vertices.size(); ++index) {
      // Filtering first avoids an unpredictable branch for each neighbor.
      unsigned match_count = 0;
      for (const Vertex neighbor : get_lower_neighbors(vertices[index])) {
        matches[match_count] = positions[neighbor];
        match_count += positions[neighbor] != 0 ? 1 : 0;
      }
      for (const unsigned position : std::span(matches.data(), match_count)) {
        visit(index, position - 1);
      }
    }
    for (const Vertex vertex : vertices) {
      positions[vertex] = 0;
    }
  }
};

/// Takes linear time. Throws InputError if the degeneracy exceeds max_subgraph_size.
OrderedGraph order_graph(const Graph& graph);

}  // namespace solvers::clique
