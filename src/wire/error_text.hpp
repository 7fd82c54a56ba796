#pragma once

#include <string>
#include <string_view>

namespace lifeline::detail {

/// Returns `text`, which comes from user code, or only its first and last 64 KiB if it is longer than both.
/// The network thread copies an error into reports, replies and views.
std::string shorten_error_text(std::string_view text);

}  // namespace lifeline::detail
