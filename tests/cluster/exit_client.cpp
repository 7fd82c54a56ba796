// `exit-client JOB_DIRECTORY` increments a register in main(), and again in the destructor of a static
// object. Its client has the greatest timeout.
#include <cstdint>
#include <iostream>
#include <string>
#include <vector>

#include "lifeline/client.hpp"

namespace {

class Incrementer {
 public:
  explicit Incrementer(const std::string& job_directory)
      : client_({.job_directory = job_directory, .timeout = std::chrono::milliseconds::max()}) {
    counter_.create(client_, 0);
  }
  Incrementer(const Incrementer&) = delete;
  Incrementer& operator=(const Incrementer&) = delete;

  // NOLINTNEXTLINE(bugprone-exception-escape): an exception fails the test.
  ~Incrementer() { increment_counter(); }

  /// Prints the previous value, and the number of unrelated allocations that the call has changed.
  void increment_counter() {
    std::vector<std::string> buffers;  // They reuse any memory that has been freed.
    for (std::size_t size = 16; size <= std::size_t{128} << 10U; size += size / 8) {
      buffers.emplace_back(size, 'x');
    }
    std::cout << counter_.fetch_add(client_, 1) << ' ';
    std::cout << std::ranges::count_if(buffers, [](const std::string& buffer) {
      return buffer.find_first_not_of('x') != std::string::npos;
    }) << '\n';
  }

 private:
  lifeline::Client client_;
  lifeline::GlobalRef<lifeline::Register<std::int64_t>> counter_{"counter"};
};

}  // namespace

// NOLINTNEXTLINE(bugprone-exception-escape): as above.
int main(int /*argc*/, char** argv) {
  static Incrementer incrementer(argv[1]);
  incrementer.increment_counter();
}
