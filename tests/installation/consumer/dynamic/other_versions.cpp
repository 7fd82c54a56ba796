// Stands for a program's own versions of CLI11 and Asio. The runtime must not call them.
#include <cstdlib>
#include <system_error>

namespace CLI {

struct App {
  void parse(int argc, const char* const* argv);
};

void App::parse(int /*argc*/, const char* const* /*argv*/) {
  std::abort();
}

}  // namespace CLI

namespace asio::detail {

struct scheduler {
  std::size_t run(std::error_code& error);
};

std::size_t scheduler::run(std::error_code& /*error*/) {
  std::abort();
}

}  // namespace asio::detail
