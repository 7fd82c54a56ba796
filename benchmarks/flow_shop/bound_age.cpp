// An endless search whose bound is the time in milliseconds since its start, on one machine. The difference
// between the time and the proven bound is the age of that bound.
#include <lifeline/skeletons.hpp>
#include <thread>

struct ClockSearch {
  using Value = std::int64_t;
  static constexpr lifeline::Goal goal = lifeline::Goal::minimize;
  using State = int;  // The number of children to come.

  int chain_count = 0;
  Value start_time_ms = 0;

  static Value get_time_ms() {
    return std::chrono::steady_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
  }

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("chain_count", "One for each worker", chain_count);
  }
  void validate() { start_time_ms = get_time_ms(); }
  [[nodiscard]] auto make_search() const { return lifeline::BranchAndBound(*this); }

  [[nodiscard]] State make_root() const { return chain_count; }
  static bool make_next_child(State& parent, State& child) {
    std::this_thread::sleep_for(std::chrono::milliseconds(parent > 0 ? 2 : 0));
    child = 1;
    return parent-- > 0;
  }
  [[nodiscard]] Value get_bound(State state) const {
    return state > 0 ? get_time_ms() - start_time_ms : INT64_MAX;
  }
  static std::optional<Value> get_value(State /*state*/) { return std::nullopt; }
  static int get_witness(State /*state*/) { return 0; }
};

int main(int argc, char** argv) {
  return lifeline::run_main<ClockSearch>(argc, argv);
}
