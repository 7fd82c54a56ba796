// The one reader of the text files that users save: inputs, instance lists, schedules, witnesses and tokens.
#pragma once

#include <string_view>

namespace lifeline::detail {

/// Returns the text in `contents`, without a byte order mark. Throws InputError, which names the cause, if
/// the file is compressed or in UTF-16 or UTF-32.
std::string_view decode_text_file(std::string_view contents);

/// Removes the first line of `text`, with its LF, CRLF or CR, and returns it.
std::string_view take_line(std::string_view& text);

}  // namespace lifeline::detail
