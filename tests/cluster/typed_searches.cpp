// The searches of the tests that depend on a type: of the result, the search, the bag or the skeleton.
// The environment variable SEARCH_NAME selects one. All control files are in the working directory.
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <lifeline/lifeline.hpp>
#include <lifeline/skeletons.hpp>
#include <map>
#include <optional>
#include <stdexcept>
#include <string>
#include <thread>
#include <utility>
#include <vector>

namespace {

using namespace std::chrono_literals;
using Integer = std::uint64_t;

/// Counts the leaves of a binary tree. Merging two results that are not empty takes 300 ms.
struct SlowCombine {
  struct Result {
    Integer leaf_count = 0;
    Integer combine_ms = 0;
    std::string padding;

    void combine(const Result& other) {
      std::this_thread::sleep_for(std::min(combine_ms, other.combine_ms) * 1ms);
      combine_ms = std::max(combine_ms, other.combine_ms);
      leaf_count += other.leaf_count;
      padding.resize(std::max(padding.size(), other.padding.size()));
    }
    [[nodiscard]] Integer report() const { return leaf_count; }
  };
  using Task = Integer;  ///< The height of the subtree.

  Integer height = 0;
  Integer result_size = 0;
  Integer combine_ms = 300;
  bool has_timed_adds = false;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("height", "The height of the tree", height);
    arguments.add("result_size", "The bytes of a result that is not empty", result_size);
    arguments.add("--combine-ms", "The time to combine two results that are not empty", combine_ms);
    arguments.add_flag("--timed-adds", "Each leaf adds its Unix time to `add_times_s`", has_timed_adds);
  }

  [[nodiscard]] Task make_root() const { return height; }

  void execute(Task task, lifeline::Context<SlowCombine>& context) const {
    while (task == height && !std::filesystem::exists("start")) {
      std::this_thread::sleep_for(5ms);
    }
    if (task > 0) {
      context.spawn(task - 1);
      return context.spawn(task - 1);
    }
    std::this_thread::sleep_for(2ms);
    ++context.get_result().leaf_count;
    context.get_result().combine_ms = combine_ms;
    context.get_result().padding.resize(result_size);
    if (has_timed_adds) {
      lifeline::GlobalRef<lifeline::Accumulator<lifeline::Histogram<Integer>>>("add_times_s")
          .add(context, static_cast<Integer>(std::chrono::system_clock::now().time_since_epoch() / 1s));
    }
  }
};

/// Counts one task. `report` creates the file `reporting`, and then waits for the file `release`.
struct BlockedReport {
  using Task = Integer;
  using Result = Integer;

  [[nodiscard]] static Task make_root() { return 1; }

  static void execute(Task task, lifeline::Context<BlockedReport>& context) { context.add(task); }

  static Integer report(const Result& result) {
    std::ofstream("reporting") << '\n';
    while (!std::filesystem::exists("release")) {
      std::this_thread::sleep_for(5ms);
    }
    return result;
  }
};

/// No task reads the second element. With the file `indeterminate`, it differs between processes, as an
/// uninitialized one does.
struct PartialArrayProblem {
  struct Search {
    using Task = int;
    using Result = Integer;

    std::array<Integer, 2> weights;

    [[nodiscard]] static Task make_root() { return 16; }

    void execute(Task height, lifeline::Context<Search>& context) const {
      if (height > 0) {
        context.spawn(height - 1);
        return context.spawn(height - 1);
      }
      std::this_thread::sleep_for(10ms);
      context.add(weights.front());
    }
  };

  [[nodiscard]] static auto get_derived_data() { return std::tie(); }

  [[nodiscard]] static Search make_search() {
    return {{1, static_cast<Integer>(std::filesystem::exists("indeterminate") ? ::getpid() : 0)}};
  }
};

/// Counts the integers below `length`, with a bag of ranges.
struct RangeCount {
  using Result = Integer;

  struct Bag {
    std::vector<std::pair<Integer, Integer>> ranges;

    [[nodiscard]] std::size_t size() const {
      std::size_t entry_count = 0;
      for (const auto& [begin, end] : ranges) {
        entry_count += end - begin;
      }
      return entry_count;
    }

    Integer process(const RangeCount& /*search*/, lifeline::BagContext<RangeCount>& context) {
      Integer task_count = 0;
      do {
        if (++ranges.back().first == ranges.back().second) {
          ranges.pop_back();
        }
      } while (!context.should_yield(++task_count) && !ranges.empty());
      context.get_result() += task_count;
      return task_count;
    }

    Bag split() {
      Bag share;
      for (auto& [begin, end] : ranges) {
        if (const Integer middle = begin + ((end - begin) / 2); middle > begin) {
          share.ranges.emplace_back(middle, std::exchange(end, middle));
        }
      }
      return share;
    }

    void merge(Bag other) { ranges.insert(ranges.end(), other.ranges.begin(), other.ranges.end()); }
  };

  Integer length = 0;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("length", "The length of the range", length, 1);
  }

  [[nodiscard]] Bag make_root_bag() const { return {{{0, length}}}; }
};

/// Minimizes the energy of a chain of 1 to 14 sites of 3 species. All members are pure functions.
struct KeyedChain {
  using Value = int;
  static constexpr lifeline::Goal goal = lifeline::Goal::minimize;
  static constexpr int max_length = 14;
  static constexpr int max_site_energy = 50;
  static constexpr int suffix_count = 729;

