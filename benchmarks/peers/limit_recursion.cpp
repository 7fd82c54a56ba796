// Plain recursion on one thread. UTS uses the scalar hash.
#include "peer_support.hpp"

namespace {

void search_subtree(const uts::Tree& tree, const uts::TreeNode& node, uts::TreeStatistics& statistics) {
  const std::uint32_t child_count = tree.get_child_count(node);
  statistics.combine(uts::get_node_statistics(node, child_count));
  for (std::uint32_t index = 0; index < child_count; ++index) {
    search_subtree(tree, tree.get_child(node, index), statistics);
  }
}

// The fields are separate parameters, so that they stay in registers.
std::uint64_t count_solutions(std::uint32_t columns, std::uint32_t left, std::uint32_t right) {
  const peers::Board board{columns, left, right};
  std::uint64_t count = board.get_solution_count();
  board.visit_children([&](peers::Board child) {
    count += count_solutions(child.free_columns, child.left_diagonals, child.right_diagonals);
  });
  return count;
}

}  // namespace

int main(int argc, char** argv) {
  const peers::Options options = peers::parse_options(argc, argv);
  const peers::ResultPrinter printer;
  if (options.board_size > 0) {
    printer.print_result(count_solutions(peers::Board::make_root(options.board_size).free_columns, 0, 0));
    return 0;
  }
  const uts::Tree tree(options.tree_parameters);
  uts::TreeStatistics statistics;
  search_subtree(tree, tree.get_root(), statistics);
  printer.print_result(statistics);
}
