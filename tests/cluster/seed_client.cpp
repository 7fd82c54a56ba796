// `seed-client SEED TOKEN_FILE` increments a register. After the end of its standard input it does so again,
// by a name whose form depends on the job's key version.
#include <cstdint>
#include <iostream>

#include "lifeline/client.hpp"

// NOLINTNEXTLINE(bugprone-exception-escape): an exception fails the test.
int main(int /*argc*/, char** argv) {
  using Counter = lifeline::GlobalRef<lifeline::Register<std::int64_t>>;
  __extension__ using Int128 = __int128;
  lifeline::Client client({.seeds = {argv[1]}, .token_file = argv[2], .timeout = std::chrono::seconds(10)});
  std::cout << Counter("counter", 5).create(client, 0).fetch_add(client, 1) << '\n' << std::flush;
  std::cin.get();
  std::cout << Counter("counter", Int128{5}).fetch_add(client, 1) << '\n';
}
