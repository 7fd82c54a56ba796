#pragma once

#include <string>
#include <vector>

#include "os/json_text.hpp"

namespace lifeline::detail {

/// Returns `text` as it is read back from a JSON string.
inline std::string replace_invalid_utf8(const std::string& text) {
  return nlohmann::json::parse(dump_json(text));
}

/// Sets the member `name`. A JSON string cannot hold bytes that are not UTF-8, so such a path is also stored
/// in the array NAME_bytes.
inline void store_path(nlohmann::ordered_json& json, const std::string& name, const std::string& path) {
  json[name] = path;
  if (replace_invalid_utf8(path) != path) {
    json[name + "_bytes"] = std::vector<unsigned char>(path.begin(), path.end());
  }
}

/// Throws nlohmann::json::exception.
inline std::string load_path(const nlohmann::ordered_json& json, const std::string& name) {
  const auto bytes = json.value(name + "_bytes", std::vector<unsigned char>());
  return bytes.empty() ? json.at(name).get<std::string>() : std::string(bytes.begin(), bytes.end());
}

}  // namespace lifeline::detail
