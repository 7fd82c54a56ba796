#include "clique/search.hpp"

#include <boost/dynamic_bitset.hpp>
#include <numeric>
#include <ranges>

#include "clique/color_order.hpp"
#include "clique/graph_file.hpp"
#include "clique/local_search.hpp"

namespace solvers::clique {
namespace {

/// Returns the number of colors in a greedy coloring of `vertices`, which no clique among them exceeds.
Space::Value count_colors(const OrderedGraph& graph, std::span<const Vertex> vertices) {
  using Bits = boost::dynamic_bitset<>;
  std::vector<Bits> rows(vertices.size(), Bits(vertices.size()));
  graph.visit_subgraph_edges(vertices, [&](unsigned first, unsigned second) {
    rows[std::min(first, second)].set(std::max(first, second));
  });
  Space::Value color_count = 0;
  for (Bits uncolored = ~Bits(vertices.size()); uncolored.any(); ++color_count) {
    Bits allowed = uncolored;
    for (std::size_t index = allowed.find_first(); index != Bits::npos; index = allowed.find_next(index)) {
      uncolored.reset(index);
      allowed -= rows[index];
    }
  }
  return color_count;
}

}  // namespace

Space::State Space::make_root() const {
  if (graph_->get_vertex_count() > max_root_size_) {
    return {.range_end = graph_->get_vertex_count()};
  }
  std::vector<Vertex> vertices(graph_->get_vertex_count());
  std::iota(vertices.begin(), vertices.end(), 0);
  return {.subproblem = {vertices, {}}};
}

bool Space::make_next_child(State& parent, State& child, Value threshold) const {
  if (parent.range_begin < parent.range_end) {
    divide_range(parent, child);
    return true;
  }
  if (parent.pending_levels.empty()) {
    if (std::exchange(parent.should_divide, false)) {
      divide_branches(parent, child);
      return true;
    }
    if (parent.order == Order::inherited) {
      sort_candidates(parent, threshold);
    }
    const Value missing_count = std::max(threshold, get_value(parent) + 1) - get_value(parent);
    parent.pending_levels =
        search_subgraph(*graph_, parent.subproblem, static_cast<unsigned>(missing_count), options_);
    if (parent.pending_levels.empty()) {
      return false;
    }
    parent.subproblem = std::move(parent.pending_levels.back().remainder);
    parent.pending_levels.pop_back();
    parent.should_divide = parent.subproblem.branch_vertices.size() > 1;
  }
  child = {.clique = parent.clique, .pending_levels = std::exchange(parent.pending_levels, {})};
  child.order = parent.order == Order::by_color ? Order::by_color : Order::inherited;
  child.clique.push_back(child.pending_levels.back().vertex);
  child.subproblem = std::move(child.pending_levels.back().remainder);
  child.pending_levels.pop_back();
  return true;
}

void Space::sort_candidates(State& state, Value threshold) const {
  state.subproblem.branch_vertices.clear();  // The new order gives a smaller set.
  if (state.clique.empty()) {
    const Value clique_size = std::clamp<Value>(threshold, 0, max_subgraph_size);
    if (auto order = find_color_order(*graph_, clique_size, options_)) {
      state.subproblem.candidates = std::move(*order);
      state.order = Order::by_color;
      return;
    }
  }
  sort_subgraph(*graph_, state.subproblem.candidates);
  state.order = Order::by_degree;
}

void Space::divide_range(State& parent, State& child) const {
  const Vertex begin = parent.range_begin;
  parent.range_begin += (parent.range_end - begin + 1) / 2;
  if (parent.range_begin - begin > 1) {
    child = {.range_begin = begin, .range_end = parent.range_begin};
  } else {
    const auto neighbors = graph_->get_lower_neighbors(begin);
    child = {.clique = {begin},
             .subproblem = {{neighbors.begin(), neighbors.end()}, {}},
             .order = Order::by_degree};
    // Most of these subproblems take less time than sort_subgraph, so they keep the graph's order.
    std::ranges::sort(child.subproblem.candidates);
  }
}

void Space::divide_branches(State& parent, State& child) {
  std::vector<Vertex>& branch_vertices = parent.subproblem.branch_vertices;
  // A long list is cut into smaller parts than halves, so that a thief stays near the current position.
  const std::ptrdiff_t count = std::ssize(branch_vertices);
  parent.should_divide = count > 16;
  const auto middle = branch_vertices.end() - count / (parent.should_divide ? 8 : 2);
  child = {.clique = parent.clique,
           .subproblem = {parent.subproblem.candidates, {middle, branch_vertices.end()}},
           .order = parent.order};
  std::sort(middle, branch_vertices.end());
  std::erase_if(parent.subproblem.candidates,
                [&](Vertex vertex) { return std::binary_search(middle, branch_vertices.end(), vertex); });
  branch_vertices.erase(middle, branch_vertices.end());
}

Space::Value Space::get_bound(const State& state) {
  if (state.range_begin < state.range_end || !state.pending_levels.empty()) {
    return std::numeric_limits<Value>::max();
  }
  return get_value(state) + std::ssize(state.subproblem.candidates);
}

Space::Value Space::get_proven_bound(const State& state) const {
  Value size = get_value(state);
  Value bound = size + count_colors(*graph_, state.subproblem.candidates);
  for (const Level& level : std::views::reverse(state.pending_levels)) {
    bound = std::max(bound, ++size + count_colors(*graph_, level.remainder.candidates));
  }
  for (Vertex vertex = state.range_begin; vertex < state.range_end; ++vertex) {
    bound = std::max(bound, 1 + std::ssize(graph_->get_lower_neighbors(vertex)));
  }
  return bound;
}

std::optional<Space::Value> Space::evaluate_witness(const Witness& witness) const {
  if (std::ranges::adjacent_find(witness, std::greater_equal()) != witness.end()) {
    throw lifeline::InputError("the witness must list its vertices in ascending order, each once");
  }
  const auto is_member = [&](Vertex vertex) {
    return std::ranges::binary_search(witness, graph_->original_vertices[vertex] + 1);
  };
  Value size = 0;
  for (Vertex vertex = 0; vertex < graph_->get_vertex_count(); ++vertex) {
    if (is_member(vertex) && std::ranges::count_if(graph_->get_lower_neighbors(vertex), is_member) == size) {
      ++size;
    }
  }
  return size == std::ssize(witness) ? std::optional(size) : std::nullopt;
}

Space::Witness Space::get_witness(const State& state) const {
  Witness witness;
  for (const Vertex vertex : state.clique) {
    witness.push_back(graph_->original_vertices[vertex] + 1);
  }
  std::ranges::sort(witness);
  return witness;
}

lifeline::Solution<Space::Value, Space::Witness> Space::find_initial_solution() const {
  const State state{.clique = find_large_clique(*graph_)};
  return {get_value(state), get_witness(state)};
}

void Problem::declare_arguments(lifeline::Arguments& arguments) {
  const auto columns = std::make_shared<std::optional<EdgeColumns>>();
  arguments.add_parser("--columns", "The names of all columns of an edge list, such as index,source,target",
                       [columns](std::string_view text) { *columns = parse_edge_columns(text); });
  arguments.add_file(
      "file", "A graph: DIMACS (ASCII or binary), MatrixMarket, or an edge list",
      [this, columns](std::string_view contents) {
        graph = order_graph(*columns ? parse_edge_list(contents, **columns) : parse_graph(contents));
      });
  options.declare_arguments(arguments);
}

}  // namespace solvers::clique
