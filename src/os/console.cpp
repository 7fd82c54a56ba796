#include "os/console.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <system_error>

#include "os/files.hpp"

namespace lifeline::detail {

void print_output(std::string_view text) {
  std::fflush(stdout);
  if (!write_fully(STDOUT_FILENO, text)) {
    throw std::system_error(errno, std::generic_category(), "cannot write to standard output");
  }
}

void print_diagnostic(std::string_view message) {
  write_fully(STDERR_FILENO, fmt::format("{}{}: {}\n", ::isatty(STDERR_FILENO) != 0 ? "\x1b[K" : "",
                                         program_invocation_short_name, message));
}

}  // namespace lifeline::detail
