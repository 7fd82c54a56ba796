#include "permutations.hpp"

int main(int argc, char** argv) {
  return lifeline::run_main<Permutations>(argc, argv);
}
