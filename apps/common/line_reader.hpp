#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "lifeline/arguments.hpp"

namespace solvers {

__extension__ using Int128 = __int128;

using lifeline::InputError;

/// The number significand * 10^exponent. A non-zero significand has no trailing zero.
struct Decimal {
  Int128 significand = 0;
  int exponent = 0;
};

/// Parses a number such as -1.25 or 3e-4, with up to 36 significant digits.
std::optional<Decimal> convert_decimal(std::string_view text);

/// Returns 10^exponent, for `exponent` from 0 to 38.
Int128 get_power_of_ten(int exponent);

/// Splits text into lines of fields, and reports errors with the line number.
///
/// Lines end with LF, CRLF or CR. Spaces, tabs, commas, semicolons and double quotes separate fields. Blank
/// lines, lines whose first field is `c`, and everything after `#`, `%` or `//` are skipped.
class LineReader {
 public:
  /// `text` must outlive the reader. `first_line_number` is the number of its first line in the file. Throws
  /// InputError if `text` is compressed or not in UTF-8.
  explicit LineReader(std::string_view text, std::size_t first_line_number = 1);

  /// Advances to the next line that has fields. Returns false at the end of the text.
  bool read_line();

  /// From now on, `c` is an ordinary first field.
  void disable_c_comments() { has_c_comments_ = false; }

  /// Advances to the first line, which must have the fields that `format` names, such as "item_count
  /// capacity".
  void read_header(std::string_view format);

  /// Advances to the record with the 0-based `index`, out of the `count` that the header declares.
  void read_record(std::string_view format, std::int64_t index, std::int64_t count);

  /// Requires that no line follows the `count` records that the header declares.
  void require_end(std::int64_t count);

  /// Requires that the current line has as many fields as `format`.
  void require_format(std::string_view format) const;

  /// The current line without its comment.
  [[nodiscard]] std::string_view get_line() const { return line_; }
  [[nodiscard]] std::size_t get_field_count() const { return fields_.size(); }
  [[nodiscard]] std::string_view get_field(std::size_t index) const { return fields_[index]; }
  [[nodiscard]] bool is_number(std::size_t index) const {
    return convert_decimal(fields_[index]).has_value();
  }
  /// Whether a comma, a semicolon or a tab precedes the first field.
  [[nodiscard]] bool has_empty_first_cell() const { return has_empty_first_cell_; }
  [[nodiscard]] bool has_keyword(std::size_t index, std::string_view keyword) const;

  /// Accepts any notation of an integer, such as 1000, 1000.0 or 1e3. `name` names the field in errors.
  [[nodiscard]] std::int64_t parse_integer(std::size_t index, std::string_view name, std::int64_t minimum,
                                           std::int64_t maximum) const;

  [[nodiscard]] Decimal parse_decimal(std::size_t index, std::string_view name) const;

  [[nodiscard]] std::size_t get_line_number() const { return line_number_; }

  /// Returns the field, shortened and escaped for an error message.
  [[nodiscard]] std::string quote_field(std::size_t index) const;

  [[noreturn]] void throw_error(std::string_view message) const;

 private:
  std::string_view remainder_;
  std::string_view line_;
  std::size_t line_number_;
  std::vector<std::string_view> fields_;
  bool has_c_comments_ = true;
  bool has_empty_first_cell_ = false;
};

[[noreturn]] void throw_line_error(std::size_t line_number, std::string_view message);

}  // namespace solvers
