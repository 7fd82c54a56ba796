// Solves the traveling salesman problem of shortest_tour.hpp, which drops dominated states.
#include "shortest_tour.hpp"

struct Problem {
  ShortestTour space;
  lifeline::BranchAndBoundOptions<ShortestTour::Value> options;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("city_count", "Number of cities", space.city_count, 2, ShortestTour::max_city_count);
    options.declare_arguments(arguments);
  }
  [[nodiscard]] auto make_search() const { return lifeline::BranchAndBound(space, options); }
};

int main(int argc, char** argv) {
  return lifeline::run_main<Problem>(argc, argv);
}
