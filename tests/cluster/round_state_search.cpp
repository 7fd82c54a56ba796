// Searches whose code outside the tasks uses static variables. The variable MAIN_FORM selects one.
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdlib>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <lifeline/lifeline.hpp>
#include <lifeline/skeletons.hpp>
#include <map>
#include <mutex>
#include <random>
#include <string>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;

// NOLINTBEGIN(*-avoid-non-const-global-variables)
long task_weight = 0;
long root_weight = 0;
long copied_weight = 0;
long modulus = 0;
std::array<long, 64> weight_table{};
std::vector<long> weight_vector(64);  // NOLINT(cert-err58-cpp)
std::map<int, long> weight_map;
long indirect_weight = 0;
long (*volatile get_indirect_weight)() = [] { return indirect_weight; };
long round_count = 0;
long lazy_unit = 0;
long round_index = 0;
thread_local int thread_height = 0;
thread_local long thread_modulus = 0;
thread_local std::vector<int> thread_weights;
std::atomic<long> leaf_count = 0;
std::chrono::steady_clock::time_point round_start_time;
// NOLINTEND(*-avoid-non-const-global-variables)

/// Returns 1, with the help of a lazy variable, a constant table and a shared cache.
long compute_unit(long key) {
  static std::once_flag flag;
  std::call_once(flag, [] { lazy_unit = 1; });
  static const std::vector<long> table(64, 1);
  static std::mutex mutex;
  static std::map<long, long> cache;
  const std::scoped_lock lock(mutex);
  return cache.try_emplace(key, lazy_unit * table.back()).first->second;
}

[[gnu::noinline]] long find_mapped_weight() {
  const auto entry = weight_map.find(0);
  return entry != weight_map.end() ? entry->second : 0;
}

/// Each of 256 leaves adds the weight of its round. The result is the sum of the rounds 1 to 3.
struct WeightedRounds {
  struct Task {
    int height = 0;
    long weight = 0;
  };
  using Result = long;

  struct Round {
    long weight = 0;
    long earlier_sum = 0;
  };

  std::string storage;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add(
        "storage",
        "Where set-up code stores the weight: task, root, table, vector, map, indirect, copy or round",
        storage);
  }

  [[nodiscard]] Round start_round(long weight, long earlier_sum) const {
    ++round_count;
    leaf_count = 0;
    round_start_time = std::chrono::steady_clock::now();
    task_weight = storage == "task" ? weight : 0;
    root_weight = storage == "root" ? weight : 0;
    weight_table.fill(storage == "table" ? weight : 0);
    std::ranges::fill(weight_vector, storage == "vector" ? weight : 0);
    if (storage == "map") {
      weight_map[0] = weight;
    }
    indirect_weight = storage == "indirect" ? weight : 0;
    copied_weight = storage == "copy" ? weight : 0;
    return {storage == "round" ? weight * compute_unit(weight) : weight, earlier_sum};
  }

  [[nodiscard]] Round set_up(lifeline::SetupContext& /*context*/) const { return start_round(1, 0); }

  [[nodiscard]] std::optional<Round> set_up_next_round(const Round& round, Result sum,
                                                       lifeline::SetupContext& /*context*/) const {
    std::clog << leaf_count << " leaves in " << (std::chrono::steady_clock::now() - round_start_time) / 1ms
              << " ms\n";
    if (round.weight == 3) {
      task_weight = -1;  // No round follows.
      return std::nullopt;
    }
    return start_round(round.weight + 1, round.earlier_sum + sum);
  }

  [[nodiscard]] Task make_root(const Round& round) const {
    std::clog << "round " << round_count << '\n';
    copied_weight = storage == "copy" ? round.weight : 0;
    return {8, storage == "round" ? round.weight : root_weight};
  }

  static void execute(Task task, lifeline::Context<WeightedRounds>& context) {
    if (task.height > 0) {
      context.spawn({task.height - 1, task.weight});
      return context.spawn({task.height - 1, task.weight});
    }
    std::this_thread::sleep_for(5ms);
    const auto index = static_cast<std::size_t>(++leaf_count) % weight_table.size();
    context.add((task.weight * compute_unit(0)) + task_weight + copied_weight + weight_table.at(index));
    context.add(weight_vector.at(index) + find_mapped_weight() + get_indirect_weight());
  }

  static long report(const Round& round, Result sum) { return round.earlier_sum + sum; }
};

