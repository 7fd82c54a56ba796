// Finds a sequence of spins with the least sum of squared autocorrelations. The bound is Fortran code with
// SAVE arrays, so each worker must be a process.
#include <lifeline/skeletons.hpp>

extern "C" int bound_energy(int length, const int* spins);

struct LowAutocorrelation {
  static constexpr bool is_thread_safe = false;
  static constexpr lifeline::Goal goal = lifeline::Goal::minimize;
  using Value = int;

  int length = 0;

  struct State {
    std::array<int, 64> spins{};
    int decided_count = 0;
    int child_count = 0;
    int energy_bound = 0;
  };

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("length", "The number of spins", length, 2, 64);
  }
  [[nodiscard]] auto make_search() const { return lifeline::BranchAndBound(*this); }

  static State make_root() { return {.spins = {1}, .decided_count = 1}; }  // Negation keeps the energy.

  /// Decides the spins from both ends, which fixes the longest lags first.
  bool make_next_child(State& parent, State& child) const {
    if (parent.decided_count == length || parent.child_count == 2) {
      return false;
    }
    const int offset = parent.decided_count / 2;
    const int index = parent.decided_count % 2 == 0 ? offset : length - 1 - offset;
    child = {.spins = parent.spins, .decided_count = parent.decided_count + 1};
    child.spins[index] = parent.child_count++ == 0 ? 1 : -1;
    child.energy_bound = bound_energy(length, child.spins.data());
    return true;
  }

  static int get_bound(const State& state) { return state.energy_bound; }
  [[nodiscard]] std::optional<int> get_value(const State& state) const {
    return state.decided_count == length ? std::optional(state.energy_bound) : std::nullopt;
  }
  [[nodiscard]] std::vector<int> get_witness(const State& state) const {
    return {state.spins.begin(), state.spins.begin() + length};
  }
};

int main(int argc, char** argv) {
  return lifeline::run_main<LowAutocorrelation>(argc, argv);
}
