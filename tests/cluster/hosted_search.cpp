// A program with state of its own around `run_main`. It runs one job for each group of arguments that `+`
// separates. All control files are in the working directory.
#include <algorithm>
#include <atomic>
#include <chrono>
#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <lifeline/lifeline.hpp>
#include <span>
#include <string_view>
#include <thread>
#include <tuple>
#include <vector>

namespace {

using namespace std::chrono_literals;

/// Stands for a static work array, which only one thread may use.
struct Workspace {
  std::atomic<int> user_count = 0;
  std::atomic<int> thread_count = 0;

  Workspace() = default;
  Workspace(const Workspace&) = delete;
  Workspace& operator=(const Workspace&) = delete;
  ~Workspace() { std::cout << "destroyed with " << user_count << " users\n"; }
};

// NOLINTBEGIN(*-avoid-non-const-global-variables)
Workspace workspace;
std::atomic<int> signal_count = 0;
// NOLINTEND(*-avoid-non-const-global-variables)

/// Adds the size of a file for each leaf of a binary tree.
struct FileSizeSum {
  using Task = int;  ///< The height of the subtree.
  using Result = std::uint64_t;

  int height = 0;
  lifeline::InputFile file;
  bool requires_one_thread = false;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("height", "The height of the tree", height);
    arguments.add("file", "Each leaf adds its size", file);
    arguments.add_flag("--one-thread", "Abort if two threads run tasks", requires_one_thread);
  }

  [[nodiscard]] Task make_root() const { return height; }

  /// While the file `block` exists, it creates the file `blocked` and waits.
  void execute(Task task, lifeline::Context<FileSizeSum>& context) const {
    thread_local const int thread_index = workspace.thread_count++;
    if (requires_one_thread && thread_index > 0) {
      std::abort();
    }
    ++workspace.user_count;
    while (std::filesystem::exists("block")) {
      std::ofstream("blocked") << '\n';
      std::this_thread::sleep_for(5ms);
    }
    --workspace.user_count;
    if (task == 0) {
      return context.add(file.get_text().size());
    }
    context.spawn(task - 1);
    context.spawn(task - 1);
  }
};

long count_entries(const char* directory) {
  return std::distance(std::filesystem::directory_iterator(directory), {});
}

}  // namespace

int main(int argc, char** argv) {
  for (const int signal_number : {SIGINT, SIGTERM}) {
    std::ignore = std::signal(signal_number, [](int /*signal_number*/) { ++signal_count; });
  }
  const std::span words(argv, static_cast<std::size_t>(argc));
  int exit_code = 0;
  for (auto separator = words.begin(); separator != words.end();) {
    const auto end = std::find(separator + 1, words.end(), std::string_view("+"));
    std::vector<const char*> arguments(separator, end);
    arguments.front() = words.front();
    exit_code = lifeline::run_main<FileSizeSum>(static_cast<int>(arguments.size()), arguments.data());
    std::ignore = std::raise(SIGINT);
    std::ignore = std::raise(SIGTERM);
    std::cout << "returned " << exit_code << " with " << signal_count.exchange(0) << " signals, "
              << count_entries("/proc/self/task") + count_entries("/proc/self/fd") << " resources\n"
              << std::flush;
    separator = end;
  }
  return exit_code;
}
