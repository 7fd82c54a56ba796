#include "launcher/result_comparison.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/erase.hpp>
#include <cmath>
#include <cstring>
#include <nlohmann/json.hpp>

namespace lifeline::detail {
namespace {

using nlohmann::json;

/// Starts a string that stands for a number. In a result, only hexadecimal digits follow a U+FFFD.
constexpr std::string_view number_marker = "\uFFFD#";

bool is_integer_text(std::string_view text) {
  return text.find_first_of(".eE") == std::string_view::npos;
}

/// Whether the parser may round or refuse the number `token`, such as a 128-bit integer or a `long double`.
bool may_exceed_double(std::string_view token) {
  constexpr std::size_t max_exact_size = 19;
  constexpr std::size_t max_exponent_size = 4;  // As in "e-99".
  return token.size() > max_exact_size ||
         token.size() - std::min(token.find('e'), token.size()) > max_exponent_size;
}

/// Such numbers become strings, since the parser's rounding would hide a difference.
json parse_result(const std::string& document_text) {
  std::string text;
  bool is_in_string = false;
  for (std::size_t index = 0; index < document_text.size();) {
    const char* start = &document_text[index];
    const std::size_t number_size = is_in_string ? 0 : std::strspn(start, "-+.eE0123456789");
    const std::string_view token(start, *start == '\\' ? 2 : std::max<std::size_t>(number_size, 1));
    text += may_exceed_double(token) ? fmt::format("\"{}{}\"", number_marker, token) : std::string(token);
    is_in_string ^= *start == '"';
    index += token.size();
  }
  return std::move(json::parse(text).at("result"));
}

std::optional<std::string> get_number_text(const json& value) {
  if (value.is_string() && value.get_ref<const std::string&>().starts_with(number_marker)) {
    return value.get_ref<const std::string&>().substr(number_marker.size());
  }
  return value.is_number() ? std::optional(value.dump()) : std::nullopt;
}

/// Two integers must be equal.
bool are_close_numbers(const json& left, const json& right, double tolerance) {
  const std::optional<std::string> left_text = get_number_text(left);
  const std::optional<std::string> right_text = get_number_text(right);
  if (!left_text || !right_text || (is_integer_text(*left_text) && is_integer_text(*right_text))) {
    return false;
  }
  const long double expected = std::strtold(left_text->c_str(), nullptr);
  return std::abs(std::strtold(right_text->c_str(), nullptr) - expected) <= tolerance * std::abs(expected);
}

std::string abbreviate_value(const json& value) {
  constexpr std::size_t max_size = 200;
  std::string text = value.dump(-1, ' ', true);
  boost::erase_all(text, R"(\ufffd#)");
  return text.size() > max_size ? text.substr(0, max_size) + "..." : text;
}

}  // namespace

std::optional<std::string> find_result_difference(const std::string& expected_document,
                                                  const std::string& actual_document,
                                                  const std::set<std::string>& ignored_fields,
                                                  double tolerance, bool has_target) {
  const json expected = parse_result(expected_document);
  const json actual = parse_result(actual_document);
  // A search with a target or a gap stops at any solution that is good enough.
  std::set<std::string> timing_dependent_paths{"/value"};
  if (expected.contains("proven_bound")) {
    timing_dependent_paths.insert({"/optimum", "/proven_bound", "/gap"});
  }
  for (const json& change : json::diff(expected, actual)) {
    // An appended array element has the path ".../-", so the whole array is reported.
    json::json_pointer path(change.at("path").get<std::string>());
    bool is_ignored = has_target && timing_dependent_paths.contains(path.to_string());
    for (json::json_pointer ancestor = path; !ancestor.empty(); ancestor.pop_back()) {
      is_ignored |= ignored_fields.contains(ancestor.back());
    }
    if (!path.empty() && path.back() == "-") {
      path.pop_back();
    }
    const json left = expected.contains(path) ? expected.at(path) : json();
    const json right = actual.contains(path) ? actual.at(path) : json();
    if (!is_ignored && !are_close_numbers(left, right, tolerance)) {
      return fmt::format("result{} is {}, but the sequential search gives {}", path.to_string(),
                         abbreviate_value(right), abbreviate_value(left));
    }
  }
  return std::nullopt;
}

}  // namespace lifeline::detail
