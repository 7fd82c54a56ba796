// Counts the square-lattice animals of `size` sites, by their number of nearest-neighbor contacts.
#include <lifeline/lifeline.hpp>

#include "lattice_animal.hpp"

struct LatticeAnimals {
  int size = 0;

  using Task = Animal;
  struct Result {
    lifeline::Sum<> animal_count;
    lifeline::Histogram<int> contacts;
  };

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("size", "Number of sites", size, 1, Animal::max_size);
  }

  static Task make_root() { return Animal{}; }

  void execute(Task animal, lifeline::Context<LatticeAnimals>& context) const {
    if (animal.site_count == size) {
      context.get_result().animal_count.add(1);
      context.get_result().contacts.add(animal.contact_count);
      return;
    }
    while (animal.candidate_count > 0) {
      context.spawn(animal.make_next_child());
    }
  }
};

int main(int argc, char** argv) {
  return lifeline::run_main<LatticeAnimals>(argc, argv);
}
