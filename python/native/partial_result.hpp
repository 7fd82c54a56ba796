// The Result of a Python search. The values that tasks add determine its structure.
#pragma once

#include <map>
#include <set>

#include "lifeline/results.hpp"
#include "value.hpp"

namespace lifeline::python {

struct PartialResult;

/// A TopK whose count and order are known only at run time.
struct TopItems {
  std::uint64_t count = 0;
  bool keeps_least = false;
  std::vector<Value> items;  ///< In any order, and up to a quarter more than `count`.

  void combine(TopItems other);

  /// Returns the best `count` items, with the best first.
  [[nodiscard]] std::vector<Value> list_best_items() const;

 private:
  [[nodiscard]] auto get_order() const {
    return
        [this](const Value& left, const Value& right) { return keeps_least ? left < right : right < left; };
  }
};

/// A list or a tuple, which is combined by index.
struct ResultSequence {
  Compound::Kind kind = Compound::Kind::list;
  std::vector<PartialResult> elements;

  void combine(ResultSequence other);
};

/// A NumPy array, which is summed by element.
struct ArraySum {
  std::vector<std::int64_t> shape;
  std::variant<std::vector<std::int64_t>, std::vector<double>> elements;

  void combine(ArraySum other);
};

struct PartialResult {
  std::variant<std::monostate, Integer, double, Minimum<Value>, Maximum<Value>, TopItems, std::set<Value>,
               std::map<Value, PartialResult>, ResultSequence, ArraySum>
      data;

  /// Throws std::invalid_argument if the structures differ.
  void combine(PartialResult other);

  /// The identity is reported as 0.
  [[nodiscard]] Value report() const;

  void encode(Encoder& encoder) const;
  void decode(Decoder& decoder);
};

}  // namespace lifeline::python
