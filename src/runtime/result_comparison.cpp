#include "runtime/result_comparison.hpp"

#include <fmt/format.h>

#include <cmath>
#include <fstream>
#include <nlohmann/json.hpp>

namespace lifeline::detail {
namespace {

using nlohmann::json;

/// Keeps an integer beyond 64 bits as text, since rounding it would hide a difference.
class ExactParser : public nlohmann::detail::json_sax_dom_parser<json> {
 public:
  using json_sax_dom_parser::json_sax_dom_parser;

  bool number_float(double value, std::string text) {
    return text.find_first_of(".eE") == std::string::npos ? string(text)
                                                          : json_sax_dom_parser::number_float(value, text);
  }
};

json parse_result(const std::string& document_text) {
  json document;
  ExactParser parser(document);
  json::sax_parse(document_text, &parser);
  return std::move(document.at("result"));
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
