// Linker options (cmake/package.cmake) send the program's calls of the C library's random number generators
// through here, for program/construction_check.hpp.
#include <cstdlib>

#include "program/construction_check.hpp"

using lifeline::detail::LibraryGenerator;
using lifeline::detail::note_generator_call;

// NOLINTBEGIN(readability-identifier-naming, bugprone-macro-parentheses): the linker defines these names.
#define LIFELINE_WRAP_DRAW(generator, Number, name)          \
  decltype(name) __real_##name;                              \
  Number __wrap_##name() {                                   \
    note_generator_call(LibraryGenerator::generator, false); \
    return __real_##name();                                  \
  }

#define LIFELINE_WRAP_SEED(generator, Seed, name)           \
  decltype(name) __real_##name;                             \
  auto __wrap_##name(Seed seed) {                           \
    note_generator_call(LibraryGenerator::generator, true); \
    return __real_##name(seed);                             \
  }

extern "C" {
LIFELINE_WRAP_DRAW(random, int, rand)
LIFELINE_WRAP_DRAW(random, long, random)
LIFELINE_WRAP_DRAW(rand48, double, drand48)
LIFELINE_WRAP_DRAW(rand48, long, lrand48)
LIFELINE_WRAP_DRAW(rand48, long, mrand48)
LIFELINE_WRAP_SEED(random, unsigned, srand)
LIFELINE_WRAP_SEED(random, unsigned, srandom)
LIFELINE_WRAP_SEED(rand48, long, srand48)
LIFELINE_WRAP_SEED(rand48, unsigned short*, seed48)
}
// NOLINTEND(readability-identifier-naming, bugprone-macro-parentheses)