/// Counts 256 leaves modulo a number that `make_root` sets, and reports that count with the modulus.
template <bool IsThreadSafe, bool IsThreadLocal = false>
struct ModularCount {
  static constexpr bool is_thread_safe = IsThreadSafe;

  static long& get_modulus() { return IsThreadLocal ? thread_modulus : modulus; }

  using Task = int;

  struct Result {
    long count = 0;
    bool has_lacked_modulus = false;

    void combine(const Result& other) {
      has_lacked_modulus |= other.has_lacked_modulus || get_modulus() == 0;
      count = (count + other.count) % std::max(get_modulus(), 1L);
    }
  };

  static Task make_root() {
    get_modulus() = 100;
    return 8;
  }

  static void execute(Task task, lifeline::Context<ModularCount>& context) {
    if (task > 0) {
      context.spawn(task - 1);
      return context.spawn(task - 1);
    }
    std::this_thread::sleep_for(2ms);
    context.add(Result{.count = 1});
  }

  static long report(const Result& result) {
    return result.has_lacked_modulus ? -1 : get_modulus() + result.count;
  }
};

struct CountedRound {
  int index = 0;
  long earlier_sum = 0;
};

/// The result is the sum of the rounds 0 to `LastIndex`.
template <int LastIndex>
struct CountedRounds {
  using Task = int;
  using Result = long;
  using Round = CountedRound;

  static std::optional<Round> set_up_next_round(const Round& round, Result sum,
                                                lifeline::SetupContext& /*context*/) {
    return round.index < LastIndex ? std::optional(Round{round.index + 1, round.earlier_sum + sum})
                                   : std::nullopt;
  }

  static long report(const Round& round, Result sum) { return round.earlier_sum + sum; }
};

/// Counts the leaves of trees whose height is in a thread_local variable. The first one has its initial
/// value.
struct ThreadHeights : CountedRounds<7> {
  static Task make_root(const Round& round) {
    thread_height = round.index;
    return 0;
  }

  static void execute(Task depth, lifeline::Context<ThreadHeights>& context) {
    std::this_thread::sleep_for(2ms);
    if (depth >= thread_height) {
      return context.add(1);
    }
    context.spawn(depth + 1);
    context.spawn(depth + 1);
  }
};

/// One task ends each round while others run. A task aborts if `make_root` has changed `round_index` under
/// it.
struct FinishedRounds : CountedRounds<3> {
  static Task make_root(const Round& round) {
    round_index = round.index;
    return 0;
  }

  static void execute(Task index, lifeline::Context<FinishedRounds>& context) {
    if (index == 0) {
      for (const Task child : {1, 2, 3}) {
        context.spawn(child);
      }
      return;
    }
    std::this_thread::sleep_for(index == 3 ? 100ms : 500ms);
    if (round_index != context.get_round().index) {
      std::abort();
    }
    if (index == 3) {
      context.add(1);
      context.finish();
    }
  }
};

/// The result is the first number after `srand(seed)` in `validate`, modulo 100.
struct SeededRound : CountedRounds<0> {
  unsigned seed = 0;

  void declare_arguments(lifeline::Arguments& arguments) { arguments.add("seed", "For `srand`", seed); }
  void validate() const { std::srand(seed); }
  static Round set_up(lifeline::SetupContext& /*context*/) { return {}; }
  static Task make_root() { return std::rand() % 100; }  // NOLINT(concurrency-mt-unsafe, cert-msc*)
  static void execute(Task task, lifeline::Context<SeededRound>& context) { context.add(task); }
};

/// The first `make_root` draws, and then set-up code draws the result, once the file `slow` is absent.
struct LateSetUp {
  using Task = int;
  using Result = long;

