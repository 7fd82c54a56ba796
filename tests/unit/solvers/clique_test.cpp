#include <numeric>

#include "clique/color_order.hpp"
#include "clique/search.hpp"
#include "solver_checks.hpp"

namespace solvers::clique {
namespace {

using Solution = lifeline::Solution<Space::Value, Space::Witness>;

/// Without the initial solution, the tree itself must reach the optimum.
struct UnseededSpace : Space {
  using Space::Space;
  static std::nullopt_t find_initial_solution() { return std::nullopt; }
};

Graph generate_graph(Vertex vertex_count, double density, std::mt19937_64& random) {
  Graph graph{vertex_count, {}};
  for (Vertex first = 0; first < vertex_count; ++first) {
    for (Vertex second = 0; second < first; ++second) {
      if (std::bernoulli_distribution(density)(random)) {
        graph.edges.emplace_back(first, second);
      }
    }
  }
  return graph;
}

/// The reference method: it extends cliques by higher vertices, and knows no coloring.
class CliqueLister {
 public:
  explicit CliqueLister(const Graph& graph)
      : is_adjacent_(graph.vertex_count + 1, std::vector<bool>(graph.vertex_count + 1)) {
    for (const auto& [first, second] : graph.edges) {
      is_adjacent_[second + 1][first + 1] = true;
    }
  }

  /// Returns a superset of the cliques within `window` of the largest, which is last if `window` is -1.
  std::vector<Solution> list_cliques(std::int64_t window) {
    std::vector<Vertex> vertices(is_adjacent_.size() - 1);
    std::iota(vertices.begin(), vertices.end(), 1);
    std::vector<Solution> cliques;
    best_size_ = -1;
    extend_clique({}, vertices, window, cliques);
    return cliques;
  }

  [[nodiscard]] bool is_clique(const std::vector<Vertex>& vertices) const {
    for (std::size_t second = 0; second < vertices.size(); ++second) {
      for (std::size_t first = 0; first < second; ++first) {
        if (!is_adjacent_.at(vertices[first]).at(vertices[second])) {
          return false;
        }
      }
    }
    return true;
  }

 private:
  void extend_clique(std::vector<Vertex> clique, std::span<const Vertex> candidates, std::int64_t window,
                     std::vector<Solution>& cliques) {
    const std::int64_t size = std::ssize(clique);
    if (size + window >= best_size_) {
      cliques.push_back({size, clique});
      best_size_ = std::max(best_size_, size);
    }
    clique.push_back(0);
    for (; !candidates.empty() && size + std::ssize(candidates) + window >= best_size_;
         candidates = candidates.subspan(1)) {
      clique.back() = candidates.front();
      std::vector<Vertex> neighbors;
      std::ranges::copy_if(candidates, std::back_inserter(neighbors),
                           [&](Vertex vertex) { return is_adjacent_[clique.back()][vertex]; });
      extend_clique(clique, neighbors, window, cliques);
    }
  }

