#pragma once

#include <charconv>
#include <functional>
#include <limits>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

#include "lifeline/detail/numbers.hpp"

namespace lifeline {

class InputFile;

/// A bad argument or input file. The program prints the message and exits with code 2.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

namespace detail {

struct ArgumentDescription {
  std::string
      name;  ///< "size" for a required positional argument; "-d", "--depth" or "-d,--depth" for an option.
  std::string help;
  bool is_flag = false;  ///< The option takes no value.
  bool is_library_option = false;

  [[nodiscard]] bool is_positional() const { return !name.starts_with('-'); }
};

/// The text given for each declared argument, in declaration order. A flag that is present has any text.
using ArgumentValues = std::vector<std::optional<std::string>>;

/// Throws InputError if `target` is a static variable, which the nodes would not receive.
void check_argument_target(const void* target);

}  // namespace detail

/// Returns the decimal number that spans all of `text`. Throws InputError unless it is in [minimum, maximum].
template <detail::Number T>
T parse_number(std::string_view text, T minimum = std::numeric_limits<T>::lowest(),
               T maximum = std::numeric_limits<T>::max()) {
  const std::string_view digits = text.substr(text.starts_with('+') && !text.starts_with("+-") ? 1 : 0);
  T value{};
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), value);
  const bool is_in_range = !detail::is_nan(value) && value >= minimum && value <= maximum;
  if (error != std::errc() || end != digits.data() + digits.size() || !is_in_range) {
    throw InputError(std::string("expected ") + (std::is_integral_v<T> ? "an integer" : "a number") +
                     " from " + detail::format_decimal(minimum) + " to " + detail::format_decimal(maximum) +
                     ", got '" + std::string(text) + "'");
  }
  return value;
}

/// The command-line arguments of a problem. A `name` such as "size" declares a required positional argument;
/// "-d", "--depth" or "-d,--depth" declares an option, whose target keeps its value if the option is absent.
///
/// Arguments are parsed in declaration order, and only by a process that is given a problem. The message of
/// an InputError that a parser throws is prefixed with the argument's name. Other processes receive only the
/// problem's fields, so a target or a parser that changes a static variable is refused.
///
/// An option of the problem takes precedence over the runtime's option of that name, which stays available
/// with a prefix, as in `--lifeline-seed`. `--help`, `--job-dir`, `--workers` and `--default-problem` are
/// reserved.
class Arguments {
 public:
  using Parser = std::function<void(std::string_view)>;

  /// Declares a number from `minimum` to `maximum`.
  template <detail::Number T>
  void add(std::string name, std::string help, T& target,
           std::type_identity_t<T> minimum = std::numeric_limits<T>::lowest(),
           std::type_identity_t<T> maximum = std::numeric_limits<T>::max()) {
    add_target(std::move(name), std::move(help), target,
               [=](std::string_view text) { return parse_number(text, minimum, maximum); });
  }

  /// The same for a `target` that stays empty if the option is absent.
  template <detail::Number T>
  void add(std::string name, std::string help, std::optional<T>& target,
           std::type_identity_t<T> minimum = std::numeric_limits<T>::lowest(),
           std::type_identity_t<T> maximum = std::numeric_limits<T>::max()) {
    add_target(std::move(name), std::move(help), target,
               [=](std::string_view text) { return parse_number(text, minimum, maximum); });
  }

  /// Declares an argument whose text is stored in `target`.
  void add(std::string name, std::string help, std::string& target);

  /// Declares an argument that is the path of a file, which every node maps instead of receiving it.
  void add(std::string name, std::string help, InputFile& target);

  /// Declares an option without a value that sets `target` to true.
  void add_flag(std::string name, std::string help, bool& target);

  /// Declares an argument whose text is passed to `parse_text`.
  void add_parser(std::string name, std::string help, Parser parse_text);

  /// Declares an argument that is the path of a file, whose contents are passed to `parse_contents`.
  void add_file(std::string name, std::string help, Parser parse_contents);

  /// The same for a parser whose format depends on the file's name.
  void add_file(std::string name, std::string help,
                std::function<void(std::string_view contents, std::string_view path)> parse_file);

  /// For the library: marks the arguments from `first_index` on as its own. `has_values`: one of their
  /// targets differs from its default.
  void mark_library_options(std::size_t first_index, bool has_values = false);

  /// For the library: whether any call of mark_library_options() had `has_values`.
  [[nodiscard]] bool has_library_values() const { return has_library_values_; }

  /// For the library: drops each option of its own whose name the program uses for another.
  void remove_overridden_options();

  /// For the library: returns the arguments in declaration order.
  [[nodiscard]] const std::vector<detail::ArgumentDescription>& get_descriptions() const {
    return descriptions_;
  }

  /// For the library: calls the parser of each argument that has a value. Throws InputError.
  void parse_values(const detail::ArgumentValues& values) const;

 private:
  template <typename Target>
  void add_target(std::string name, std::string help, Target& target, const auto& parse_value) {
    add_parser(std::move(name), std::move(help), [&target, parse_value](std::string_view text) {
      detail::check_argument_target(&target);
      target = parse_value(text);
    });
  }

  std::vector<detail::ArgumentDescription> descriptions_;
  std::vector<Parser> parsers_;
  bool has_library_values_ = false;
};

}  // namespace lifeline
