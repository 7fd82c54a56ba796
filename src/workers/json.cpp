#include "lifeline/detail/json.hpp"

#include <nlohmann/json.hpp>

namespace lifeline::detail {

std::string format_json_string(std::string_view text) {
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::string format_json_number(double number) {
  return nlohmann::json(number).dump();
}

}  // namespace lifeline::detail
