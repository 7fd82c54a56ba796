#include "os/console.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <system_error>

#include "os/files.hpp"

namespace lifeline::detail {

void print_output(std::string_view text) {
  std::fflush(stdout);
  // A network file system reports a full disk or quota only when a descriptor of the file is closed.
  const auto flush_file = [] {
    const int descriptor = ::fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, 0);
    return descriptor < 0 || ::close(descriptor) == 0;
  };
  if (!write_fully(STDOUT_FILENO, text) || !flush_file()) {
    throw std::system_error(errno, std::generic_category(), "cannot write to standard output");
  }
}

void print_diagnostic(std::string_view message) {
  write_fully(STDERR_FILENO, fmt::format("{}{}: {}\n", ::isatty(STDERR_FILENO) != 0 ? "\x1b[K" : "",
                                         program_invocation_short_name, message));
}

}  // namespace lifeline::detail
