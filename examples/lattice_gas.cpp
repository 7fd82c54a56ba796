// Counts the states of the hard-core lattice gas of lattice_gas.hpp, with or without memoization.
#include "lattice_gas.hpp"

struct MemoizedLatticeGas : LatticeGas {
  static Sites get_key(const State& state) { return state.sites; }
  [[nodiscard]] LatticeGas get_derived_data() const { return {*this}; }
};

struct Problem {
  int width = 0;
  int height = 0;
  bool memoizes = false;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("width", "Sites in a row", width, 1, 32);
    arguments.add("height", "Number of rows", height, 1, 64);
    arguments.add_flag("--memoize", "Keep the count of each set of sites", memoizes);
  }

  void validate() const {
    if (width * height > 64) {
      throw lifeline::InputError("width * height must be at most 64");
    }
  }

  using Search = std::variant<lifeline::Fold<LatticeGas>, lifeline::Fold<MemoizedLatticeGas>>;

  [[nodiscard]] Search make_search() const {
    const LatticeGas space = LatticeGas::make_grid(width, height);
    return memoizes ? Search(lifeline::Fold(MemoizedLatticeGas{space})) : Search(lifeline::Fold(space));
  }
};

int main(int argc, char** argv) {
  return lifeline::run_main<Problem>(argc, argv);
}
