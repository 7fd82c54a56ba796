// Standard output and standard error. These functions block, so the network thread does not call them.
#pragma once

#include <string_view>

namespace lifeline::detail {

/// Writes to standard output after whatever the program has buffered. Throws if that fails.
void print_output(std::string_view text);

/// Writes the program's name and `message` to standard error. On a terminal it replaces the progress line.
void print_diagnostic(std::string_view message);

}  // namespace lifeline::detail