  struct Round {
    std::optional<int> number;
  };

  // NOLINTBEGIN(concurrency-mt-unsafe, cert-msc*)
  static Task make_root() { return std::rand(); }

  static std::optional<Round> set_up_next_round(const Round& round, Result /*sum*/,
                                                lifeline::SetupContext& /*context*/) {
    while (std::filesystem::exists("slow")) {
      std::this_thread::sleep_for(10ms);
    }
    return round.number ? std::nullopt : std::optional(Round{std::rand()});
  }
  // NOLINTEND(concurrency-mt-unsafe, cert-msc*)

  static void execute(Task /*task*/, lifeline::Context<LateSetUp>& context) { context.add(1); }
  static long report(const Round& round, Result /*sum*/) { return round.number.value_or(-1); }
};

/// `validate` seeds `rand` with the variable SEED or else the clock, and set-up code draws each round's
/// offset. The result is the sum of the offset and the weight over the 256 leaves of all rounds.
struct DrawingSetUp {
  using Task = int;
  using Result = long;

  struct Round {
    long offset = 0;
    int index = 0;
    long earlier_sum = 0;
  };

  int last_round_index = 0;
  bool has_random_weight = false;
  int delay_s = 0;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add_flag("--random-weight", "`make_root` draws the weight", has_random_weight);
    arguments.add("--last-round", "The index of the last round", last_round_index);
    arguments.add("--delay-s", "The time that `set_up` waits before it draws", delay_s);
  }

  // NOLINTBEGIN(concurrency-mt-unsafe, cert-msc*)
  static void validate() {
    const char* const seed = std::getenv("SEED");
    std::srand(static_cast<unsigned>(seed != nullptr ? std::stol(seed) : std::time(nullptr)));
  }

  [[nodiscard]] Round set_up(lifeline::SetupContext& /*context*/) const {
    std::this_thread::sleep_for(std::chrono::seconds(delay_s));
    return {std::rand() % 100};
  }

  [[nodiscard]] std::optional<Round> set_up_next_round(const Round& round, Result sum,
                                                       lifeline::SetupContext& /*context*/) const {
    return round.index < last_round_index
               ? std::optional(Round{std::rand() % 100, round.index + 1, round.earlier_sum + sum})
               : std::nullopt;
  }

  [[nodiscard]] Task make_root() const {
    copied_weight = has_random_weight ? std::rand() % 100 : 0;
    return 8;
  }
  // NOLINTEND(concurrency-mt-unsafe, cert-msc*)

  static void execute(Task task, lifeline::Context<DrawingSetUp>& context) {
    if (task > 0) {
      context.spawn(task - 1);
      return context.spawn(task - 1);
    }
    std::this_thread::sleep_for(std::filesystem::exists("slow") ? 300ms : 2ms);
    context.add(context.get_round().offset + copied_weight);
  }

  static long report(const Round& round, Result sum) { return round.earlier_sum + sum; }
};

/// `validate` seeds `rand` anew in each process, and only the later calls of `make_root` draw. The result is
/// the number of leaves whose node has drawn the weight of their root.
struct LateDraws : CountedRounds<2> {
  struct Task {
    int height = 0;
    long weight = 0;
  };

  int height = 0;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("height", "That of the trees", height);
  }

  static void validate() { std::srand(std::random_device()()); }

  [[nodiscard]] Task make_root(const Round& round) const {
    copied_weight = round.index > 0 ? std::rand() : 0;  // NOLINT(concurrency-mt-unsafe, cert-msc*)
    return {height, copied_weight};
  }

  static void execute(Task task, lifeline::Context<LateDraws>& context) {
    if (task.height > 0) {
      context.spawn({task.height - 1, task.weight});
      return context.spawn({task.height - 1, task.weight});
    }
    std::this_thread::sleep_for(std::filesystem::exists("slow") ? 300ms : 2ms);
    context.add(task.weight == copied_weight ? 1 : 0);
  }
};

