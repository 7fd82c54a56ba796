// The C++ fragments of docs/ that are not part of an example. test_documentation.py requires that they match,
// and the build that they compile.
#include <lifeline/client.hpp>
#include <lifeline/lifeline.hpp>
#include <lifeline/skeletons.hpp>
#include <numeric>

namespace documented_fragments {

struct Result {
  lifeline::Sum<> state_count;
  lifeline::Minimum<std::pair<int, std::string>> ground_state;
  lifeline::Histogram<int> energies;
};
static_assert(lifeline::Combinable<Result>);

class EncodedPair {
 public:
  void encode(lifeline::Encoder& encoder) const {
    encoder.write(first_);
    encoder.write(second_);
  }
  void decode(lifeline::Decoder& decoder) {
    decoder.read_into(first_);
    decoder.read_into(second_);
  }

 private:
  std::string first_, second_;
};
static_assert(lifeline::Serializable<EncodedPair>);

struct Stack {
  static constexpr std::string_view name = "stack";  // Identifies the type in snapshots.
  std::vector<int> items;
};
struct Push {
  static constexpr std::string_view name = "push";
  int item;
  std::size_t apply(Stack& stack) const {
    stack.items.push_back(item);
    return stack.items.size();
  }
};

struct Search {
  using Task = int;
  using Result = std::uint64_t;

  static constexpr bool emits_solutions = true;  // In the search. Adds the problem option --solutions FILE.

  lifeline::GlobalRef<lifeline::MaximumRecord<int, std::vector<int>>> best{"incumbent"};
  lifeline::GlobalRef<lifeline::Table<int, int>> owners{"owners"}, table{"table"};

  using Board = int;
  lifeline::Cache<Board, int> depths{"depths"};  // A field of the search, or a static variable.

  static int f(int key) { return key; }
  static Task make_root() { return 0; }

  void execute(const Task& value, lifeline::Context<Search>& context) const {
    const int upper_bound = value, owner = value, solution = value;
    const std::vector<int> witness, keys;
    context.emit(solution);  // In `execute`, or in a bag's `process`.

    const Board board = value, depth = value;
    if (!depths.update_min(context, board, depth)) {
      return;  // This node has reached the board at no greater depth.
    }

    if (upper_bound > best.get_cached_bound(context)) {  // A local load.
      best.propose(context, value, witness);             // Returns at once.
    }

    std::vector<bool> is_mine =
        owners.claim_all(context, keys, owner);  // Also find_all and lifeline::read_all.
    auto values =
        lifeline::run_batch(keys, [&](int key) { return table.get_or_insert_async(context, key, f(key)); });
    context.add(is_mine.size() + values.size());
  }
};

struct TableSearch {
  using Result = std::uint64_t;
  struct Task {
    std::uint64_t begin, end;
  };

  std::vector<std::uint64_t> table;

  [[nodiscard]] Task make_root() const { return {0, table.size()}; }
  [[nodiscard]] std::uint64_t run_step(std::uint64_t step) const { return table[step]; }

  void execute(const Task& task, lifeline::Context<TableSearch>& context) const {
    for (std::uint64_t step = task.begin; step < task.end; ++step) {
      if (context.should_split() && task.end - step > 1) {
        context.spawn({step, (step + task.end) / 2});
        return context.spawn({(step + task.end) / 2, task.end});
      }
      context.add(run_step(step));
    }
  }
};

struct TableProblem {
  int size = 0;
  int depth = 0;
  std::string edges;

  static std::string parse_edges(std::string_view text) { return std::string(text); }
  static std::vector<std::uint64_t> build_table(int entry_count) {
    return std::vector<std::uint64_t>(entry_count);
  }

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("size", "Board size", size, 1, 32);
    arguments.add("-d,--depth", "Depth limit", depth);
    arguments.add_file("graph", "Edge list", [this](std::string_view text) { edges = parse_edges(text); });
  }

  [[nodiscard]] TableSearch make_search() const { return {build_table(size)}; }
  [[nodiscard]] static auto get_derived_data() { return std::tie(); }
};

struct Knapsack {
  using Value = std::int64_t;
  static constexpr lifeline::Goal goal = lifeline::Goal::maximize;

  int item_count = 3;
  std::vector<Value> remaining_profits{6, 3, 1, 0};

  static bool is_feasible(const std::vector<int>& items) { return items.size() <= 2; }
  static Value sum_profits(const std::vector<int>& items) {
    return (3 * std::ssize(items)) - std::reduce(items.begin(), items.end());
  }

  struct State {
    std::vector<int> items;
    int next_item;
  };

  static State make_root() { return {{}, 0}; }

  bool make_next_child(State& parent, State& child) const {
    if (parent.next_item == item_count) {
      return false;
    }
    child = {parent.items, parent.next_item + 1};
    child.items.push_back(parent.next_item++);
    return true;
  }

  static std::optional<Value> get_value(const State& state) {
    return is_feasible(state.items) ? std::optional(sum_profits(state.items)) : std::nullopt;
  }

  [[nodiscard]] Value get_bound(const State& state) const {
    return sum_profits(state.items) + remaining_profits[state.next_item];
  }

  static std::vector<int> get_witness(const State& state) { return state.items; }
};
static_assert(lifeline::OptimizationSpace<Knapsack>);

std::size_t push_item(lifeline::SetupContext& context) {
  std::size_t size = lifeline::GlobalRef<Stack>("stack").apply(context, Push{4});
  return size;
}

std::int64_t increment_register() {
  lifeline::Client client({.job_directory = "job"});
  std::int64_t previous = lifeline::GlobalRef<lifeline::Register<std::int64_t>>("x").fetch_add(client, 5);
  return previous;
}

}  // namespace documented_fragments

namespace geometry {

class Board {
 public:
  using PointerFreeType = Board;

  [[nodiscard]] std::uint64_t get_cells() const { return cells_; }

 private:
  std::uint64_t cells_ = 0;
};

class Point : Board {};

}  // namespace geometry

template <>
inline constexpr bool lifeline::is_pointer_free<geometry::Point> = true;

static_assert(lifeline::Serializable<std::pair<geometry::Board, geometry::Point>>);
