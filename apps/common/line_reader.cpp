#include "common/line_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <optional>

#include "lifeline/detail/text_file.hpp"

namespace solvers {
namespace {

constexpr int max_significant_digit_count = 36;

bool is_separator(char character) {
  return character == ' ' || character == '\t' || character == ',' || character == ';' || character == '"';
}

/// Removes a leading sign from `text` and returns 1 or -1.
int take_sign(std::string_view& text) {
  const int sign = text.starts_with('-') ? -1 : 1;
  if (sign < 0 || text.starts_with('+')) {
    text.remove_prefix(1);
  }
  return sign;
}

template <typename Integer>
std::optional<Integer> convert_digits(std::string_view text) {
  Integer value{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  return error == std::errc() && end == text.data() + text.size() ? std::optional(value) : std::nullopt;
}

std::optional<Int128> convert_integer(std::string_view text) {
  if (const auto value = convert_digits<std::int64_t>(text)) {
    return *value;
  }
  const auto decimal = convert_decimal(text);
  constexpr int max_exponent = 18;
  if (!decimal || decimal->exponent < 0 || decimal->exponent > max_exponent ||
      decimal->significand != static_cast<std::int64_t>(decimal->significand)) {
    return std::nullopt;
  }
  return decimal->significand * get_power_of_ten(decimal->exponent);
}

/// Such a line would pass for a comment.
bool has_spreadsheet_error(std::string_view line) {
  return line.starts_with('#') &&
         std::ranges::any_of(std::array{"#N/A", "#DIV/0!", "#NAME?", "#NULL!", "#NUM!", "#REF!", "#VALUE!"},
                             [line](std::string_view error) { return line.starts_with(error); });
}

}  // namespace

std::optional<Decimal> convert_decimal(std::string_view text) {
  const int sign = take_sign(text);
  Decimal decimal;
  if (const std::size_t marker_index = text.find_first_of("eE"); marker_index != std::string_view::npos) {
    std::string_view exponent_text = text.substr(marker_index + 1);
    const int exponent_sign = take_sign(exponent_text);
    const auto magnitude = convert_digits<std::uint16_t>(exponent_text);
    if (!magnitude) {
      return std::nullopt;
    }
    decimal.exponent = exponent_sign * *magnitude;
    text = text.substr(0, marker_index);
  }
  std::string digits(text);
  if (const std::size_t point_index = digits.find('.'); point_index != std::string::npos) {
    digits.erase(point_index, 1);
    decimal.exponent -= static_cast<int>(digits.size() - point_index);
  }
  if (digits.empty() || digits.find_first_not_of("0123456789") != std::string::npos) {
    return std::nullopt;
  }
  digits.erase(0, digits.find_first_not_of('0'));
  if (digits.empty()) {
    return Decimal{};
  }
  for (; digits.back() == '0'; digits.pop_back()) {
    ++decimal.exponent;
  }
  if (digits.size() > max_significant_digit_count) {
    return std::nullopt;
  }
  for (const char digit : digits) {
    decimal.significand = decimal.significand * 10 + sign * (digit - '0');
  }
  return decimal;
}

Int128 get_power_of_ten(int exponent) {
  Int128 power = 1;
  for (; exponent > 0; --exponent) {
    power *= 10;
  }
  return power;
}

void throw_line_error(std::size_t line_number, std::string_view message) {
  throw InputError(fmt::format("line {}: {}", line_number, message));
}

LineReader::LineReader(std::string_view text, std::size_t first_line_number)
    : remainder_(lifeline::detail::decode_text_file(text)), line_number_(first_line_number - 1) {}

bool LineReader::read_line() {
  while (!remainder_.empty()) {
    ++line_number_;
    std::string_view line = lifeline::detail::take_line(remainder_);
    if (has_spreadsheet_error(line)) {
      throw_error("the line starts with the error value of a spreadsheet");
    }
    line = line.substr(0, std::min({line.find('#'), line.find('%'), line.find("//")}));

    const std::size_t start_index = line.find_first_not_of(" \"");
    has_empty_first_cell_ = start_index != std::string_view::npos && is_separator(line[start_index]);
    fields_.clear();
    for (const auto* start = line.begin();
         (start = std::find_if_not(start, line.end(), is_separator)) != line.end();
         start = fields_.back().end()) {
      fields_.emplace_back(start, std::find_if(start, line.end(), is_separator));
    }
    if (!fields_.empty() && !(has_c_comments_ && has_keyword(0, "c"))) {
      line_ = line;
      return true;
    }
  }
  return false;
}

void LineReader::read_header(std::string_view format) {
  if (!read_line()) {
    throw_line_error(line_number_ + 1, fmt::format("the file ends before the header `{}`", format));
  }
  require_format(format);
}

void LineReader::read_record(std::string_view format, std::int64_t index, std::int64_t count) {
  if (!read_line()) {
    throw_error(fmt::format("the file ends after {} of the {} `{}` lines that its header declares", index,
                            count, format));
  }
  require_format(format);
}

void LineReader::require_end(std::int64_t count) {
  if (read_line()) {
    throw_error(fmt::format("the header declares {} data lines, but the file has more", count));
  }
}

void LineReader::require_format(std::string_view format) const {
  const std::size_t field_count = std::ranges::count(format, ' ') + 1;
  if (fields_.size() != field_count) {
    throw_error(fmt::format("expected the {} fields `{}`, found {}", field_count, format, fields_.size()));
  }
}

bool LineReader::has_keyword(std::size_t index, std::string_view keyword) const {
  const std::string_view field = fields_[index];
  return field.size() == keyword.size() && boost::iequals(field, keyword, std::locale::classic());
}

std::int64_t LineReader::parse_integer(std::size_t index, std::string_view name, std::int64_t minimum,
                                       std::int64_t maximum) const {
  const auto value = convert_integer(fields_[index]);
  if (!value || *value < minimum || *value > maximum) {
    throw_error(fmt::format("{} must be an integer from {} to {}, found {}", name, minimum, maximum,
                            quote_field(index)));
  }
  return static_cast<std::int64_t>(*value);
}

Decimal LineReader::parse_decimal(std::size_t index, std::string_view name) const {
  const auto value = convert_decimal(fields_[index]);
  if (!value) {
    throw_error(fmt::format("{} must be a decimal number with at most {} significant digits, found {}", name,
                            max_significant_digit_count, quote_field(index)));
  }
  return *value;
}

std::string LineReader::quote_field(std::size_t index) const {
  constexpr std::size_t max_quoted_size = 48;
  std::string quoted = "`";
  for (const unsigned char byte : fields_[index].substr(0, max_quoted_size)) {
    quoted +=
        byte >= ' ' && byte <= '~' ? std::string(1, static_cast<char>(byte)) : fmt::format("\\x{:02x}", byte);
  }
  return quoted + (fields_[index].size() > max_quoted_size ? "...`" : "`");
}

void LineReader::throw_error(std::string_view message) const {
  throw_line_error(line_number_, message);
}

}  // namespace solvers
