#include "peer_support.hpp"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

namespace peers {

Options parse_options(int argc, char** argv) {
  const std::map<std::string, uts::Kernel> kernels = {
      {"scalar", uts::Kernel::scalar}, {"avx2", uts::Kernel::avx2}, {"avx512", uts::Kernel::avx512}};
  Options options;
  std::string tree_name = "T1";
  CLI::App command_line;
  command_line.add_option("--tree", tree_name)->check(CLI::IsMember(uts::get_named_trees()));
  command_line.add_option("--kernel", options.kernel)->transform(CLI::CheckedTransformer(kernels));
  command_line.add_option("--threads", options.thread_count)->check(CLI::Range(1, 4096));
  command_line.add_option("--queens", options.board_size)->check(CLI::Range(1, 32));
  try {
    command_line.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    std::exit(command_line.exit(error));
  }
  options.tree_parameters = uts::get_named_trees().at(tree_name);
  return options;
}

double ResultPrinter::get_elapsed_seconds() const {
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time_).count();
}

void ResultPrinter::print_result(const uts::TreeStatistics& statistics,
                                 std::uint64_t executed_task_count) const {
  fmt::print(R"({{"result": {{"task_count": {}, "checksum": "{:016x}"}}, )"
             R"("statistics": {{"task_count": {}, "elapsed_seconds": {}}}}})"
             "\n",
             statistics.task_count, statistics.checksum, executed_task_count, get_elapsed_seconds());
}

void ResultPrinter::print_result(std::uint64_t solution_count) const {
  fmt::print("{{\"result\": {}, \"statistics\": {{\"elapsed_seconds\": {}}}}}\n", solution_count,
             get_elapsed_seconds());
}

uts::FrameStack TreeSearch::visit_root(uts::TreeStatistics& statistics) const {
  const uts::TreeNode root = tree_.get_root();
  const std::uint32_t child_count = tree_.get_child_count(root);
  statistics.combine(uts::get_node_statistics(root, child_count));
  uts::FrameStack stack;
  if (child_count > 0) {
    stack.push_frame({.state = root.state, .child_depth = 1, .child_end = child_count});
  }
  return stack;
}

void TreeSearch::run_slice(uts::FrameStack& stack, uts::TreeStatistics& statistics) const {
  const int batch_count = kernel_ == uts::Kernel::scalar ? 64 : 32;
  for (int index = 0; index < batch_count && stack.get_size() > 0; ++index) {
    uts::expand_frames(kernel_, tree_, stack, statistics);
  }
}

}  // namespace peers
