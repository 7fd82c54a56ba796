#include "clique/search.hpp"

int main(int argc, char** argv) {
  return lifeline::run_main<solvers::clique::Problem>(argc, argv);
}
