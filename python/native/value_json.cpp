// The JSON form of a Value. docs/python.md describes it.
#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <cmath>
#include <span>

#include "value.hpp"

namespace lifeline::python {
namespace {

using detail::append_json;
using detail::JsonValue;
using Kind = Compound::Kind;

/// The library's JSON form of a string marks invalid bytes with this character, and so escapes it.
constexpr std::string_view replacement_character = "\uFFFD";

/// Python refuses to parse more than 4,300 decimal digits.
constexpr unsigned max_decimal_bit_count = 14000;

void append_tagged(std::string& output, const std::string& tag, const auto& elements) {
  append_json(output += '{', '$' + tag);
  append_json(output += ':', elements);
  output += '}';
}

bool is_member_name(const Value& key) {
  const auto* text = std::get_if<std::string>(&key.data);
  return text != nullptr && !text->starts_with('$') && text->find(replacement_character) == std::string::npos;
}

void append_dict(std::string& output, const std::vector<Value>& entries) {
  const auto get_pair = [](const Value& entry) { return std::span(std::get<Compound>(entry.data).elements); };
  if (!std::ranges::all_of(entries, [&](const Value& entry) { return is_member_name(get_pair(entry)[0]); })) {
    return append_tagged(output, "dict", entries);
  }
  output += '{';
  for (const Value& entry : entries) {
    detail::append_json_member(output, std::get<std::string>(get_pair(entry)[0].data), get_pair(entry)[1]);
  }
  output += '}';
}

struct JsonWriter {
  std::string& output;

  void operator()(std::monostate /*none*/) const { output += "null"; }
  void operator()(bool value) const { append_json(output, value); }

  void operator()(const Integer& integer) const {
    if (integer.value == 0 || msb(abs(integer.value)) < max_decimal_bit_count) {
      output += integer.value.str();
    } else {
      append_tagged(output, "int", std::array{integer.format_hexadecimal()});
    }
  }

  void operator()(double value) const {
    std::isfinite(value) ? append_json(output, value) : append_tagged(output, "float", std::array{value});
  }

  void operator()(const std::string& text) const {
    text.find(replacement_character) == std::string::npos
        ? append_json(output, text)
        : append_tagged(output, "str", std::array{boost::algorithm::hex(text)});
  }

  void operator()(const ByteString& string) const {
    append_tagged(output, "bytes", std::array{boost::algorithm::hex(string.bytes)});
  }

  void operator()(const Compound& compound) const {
    const std::vector<Value>& elements = compound.elements;
    switch (compound.kind) {
      case Kind::list:
        return append_json(output, elements);
      case Kind::tuple:
        return append_tagged(output, "tuple", elements);
      case Kind::set:
        return append_tagged(output, "set", elements);
      case Kind::dict:
        return append_dict(output, elements);
      case Kind::object:
        return append_tagged(output, std::get<std::string>(elements.at(0).data),
                             std::span(elements).subspan(1));
    }
  }
};

Value read_value(const JsonValue& json);

std::vector<Value> read_elements(const JsonValue& json) {
  std::vector<Value> values;
  std::ranges::transform(json.get_elements(detail::json_kind::array), std::back_inserter(values), read_value);
  return values;
}

Value read_tagged(const std::string& tag, const JsonValue& json) {
  if (tag == "float" || tag == "int" || tag == "str" || tag == "bytes") {
    const JsonValue& argument = json.get_elements(detail::json_kind::array, 1).front();
    if (tag == "float") {
      return {argument.text == "NaN" ? std::nan("") : detail::read_json<double>(argument)};
    }
    if (tag == "int") {
      return {Integer{decltype(Integer::value)(argument.text)}};
    }
    std::string bytes = boost::algorithm::unhex(argument.text);
    return tag == "str" ? Value{std::move(bytes)} : Value{ByteString{std::move(bytes)}};
  }
  std::vector<Value> elements = read_elements(json);
  if (tag == "tuple" || tag == "set" || tag == "dict") {
    return make_compound(tag == "tuple" ? Kind::tuple : (tag == "set" ? Kind::set : Kind::dict),
                         std::move(elements));
  }
  elements.insert(elements.begin(), Value{tag});
  return make_compound(Kind::object, std::move(elements));
}

Value read_object(const JsonValue& json) {
  if (json.keys.size() == 1 && json.keys[0].starts_with('$')) {
    return read_tagged(json.keys[0].substr(1), json.elements[0]);
  }
  std::vector<Value> entries;
  for (std::size_t index = 0; index < json.keys.size(); ++index) {
    entries.push_back(make_entry({json.keys[index]}, read_value(json.elements[index])));
  }
  return make_compound(Kind::dict, std::move(entries));
}

Value read_value(const JsonValue& json) {
  switch (json.kind) {
    case detail::json_kind::null:
      return {};
    case detail::json_kind::boolean:
      return {detail::read_json<bool>(json)};
    case detail::json_kind::integer:
    case detail::json_kind::fraction:  // That is also the kind of an integer beyond 64 bits.
      return json.text.find_first_of(".eE") == std::string::npos
                 ? Value{Integer{decltype(Integer::value)(json.text)}}
                 : Value{detail::read_json<double>(json)};
    case detail::json_kind::string:
      return {json.text};
    case detail::json_kind::array:
      return make_compound(Kind::list, read_elements(json));
    default:
      return read_object(json);
  }
}

}  // namespace

std::string Value::report() const {
  return detail::format_json(*this);
}

}  // namespace lifeline::python

namespace lifeline::detail {

template <>
void append_json(std::string& output, const python::Value& value) {
  std::visit(python::JsonWriter{output}, value.data);
}

/// Any JSON is a Value, so a document must be refused here for read_witness() to look inside it.
template <>
void read_json(const JsonValue& json, python::Value& value) {
  const auto has_member = [&](const char* key) { return json.find_member(key) != nullptr; };
  if (has_member("witness") || (has_member("state") && (has_member("result") || has_member("incumbent")))) {
    throw InputError("expected a witness, or a document that has one");
  }
  value = python::read_value(json);
}

}  // namespace lifeline::detail
