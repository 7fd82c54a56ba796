#include "solver_input_properties.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string contents(data, data + size);
  // The headers take the fuzzer straight to the data lines and to the binary matrix.
  for (const char* const header : {"", "p edge 9 2\n", "11\np col 9 30\n", "2 9\n", "9 2\n1 2 "}) {
    solvers::check_parsers(header + contents);
  }
  return 0;
}