/// `validate` seeds `rand` anew in each process, and `set_up_next_round` stores a number of it in a register.
/// The task waits while the file `slow` exists. The set-up code waits while `slow_set_up` does.
struct StoredDraw : CountedRounds<0> {
  static void wait_for_removal(const char* path) {
    while (std::filesystem::exists(path)) {
      std::this_thread::sleep_for(10ms);
    }
  }

  static void validate() { std::srand(std::random_device()()); }
  static Task make_root() { return 1; }

  static void execute(Task task, lifeline::Context<StoredDraw>& context) {
    wait_for_removal("slow");
    context.add(task);
  }

  static std::optional<Round> set_up_next_round(const Round& /*round*/, Result /*sum*/,
                                                lifeline::SetupContext& context) {
    const int sample = std::rand();  // NOLINT(concurrency-mt-unsafe, cert-msc*)
    lifeline::GlobalRef<lifeline::Register<int>>("sample").create(context, sample);
    std::ofstream("set_up_pids", std::ios::app) << getpid() << '\n';
    wait_for_removal("slow_set_up");
    return std::nullopt;
  }
};

/// Each of 256 leaves adds the weight that `make_root` has stored. The variable WEIGHT is added to it.
template <bool IsThreadLocal, bool IsReported = false>
struct RootWeight {
  using Task = int;
  using Result = long;

  int weight = 0;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("weight", "That of a leaf", weight);
  }
  static auto get_derived_data() { return std::tie(modulus); }

  [[nodiscard]] Task make_root() const {
    if constexpr (IsThreadLocal) {
      thread_height = weight != 0 ? weight : thread_height;
    } else {
      modulus = weight + std::stol(std::getenv("WEIGHT"));  // NOLINT(concurrency-mt-unsafe)
    }
    return 8;
  }

  static void execute(Task task, lifeline::Context<RootWeight>& context) {
    if (task > 0) {
      context.spawn(task - 1);
      return context.spawn(task - 1);
    }
    std::this_thread::sleep_for(2ms);
    context.add(IsThreadLocal ? thread_height : modulus);
  }

  static long report(Result sum) { return sum + (IsReported ? thread_height : 0); }
};

/// Its `make_search` stores the weight in a thread_local variable, which the threads of thieves lack.
struct ThreadLocalProblem {
  int weight = 0;
  bool has_no_root_weight = false;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add_flag("--no-root-weight", "`make_root` does not set the weight", has_no_root_weight);
    arguments.add("weight", "That of a leaf", weight);
  }
  static auto get_derived_data() { return std::tie(); }

  [[nodiscard]] RootWeight<true> make_search() const {
    thread_height = has_no_root_weight ? weight : -1;
    return {has_no_root_weight ? 0 : weight};
  }
};

std::mt19937& get_generator() {
  thread_local std::mt19937 generator(7);  // NOLINT(cert-msc*)
  return generator;
}

/// Sums the indices of 1,024 leaves in a random order.
struct ShuffledLeaves {
  using Task = long;
  using Result = long;

  static Task make_root() { return 1; }

  static void execute(Task task, lifeline::Context<ShuffledLeaves>& context) {
    if (task >= 1024) {
      std::this_thread::sleep_for(1ms);
      return context.add(task - 1024);
    }
    const long first = static_cast<long>(get_generator()() % 2);
    context.spawn((2 * task) + first);
    context.spawn((2 * task) + 1 - first);
  }
};

/// Its `make_search` uses the generator of the tasks, and a variable that they do not touch.
struct ShuffledProblem {
  static auto get_derived_data() { return std::tie(); }

  static ShuffledLeaves make_search() {
    get_generator().seed(8);  // NOLINT(cert-msc*)
    thread_height = 1;
    return {};
  }
};

/// Counts the leaves whose thread has called `make_root` exactly once.
struct AppendedTable {
  using State = int;
  using Move = int;
  using Cursor = int;
  using Result = lifeline::Sum<>;

