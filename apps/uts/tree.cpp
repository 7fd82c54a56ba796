#include "tree.hpp"

#include <algorithm>
#include <cmath>
#include <stdexcept>
#include <string>

namespace uts {
namespace {

/// Bounds the tables to 23 MB. Deeper nodes evaluate the formula.
constexpr std::uint32_t max_table_count = 16384;

std::uint32_t round_up_depth(double depth) {
  return static_cast<std::uint32_t>(std::clamp<double>(std::ceil(depth), 0, UINT32_MAX));
}

/// Returns the least depth at which the shape gives no node a child.
std::uint32_t get_geometric_leaf_depth(const TreeParameters& parameters) {
  switch (parameters.shape) {
    case Shape::power_law:
      return UINT32_MAX;
    case Shape::cyclic:
      return round_up_depth(5.0 * parameters.depth + 1);
    case Shape::linear:
    case Shape::fixed:
      break;
  }
  return std::max(parameters.depth, 1U);
}

BranchingRule make_rule(const TreeParameters& parameters) {
  if (parameters.type == TreeType::balanced) {
    return {.binomial_threshold = random_value_limit,
            .binomial_child_count = static_cast<std::uint32_t>(parameters.branching_factor),
            .leaf_depth = parameters.depth};
  }
  BranchingRule rule = {.binomial_threshold = static_cast<std::uint32_t>(
                            std::ceil(parameters.parent_probability * random_value_limit)),
                        .binomial_child_count = std::min(parameters.binomial_child_count, max_child_count)};
  if (parameters.type == TreeType::geometric) {
    rule.binomial_depth = UINT32_MAX;
  } else if (parameters.type == TreeType::hybrid) {
    rule.binomial_depth = round_up_depth(parameters.geometric_fraction * parameters.depth);
  }
  if (const std::uint32_t leaf_depth = get_geometric_leaf_depth(parameters);
      leaf_depth < rule.binomial_depth) {
    rule.leaf_depth = leaf_depth;
  }
  return rule;
}

/// Returns a depth that a finite binomial subtree exceeds with a probability below 1e-40.
double compute_finite_depth_bound(const BranchingRule& rule) {
  const double probability = static_cast<double>(rule.binomial_threshold) / random_value_limit;
  const double child_count = rule.binomial_child_count;
  if (probability == 1 && child_count >= 1) {
    return 0;
  }
  if (probability * child_count < 1 + 1e-6) {
    return UINT32_MAX;
  }
  // Bisects for the probability that a subtree is finite, which is the least root of s = 1 - q + q s^m.
  double lower = 0;
  double upper = 1;
  for (int step = 0; step < 50; ++step) {
    const double middle = (lower + upper) / 2;
    (1 - probability + probability * std::pow(middle, child_count) > middle ? lower : upper) = middle;
  }
  const double finite_mean_child_count = probability * child_count * std::pow(lower, child_count - 1);
  return std::log(1e-40) / std::log(finite_mean_child_count);
}

std::uint32_t compute_depth_limit(const BranchingRule& rule) {
  constexpr double representable_depth = 4e9;
  const double bound = rule.leaf_depth < UINT32_MAX
                           ? rule.leaf_depth
                           : 1.0 + rule.binomial_depth + compute_finite_depth_bound(rule);
  return round_up_depth(std::min(bound, representable_depth));
}

}  // namespace

Tree::Tree(const TreeParameters& parameters)
    : parameters_(parameters), rule_(make_rule(parameters)), depth_limit_(compute_depth_limit(rule_)) {
  build_tables();
}

void Tree::build_tables() {
  const std::uint32_t end_depth = std::min(rule_.binomial_depth, rule_.leaf_depth);
  if (end_depth <= 1) {
    return;
  }
  table_stride_ = parameters_.shape == Shape::fixed ? 0 : 1;
  const std::uint32_t distinct_depth_count = table_stride_ == 0 ? 1 : end_depth - 1;
  // A power-law tree has no depth limit, but below -d its mean child count is less than 1.
  const std::uint32_t table_count =
      std::min({distinct_depth_count, max_table_count, round_up_depth(5.0 * parameters_.depth + 64)});
  rule_.geometric_threshold = table_count == distinct_depth_count ? random_value_limit : 0;
  tables_.reserve(table_count);
  for (std::uint32_t depth = 1; depth <= table_count; ++depth) {
    tables_.emplace_back(GeometricDistribution(parameters_, depth));
    rule_.geometric_threshold = std::min(rule_.geometric_threshold, tables_.back().get_parent_threshold());
  }
}

TreeNode Tree::get_child(const TreeNode& parent, std::uint32_t child_index) const {
  TreeNode child = {.depth = parent.depth + 1};
  for (std::uint32_t repeat_index = 0; repeat_index < parameters_.hash_repeat_count; ++repeat_index) {
    child.state = hash_child(parent.state, child_index);
    asm volatile("" : : "m"(child.state) : "memory");  // Prevents the removal of the repeats.
  }
  return child;
}

std::uint32_t Tree::get_child_count(const TreeNode& node) const {
  const std::uint32_t random_value = node.state.back() % random_value_limit;
  if (node.depth >= rule_.leaf_depth) {
    return 0;
  }
  if (node.depth > 0) {
    return get_child_count(node.depth, random_value);
  }
  if (parameters_.type == TreeType::binomial) {
    return static_cast<std::uint32_t>(parameters_.branching_factor);
  }
  return rule_.binomial_depth > 0 ? compute_geometric_child_count(0, random_value)
                                  : get_binomial_child_count(random_value);
}

void Tree::check_depth(std::uint64_t depth) const {
  if (depth > depth_limit_) {
    throw std::runtime_error("the tree is infinite: its depth exceeds " + std::to_string(depth_limit_) +
                             ", the limit for a finite tree with these values of -q and -m");
  }
}

std::uint32_t Tree::compute_geometric_child_count(std::uint32_t depth, std::uint32_t random_value) const {
  return GeometricDistribution(parameters_, depth).get_child_count(random_value);
}

}  // namespace uts
