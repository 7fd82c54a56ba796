// Searches with extreme sizes or durations. The environment variable SEARCH_NAME
// selects one. All control files are in the working directory.
#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <stdexcept>
#include <thread>

#include "lifeline/lifeline.hpp"
#include "lifeline/skeletons.hpp"

namespace {

using std::chrono::milliseconds;

void wait_for_file(const char* path) {
  while (!std::filesystem::exists(path)) {
    std::this_thread::sleep_for(milliseconds(10));
  }
}

/// Appends one byte, so that the file's size is the number of calls in all processes.
void count_call(const char* path) {
  std::ofstream(path, std::ios::app) << '.';
}

/// Once the file `start` exists, a chain of short tasks runs, whose last one spawns the leaves. The result is
/// the number of leaves.
struct Leaves {
  static constexpr bool emits_solutions = true;
  using Result = std::uint64_t;

  enum class Kind : std::uint8_t { root, chain, blocked, leaf };
  struct Task {
    Kind kind = Kind::root;
    std::uint64_t index = 0;
    std::string payload;
  };

  std::uint64_t leaf_count = 1;
  std::uint64_t chain_length = 0;
  std::uint64_t payload_size = 0;
  std::uint64_t allocation_size = 0;
  std::uint64_t solution_count = 0;
  std::uint64_t error_size = 0;
  std::uint32_t leaf_ms = 0;
  bool has_keys = false;
  bool has_payload_in_key = false;
  bool has_blocked_task = false;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("leaf_count", "The number of leaves", leaf_count);
    arguments.add("--chain-length", "The number of tasks before the leaves", chain_length);
    arguments.add("--payload-size", "The bytes in the task of a leaf", payload_size);
    arguments.add("--allocation-size", "The bytes that a leaf allocates", allocation_size);
    arguments.add("--solution-count", "The solutions that a leaf emits", solution_count);
    arguments.add("--error-size", "A leaf throws an exception with this many bytes", error_size);
    arguments.add_flag("--payload-in-key", "With --keys: each key contains the payload", has_payload_in_key);
    arguments.add("--leaf-ms", "The duration of a leaf", leaf_ms);
    arguments.add_flag("--keys", "Spawn the leaves with keys", has_keys);
    arguments.add_flag("--blocked-task", "A task before the leaves waits for the file `release`",
                       has_blocked_task);
  }

  [[nodiscard]] static Task make_root() { return {}; }

  void spawn_leaves(lifeline::Context<Leaves>& context) const {
    for (std::uint64_t index = 0; index < leaf_count; ++index) {
      Task leaf{Kind::leaf, index, std::string(payload_size, 'x')};
      if (has_keys) {
        context.spawn_unique(std::pair(index, has_payload_in_key ? leaf.payload : ""), leaf);
      } else {
        context.spawn(std::move(leaf));
      }
    }
    if (has_blocked_task) {
      context.spawn({Kind::blocked, 0, {}});
    }
  }

  void execute_leaf(const Task& task, lifeline::Context<Leaves>& context) const {
    count_call("leaves");
    std::this_thread::sleep_for(milliseconds(leaf_ms));
    if (error_size > 0) {
      throw std::runtime_error("first" + std::string(error_size, '.') + "last");
    }
    const std::string buffer(allocation_size, 'x');
    for (std::uint64_t index = 0; index < solution_count; ++index) {
      context.emit((task.index * solution_count) + index);
    }
    context.add(task.payload.size() == payload_size && buffer.find('y') == std::string::npos ? 1 : 0);
  }

  void execute(const Task& task, lifeline::Context<Leaves>& context) const {
    if (task.kind == Kind::root) {
      wait_for_file("start");
      context.spawn({Kind::chain, 0, {}});
    } else if (task.kind == Kind::blocked) {
      count_call("blocked");
      wait_for_file("release");
    } else if (task.kind == Kind::leaf) {
      execute_leaf(task, context);
    } else if (task.index < chain_length) {
      context.spawn({Kind::chain, task.index + 1, {}});
    } else {
      spawn_leaves(context);
    }
  }
};

/// A complete tree with random edge costs, whose bound is the cost of the path. The witness is one byte.
struct Paths {
  using Value = std::int64_t;
  static constexpr lifeline::Goal goal = lifeline::Goal::minimize;

  struct State {
    std::uint64_t hash = 0;
    std::uint32_t depth = 0;
    std::uint32_t child_count = 0;
    Value cost = 0;
    std::string payload;
  };

