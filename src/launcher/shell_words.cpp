#include "launcher/shell_words.hpp"

#include <fmt/format.h>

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

std::string take_word(std::string_view& text) {
  std::string word;
  char quote = '\0';
  while (!text.empty() && (quote != '\0' || blanks.find(text.front()) == std::string_view::npos)) {
    const char character = take_character(text);
    if (character == '\\' && is_escaped(text, quote)) {
      word += take_character(text);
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
