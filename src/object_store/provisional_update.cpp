#include "object_store/provisional_update.hpp"

#include <algorithm>
#include <utility>

#include "lifeline/detail/state_traits.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

/// Returns the value of `record`, padded with zeros.
std::uint64_t compute_bound_bits(TypeId type, BytesView record) {
  const RecordOrder* order = find_record_order(type);
  return order == nullptr ? 0 : order->get_bound_bits(record);
}

}  // namespace

BytesView BoundUpdate::get_committed_record() const {
  return mark ? mark->committed_record : record;
}

bool BoundUpdate::merge(const BoundUpdate& other) {
  Bytes best_record = combine_records(type, record, other.record);
  std::optional<ProvisionalMark> best_mark;
  if (mark || other.mark) {
    Bytes committed_record = combine_records(type, get_committed_record(), other.get_committed_record());
    const std::uint64_t best_key = get_value_key(type, best_record);
    // Of two proposers of one value, every node keeps the same, so that the announcements end.
    for (const BoundUpdate* update : {&std::as_const(*this), &other}) {
      if (update->mark && get_value_key(type, update->record) == best_key &&
          (!best_mark || best_mark->proposer < update->mark->proposer)) {
        best_mark = {.proposer = update->mark->proposer};
      }
    }
    if (best_mark && get_value_key(type, committed_record) != best_key) {
      best_mark->committed_record = std::move(committed_record);
    } else {
      best_mark.reset();
    }
  }
  const bool has_changed = best_record != record || best_mark != mark;
  record = std::move(best_record);
  mark = std::move(best_mark);
  return has_changed;
}

bool BoundUpdate::discard_provisional_record(const ProposerPredicate& is_rolled_back) {
  if (!mark || !is_rolled_back(mark->proposer)) {
    return false;
  }
  record = std::move(mark->committed_record);
  mark.reset();
  return true;
}

std::uint64_t BoundUpdate::get_bound_bits() const {
  return compute_bound_bits(type, get_committed_record());
}

bool is_record_type(TypeId type) {
  return find_record_order(type) != nullptr;
}

Bytes combine_records(TypeId type, BytesView record, BytesView other) {
  if (record.empty() || other.empty()) {
    return Bytes(record.empty() ? other : record);
  }
  const RecordOrder* order = find_record_order(type);
  if (order == nullptr) {
    throw_object_error(CallStatus::unknown_operation);
  }
  return Bytes(order->is_improved_by(record, other) ? other : record);
}

Bytes combine_values(TypeId type, Opcode opcode, BytesView state, BytesView operand) {
  if (opcode == Opcode::combine || state.empty() || operand.empty()) {
    return combine_records(type, state, operand);
  }
  const RegisteredOperation* const operation = find_operation(resolve_layout_id(type), opcode);
  Bytes new_state;
  Bytes unused_result;
  const bool is_update =
      operation != nullptr && operation->run_function(&state, operand, new_state, unused_result);
  return is_update ? new_state : Bytes(state);
}

Bytes extract_value(TypeId type, BytesView state) {
  // The witness follows an optional number of at most 64 bits.
  const std::size_t record_size = is_record_type(type) ? sizeof(bool) + sizeof(std::uint64_t) : 0;
  return Bytes(is_number_type(type) ? state : state.substr(0, record_size));
}

std::uint64_t get_value_key(TypeId type, BytesView state) {
  return is_record_type(type) ? compute_bound_bits(type, state) : hash_bytes(state);
}

void append_deferred_operation(Bytes& batch, const Operation& operation) {
  if (operation.opcode == Opcode::combine) {
    return append_deferred_update(batch, operation.key.address, operation.type, operation.argument);
  }
  Bytes operand;
  append_operation(operand, operation, operation.argument);
  append_deferred_update(batch, operation.key.address, operation_batch_type, operand);
}

void make_call_provisional(Call& call, const Proposer& proposer) {
  call.argument = encode(ProvisionalUpdate{proposer, call.opcode, call.argument});
  call.opcode = Opcode::provisional_update;
}

}  // namespace lifeline::detail
