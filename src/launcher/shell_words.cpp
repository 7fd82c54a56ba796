#include "launcher/shell_words.hpp"

#include <fmt/format.h>

#include <charconv>
#include <optional>

#include "lifeline/arguments.hpp"

namespace lifeline::detail {
namespace {

constexpr std::string_view blanks = " \t";

char take_character(std::string_view& text) {
  const char character = text.front();
  text.remove_prefix(1);
  return character;
}

/// Inside double quotes, a backslash is an ordinary character before any other than these.
bool is_escaped(std::string_view remainder, char quote) {
  if (quote == '\0' && remainder.empty()) {
    throw InputError("it ends with a backslash, but a problem must be on one line");
  }
  return quote == '\0' || (quote == '"' && remainder.substr(0, 1).find_first_of("\"\\$`") == 0);
}

/// Returns nothing if `text` does not start with a digit of `base`.
std::optional<char> take_character_code(std::string_view& text, int base, std::size_t max_digit_count) {
  unsigned code = 0;
  const std::string_view digits = text.substr(0, max_digit_count);
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), code, base);
  if (error != std::errc{}) {
    return std::nullopt;
  }
  text.remove_prefix(end - digits.data());
  return static_cast<char>(code);
}

/// `text` follows a backslash inside $'...'.
char take_escaped_character(std::string_view& text) {
  constexpr std::string_view letters = "abeEfnrtv\\'\"?";
  constexpr std::string_view characters = "\a\b\033\033\f\n\r\t\v\\'\"?";
  std::optional<char> character = take_character_code(text, 8, 3);
  if (!character && !text.empty()) {
    const char letter = take_character(text);
    if (const std::size_t index = letters.find(letter); index != std::string_view::npos) {
      character = characters[index];
    } else if (letter == 'x') {
      character = take_character_code(text, 16, 2);
    }
  }
  if (character.value_or('\0') == '\0') {
    throw InputError(R"(an escape in $'...' must be like \n, \303 or \xc3, and not a null character)");
  }
  return *character;
}

/// `text` follows $', with which `printf %q` starts a word that has unprintable characters.
std::string take_escaped_string(std::string_view& text) {
  std::string string;
  while (!text.empty()) {
    const char character = take_character(text);
    if (character == '\'') {
      return string;
    }
    string += character == '\\' ? take_escaped_character(text) : character;
  }
  throw InputError("the closing ' is missing");
}

std::string take_word(std::string_view& text) {
  std::string word;
  char quote = '\0';
  while (!text.empty() && (quote != '\0' || blanks.find(text.front()) == std::string_view::npos)) {
    const char character = take_character(text);
    if (character == '\\' && is_escaped(text, quote)) {
      word += take_character(text);
    } else if (quote == '\0' && character == '$' && text.starts_with('\'')) {
      text.remove_prefix(1);
      word += take_escaped_string(text);
    } else if (quote == '\0' ? character == '\'' || character == '"' : character == quote) {
      quote = quote == '\0' ? character : '\0';
    } else {
      word += character;
    }
  }
  if (quote != '\0') {
    throw InputError(fmt::format("the closing {} is missing", quote));
  }
  return word;
}

}  // namespace

std::vector<std::string> split_shell_words(std::string_view line) {
  std::vector<std::string> words;
  while (true) {
    line.remove_prefix(std::min(line.find_first_not_of(blanks), line.size()));
    if (line.empty() || line.starts_with('#')) {
      return words;
    }
    words.push_back(take_word(line));
  }
}

}  // namespace lifeline::detail
