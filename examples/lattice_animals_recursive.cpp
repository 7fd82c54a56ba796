// The sequential program that docs/tutorial.md ports to lattice_animals.cpp. It does not use lifeline.
#include <cstdint>
#include <cstdlib>
#include <iostream>
#include <map>

#include "lattice_animal.hpp"

void count_animals(Animal animal, int size, std::map<int, std::uint64_t>& contacts) {
  if (animal.site_count == size) {
    ++contacts[animal.contact_count];
    return;
  }
  while (animal.candidate_count > 0) {
    count_animals(animal.make_next_child(), size, contacts);
  }
}

int main(int argc, char** argv) {
  const int size = argc == 2 ? std::atoi(argv[1]) : 0;
  if (size < 1 || size > Animal::max_size) {
    std::cerr << "usage: lattice_animals_recursive SIZE, with SIZE from 1 to " << Animal::max_size << '\n';
    return 2;
  }
  std::map<int, std::uint64_t> contacts;
  count_animals(Animal{}, size, contacts);
  for (const auto& [contact_count, animal_count] : contacts) {
    std::cout << contact_count << " contacts: " << animal_count << '\n';
  }
}
