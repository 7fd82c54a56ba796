// A Python value that C++ can compare, encode and print. Nodes combine and store these without an
// interpreter.
#pragma once

#include <boost/multiprecision/cpp_int.hpp>
#include <compare>
#include <string>
#include <variant>
#include <vector>

#include "lifeline/detail/json.hpp"
#include "lifeline/detail/json_reader.hpp"
#include "lifeline/serialization.hpp"

namespace lifeline::python {

struct Integer {
  boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>, boost::multiprecision::et_off>
      value;

  /// Such as "-0x1F".
  [[nodiscard]] std::string format_hexadecimal() const;

  void encode(Encoder& encoder) const;
  void decode(Decoder& decoder);
};

struct ByteString {
  std::string bytes;
};

struct Value;

struct Compound {
  /// The elements of a set are sorted. Those of a dict are lists of a key and a value, sorted by key. The
  /// first of an object is the name under which `_values.py` restores it from the others.
  enum class Kind : std::uint8_t { list, tuple, set, dict, object };

  Kind kind = Kind::list;
  std::vector<Value> elements;
};

struct Value {
  std::variant<std::monostate, bool, Integer, double, std::string, ByteString, Compound> data;

  void encode(Encoder& encoder) const;
  void decode(Decoder& decoder);

  /// Returns its JSON text. With this member the library takes it for printable; append_json() adds no
  /// quotes.
  [[nodiscard]] std::string report() const;

  /// Agrees with Python wherever that defines a total order. Requires values without a NaN.
  std::weak_ordering operator<=>(const Value& other) const;
  bool operator==(const Value& other) const { return std::is_eq(*this <=> other); }
};

Value make_compound(Compound::Kind kind, std::vector<Value> elements);

/// Returns a list of two elements, such as the element of a dict.
Value make_entry(Value key, Value value);

}  // namespace lifeline::python

// A value without a JSON form of its own is an object with one member, such as {"$tuple": [1, 2]}.
namespace lifeline::detail {

template <>
void append_json(std::string& output, const python::Value& value);

template <>
void read_json(const JsonValue& json, python::Value& value);

}  // namespace lifeline::detail
