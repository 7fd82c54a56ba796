// The part of ObjectStore that records the steps of set-up code, so that a repeated step gets the same
// result.
//
// A record is an OperationResult, followed by the IdPrefix of the step's object. A step for all shards has no
// prefix, and neither has one from an earlier release. With the status `reply_full`, a record holds only the
// hash of a shared record, which has the result of all steps that got the same large one (R105).
//
// R105: The record of a set-up step follows its object in a split, and equal large results share one. Large
// records are freed once their phase has ended. Without it, each split doubles the records; repeated reads
// exhaust all replicas.
#include "membership/messenger.hpp"
#include "object_store/object_store.hpp"
#include "object_store/set_up_step.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

/// The leading bits of `id_high`, which decide on the half of a split.
using IdPrefix = std::uint16_t;
constexpr unsigned id_prefix_shift = 48;
static_assert(HashRange::max_depth <= 64 - id_prefix_shift);

/// A record up to this size is not shared.
constexpr std::size_t max_unshared_size = 256;

}  // namespace

std::uint64_t hash_set_up_step(const ObjectAddress& address, Opcode opcode, BytesView argument) {
  return mix_hash(mix_hash(hash_bytes(argument), address.id_high), to_number(opcode));
}

ObjectKey ObjectStore::make_step_key(std::uint64_t set_up_step) {
  return {.address = make_address(encode(set_up_step)), .group = set_up_group};
}

ObjectKey ObjectStore::make_shared_record_key(std::uint64_t record_hash) {
  return {.address = make_address(encode(CallStatus::reply_full, record_hash)), .group = set_up_group};
}

ObjectKey ObjectStore::identify_step(const Operation& operation) {
  const std::optional<CallStep> step = CallStep::unpack_numbers(operation.set_up_step);
  if (!step) {
    return make_step_key(operation.set_up_step);
  }
  return {.address = make_address(encode(step->sequence_number, get_step_sequence(operation))),
          .group = set_up_group};
}

bool ObjectStore::is_new_set_up_step(const Operation& operation, std::uint64_t phase_index) const {
  return phase_index > summary_.set_up_phase_index ||
         (phase_index == summary_.set_up_phase_index && !find_object(identify_step(operation)));
}

OperationResult ObjectStore::execute_set_up_step(const Operation& operation, std::uint64_t phase_index) {
  if (phase_index < summary_.set_up_phase_index) {
    return {CallStatus::cancelled};
  }
  advance_set_up_phase(phase_index);
  if (const CallStatus status = has_earlier_steps() ? adopt_earlier_step(operation) : CallStatus::ok;
      status != CallStatus::ok) {
    return {status};
  }
  const ObjectKey step = identify_step(operation);
  const std::uint64_t operation_hash = hash_repeated_step(operation);
  if (const std::optional<StoredObject> record = find_object(step)) {
    return record->type == operation_hash ? read_set_up_result(record->state)
                                          : OperationResult{CallStatus::nondeterministic_set_up};
  }
  const OperationResult result = execute_operation(operation);
  if (result.status == CallStatus::has_home) {
    return result;
  }
  if (operation.opcode == Opcode::read && operation.key.group == 0 && is_success(result.status)) {
    note_set_up_read(operation);
  }
  put_object(step, operation_hash, make_step_record(operation, result));
  // R201: without its record, a restart executes the step again after the logged requests. It may then have
  // an effect, or a result that leads to one, although it had none now.
  if (const std::optional<ObjectKey> stamped_key = find_stamped_key(operation.key)) {
    stamps_.record_change(*stamped_key, true);
  }
  return result;
}

std::optional<std::uint64_t> ObjectStore::find_set_up_phase(std::uint64_t min_byte_count) const {
  const auto steps = groups_.find(set_up_group);
  const bool is_large = steps != groups_.end() && steps->second.get_size().memory_bytes >= min_byte_count;
  return is_large || has_objects(uncommitted_group) || has_objects(witness_read_group)
             ? std::optional(summary_.set_up_phase_index)
             : std::nullopt;
}

void ObjectStore::advance_set_up_phase(std::uint64_t phase_index) {
  if (phase_index > summary_.set_up_phase_index) {
    summary_.set_up_phase_index = phase_index;
    destroy_group(set_up_group);
    discard_uncommitted_updates();
    retain_witness_reads(phase_index);
  }
}

Bytes ObjectStore::make_step_record(const Operation& operation, OperationResult result) {
  if (is_broadcast(operation.opcode)) {
    return encode(result);
  }
  const auto prefix = static_cast<IdPrefix>(operation.key.address.id_high >> id_prefix_shift);
  Bytes record = encode(result, prefix);
  if (record.size() <= max_unshared_size) {
    return record;
  }
  const std::uint64_t record_hash = hash_bytes(record);
  const ObjectKey shared_key = make_shared_record_key(record_hash);
  if (const std::optional<StoredObject> shared = find_object(shared_key); !shared) {
    put_object(shared_key, 0, record);
  } else if (shared->state != record) {
    return record;
  }
  return encode(OperationResult{CallStatus::reply_full, encode(record_hash)}, prefix);
}

OperationResult ObjectStore::read_set_up_result(BytesView record) const {
  const auto result = Decoder(record).read<OperationResult>();
  if (result.status != CallStatus::reply_full) {
    return result;
  }
  const ObjectKey shared_key = make_shared_record_key(decode<std::uint64_t>(result.bytes));
  return Decoder(find_object(shared_key).value().state).read<OperationResult>();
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
