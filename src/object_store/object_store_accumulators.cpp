// The part of ObjectStore that keeps large accumulators decoded, so that an `add` costs time in proportion to
// its operand (journal/executor.md).
//
// Replicas encode such a state at different times, yet must agree on which `add` exceeds `max_object_size`.
// So a hidden group holds each one's budget: the operand bytes that it accepts before its size is checked.
#include <algorithm>

#include "object_store/decoded_state.hpp"
#include "object_store/object_store.hpp"
#include "wire/user_code.hpp"

namespace lifeline::detail {
namespace {

/// Decoding and encoding a smaller state for each `add` takes microseconds.
constexpr std::size_t min_decoded_size = 2048;

/// An entry of 16 bytes takes a node of 64 in a std::map.
constexpr std::uint64_t decoded_bytes_per_encoded_byte = 4;

}  // namespace

void ObjectStore::reset_budget(const ObjectAddress& address, TypeId type, std::size_t state_size) {
  if (state_size >= min_decoded_size && !is_record_type(type)) {
    // The check costs as much as the state's size, so it follows operands of that size.
    const std::uint64_t budget = std::min(state_size, max_object_size - state_size);
    put_object({.address = address, .group = budget_group}, 0, encode(budget));
  }
}

CallStatus ObjectStore::combine_decoded(const Operation& operation, const StoredObject& object,
                                        std::uint64_t budget) {
  const ObjectKey key{.address = remove_home(operation.key.address)};
  DecodedAccumulator& accumulator = accumulators_[key.address];
  // Until the end, `accumulator` lacks the value, so that a failed operation leaves no trace.
  std::unique_ptr<DecodedState> value = take_value(accumulator, object);
  const UserCodeScope scope;
  value->combine_operand(operation.argument);
  if (operation.argument.size() <= budget) {
    put_object({.address = key.address, .group = budget_group}, 0,
               encode(budget - operation.argument.size()));
    accumulator.operands.push_back(Bytes(operation.argument));
    accumulator.value = std::move(value);
    return CallStatus::ok;
  }
  const Bytes state = value->encode_state();
  const CallStatus status = store_state(key, object.type, state);
  if (status == CallStatus::ok) {
    reset_budget(key.address, object.type, state.size());
    if (state.size() >= min_decoded_size) {
      set_memory_estimate(accumulators_[key.address] = {.value = std::move(value)}, state.size());
    }
  }
  return status;
}

std::unique_ptr<DecodedState> ObjectStore::take_value(DecodedAccumulator& accumulator,
                                                      const StoredObject& object) {
  std::unique_ptr<DecodedState> value = std::move(accumulator.value);
  if (!value) {
    const UserCodeScope scope;
    value = decode_state(object.type, object.state);
    for (const Bytes& operand : accumulator.operands) {
      value->combine_operand(operand);
    }
    set_memory_estimate(accumulator, object.state.size());
  }
  return value;
}

void ObjectStore::set_memory_estimate(DecodedAccumulator& accumulator, std::size_t state_size) {
  decoded_bytes_ -= std::exchange(accumulator.memory_bytes, state_size * decoded_bytes_per_encoded_byte);
  decoded_bytes_ += accumulator.memory_bytes;
}

void ObjectStore::encode_accumulator(const ObjectAddress& address, DecodedAccumulator& accumulator) {
  if (accumulator.operands.empty()) {
    return;
  }
  const StoredObject object = find_object({.address = address}).value();
  accumulator.value = take_value(accumulator, object);
  const UserCodeScope scope;
  put_equivalent_object({.address = address}, object.type, accumulator.value->encode_state());
  accumulator.operands = {};
}

void ObjectStore::encode_accumulators() {
  for (auto& [address, accumulator] : accumulators_) {
    encode_accumulator(address, accumulator);
  }
}

void ObjectStore::erase_accumulator(const ObjectAddress& address) {
  remove_object({.address = address, .group = budget_group});
  if (const auto entry = accumulators_.extract(remove_home(address))) {
    decoded_bytes_ -= entry.mapped().memory_bytes;
  }
}

}  // namespace lifeline::detail
