#include "lifeline/detail/json_reader.hpp"

#include <fmt/format.h>

#include <bit>
#include <charconv>
#include <nlohmann/json.hpp>

#include "lifeline/detail/text_file.hpp"

namespace lifeline::detail {
namespace {

/// Bounds the recursion of read_json() and of the destructor.
constexpr std::size_t max_nesting_depth = 1000;

/// The parser refuses a number that its floating-point type cannot hold, but integers of Python may be larger
/// than a double.
using WideJson =
    nlohmann::basic_json<std::map, std::vector, std::string, bool, std::int64_t, std::uint64_t, long double>;

/// The inverse of escape_invalid_bytes() in json.cpp.
std::string unescape_invalid_bytes(std::string_view text) {
  constexpr std::string_view marker = "\xEF\xBF\xBD";
  constexpr std::size_t digit_count = 2;
  std::string bytes;
  for (std::size_t offset = text.find(marker); offset != std::string_view::npos; offset = text.find(marker)) {
    const std::string_view digits = text.substr(offset + marker.size(), digit_count);
    unsigned char byte = 0;
    std::from_chars(digits.begin(), digits.end(), byte, 16);
    const bool is_escape = byte >= 0x80;
    (bytes += text.substr(0, offset)) +=
        is_escape ? std::string(1, static_cast<char>(byte)) : std::string(marker);
    text.remove_prefix(offset + marker.size() + (is_escape ? digit_count : 0));
  }
  return bytes += text;
}

/// Builds a JsonValue. nlohmann::json would round numbers of more than 64 bits.
class JsonBuilder final : public WideJson::json_sax_t {
 public:
  JsonValue take_root() { return std::move(open_values_.front().elements.front()); }

  bool null() override { return add_value({}); }
  bool boolean(bool value) override { return add_value({json_kind::boolean, value ? "true" : "false"}); }
  bool number_integer(std::int64_t value) override {
    return add_value({json_kind::integer, std::to_string(value)});
  }
  bool number_unsigned(std::uint64_t value) override {
    return add_value({json_kind::integer, std::to_string(value)});
  }
  bool number_float(long double /*value*/, const std::string& text) override {
    return add_value({json_kind::fraction, text});
  }
  bool string(std::string& text) override {
    return add_value({json_kind::string, unescape_invalid_bytes(text)});
  }
  bool binary(WideJson::binary_t& /*value*/) override { return false; }
  bool start_object(std::size_t /*count*/) override { return open_value(json_kind::object); }
  bool start_array(std::size_t /*count*/) override { return open_value(json_kind::array); }
  bool end_object() override { return end_array(); }

  bool key(std::string& text) override {
    open_values_.back().keys.push_back(unescape_invalid_bytes(text));
    return true;
  }

  bool end_array() override {
    JsonValue value = std::move(open_values_.back());
    open_values_.pop_back();
    return add_value(std::move(value));
  }

  bool parse_error(std::size_t /*position*/, const std::string& /*token*/,
                   const WideJson::exception& error) override {
    const std::string_view message = error.what();  // It starts with the name of the exception.
    throw InputError(fmt::format("invalid JSON:{}", message.substr(message.find(']') + 1)));
  }

 private:
  bool add_value(JsonValue value) {
    open_values_.back().elements.push_back(std::move(value));
    return true;
  }

  bool open_value(unsigned kind) {
    if (open_values_.size() > max_nesting_depth) {
      throw InputError(fmt::format("the JSON value is nested more than {} deep", max_nesting_depth));
    }
    open_values_.push_back({kind});
    return true;
  }

  std::vector<JsonValue> open_values_{1};  ///< The first receives the root.
};

const char* get_kind_name(unsigned kinds) {
  constexpr std::array names{"null",     "a boolean", "a number", "a number",
                             "a string", "an array",  "an object"};
  return names.at(std::countr_zero(kinds));
}

void check_kind(const JsonValue& value, unsigned kinds) {
  if ((value.kind & kinds) == 0) {
    throw InputError(fmt::format("expected {}, got {}", get_kind_name(kinds), get_kind_name(value.kind)));
  }
}

}  // namespace

const std::string& JsonValue::get_text(unsigned kinds) const {
  check_kind(*this, kinds);
  return text;
}

const std::vector<JsonValue>& JsonValue::get_elements(unsigned kinds,
                                                      std::optional<std::size_t> count) const {
  check_kind(*this, kinds);
  if (count && *count != elements.size()) {
    throw InputError(
        fmt::format("expected {} with {} elements, got {}", get_kind_name(kinds), *count, elements.size()));
  }
  return elements;
}

const JsonValue* JsonValue::find_member(std::string_view key) const {
  const auto position = std::ranges::find(keys, key);
  return position == keys.end() ? nullptr : &elements[position - keys.begin()];
}

const JsonValue& JsonValue::get_member(std::string_view key) const {
  const JsonValue* const member = find_member(key);
  if (member == nullptr) {
    throw InputError(fmt::format("expected an object with the member \"{}\"", key));
  }
  return *member;
}

JsonValue parse_json(std::string_view text) {
  JsonBuilder builder;
  WideJson::sax_parse(decode_text_file(text), &builder);
  return builder.take_root();
}

}  // namespace lifeline::detail