  int height = 0;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("height", "That of the tree", height);
  }

  [[nodiscard]] State make_root() const {
    std::cerr << "make_root call\n";
    thread_weights.push_back(1);
    return height;
  }

  static Cursor make_cursor(const State& /*state*/) { return 0; }

  static bool make_next_move(const State& state, Cursor& cursor, Move& move) {
    move = cursor++;
    return state > 0 && move < 2;
  }

  static void apply_move(State& state, const Move& /*move*/) { --state; }
  static void undo_move(State& state, const Move& /*move*/) { ++state; }

  static void visit(const State& state, Result& result) {
    if (state == 0) {
      std::this_thread::sleep_for(1ms);
      result.add(thread_weights.size() == 1 ? 1 : 0);
    }
  }

  [[nodiscard]] auto make_search() const { return lifeline::Enumeration(*this); }
};

/// A path of long tasks, each of which becomes a chunk. Each call of `make_root` prints a line.
struct LoggedPath {
  struct State {
    int depth = 0;
    bool has_child = false;
  };
  using Value = int;
  static constexpr lifeline::Goal goal = lifeline::Goal::maximize;

  int length = 0;
  bool sets_variable = false;
  int root_delay_ms = 0;
  int task_delay_ms = 10;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("length", "That of the path", length);
    arguments.add_flag("--sets-variable", "`make_root` sets a thread_local variable", sets_variable);
    arguments.add("--root-delay-ms", "The duration of `make_root`", root_delay_ms);
    arguments.add("--task-delay-ms", "The duration of a task", task_delay_ms);
  }

  [[nodiscard]] State make_root() const {
    std::cerr << "make_root call\n";
    std::this_thread::sleep_for(std::chrono::milliseconds(root_delay_ms));
    if (sets_variable) {
      thread_weights.push_back(length);
    }
    return {};
  }

  bool make_next_child(State& parent, State& child) const {
    if (parent.depth == length || std::exchange(parent.has_child, true)) {
      return false;
    }
    if (sets_variable && thread_weights != std::vector{length}) {
      throw std::logic_error("the thread has not called this instance's `make_root` exactly once");
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(task_delay_ms));
    child = {.depth = parent.depth + 1};
    return true;
  }

  static std::optional<Value> get_value(const State& state) { return state.depth; }
  [[nodiscard]] Value get_bound(const State& /*state*/) const { return length + 1; }
  static int get_witness(const State& state) { return state.depth; }
  [[nodiscard]] auto make_search() const { return lifeline::BranchAndBound(*this); }
};

/// Counts the leaves of a binary tree by a weight that `make_root` sets. `make_search` rejects the height 0.
struct WeightedTree {
  struct Search {
    using Task = int;
    using Result = std::uint64_t;
    int height = 0;

    [[nodiscard]] Task make_root() const {
      thread_weights = {1};
      return height;
    }

    static void execute(Task task, lifeline::Context<Search>& context) {
      std::this_thread::sleep_for(std::chrono::milliseconds(6));
      if (task == 0) {
        return context.add(thread_weights.size());
      }
      context.spawn(task - 1);
      context.spawn(task - 1);
    }
  };

  int height = 0;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("height", "That of the tree", height);
  }

  static auto get_derived_data() { return std::tie(); }

  [[nodiscard]] Search make_search() const {
    if (height == 0) {
      throw std::runtime_error("`height` is 0");
    }
    return {height};
  }
};

/// The pause lets calls on other threads overlap.
int draw_weight() {
  std::ignore = std::rand();  // NOLINT(concurrency-mt-unsafe, cert-msc*)
  std::this_thread::sleep_for(2ms);
  return std::rand() % 100;  // NOLINT(concurrency-mt-unsafe, cert-msc*)
}

/// Each of 64 leaves adds `search_weight`, and a weight that `make_root` draws.
struct DrawnTree {
  struct State {
    int height = 6;
    int child_count = 0;
  };
  using Result = long;

  int search_weight = 0;

  [[nodiscard]] auto get_derived_data() const { return std::tie(search_weight); }

  static State make_root() {
    thread_height = draw_weight();
    return {};
  }

