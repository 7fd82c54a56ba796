#include "lifeline/lifeline.hpp"
#include "problem.hpp"

int main(int argc, char** argv) {
  return lifeline::run_main<uts::Problem>(argc, argv);
}
