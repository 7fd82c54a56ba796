#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace lifeline::detail {

/// Splits `line` as a POSIX shell does, with its quotes, $'...', backslashes and comments, but expands
/// nothing. Throws InputError if it ends inside quotes or with a backslash, or has an unknown escape.
std::vector<std::string> split_shell_words(std::string_view line);

}  // namespace lifeline::detail