  void visit(const State& state, Result& result) const {
    std::this_thread::sleep_for(1ms);
    if (std::filesystem::exists("task_draws")) {
      std::ignore = std::rand();  // NOLINT(concurrency-mt-unsafe, cert-msc*)
    }
    result += state.height == 0 ? search_weight + thread_height : 0;
  }
};

struct DrawnChildren : DrawnTree {
  static bool make_next_child(State& parent, State& child) {
    child = {.height = parent.height - 1};
    return parent.height > 0 && parent.child_count++ < 2;
  }
};

struct DrawnMoves : DrawnTree {
  using Move = int;

  static int make_cursor(const State& state) { return state.height > 0 ? 2 : 0; }
  static bool make_next_move(const State& /*state*/, int& cursor, Move& move) {
    move = cursor--;
    return move > 0;
  }
  static void apply_move(State& state, const Move& /*move*/) { --state.height; }
  static void undo_move(State& state, const Move& /*move*/) { ++state.height; }
};

template <typename Space>
struct DrawnWeights {
  unsigned seed = 0;

  void declare_arguments(lifeline::Arguments& arguments) { arguments.add("seed", "For `srand`", seed); }
  static auto get_derived_data() { return std::tie(); }

  [[nodiscard]] auto make_search() const {
    std::srand(seed);
    return lifeline::Enumeration(Space{{draw_weight()}});
  }
};

}  // namespace

int main(int argc, char** argv) {
  const char* const variable = std::getenv("MAIN_FORM");  // NOLINT(concurrency-mt-unsafe)
  const std::string_view form = variable != nullptr ? variable : "";
  if (form == "modulus") {
    return lifeline::run_main<ModularCount<true>>(argc, argv);
  }
  if (form == "modulus_in_processes") {
    return lifeline::run_main<ModularCount<false>>(argc, argv);
  }
  if (form == "thread_heights") {
    return lifeline::run_main<ThreadHeights>(argc, argv);
  }
  if (form == "finished_rounds") {
    return lifeline::run_main<FinishedRounds>(argc, argv);
  }
  if (form == "seeded_round") {
    return lifeline::run_main<SeededRound>(argc, argv);
  }
  if (form == "late_set_up") {
    return lifeline::run_main<LateSetUp>(argc, argv);
  }
  if (form == "drawing_set_up") {
    return lifeline::run_main<DrawingSetUp>(argc, argv);
  }
  if (form == "thread_weight") {
    return lifeline::run_main<RootWeight<true>>(argc, argv);
  }
  if (form == "thread_modulus_in_processes") {
    return lifeline::run_main<ModularCount<false, true>>(argc, argv);
  }
  if (form == "reported_thread_weight") {
    return lifeline::run_main<RootWeight<true, true>>(argc, argv);
  }
  if (form == "drawn_weights") {
    return lifeline::run_main<DrawnWeights<DrawnChildren>>(argc, argv);
  }
  if (form == "drawn_weights_with_moves") {
    return lifeline::run_main<DrawnWeights<DrawnMoves>>(argc, argv);
  }
  if (form == "thread_local_problem") {
    return lifeline::run_main<ThreadLocalProblem>(argc, argv);
  }
  if (form == "shuffled_leaves") {
    return lifeline::run_main<ShuffledProblem>(argc, argv);
  }
  if (form == "late_draws") {
    return lifeline::run_main<LateDraws>(argc, argv);
  }
  if (form == "stored_draw") {
    return lifeline::run_main<StoredDraw>(argc, argv);
  }
  if (form == "logged_path") {
    return lifeline::run_main<LoggedPath>(argc, argv);
  }
  if (form == "weighted_tree") {
    return lifeline::run_main<WeightedTree>(argc, argv);
  }
  if (form == "appended_table") {
    return lifeline::run_main<AppendedTable>(argc, argv);
  }
  if (form == "declared_weight") {
    return lifeline::run_main<RootWeight<false>>(argc, argv);
  }
  return lifeline::run_main<WeightedRounds>(argc, argv);
}
