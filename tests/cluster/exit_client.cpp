// `exit-client JOB_DIRECTORY` increments a register in main(), and again in the destructor of a static
// object. Its client has the greatest timeout. With the further argument `fork`, forked children share
// the client. With `exchange`, it uses a type that the job lacks. With `exchange-nan`, it stores a NaN.
#include <sys/wait.h>
#include <unistd.h>

#include <cmath>
#include <cstdint>
#include <iostream>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <tuple>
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

/// Prints the previous value of each increment, and what a child gets from its parent's pending call.
void increment_in_children(const std::string& job_directory) {
  const lifeline::GlobalRef<lifeline::Register<std::int64_t>> counter("counter");
  auto client = std::make_unique<lifeline::Client>(lifeline::ClientOptions{.job_directory = job_directory});
  counter.create(*client, 0);
  for (int index = 0; index < 4; ++index) {
    auto pending_read = std::optional(counter.read_async(*client));
    if (const pid_t pid = ::fork(); pid != 0) {
      int status = 0;
      if (::waitpid(pid, &status, 0) != pid || status != 0 || pending_read->get_result() > index + 1) {
        throw std::runtime_error("the child or the pending call has failed");
      }
      continue;
    }
    try {
      pending_read->get_result();
    } catch (const lifeline::ObjectError& error) {
      std::cerr << error.get_name() << '\n';
    }
    pending_read.reset();
    if (index < 3) {  // The last child only destroys the client.
      std::cout << counter.fetch_add(*client, 1) << ' ' << std::flush;
    }
    client.reset();
    ::_exit(0);
  }
  std::cout << counter.fetch_add(*client, 1) << '\n';
}

/// Prints the result of each exchange, and the last value.
void exchange_equal_values(const std::string& job_directory) {
  using Point = std::tuple<double, float, char>;
  lifeline::Client client({.job_directory = job_directory});
  const auto point = lifeline::GlobalRef<lifeline::Register<Point>>("point").create(client, Point{});
  for (const double expected : {5.0, -0.0, 0.0}) {
    try {
      std::cout << std::get<0>(point.compare_exchange(client, Point{expected, 0, 0}, Point{1, 0, 0})) << ' ';
    } catch (const lifeline::ObjectError& error) {
      std::cout << error.get_name() << ' ';
    }
  }
  std::cout << std::get<0>(point.read(client)) << '\n';
}

/// Prints the result of the exchange, and the last value. A NaN has no key encoding.
void exchange_for_nan(const std::string& job_directory) {
  lifeline::Client client({.job_directory = job_directory});
  const auto number = lifeline::GlobalRef<lifeline::Register<double>>("number").create(client, 0.0);
  std::cout << number.compare_exchange(client, -0.0, std::nan("")) << ' ';
  std::cout << number.read(client) << '\n';
}

}  // namespace

// NOLINTNEXTLINE(bugprone-exception-escape): as above.
int main(int argc, char** argv) {
  if (argc == 3 && std::string_view(argv[2]) == "exchange-nan") {
    exchange_for_nan(argv[1]);
    return 0;
  }
  if (argc == 3) {
    std::string_view(argv[2]) == "fork" ? increment_in_children(argv[1]) : exchange_equal_values(argv[1]);
    return 0;
  }
  static Incrementer incrementer(argv[1]);
  incrementer.increment_counter();
}
