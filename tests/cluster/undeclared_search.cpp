// A skeleton without `get_derived_data`, whose `make_search` reads the file `weight` into a variable.
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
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
};

struct PointerState {
  int depth = 0;
  int slot_index = -1;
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

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add_flag("--append", "`make_root` fills the table, instead of `make_search`", is_appending);
    arguments.add_flag("--slot", "`make_root` allocates a slot for its state", has_slots);
    arguments.add_flag("--register", "`make_root` registers its thread for `apply_move`", registers_threads);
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
    static std::atomic<int> slot_count = 0;
    get_length() += is_appending ? 1 : 0;
    if (registers_threads) {
      register_thread();
    }
    return {.slot_index = has_slots ? slot_count++ : -1};
  }

  static int make_cursor(const State& state) { return state.depth < 8 ? 2 : 0; }
  static bool make_next_move(const State& /*state*/, int& cursor, Move& move) {
    return (move = cursor--) > 0;
  }
  void apply_move(State& state, const Move& /*move*/) const {
    if (registers_threads && register_thread()) {
      throw std::logic_error("this thread has not called `make_root`");
    }
    ++state.depth;
  }
  static void undo_move(State& state, const Move& /*move*/) { --state.depth; }

  static void visit(const State& state, Result& result) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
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
