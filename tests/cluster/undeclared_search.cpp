// A skeleton without `get_derived_data`, whose `make_search` reads the file `weight` into a variable.
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <lifeline/skeletons.hpp>
#include <map>
#include <mutex>
#include <set>
#include <stdexcept>
#include <string>
#include <thread>
#include <vector>

// NOLINTBEGIN(*-avoid-non-const-global-variables, misc-use-internal-linkage, cert-err58-cpp)
int global_weight = 0;
int stopped = 0;  // libcrypto has a local variable of this name and size.

namespace {

std::array<int, 4096> internal_weights{1};
std::vector<int> heap_weights(1);
std::vector<int> mapped_weights(std::size_t{9} << 20U);  // Beyond the largest block inside a heap.
std::map<int, std::vector<int>> nested_weights{{1, {1}}, {2, {1}}, {3, {1}}};
// NOLINTEND(*-avoid-non-const-global-variables, misc-use-internal-linkage, cert-err58-cpp)

const lifeline::GlobalRef<lifeline::Register<int>> static_reference("static");  // NOLINT(cert-err58-cpp)

/// Adds the weight for each of 8,191 states, which take 10 ms until the file `finish` exists.
struct WeightSum {
  struct State {
    int depth = 0;
    int child_count = 0;
  };
  using Result = std::int64_t;

  static inline int member_weight = 0;

  std::string storage;
  int field_weight = 0;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("storage", "field, global, internal, member, local, heap, mapped, nested or namesake",
                  storage);
  }

  [[nodiscard]] int& get_static_weight() const {
    static int local_weight = 0;
    if (storage == "global" || storage == "internal") {
      return storage == "global" ? global_weight : internal_weights.back();
    }
    if (storage == "heap" || storage == "mapped") {
      return storage == "heap" ? heap_weights.front() : mapped_weights.back();
    }
    if (storage == "nested" || storage == "namesake") {
      return storage == "nested" ? nested_weights.at(3).front() : stopped;
    }
    return storage == "member" ? member_weight : local_weight;
  }

  [[nodiscard]] auto make_search() const {
    const lifeline::GlobalRef<lifeline::Register<int>> reference(storage);  // The runtime notes its name.
    WeightSum space = *this;
    std::ifstream("weight") >> (storage == "field" ? space.field_weight : get_static_weight());
    std::clog << "the weight is " << 1.0 * (space.field_weight + get_static_weight()) << '\n';
    return lifeline::Enumeration(space);
  }

  [[nodiscard]] static State make_root() { return {}; }

  static bool make_next_child(State& parent, State& child) {
    child = {.depth = parent.depth + 1};
    return parent.depth < 12 && parent.child_count++ < 2;
  }

  void visit(const State& /*state*/, Result& result) const {
    std::this_thread::sleep_for(std::chrono::milliseconds(std::filesystem::exists("finish") ? 0 : 10));
    result += field_weight + get_static_weight();
  }
};

struct PlainState {
  int depth = 0;
  int slot_index = -1;
  int drawn_weight = 0;
  int first_move = 0;
  std::vector<int> reserved_path{};
};

struct PointerState {
  int depth = 0;
  int slot_index = -1;
  int drawn_weight = 0;
  int first_move = 0;
  std::vector<int> reserved_path{};
  const int* unused_pointer = nullptr;

  bool operator==(const PointerState&) const = default;
};

/// Adds the length of a table for each of the 511 states of a tree with moves, unless two threads share a
/// slot.
template <typename StateType>
struct TableLengthSum {
  using State = StateType;
  using Move = int;
  using Result = std::int64_t;

