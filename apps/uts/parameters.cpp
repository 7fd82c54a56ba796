#include "parameters.hpp"

namespace uts {
namespace {

TreeParameters make_geometric_tree(Shape shape, std::uint32_t depth, double branching_factor,
                                   std::int32_t root_seed) {
  return {.shape = shape, .depth = depth, .branching_factor = branching_factor, .root_seed = root_seed};
}

TreeParameters make_binomial_tree(double parent_probability, std::uint32_t child_count,
                                  std::int32_t root_seed) {
  return {.type = TreeType::binomial,
          .branching_factor = 2000,
          .root_seed = root_seed,
          .parent_probability = parent_probability,
          .binomial_child_count = child_count};
}

}  // namespace

const std::map<std::string, TreeParameters>& get_named_trees() {
  static const std::map<std::string, TreeParameters> trees = {
      {"T1", make_geometric_tree(Shape::fixed, 10, 4, 19)},
      {"T1L", make_geometric_tree(Shape::fixed, 13, 4, 29)},
      {"T1XL", make_geometric_tree(Shape::fixed, 15, 4, 29)},
      {"T1XXL", make_geometric_tree(Shape::fixed, 15, 4, 19)},
      {"T1WL", make_geometric_tree(Shape::fixed, 18, 4, 19)},
      {"T2", make_geometric_tree(Shape::cyclic, 16, 6, 502)},
      {"T2L", make_geometric_tree(Shape::cyclic, 23, 7, 220)},
      {"T2XXL", make_binomial_tree(0.499999995, 2, 0)},
      {"T2WL", make_binomial_tree(0.4999999995, 2, 559)},
      {"T3", make_binomial_tree(0.124875, 8, 42)},
      {"T3L", make_binomial_tree(0.200014, 5, 7)},
      {"T3XXL", make_binomial_tree(0.499995, 2, 316)},
      {"T3WL", make_binomial_tree(0.4999995, 2, 559)},
      {"T4", {.type = TreeType::hybrid, .depth = 16, .branching_factor = 6, .root_seed = 1}},
      {"T5", make_geometric_tree(Shape::linear, 20, 4, 34)},
      {"geometric_depth_13", make_geometric_tree(Shape::fixed, 13, 4, 19)},
      {"geometric_depth_14", make_geometric_tree(Shape::fixed, 14, 4, 19)},
      {"geometric_depth_16", make_geometric_tree(Shape::fixed, 16, 4, 19)},
      {"geometric_depth_17", make_geometric_tree(Shape::fixed, 17, 4, 19)},
      {"geometric_depth_19", make_geometric_tree(Shape::fixed, 19, 4, 19)},
  };
  return trees;
}

}  // namespace uts