  std::vector<std::vector<bool>> is_adjacent_;
  std::int64_t best_size_ = -1;
};

KernelOptions draw_kernel_options(unsigned seed) {
  return {std::min(static_cast<InstructionSet>(seed % 3), detect_instruction_set()),
          std::array{1, 7, 50, 8192}[seed % 4]};
}

void expect_optimum(const Graph& graph, std::int64_t expected, unsigned seed) {
  const OrderedGraph ordered = order_graph(graph);
  const KernelOptions options = draw_kernel_options(seed);
  const Vertex max_root_size = seed % 5 == 0 ? 0 : max_subgraph_size;
  for (const Solution& solution : {find_optimum(UnseededSpace(ordered, options, max_root_size), seed),
                                   find_optimum(Space(ordered, options, max_root_size), seed)}) {
    EXPECT_EQ(solution.value, expected) << "seed " << seed;
    EXPECT_EQ(std::ssize(solution.witness), expected);
    EXPECT_TRUE(CliqueLister(graph).is_clique(solution.witness));
  }
}

TEST(Clique, MatchesExhaustiveSearchOnSmallGraphs) {
  for (unsigned seed = 0; seed < 600; ++seed) {
    std::mt19937_64 random(seed);
    const Graph graph = generate_graph(draw_integer(random, 0, 36),
                                       0.05 * static_cast<double>(draw_integer(random, 0, 20)), random);
    expect_optimum(graph, CliqueLister(graph).list_cliques(-1).back().value, seed);
  }
}

/// The vertex count and density of a graph for every matrix width.
constexpr auto graph_shapes = std::to_array<std::pair<unsigned, double>>({{64, 0.7},
                                                                          {65, 0.7},
                                                                          {128, 0.5},
                                                                          {129, 0.5},
                                                                          {257, 0.3},
                                                                          {513, 0.15},
                                                                          {1025, 0.05},
                                                                          {2049, 0.02},
                                                                          {4096, 0.005},
                                                                          {4097, 0.005}});
constexpr unsigned seed_count_per_shape = 3;

using CliqueMatrixWidth = testing::TestWithParam<unsigned>;

TEST_P(CliqueMatrixWidth, MatchesExhaustiveSearch) {
  const unsigned seed = GetParam();
  const auto [vertex_count, density] = graph_shapes.at(seed / seed_count_per_shape);
  std::mt19937_64 random(seed - seed % seed_count_per_shape);
  const Graph graph = generate_graph(vertex_count, density, random);
  expect_optimum(graph, CliqueLister(graph).list_cliques(-1).back().value, 4 * seed + 3);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CliqueMatrixWidth,
                         testing::Range<unsigned>(0, seed_count_per_shape* graph_shapes.size()));

/// The clique number of a join is the sum of its parts'. It needs more colors than ColorClasses keeps.
TEST(Clique, SolvesAJoinOfSmallGraphs) {
  for (unsigned seed = 0; seed < 6; ++seed) {
    std::mt19937_64 random(seed);
    Graph graph;
    std::int64_t expected = 0;
    for (int part_index = 0; part_index < 8; ++part_index) {
      const Graph part = generate_graph(15, 0.9, random);
      expected += CliqueLister(part).list_cliques(-1).back().value;
      const Vertex offset = std::exchange(graph.vertex_count, graph.vertex_count + part.vertex_count);
      for (const auto& [first, second] : part.edges) {
        graph.edges.emplace_back(offset + first, offset + second);
      }
      for (Vertex index = 0; index < offset * part.vertex_count; ++index) {
        graph.edges.emplace_back(offset + index / offset, index % offset);
      }
    }
    ASSERT_GT(expected, 65);
    std::ranges::sort(graph.edges);
    const OrderedGraph ordered = order_graph(graph);
    const lifeline::BranchAndBound search(UnseededSpace(ordered, draw_kernel_options(seed)));
    const Solution solution = *lifeline::testing::run_in_order(search).result.solutions.begin();
    EXPECT_EQ(solution.value, expected) << "seed " << seed;
    EXPECT_TRUE(CliqueLister(graph).is_clique(solution.witness));
  }
}

/// An unsound bound rarely changes an optimum, so this checks the bound itself: without the branch vertices,
/// no clique of the requested size may remain.
TEST(Clique, BranchVerticesCoverEveryClique) {
  for (unsigned seed = 0; seed < 3000; ++seed) {
    std::mt19937_64 random(seed);
    const Graph graph = generate_graph(28, 0.65, random);
    const OrderedGraph ordered = order_graph(graph);
    Subproblem subproblem{std::vector<Vertex>(graph.vertex_count), {}};
    std::iota(subproblem.candidates.begin(), subproblem.candidates.end(), 0);
    std::ranges::shuffle(subproblem.candidates, random);
    const std::int64_t size = CliqueLister(graph).list_cliques(-1).back().value;

    // Without a budget, the kernel stops at its first branch vertex and returns the others.
    const auto levels =
        search_subgraph(ordered, subproblem, size, {draw_kernel_options(seed).instruction_set, 0});
    ASSERT_EQ(levels.size(), 2U) << "seed " << seed;
    std::set<Vertex> branch_vertices{ordered.original_vertices[levels[0].vertex]};
    for (const Vertex vertex : levels[1].remainder.branch_vertices) {
      branch_vertices.insert(ordered.original_vertices[vertex]);
    }
    Graph remainder = graph;
    std::erase_if(remainder.edges, [&](Edge edge) {
      return branch_vertices.contains(edge.first) || branch_vertices.contains(edge.second);
    });
    ASSERT_LT(CliqueLister(remainder).list_cliques(-1).back().value, size) << "seed " << seed;
  }
}

TEST(Clique, OrdersOnlyGraphsWithAHiddenColoringByColor) {
  for (unsigned seed = 0; seed < 12; ++seed) {
    std::mt19937_64 random(seed);
    Graph graph = generate_graph(60, 0.82, random);
    const auto has_color_order = [&] { return find_color_order(order_graph(graph), 12, {}).has_value(); };
    EXPECT_FALSE(has_color_order());
    std::erase_if(graph.edges, [](Edge edge) { return edge.first % 10 == edge.second % 10; });
    EXPECT_TRUE(has_color_order());
    expect_optimum(graph, CliqueLister(graph).list_cliques(-1).back().value, seed);
  }
}

TEST(Clique, ListsEveryCliqueInTheWindow) {
  for (unsigned seed = 0; seed < 120; ++seed) {
    std::mt19937_64 random(seed);
    const Graph graph = generate_graph(draw_integer(random, 0, 22), 0.6, random);
    const OrderedGraph ordered = order_graph(graph);
    const std::int64_t window = draw_integer(random, 0, 3);
    expect_window(Space(ordered, draw_kernel_options(seed), seed % 5 == 0 ? 0 : max_subgraph_size), window,
                  CliqueLister(graph).list_cliques(window), seed);
  }
}

TEST(Clique, OrdersVerticesByLeastDegree) {
  std::mt19937_64 random(1);
  const OrderedGraph ordered = order_graph(generate_graph(200, 0.2, random));
  std::vector<std::size_t> degrees;
  for (Vertex vertex = 0; vertex < ordered.get_vertex_count(); ++vertex) {
    for (const Vertex neighbor : ordered.get_lower_neighbors(vertex)) {
      ++degrees.at(neighbor);
    }
    degrees.push_back(ordered.get_lower_neighbors(vertex).size());
    EXPECT_EQ(degrees.back(), std::ranges::min(degrees));
  }
}

}  // namespace
}  // namespace solvers::clique
