// What the network thread can do with the encoded state of an object, without user code.
#pragma once

#include <cstdint>
#include <cstring>
#include <optional>

#include "lifeline/detail/codec.hpp"
#include "lifeline/detail/numbers.hpp"
#include "lifeline/detail/type_id.hpp"

namespace lifeline::detail {

/// The functions read only the value of a record, which precedes the witness in its encoding.
struct RecordOrder {
  /// Returns the value, padded with zeros. Empty bytes stand for a record without a solution.
  std::uint64_t (*get_bound_bits)(BytesView record);
  /// Whether combining `other` into `record` replaces that.
  bool (*is_improved_by)(BytesView record, BytesView other);
};

template <typename Record>
RecordOrder make_record_order() {
  using OptionalValue = decltype(Record::value);
  using Value = typename OptionalValue::value_type;
  return {.get_bound_bits =
              [](BytesView record) {
                const OptionalValue value =
                    record.empty() ? OptionalValue() : Decoder(record).read<OptionalValue>();
                const Value bound =
                    value.value_or(get_extreme_value<Value>(Record::is_better(Value{0}, Value{1})));
                std::uint64_t bits = 0;
                std::memcpy(&bits, &bound, sizeof(bound));
                return bits;
              },
          .is_improved_by =
              [](BytesView record, BytesView other) {
                const auto value = Decoder(record).read<OptionalValue>();
                const auto other_value = Decoder(other).read<OptionalValue>();
                return other_value && (!value || Record::is_better(*other_value, *value));
              }};
}

void register_record_order(const ObjectType& type, RecordOrder order) noexcept;
void register_number_type(const ObjectType& type, bool is_floating_point) noexcept;

/// Returns null unless `type` is that of a record.
const RecordOrder* find_record_order(TypeId type);

/// Whether the state is a number, so that its built-in operations run no user code.
bool is_number_type(TypeId type);
bool is_integer_type(TypeId type);

}  // namespace lifeline::detail
