#include "partial_result.hpp"

#include <algorithm>
#include <array>
#include <cmath>

namespace lifeline::python {
namespace {

using Kind = Compound::Kind;

/// In the order of PartialResult::data.
constexpr std::array alternative_names{"None",   "an int", "a float", "a Minimum",       "a Maximum",
                                       "a TopK", "a set",  "a dict",  "a list or tuple", "an array"};

void require_equal(const auto& left, const auto& right, const char* description) {
  if (left != right) {
    throw std::invalid_argument(std::string("cannot combine results: ") + description + " are " +
                                detail::format_json(left) + " and " + detail::format_json(right));
  }
}

void convert_to_floats(ArraySum& array) {
  if (const auto* integers = std::get_if<std::vector<std::int64_t>>(&array.elements)) {
    array.elements = std::vector<double>(integers->begin(), integers->end());
  }
}

void convert_to_float(PartialResult& result) {
  if (const auto* integer = std::get_if<Integer>(&result.data)) {
    const auto number = integer->value.convert_to<double>();
    if (std::isinf(number)) {
      throw std::overflow_error(
          "cannot combine results: one is a float, and the other an int beyond 1.8e308");
    }
    result.data = number;
  }
}

/// Like NumPy, adds a number to each element of an array: it replaces a number in `result` by such an array.
void broadcast_number(PartialResult& result, const PartialResult& other) {
  const auto* array = std::get_if<ArraySum>(&other.data);
  if (array == nullptr) {
    return;
  }
  const std::size_t size = std::visit([](const auto& numbers) { return numbers.size(); }, array->elements);
  if (const auto* number = std::get_if<double>(&result.data)) {
    result.data = ArraySum{.shape = array->shape, .elements = std::vector<double>(size, *number)};
  } else if (const auto* integer = std::get_if<Integer>(&result.data)) {
    if (integer->value < INT64_MIN || integer->value > INT64_MAX) {
      throw std::overflow_error("cannot combine results: one is an array, and the other an int beyond int64");
    }
    const auto element = integer->value.convert_to<std::int64_t>();
    result.data = ArraySum{.shape = array->shape, .elements = std::vector<std::int64_t>(size, element)};
  }
}

Value transform_elements(Kind kind, const auto& elements, const auto& make_value) {
  Compound compound{kind};
  compound.elements.reserve(elements.size());
  std::ranges::transform(elements, std::back_inserter(compound.elements), make_value);
  return {std::move(compound)};
}

Value list_numbers(const std::vector<std::int64_t>& numbers) {
  return transform_elements(Kind::list, numbers, [](std::int64_t number) { return Value{Integer{number}}; });
}

Value list_numbers(const std::vector<double>& numbers) {
  return transform_elements(Kind::list, numbers, [](double number) { return Value{number}; });
}

struct Reporter {
  Value operator()(std::monostate /*identity*/) const { return {Integer{}}; }
  Value operator()(const Integer& sum) const { return {sum}; }
  Value operator()(double sum) const { return {sum}; }
  Value operator()(const TopItems& top) const { return make_compound(Kind::list, top.list_best_items()); }
  Value operator()(const std::set<Value>& set) const {
    return transform_elements(Kind::set, set, std::identity());
  }

  template <typename Compare>
  Value operator()(const Extremum<Value, Compare>& extremum) const {
    return extremum.report().value_or(Value{});
  }

  Value operator()(const std::map<Value, PartialResult>& map) const {
    return transform_elements(
        Kind::dict, map, [](const auto& entry) { return make_entry(entry.first, entry.second.report()); });
  }

  Value operator()(const ResultSequence& sequence) const {
    return transform_elements(sequence.kind, sequence.elements, &PartialResult::report);
  }

  Value operator()(const ArraySum& array) const {
    Value elements = std::visit([](const auto& numbers) { return list_numbers(numbers); }, array.elements);
    Value object = make_compound(
        Kind::object,
        {{std::string("ndarray")}, {}, {std::string(array.elements.index() == 0 ? "int64" : "float64")}});
    std::get<Compound>(object.data).elements[1] = make_entry(std::move(elements), list_numbers(array.shape));
    return object;
  }
};

}  // namespace

void TopItems::combine(TopItems other) {
  require_equal(std::pair(count, keeps_least), std::pair(other.count, other.keeps_least),
                "`count` and `least` of two TopK");
  std::ranges::move(other.items, std::back_inserter(items));
  if (items.size() > count && items.size() - count > count / 4) {
    std::ranges::nth_element(items, items.begin() + static_cast<std::ptrdiff_t>(count), get_order());
    items.resize(count);
  }
}

std::vector<Value> TopItems::list_best_items() const {
  std::vector<Value> best_items = items;
  std::ranges::stable_sort(best_items, get_order());
  best_items.resize(std::min<std::size_t>(best_items.size(), count));
  return best_items;
}

void ResultSequence::combine(ResultSequence other) {
  require_equal(elements.size(), other.elements.size(),
                "lists and tuples are combined by index, but their lengths");
  kind = std::min(kind, other.kind);
  for (std::size_t index = 0; index < elements.size(); ++index) {
    elements[index].combine(std::move(other.elements[index]));
  }
}

void ArraySum::combine(ArraySum other) {
  require_equal(shape, other.shape, "the shapes of two arrays");
  if (elements.index() != other.elements.index()) {
    convert_to_floats(*this);
    convert_to_floats(other);
  }
  std::visit(
      [&]<typename Number>(std::vector<Number>& sums) {
        const auto& addends = std::get<std::vector<Number>>(other.elements);
        for (std::size_t index = 0; index < sums.size(); ++index) {
          lifeline::combine(sums[index], addends.at(index));
        }
      },
      elements);
}

void PartialResult::combine(PartialResult other) {
  if (std::holds_alternative<std::monostate>(data)) {
    data.swap(other.data);
  }
  broadcast_number(*this, other);
  broadcast_number(other, *this);
  if (std::holds_alternative<double>(data) || std::holds_alternative<double>(other.data)) {
    convert_to_float(*this);
    convert_to_float(other);
  }
  std::visit(
      [&]<typename Source>(Source& source) {
        if constexpr (!std::is_same_v<Source, std::monostate>) {
          Source* const target = std::get_if<Source>(&data);
          if (target == nullptr) {
            throw std::invalid_argument(std::string("cannot combine results: one is ") +
                                        alternative_names.at(data.index()) + ", and the other is " +
                                        alternative_names.at(other.data.index()));
          }
          if constexpr (std::is_same_v<Source, Integer>) {
            target->value += source.value;
          } else {
            lifeline::combine(*target, std::move(source));
          }
        }
      },
      other.data);
}

Value PartialResult::report() const {
  return std::visit(Reporter(), data);
}

void PartialResult::encode(Encoder& encoder) const {
  encoder.write(data);
}

void PartialResult::decode(Decoder& decoder) {
  decoder.read_into(data);
}

}  // namespace lifeline::python
