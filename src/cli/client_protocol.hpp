// The JSON lines of `lifeline client`.
#pragma once

#include <string>
#include <string_view>

#include "lifeline/detail/object_call.hpp"

namespace lifeline::detail {

inline constexpr std::size_t max_request_line_size = std::size_t{1} << 20U;

struct RequestLine {
  std::string id = "null";  ///< As JSON text.
  CallPointer call;         ///< Null if the line is malformed.
  std::string error;
};

RequestLine parse_request_line(std::string_view line);

/// Appends the reply to a malformed line, or to one whose call has completed.
void append_reply_line(std::string& output, const RequestLine& request);

}  // namespace lifeline::detail
