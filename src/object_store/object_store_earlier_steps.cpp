// The part of ObjectStore that finds the set-up steps of a snapshot of release 0.4.0 or an earlier one.
//
// Those releases recorded a call under its number among all calls. A constant whose encoding has changed may
// now have another count of chunks, which shifts the later numbers. But equal calls reach a shard in their
// order, so the K-th call with a hash gets the K-th record with that hash.
//
// Every object that this file stores has the state of a record, and so follows that record in a split.
#include <unordered_map>

#include "object_store/object_store.hpp"
#include "object_store/set_up_step.hpp"

namespace lifeline::detail {
namespace {

/// The type of the object that marks the records of a phase as those of an earlier release.
enum class IndexState : std::uint8_t { missing, complete };

ObjectAddress get_marker_address() {
  static const ObjectAddress address = make_address("steps of an earlier release");
  return address;
}

/// `rank` counts from 1. The object with rank 0 has as its type the count of those that calls have matched.
ObjectAddress make_index_address(std::uint64_t step_hash, std::uint64_t rank) {
  return make_address(encode(step_hash, rank), get_marker_address().id_high);
}

/// A record with an empty result, as an `add` has, differs from others only by the prefix of its object's id.
/// The object at the returned address has as its type the count of the unmatched records equal to `record`.
std::optional<ObjectAddress> find_count_address(BytesView record) {
  return Decoder(record).read<OperationResult>().bytes.empty()
             ? std::optional(make_address(record, get_marker_address().id_high + 1))
             : std::nullopt;
}

/// Returns the hash of a call that destroys the object of `key`, or its table, if that has strings as keys.
std::uint64_t hash_destruction(const ObjectKey& key) {
  if (key.group == 0) {
    return hash_set_up_step(key.address, Opcode::destroy, {});
  }
  const ObjectKey default_key = make_entry_key({.id_high = key.group}, encode(std::string()));
  return hash_set_up_step(default_key.address, Opcode::destroy_group, {});
}

}  // namespace

void ObjectStore::mark_earlier_steps() {
  put_object({.address = get_marker_address(), .group = set_up_group},
             static_cast<TypeId>(IndexState::missing), encode(OperationResult{CallStatus::ok}));
}

bool ObjectStore::has_earlier_steps() const {
  return find_object({.address = get_marker_address(), .group = set_up_group}).has_value();
}

// A key is the hash of a number, so the numbers are tried in order until every record is found.
void ObjectStore::index_earlier_steps() {
  const ObjectKey marker_key{.address = get_marker_address(), .group = set_up_group};
  if (find_object(marker_key).value().type == static_cast<TypeId>(IndexState::complete)) {
    return;
  }
  std::uint64_t record_count = 0;  // The marker, the shared records and the tracked references have type 0.
  groups_.at(set_up_group).visit_objects([&](const StoredObject& object) {
    record_count += object.type != 0 ? 1 : 0;
  });
  std::unordered_map<std::uint64_t, std::uint64_t> ranks_by_hash;
  for (std::uint64_t number = 1; record_count > 0 && number <= CallStep::number_mask; ++number) {
    record_count -= find_object(make_step_key(collector_step_base + number)) ? 1 : 0;
    if (const std::optional<StoredObject> record = find_object(make_step_key(number))) {
      --record_count;
      const Bytes state(record->state);
      put_object(
          {.address = make_index_address(record->type, ++ranks_by_hash[record->type]), .group = set_up_group},
          record->type, state);
      if (const std::optional<ObjectAddress> address = find_count_address(state)) {
        const ObjectKey count_key{.address = *address, .group = set_up_group};
        put_object(count_key, find_object(count_key).value_or(StoredObject{}).type + 1, state);
      }
    }
  }
  put_object(marker_key, static_cast<TypeId>(IndexState::complete), encode(OperationResult{CallStatus::ok}));
}

std::uint64_t ObjectStore::count_matched_steps(std::uint64_t step_hash) const {
  const auto counter = find_object({.address = make_index_address(step_hash, 0), .group = set_up_group});
  return counter ? counter->type : 0;
}

std::optional<StoredObject> ObjectStore::find_unmatched_step(std::uint64_t step_hash) const {
  return find_object(
      {.address = make_index_address(step_hash, count_matched_steps(step_hash) + 1), .group = set_up_group});
}

CallStatus ObjectStore::adopt_earlier_step(const Operation& operation) {
  index_earlier_steps();
  const std::optional<CallStep> step = CallStep::unpack_numbers(operation.set_up_step);
  const ObjectKey key = identify_step(operation);
  if (!step || find_object(key)) {
    return CallStatus::ok;
  }
  const std::uint64_t step_hash =
      hash_set_up_step(operation.key.address, operation.opcode, operation.argument);
  if (const std::optional<StoredObject> record = find_unmatched_step(step_hash)) {
    const Bytes state(record->state);
    put_object({.address = make_index_address(step_hash, 0), .group = set_up_group},
               count_matched_steps(step_hash) + 1, state);
    put_object(key, hash_repeated_step(operation), state);
    if (const std::optional<ObjectAddress> address = find_count_address(state)) {
      const ObjectKey count_key{.address = *address, .group = set_up_group};
      put_object(count_key, find_object(count_key).value().type - 1, state);
    }
    return CallStatus::ok;
  }
  if (get_step_sequence(operation) != 0) {
    return CallStatus::ok;
  }
  // The call is new, or its argument has another encoding. Its number tells unless a constant has preceded
  // it.
  if (step->call_number != step->sequence_number) {
    // An unmatched record that could be that of this `add` means that its addend has another encoding.
    const std::optional<StoredObject> object = find_object(operation.key);
    if (operation.opcode == Opcode::combine && object && object->type == operation.type) {
      const ObjectAddress address = find_count_address(make_step_record(operation, {CallStatus::ok})).value();
      if (find_object({.address = address, .group = set_up_group}).value_or(StoredObject{}).type > 0) {
        return CallStatus::nondeterministic_set_up;
      }
    }
    // An insertion may repeat, unless the earlier release has destroyed its table afterwards.
    return find_unmatched_step(hash_destruction(operation.key)) ? CallStatus::nondeterministic_set_up
                                                                : CallStatus::ok;
  }
  if (const std::optional<StoredObject> record = find_object(make_step_key(step->call_number))) {
    if (operation.opcode != Opcode::get_or_insert) {
      return CallStatus::nondeterministic_set_up;
    }
    put_object(key, hash_repeated_step(operation), Bytes(record->state));
  }
  return CallStatus::ok;
}

}  // namespace lifeline::detail
