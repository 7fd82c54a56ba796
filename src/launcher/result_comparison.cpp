#include "launcher/result_comparison.hpp"

#include <fmt/format.h>

#include <cmath>
#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>

namespace lifeline::detail {
namespace {

using nlohmann::json;

/// Integers that may not fit into 64 bits become strings, since the parser's rounding would hide a
/// difference.
json parse_result(const std::string& document_text) {
  constexpr std::size_t max_exact_size = 19;
  std::string text;
  bool is_in_string = false;
  for (std::size_t index = 0; index < document_text.size();) {
    const char* start = &document_text[index];
    const std::size_t number_size = is_in_string ? 0 : std::strspn(start, "-+.eE0123456789");
    const std::string_view token(start, *start == '\\' ? 2 : std::max<std::size_t>(number_size, 1));
    const bool is_long_integer =
        number_size > max_exact_size && token.find_first_of(".eE") == std::string::npos;
    text += is_long_integer ? fmt::format("\"{}\"", token) : std::string(token);
    is_in_string ^= *start == '"';
    index += token.size();
  }
  return std::move(json::parse(text).at("result"));
}

std::string abbreviate_value(const json& value) {
  constexpr std::size_t max_size = 200;
  const std::string text = value.dump(-1, ' ', true);
  return text.size() > max_size ? text.substr(0, max_size) + "..." : text;
}

}  // namespace

std::optional<std::string> find_result_difference(const std::string& expected_document,
                                                  const std::string& actual_document,
                                                  const std::set<std::string>& ignored_fields,
                                                  double tolerance) {
  const json expected = parse_result(expected_document);
  const json actual = parse_result(actual_document);
  for (const json& change : json::diff(expected, actual)) {
    // An appended array element has the path ".../-", so the whole array is reported.
    json::json_pointer path(change.at("path").get<std::string>());
    bool is_ignored = false;
    for (json::json_pointer ancestor = path; !ancestor.empty(); ancestor.pop_back()) {
      is_ignored |= ignored_fields.contains(ancestor.back());
    }
    if (!path.empty() && path.back() == "-") {
      path.pop_back();
    }
    const json left = expected.contains(path) ? expected.at(path) : json();
    const json right = actual.contains(path) ? actual.at(path) : json();
    const bool is_close =
        left.is_number_float() && right.is_number_float() &&
        std::abs(left.get<double>() - right.get<double>()) <= tolerance * std::abs(left.get<double>());
    if (!is_ignored && !is_close) {
      return fmt::format("result{} is {}, but the sequential search gives {}", path.to_string(),
                         abbreviate_value(right), abbreviate_value(left));
    }
  }
  return std::nullopt;
}

LineDigest compute_line_digest(const std::filesystem::path& path) {
  std::ifstream file(path);
  LineDigest digest;
  for (std::string line; std::getline(file, line); ++digest.line_count) {
    digest.hash_sum += std::hash<std::string>()(line);
  }
  return digest;
}

}  // namespace lifeline::detail