  bool is_appending = false;
  bool has_slots = false;
  bool registers_threads = false;
  bool is_refilling = false;
  bool is_drawing = false;
  bool is_endless = false;
  bool has_random_moves = false;
  bool has_late_reads = false;
  int seed = 0;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add_flag("--append", "`make_root` fills the table, instead of `make_search`", is_appending);
    arguments.add_flag("--slot", "`make_root` allocates a slot for its state", has_slots);
    arguments.add_flag("--register", "`make_root` registers its thread for `apply_move`", registers_threads);
    arguments.add_flag("--refill", "`make_root` empties the table, and fills it again", is_refilling);
    arguments.add_flag("--draw", "`make_root` draws a weight for its state", is_drawing);
    arguments.add_flag("--endless", "The tree has over 2^40 states", is_endless);
    arguments.add_flag("--random-moves", "The moves have random numbers, which do not count",
                       has_random_moves);
    arguments.add_flag("--late", "Only the second half of the tree reads the table", has_late_reads);
    arguments.add("--seed-of-validate", "For `srand`, unless it is 0", seed);
  }

  void validate() const {
    if (seed != 0) {
      std::srand(seed);
    }
  }

  /// Returns whether the calling thread was not yet registered.
  static bool register_thread() {
    static std::mutex mutex;
    static std::set<std::thread::id> thread_ids;
    const std::scoped_lock lock(mutex);
    return thread_ids.insert(std::this_thread::get_id()).second;
  }

  static std::atomic<int>& get_length() {
    static std::atomic<int> length = 0;
    return length;
  }

  static bool take_slot(int index) {
    static std::array<std::atomic<pid_t>, 1024> thread_ids{};
    const auto thread_id = static_cast<pid_t>(::syscall(SYS_gettid));
    const pid_t previous_id = thread_ids.at(index).exchange(thread_id);
    return previous_id == 0 || previous_id == thread_id;
  }

  [[nodiscard]] static auto get_derived_data() { return std::tie(); }

  [[nodiscard]] auto make_search() const {
    get_length() = is_appending ? 0 : 1;
    return lifeline::Enumeration(*this);
  }

  [[nodiscard]] State make_root() const {
    static std::atomic<int> call_count = 0;
    const int call_index = call_count++;
    get_length() += is_appending ? 1 : 0;
    if (has_random_moves) {
      std::srand(7);  // NOLINT(cert-msc*)
    }
    if (is_refilling) {
      get_length() = 0;
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
      get_length() = 1;
    }
    if (registers_threads) {
      register_thread();
    }
    State state{.slot_index = has_slots ? call_index : -1};
    state.drawn_weight = is_drawing ? std::rand() : 0;  // NOLINT(concurrency-mt-unsafe, cert-msc*)
    state.reserved_path.reserve(1);
    return state;
  }

  [[nodiscard]] int make_cursor(const State& state) const {
    return state.depth < (is_endless ? 40 : 8) ? 2 : 0;
  }
  bool make_next_move(const State& /*state*/, int& cursor, Move& move) const {
    move = cursor + (has_random_moves ? std::rand() % 1000 : 0);  // NOLINT(concurrency-mt-unsafe, cert-msc*)
    return cursor-- > 0;
  }
  void apply_move(State& state, const Move& move) const {
    if (registers_threads && register_thread()) {
      throw std::logic_error("this thread has not called `make_root`");
    }
    if (state.reserved_path.capacity() == 0) {
      throw std::logic_error("the state lacks the capacity that `make_root` has reserved");
    }
    state.first_move = ++state.depth == 1 ? move : state.first_move;
  }
  static void undo_move(State& state, const Move& /*move*/) {
    state.first_move = --state.depth == 0 ? 0 : state.first_move;
  }

  void visit(const State& state, Result& result) const {
    std::this_thread::sleep_for(std::chrono::milliseconds(has_late_reads ? 5 : 1));
    if (has_late_reads && state.first_move != 1) {
      ++result;
      return;
    }
    result += state.drawn_weight;
    result += state.slot_index < 0 || take_slot(state.slot_index) ? get_length().load() : 0;
  }
};

}  // namespace

int main(int argc, char** argv) {
  if (std::filesystem::exists("moves")) {
    return lifeline::run_main<TableLengthSum<PlainState>>(argc, argv);
  }
  if (std::filesystem::exists("pointer_moves")) {
    return lifeline::run_main<TableLengthSum<PointerState>>(argc, argv);
  }
  return lifeline::run_main<WeightSum>(argc, argv);
}
