// The part of ObjectStore that records the steps of set-up code, so that a repeated step gets the same
// result.
//
// A record is an OperationResult, followed by the IdPrefix of the step's object. A step for all shards has no
// prefix, and neither has one from an earlier release. With the status `reply_full`, a record holds only the
// hash of its result (R105).
#include "membership/messenger.hpp"
#include "objects/object_store.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

/// The leading bits of `id_high`, which decide on the half of a split.
using IdPrefix = std::uint16_t;
constexpr unsigned id_prefix_shift = 48;
static_assert(HashRange::max_depth <= 64 - id_prefix_shift);

/// Once a shard's records have this size, a result above `max_small_result_size` is recorded as its hash.
constexpr std::uint64_t max_recorded_bytes = std::uint64_t{128} << 20U;
constexpr std::size_t max_small_result_size = 64;

}  // namespace

std::uint64_t ObjectStore::hash_set_up_step(const ObjectAddress& address, Opcode opcode, BytesView argument) {
  return mix_hash(mix_hash(hash_bytes(argument), address.id_high), to_number(opcode));
}

ObjectKey ObjectStore::make_step_key(std::uint64_t set_up_step) {
  return {.address = make_address(encode(set_up_step)), .group = set_up_group};
}

bool ObjectStore::is_new_set_up_step(const Operation& operation, std::uint64_t phase_index) const {
  return phase_index > summary_.set_up_phase_index ||
         (phase_index == summary_.set_up_phase_index && !find_object(make_step_key(operation.set_up_step)));
}

OperationResult ObjectStore::execute_set_up_step(const Operation& operation, std::uint64_t phase_index) {
  if (phase_index < summary_.set_up_phase_index) {
    return {CallStatus::cancelled};
  }
  advance_set_up_phase(phase_index);
  const ObjectKey step = make_step_key(operation.set_up_step);
  const std::uint64_t operation_hash =
      hash_set_up_step(operation.key.address, operation.opcode,
                       operation.opcode == Opcode::agree_on_value ? BytesView() : operation.argument);
  if (const std::optional<StoredObject> record = find_object(step)) {
    return record->type == operation_hash ? repeat_set_up_step(operation, record->state)
                                          : OperationResult{CallStatus::nondeterministic_set_up};
  }
  const OperationResult result = execute_operation(operation);
  if (result.status != CallStatus::has_home) {
    put_object(step, operation_hash, encode_set_up_step(operation, result));
  }
  return result;
}

void ObjectStore::advance_set_up_phase(std::uint64_t phase_index) {
  if (phase_index > summary_.set_up_phase_index) {
    summary_.set_up_phase_index = phase_index;
    destroy_group(set_up_group);
  }
}

Bytes ObjectStore::encode_set_up_step(const Operation& operation, OperationResult result) const {
  if (is_broadcast(operation.opcode)) {
    return encode(result);
  }
  const auto prefix = static_cast<IdPrefix>(operation.key.address.id_high >> id_prefix_shift);
  const auto steps = groups_.find(set_up_group);
  if (steps != groups_.end() && steps->second.get_size().state_bytes >= max_recorded_bytes &&
      is_success(result.status) && result.bytes.size() > max_small_result_size &&
      operation.opcode != Opcode::agree_on_value) {
    return encode(OperationResult{CallStatus::reply_full, encode(hash_bytes(result.bytes))}, prefix);
  }
  return encode(result, prefix);
}

OperationResult ObjectStore::repeat_set_up_step(const Operation& operation, BytesView record) {
  const auto recorded = Decoder(record).read<OperationResult>();
  if (recorded.status != CallStatus::reply_full) {
    return recorded;
  }
  // Every built-in operation with a large result returns a state of its object. A user's operation is not run
  // again, because it may not accept the current state.
  const OperationResult result =
      execute_operation({{.key = operation.key, .type = operation.type}, {}}, true);
  if (is_success(result.status) && hash_bytes(result.bytes) == decode<std::uint64_t>(recorded.bytes)) {
    return result;
  }
  return {CallStatus::too_large,
          "set-up code ran again after a crash or leave, but had got over 128 MiB of results from one shard, "
          "so this result was not recorded, and it is not the current state of its object"};
}

ObjectTable ObjectStore::select_set_up_steps(const ObjectTable& steps, HashRange range) {
  const ObjectAddress tracking_address = get_tracking_key().address;
  const auto is_in_range = [&](const StoredObject& step) {
    if (step.id_high == tracking_address.id_high && step.id_low == tracking_address.id_low) {
      return true;
    }
    Decoder decoder(step.state);
    decoder.read<OperationResult>();
    return decoder.get_remainder().empty() ||
           range.contains(std::uint64_t{decoder.read<IdPrefix>()} << id_prefix_shift);
  };
  ObjectTable selected{HashRange{}};
  steps.visit_objects([&](const StoredObject& step) {
    if (is_in_range(step)) {
      selected.store_object(step);
    }
  });
  return selected;
}

}  // namespace lifeline::detail
