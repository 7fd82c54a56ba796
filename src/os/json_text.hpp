#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace lifeline::detail {

/// Returns `value` on one line. Bytes that are not UTF-8, which users' text may hold, become U+FFFD.
inline std::string dump_json(const nlohmann::ordered_json& value) {
  return value.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace);
}

}  // namespace lifeline::detail
