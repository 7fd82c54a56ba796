#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace lifeline::detail {

/// Whether `character` is ASCII and needs no escape in a JSON string.
inline bool is_plain_json_character(char character) {
  const auto code = static_cast<unsigned char>(character);
  return code >= 0x20 && code < 0x80 && character != '"' && character != '\\';
}

/// Returns `value` on one line. Bytes that are not UTF-8, which users' text may hold, become U+FFFD.
inline std::string dump_json(const nlohmann::ordered_json& value) {
  return value.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace);
}

}  // namespace lifeline::detail
