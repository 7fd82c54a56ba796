// Finds the members of a JSON object without decoding their values. A parser is ten times slower on a large
// result, and rounds integers beyond 64 bits (journal/large-results.md).
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace lifeline::detail {

/// Both views are JSON text, so `name` includes its quotes.
struct JsonMember {
  std::string_view name;
  std::string_view value;
};

/// Returns the members in their order, or nothing unless all of `text` is a valid JSON object.
std::optional<std::vector<JsonMember>> split_json_object(std::string_view text);

/// The same for the elements of an array.
std::optional<std::vector<std::string_view>> split_json_array(std::string_view text);

/// Returns the value of the member `name`, which includes its quotes. Throws std::runtime_error without one.
std::string_view get_json_member(std::string_view object_text, std::string_view name);

/// Returns the contents of `text`, which must be a valid JSON string.
std::string decode_json_string(std::string_view text);

}  // namespace lifeline::detail
