#include "ising/problem.hpp"

int main(int argc, char** argv) {
  return lifeline::run_main<solvers::ising::Problem>(argc, argv);
}
