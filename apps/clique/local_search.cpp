#include "clique/local_search.hpp"

#include <algorithm>
#include <random>

namespace solvers::clique {

std::vector<Vertex> find_large_clique(const OrderedGraph& graph) {
  const Vertex size = std::min(graph.get_vertex_count(), max_subgraph_size / 2);
  std::vector<std::uint8_t> conflicts(std::size_t{size} * size,
                                      1);  // The complement of the adjacency matrix.
  for (Vertex vertex = 0; vertex < size; ++vertex) {
    for (const Vertex neighbor : graph.get_lower_neighbors(vertex)) {
      conflicts[vertex * size + neighbor] = conflicts[neighbor * size + vertex] = 0;
    }
    conflicts[vertex * size + vertex] = 2;  // Keeps members of the clique out of the moves.
  }

  std::vector<Vertex> clique;
  std::vector<Vertex> best_clique;
  std::vector<std::int16_t> conflict_counts(size);
  std::vector<unsigned> tabu_ends(size);
  const auto add_conflicts = [&, counts = conflict_counts.data()](Vertex vertex, int sign) {
    const std::uint8_t* const row = &conflicts[vertex * size];
    for (Vertex other = 0; other < size; ++other) {
      counts[other] = static_cast<std::int16_t>(counts[other] + sign * row[other]);
    }
  };

  std::minstd_rand random;
  std::vector<Vertex> moves;
  const unsigned step_count = std::min(size * size / 16 + size, 20'000U);
  for (unsigned step = 0; step < step_count; ++step) {
    // Prefer an addition to a swap. Without either, and now and then, force a random vertex in.
    moves.clear();
    int move_conflict_count = 1;
    for (Vertex vertex = 0; vertex < size; ++vertex) {
      if (conflict_counts[vertex] <= move_conflict_count && tabu_ends[vertex] <= step) {
        if (conflict_counts[vertex] < move_conflict_count) {
          moves.clear();
          move_conflict_count = 0;
        }
        moves.push_back(vertex);
      }
    }
    const bool is_forced = moves.empty() || (move_conflict_count > 0 && random() % 200 == 0);
    const auto vertex = static_cast<Vertex>(is_forced ? random() % size : moves[random() % moves.size()]);
    std::erase_if(clique, [&](Vertex member) {
      if (conflicts[vertex * size + member] == 0) {
        return false;
      }
      add_conflicts(member, -1);
      tabu_ends[member] = step + 5 + static_cast<unsigned>(random() % (moves.size() + 1));
      return true;
    });
    clique.push_back(vertex);
    add_conflicts(vertex, 1);
    if (clique.size() > best_clique.size()) {
      best_clique = clique;
    }
  }

  // Extend the clique greedily by the vertices that the search did not consider.
  std::vector<bool> is_member(graph.get_vertex_count());
  for (const Vertex vertex : best_clique) {
    is_member[vertex] = true;
  }
  for (Vertex vertex = size; vertex < graph.get_vertex_count(); ++vertex) {
    if (std::ranges::count_if(graph.get_lower_neighbors(vertex), [&](Vertex neighbor) {
          return is_member[neighbor];
        }) == std::ssize(best_clique)) {
      is_member[vertex] = true;
      best_clique.push_back(vertex);
    }
  }
  return best_clique;
}

}  // namespace solvers::clique
