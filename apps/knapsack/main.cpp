#include "knapsack/search.hpp"

int main(int argc, char** argv) {
  return lifeline::run_main<solvers::knapsack::Problem>(argc, argv);
}
