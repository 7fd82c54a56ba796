#include "value.hpp"

#include <algorithm>
#include <cmath>
#include <iterator>

namespace lifeline::python {
namespace {

using BigInteger = decltype(Integer::value);

template <typename T>
concept Numeric = std::is_arithmetic_v<T> || std::is_same_v<T, Integer>;

std::weak_ordering compare_numbers(const Integer& left, const Integer& right) {
  return left.value.compare(right.value) <=> 0;
}

std::weak_ordering compare_numbers(double left, double right) {
  return std::weak_order(left, right);
}

std::weak_ordering compare_numbers(const Integer& left, double right) {
  if (std::isinf(right)) {
    return compare_numbers(0.0, right);
  }
  const std::weak_ordering order = compare_numbers(left, Integer{BigInteger(std::floor(right))});
  return std::is_eq(order) ? compare_numbers(std::floor(right), right) : order;
}

std::weak_ordering compare_numbers(double left, const Integer& right) {
  return 0 <=> compare_numbers(right, left);
}

std::weak_ordering compare_alternatives(std::monostate /*left*/, std::monostate /*right*/) {
  return std::weak_ordering::equivalent;
}

std::weak_ordering compare_alternatives(const std::string& left, const std::string& right) {
  return left <=> right;
}

std::weak_ordering compare_alternatives(const ByteString& left, const ByteString& right) {
  return left.bytes <=> right.bytes;
}

std::weak_ordering compare_alternatives(const Compound& left, const Compound& right) {
  if (left.kind == Compound::Kind::object && right.kind == Compound::Kind::object) {
    return std::tie(left.elements.at(0), left.elements.at(1)) <=>
           std::tie(right.elements.at(0), right.elements.at(1));
  }
  return std::tie(left.kind, left.elements) <=> std::tie(right.kind, right.elements);
}

/// A named tuple equals a tuple, and an IntEnum an int.
const Value& get_compared_value(const Value& value) {
  const auto* compound = std::get_if<Compound>(&value.data);
  const bool is_subclass = compound != nullptr && compound->kind == Compound::Kind::object &&
                           std::get<std::string>(compound->elements.at(0).data) == "subclass";
  // NOLINTNEXTLINE(bugprone-return-const-ref-from-parameter): no caller passes a temporary.
  return is_subclass ? compound->elements.at(1) : value;
}

}  // namespace

std::string Integer::format_hexadecimal() const {
  return (value < 0 ? "-0x" : "0x") + abs(value).str(0, std::ios::hex);
}

/// The sign is in the lowest bit of the length.
void Integer::encode(Encoder& encoder) const {
  std::string magnitude;
  export_bits(value, std::back_inserter(magnitude), 8);
  encoder.write_length((2 * magnitude.size()) + (value < 0 ? 1 : 0));
  encoder.write_raw(magnitude.data(), magnitude.size());
}

void Integer::decode(Decoder& decoder) {
  const std::uint64_t length_and_sign = decoder.read_length();
  const detail::BytesView magnitude = decoder.read_raw(length_and_sign / 2);
  const auto* first = reinterpret_cast<const unsigned char*>(magnitude.data());
  import_bits(value, first, first + magnitude.size(), 8);
  value *= length_and_sign % 2 == 0 ? 1 : -1;
}

void Value::encode(Encoder& encoder) const {
  encoder.write(data);
}

void Value::decode(Decoder& decoder) {
  decoder.read_into(data);
}

std::weak_ordering Value::operator<=>(const Value& other) const {
  const auto& left_data = get_compared_value(*this).data;
  const auto& right_data = get_compared_value(other).data;
  return std::visit(
      [&]<typename Left, typename Right>(const Left& left, const Right& right) -> std::weak_ordering {
        if constexpr (Numeric<Left> && Numeric<Right>) {
          return compare_numbers(left, right);
        } else if constexpr (std::is_same_v<Left, Right>) {
          return compare_alternatives(left, right);
        } else {
          return left_data.index() <=> right_data.index();
        }
      },
      left_data, right_data);
}

Value make_compound(Compound::Kind kind, std::vector<Value> elements) {
  if (kind == Compound::Kind::set || kind == Compound::Kind::dict) {
    // Only the keys of a dict are free of NaNs.
    std::ranges::sort(elements, std::less(), [kind](const Value& element) -> const Value& {
      // NOLINTNEXTLINE(bugprone-return-const-ref-from-parameter): `element` is in `elements`.
      return kind == Compound::Kind::set ? element : std::get<Compound>(element.data).elements.at(0);
    });
  }
  return {Compound{kind, std::move(elements)}};
}

Value make_entry(Value key, Value value) {
  Compound entry;
  entry.elements.reserve(2);
  entry.elements.push_back(std::move(key));
  entry.elements.push_back(std::move(value));
  return {std::move(entry)};
}

}  // namespace lifeline::python