  std::uint32_t leaf_depth = 0;
  std::uint32_t degree = 1;
  std::uint32_t max_edge_cost = 0;
  std::uint32_t payload_size = 0;
  std::uint32_t child_ms = 0;
  std::uint32_t set_up_ms = 0;
  std::uint32_t witness_byte = 'a';
  lifeline::BranchAndBoundOptions<Value> options;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("depth", "The depth of the leaves", leaf_depth);
    arguments.add("--degree", "The number of children", degree);
    arguments.add("--max-edge-cost", "The greatest cost of an edge", max_edge_cost);
    arguments.add("--payload-size", "The further bytes in a state", payload_size);
    arguments.add("--child-ms", "The time to make a child", child_ms);
    arguments.add("--set-up-ms", "The duration of `make_search`", set_up_ms);
    arguments.add("--witness-byte", "The witness of each leaf", witness_byte);
    options.declare_arguments(arguments);
  }

  [[nodiscard]] State make_root() const { return {.payload = std::string(payload_size, 'x')}; }

  bool make_next_child(State& parent, State& child) const {
    if (parent.depth == leaf_depth || parent.child_count == degree) {
      return false;
    }
    std::this_thread::sleep_for(milliseconds(child_ms));
    std::uint64_t hash = (parent.hash + ++parent.child_count) * 0x9e3779b97f4a7c15U;
    hash = (hash ^ (hash >> 31U)) * 0xbf58476d1ce4e5b9U;
    const auto edge_cost = static_cast<Value>((hash >> 32U) % (max_edge_cost + 1));
    child = {hash, parent.depth + 1, 0, parent.cost + edge_cost, parent.payload};
    if (child.depth == leaf_depth) {
      count_call(("leaves-" + std::to_string(leaf_depth)).c_str());
    }
    return true;
  }

  [[nodiscard]] static Value get_bound(const State& state) { return state.cost; }

  [[nodiscard]] std::optional<Value> get_value(const State& state) const {
    return state.depth == leaf_depth ? std::optional(state.cost) : std::nullopt;
  }

  [[nodiscard]] std::string get_witness(const State& /*state*/) const {
    return {static_cast<char>(witness_byte)};
  }

  /// Requires `max_edge_cost` == 0.
  [[nodiscard]] std::optional<Value> evaluate_witness(const std::string& witness) const {
    return witness == get_witness({}) ? std::optional<Value>(0) : std::nullopt;
  }

  [[nodiscard]] static auto get_derived_data() { return std::tie(); }

  [[nodiscard]] auto make_search() const {
    std::this_thread::sleep_for(milliseconds(set_up_ms));
    return lifeline::BranchAndBound(*this, options);
  }
};

/// A decision over sequences of moves. Every state is a solution once `move_count` moves have been applied.
struct Sequences {
  using Move = int;
  using State = std::vector<int>;
  static constexpr std::size_t max_length = 40;
  static constexpr int degree = 16;

  std::uint64_t move_count = 0;
  bool has_keys = false;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("move_count", "The calls of `apply_move` before the first solution", move_count);
    arguments.add_flag("--keys", "Each state has a key", has_keys);
  }

  [[nodiscard]] static State make_root() { return {}; }
  [[nodiscard]] static int make_cursor(const State& /*state*/) { return 0; }

  static bool make_next_move(const State& state, int& cursor, Move& move) {
    move = cursor++;
    return state.size() < max_length && move < degree;
  }

  static void apply_move(State& state, const Move& move) {
    count_call("moves");
    state.push_back(move);
  }

  static void undo_move(State& state, const Move& /*move*/) { state.pop_back(); }

  [[nodiscard]] std::optional<State> get_key(const State& state) const {
    return has_keys ? std::optional(state) : std::nullopt;
  }

  [[nodiscard]] bool is_solution(const State& state) const {
    return !state.empty() && std::filesystem::file_size("moves") >= move_count;
  }

  [[nodiscard]] static State get_witness(const State& state) { return state; }
  [[nodiscard]] static auto get_derived_data() { return std::tie(); }
  [[nodiscard]] auto make_search() const { return lifeline::Decision(*this); }
};

}  // namespace

int main(int argc, char** argv) {
  const char* const variable = std::getenv("SEARCH_NAME");  // NOLINT(concurrency-mt-unsafe)
  const std::string_view name = variable == nullptr ? "" : variable;
  if (name == "paths") {
    return lifeline::run_main<Paths>(argc, argv);
  }
  if (name == "sequences") {
    return lifeline::run_main<Sequences>(argc, argv);
  }
  return lifeline::run_main<Leaves>(argc, argv);
}
