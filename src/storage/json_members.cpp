#include "storage/json_members.hpp"

#include <algorithm>
#include <stdexcept>

#include "os/json_text.hpp"

namespace lifeline::detail {
namespace {

/// Each skip function returns false if the text at the cursor is not what its name says.
class JsonScanner {
 public:
  explicit JsonScanner(std::string_view text) : cursor_(text.data()), end_(text.data() + text.size()) {}

  std::optional<std::vector<JsonMember>> read_object() {
    return read_container<JsonMember>(
        '{', '}', [this](JsonMember& member) { return read_name(member.name) && read_value(member.value); });
  }

  std::optional<std::vector<std::string_view>> read_array() {
    return read_container<std::string_view>('[', ']',
                                            [this](std::string_view& value) { return read_value(value); });
  }

 private:
  template <typename Element>
  std::optional<std::vector<Element>> read_container(char opening_bracket, char closing_bracket,
                                                     const auto& read_element) {
    std::vector<Element> elements;
    if (!skip_token(opening_bracket)) {
      return std::nullopt;
    }
    while (!skip_token(closing_bracket)) {
      if (!((elements.empty() || skip_token(',')) && read_element(elements.emplace_back()))) {
        return std::nullopt;
      }
    }
    skip_whitespace();
    return cursor_ == end_ ? std::optional(std::move(elements)) : std::nullopt;
  }

  [[nodiscard]] char peek_character() const { return cursor_ != end_ ? *cursor_ : '\0'; }

  bool skip_character(char expected) {
    const bool is_match = peek_character() == expected;
    cursor_ += is_match ? 1 : 0;
    return is_match;
  }

  void skip_whitespace() {
    cursor_ = std::find_if_not(cursor_, end_, [](char character) {
      return character == ' ' || character == '\n' || character == '\r' || character == '\t';
    });
  }

  bool skip_token(char expected) {
    return skip_character(expected) || (skip_whitespace(), skip_character(expected));
  }

  bool skip_word(std::string_view word) {
    const bool is_match = std::string_view(cursor_, end_).starts_with(word);
    cursor_ += is_match ? word.size() : 0;
    return is_match;
  }

  bool skip_digits() {
    const char* const begin = cursor_;
    cursor_ = std::find_if(begin, end_, [](char character) { return character < '0' || character > '9'; });
    return cursor_ != begin;
  }

  bool skip_number() {
    skip_character('-');
    if ((!skip_character('0') && !skip_digits()) || (skip_character('.') && !skip_digits())) {
      return false;
    }
    if (!skip_character('e') && !skip_character('E')) {
      return true;
    }
    if (!skip_character('+')) {
      skip_character('-');
    }
    return skip_digits();
  }

  bool skip_string() {
    const char* const begin = cursor_;
    if (!skip_character('"')) {
      return false;
    }
    cursor_ = std::find_if_not(cursor_, end_, is_plain_json_character);
    if (skip_character('"')) {
      return true;
    }
    // The library checks escapes and UTF-8.
    while (cursor_ != end_ && *cursor_ != '"') {
      cursor_ += *cursor_ == '\\' && cursor_ + 1 != end_ ? 2 : 1;
    }
    return skip_character('"') && nlohmann::json::accept(begin, cursor_);
  }

  bool skip_scalar() {
    switch (peek_character()) {
      case '"':
        return skip_string();
      case 't':
        return skip_word("true");
      case 'f':
        return skip_word("false");
      case 'n':
        return skip_word("null");
      default:
        return skip_number();
    }
  }

  /// Also skips the colon.
  bool read_name(std::string_view& name) {
    skip_whitespace();
    const char* const begin = cursor_;
    const bool is_string = skip_string();
    name = {begin, cursor_};
    return is_string && skip_token(':');
  }

  /// Skips what precedes a value inside the innermost open container.
  bool skip_element_prefix() {
    std::string_view name;
    return closing_brackets_.back() == ']' || read_name(name);
  }

  /// Skips opening brackets up to the end of the first scalar or empty container.
  bool skip_to_first_leaf() {
    for (skip_whitespace(); peek_character() == '[' || peek_character() == '{'; skip_whitespace()) {
      const char closing_bracket = *cursor_++ == '[' ? ']' : '}';
      if (skip_token(closing_bracket)) {
        return true;
      }
      closing_brackets_.push_back(closing_bracket);
      if (!skip_element_prefix()) {
        return false;
      }
    }
    return skip_scalar();
  }

  bool read_value(std::string_view& value) {
    skip_whitespace();
    const char* const begin = cursor_;
    bool is_valid = skip_to_first_leaf();
    while (is_valid && !closing_brackets_.empty()) {
      if (skip_token(',')) {
        is_valid = skip_element_prefix() && skip_to_first_leaf();
      } else {
        is_valid = skip_token(closing_brackets_.back());
        closing_brackets_.pop_back();
      }
    }
    value = {begin, cursor_};
    return is_valid;
  }

  const char* cursor_;
  const char* end_;
  std::vector<char> closing_brackets_;  ///< Of the open containers inside the current member.
};

}  // namespace

std::optional<std::vector<JsonMember>> split_json_object(std::string_view text) {
  return JsonScanner(text).read_object();
}

std::optional<std::vector<std::string_view>> split_json_array(std::string_view text) {
  return JsonScanner(text).read_array();
}

std::string_view get_json_member(std::string_view object_text, std::string_view name) {
  const auto members = split_json_object(object_text).value_or(std::vector<JsonMember>());
  const auto member = std::ranges::find(members, name, &JsonMember::name);
  if (member == members.end()) {
    throw std::runtime_error("the text is not a JSON object with the member " + std::string(name));
  }
  return member->value;
}

std::string decode_json_string(std::string_view text) {
  const std::string_view contents = text.substr(1, text.size() - 2);
  return contents.find('\\') == std::string_view::npos ? std::string(contents)
                                                       : nlohmann::json::parse(text).get<std::string>();
}

}  // namespace lifeline::detail
