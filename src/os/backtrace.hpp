#pragma once

#include <span>
#include <string>

namespace lifeline::detail {

/// Returns one indented line for each code address: its function if the file has a symbol for it, and its
/// file and offset, which `addr2line` accepts.
std::string format_backtrace(std::span<void* const> frames);

}  // namespace lifeline::detail
