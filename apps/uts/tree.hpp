// The definition of a UTS tree: a node's state is the SHA-1 digest of its parent's state and its child index,
// and its child count is a function of its depth and the last 31 bits of its state.
#pragma once

#include <array>
#include <cstdint>
#include <tuple>
#include <vector>

#include "geometric_distribution.hpp"
#include "parameters.hpp"

namespace uts {

inline constexpr std::size_t state_word_count = 5;

/// A SHA-1 digest as big-endian words.
using State = std::array<std::uint32_t, state_word_count>;

State hash_root(std::int32_t root_seed);
State hash_child(const State& parent, std::uint32_t child_index);

struct TreeNode {
  State state{};
  std::uint32_t depth = 0;
};

/// Returns the statistics of one node.
inline TreeStatistics get_node_statistics(const TreeNode& node, std::uint32_t child_count) {
  return {.task_count = 1,
          .leaf_count = child_count == 0 ? 1U : 0U,
          .max_depth = node.depth,
          .checksum = std::uint64_t{node.state[0]} << 32U | node.state[1]};
}

/// The rule for the nodes below the root, in the form that a vector kernel tests.
struct BranchingRule {
  /// Nodes above this depth are geometric. The others are binomial.
  std::uint32_t binomial_depth = 0;
  /// No geometric node with a smaller random value has children.
  std::uint32_t geometric_threshold = 0;
  /// A binomial node has `binomial_child_count` children if its random value is smaller, and otherwise none.
  std::uint32_t binomial_threshold = 0;
  std::uint32_t binomial_child_count = 0;
  /// No node at this depth or below has children.
  std::uint32_t leaf_depth = UINT32_MAX;
};

/// Immutable, so all workers share one.
class Tree {
 public:
  explicit Tree(const TreeParameters& parameters);

  [[nodiscard]] const TreeParameters& get_parameters() const { return parameters_; }
  [[nodiscard]] const BranchingRule& get_rule() const { return rule_; }
  [[nodiscard]] auto get_derived_data() const { return std::tie(rule_, tables_); }
  [[nodiscard]] TreeNode get_root() const { return {.state = hash_root(parameters_.root_seed)}; }
  [[nodiscard]] TreeNode get_child(const TreeNode& parent, std::uint32_t child_index) const;
  [[nodiscard]] std::uint32_t get_child_count(const TreeNode& node) const;

  /// `depth` is at least 1 and below the rule's `leaf_depth`.
  [[nodiscard]] std::uint32_t get_child_count(std::uint32_t depth, std::uint32_t random_value) const {
    if (depth >= rule_.binomial_depth) {
      return get_binomial_child_count(random_value);
    }
    const std::uint32_t table_index = (depth - 1) * table_stride_;
    return table_index < tables_.size() ? tables_[table_index].get_child_count(random_value)
                                        : compute_geometric_child_count(depth, random_value);
  }

  /// Returns the table of all nodes between the root and the rule's `leaf_depth`, or null if they differ.
  [[nodiscard]] const ChildCountTable* find_common_table() const {
    return tables_.size() == 1 && table_stride_ == 0 && rule_.leaf_depth < rule_.binomial_depth
               ? tables_.data()
               : nullptr;
  }

  /// Throws std::runtime_error if a node at `depth` shows that the tree is infinite.
  void check_depth(std::uint64_t depth) const;

 private:
  [[nodiscard]] std::uint32_t get_binomial_child_count(std::uint32_t random_value) const {
    return random_value < rule_.binomial_threshold ? rule_.binomial_child_count : 0;
  }
  [[nodiscard]] std::uint32_t compute_geometric_child_count(std::uint32_t depth,
                                                            std::uint32_t random_value) const;
  void build_tables();

  TreeParameters parameters_;
  BranchingRule rule_;
  std::uint32_t depth_limit_;
  std::vector<ChildCountTable> tables_;  ///< For geometric nodes, from depth 1.
  std::uint32_t table_stride_ = 1;       ///< 0 if all depths share one table.
};

}  // namespace uts