  struct State {
    int length = 0;
    int energy = 0;
    int suffix = 0;  ///< The last 6 species, in base 3.
    int next_species = 0;
  };

  int key_interval = 1;
  std::uint32_t seed = 0;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("key_interval", "The distance between the layers that have keys", key_interval, 1);
    arguments.add("seed", "Selects the energies", seed);
  }

  [[nodiscard]] auto make_search() const { return lifeline::BranchAndBound(*this); }
  [[nodiscard]] static State make_root() { return {}; }

  [[nodiscard]] int get_site_energy(int site, int suffix) const {
    const std::uint32_t hash =
        ((seed * 1000) + static_cast<std::uint32_t>((site * 27) + (suffix % 27) + 1)) * 2654435761U;
    return static_cast<int>(((hash ^ (hash >> 15U)) * 2246822519U >> 16U) % 101) - max_site_energy;
  }

  bool make_next_child(State& parent, State& child) const {
    if (parent.length == max_length || parent.next_species == 3) {
      return false;
    }
    const int suffix = ((parent.suffix * 3) + parent.next_species++) % suffix_count;
    child = {parent.length + 1, parent.energy + get_site_energy(parent.length, suffix), suffix};
    return true;
  }

  [[nodiscard]] std::optional<int> get_key(const State& state) const {
    const int key = (state.length * suffix_count) + state.suffix;
    return state.length % key_interval == 0 ? std::optional(key) : std::nullopt;
  }
  [[nodiscard]] static int get_cost(const State& state) { return state.energy; }
  [[nodiscard]] static Value get_bound(const State& state) {
    return state.energy - (max_site_energy * (max_length - state.length));
  }
  [[nodiscard]] static std::optional<Value> get_value(const State& state) {
    return state.length > 0 ? std::optional(state.energy) : std::nullopt;
  }
  [[nodiscard]] static int get_witness(const State& state) { return state.suffix; }
};

/// An in-place tree: a chain of `max_depth` moves with one further leaf at each level. A leaf takes 5 ms.
struct DeepChain {
  struct State {
    Integer depth = 0;
    bool is_leaf = false;
  };
  using Move = std::uint8_t;
  using Result = Integer;

  Integer max_depth = 0;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("depth", "The length of the chain", max_depth);
  }

  [[nodiscard]] auto make_search() const { return lifeline::Enumeration(*this); }
  [[nodiscard]] static State make_root() { return {}; }
  [[nodiscard]] static int make_cursor(const State& /*state*/) { return 0; }

  bool make_next_move(const State& state, int& cursor, Move& move) const {
    move = static_cast<Move>(cursor);
    return !state.is_leaf && state.depth < max_depth && cursor++ < 2;
  }
  static void apply_move(State& state, const Move& move) { state = {state.depth + 1, move > 0}; }
  static void undo_move(State& state, const Move& /*move*/) { state = {state.depth - 1, false}; }
  static void visit(const State& state, Result& result) {
    std::this_thread::sleep_for(state.is_leaf ? 5ms : 0ms);
    ++result;
  }
};

/// A root with 600,000 children, each of which takes 1 ms to make.
struct WideRoot {
  struct State {
    Integer index = 0;
    Integer child_count = 0;
  };
  using Result = Integer;

  bool has_keys = false;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add_flag("--keys", "Each state has a key", has_keys);
  }

  [[nodiscard]] auto make_search() const { return lifeline::Enumeration(*this); }
  [[nodiscard]] static State make_root() { return {}; }
  [[nodiscard]] std::optional<Integer> get_key(const State& state) const {
    return has_keys ? std::optional(state.index) : std::nullopt;
  }
  static bool make_next_child(State& parent, State& child) {
    std::this_thread::sleep_for(1ms);
    child = {.index = ++parent.child_count};
    return parent.index == 0 && parent.child_count <= 600'000;
  }
  static void visit(const State& /*state*/, Result& result) { ++result; }
};

/// A tree that outlasts any test. Its leaves take over 0.1 s, and throw once their node is leaving.
struct ThrowingLeaves {
  using Task = Integer;  ///< The height of the subtree.
  using Result = Integer;

  [[nodiscard]] static Task make_root() { return 20; }

  static void execute(Task task, lifeline::Context<ThrowingLeaves>& context) {
    if (task > 0) {
      context.spawn(task - 1);
      return context.spawn(task - 1);
    }
    for (int step = 0; step < 1000; ++step) {
      if (context.is_leaving()) {
        throw std::runtime_error("the node is leaving");
      }
      std::this_thread::sleep_for(100us);
    }
  }
};

template <typename Problem>
int run_search(int argc, char** argv) {
  return lifeline::run_main<Problem>(argc, argv);
}

}  // namespace

int main(int argc, char** argv) {
  const std::map<std::string, int (*)(int, char**)> searches{
      {"slow_combine", run_search<SlowCombine>},       {"blocked_report", run_search<BlockedReport>},
      {"range_count", run_search<RangeCount>},         {"keyed_chain", run_search<KeyedChain>},
      {"deep_chain", run_search<DeepChain>},           {"wide_root", run_search<WideRoot>},
      {"throwing_leaves", run_search<ThrowingLeaves>}, {"partial_array", run_search<PartialArrayProblem>},
  };
  const char* const name = std::getenv("SEARCH_NAME");
  return searches.at(name != nullptr ? name : "")(argc, argv);
}
