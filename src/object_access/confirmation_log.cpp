#include "object_access/confirmation_log.hpp"

#include <algorithm>
#include <utility>

#include "lifeline/detail/state_traits.hpp"
#include "object_store/object_names.hpp"

namespace lifeline::detail {

ConfirmationLog::Entry& ConfirmationLog::get_entry(const ObjectAddress& address, TypeId type) {
  is_empty_.store(false, std::memory_order_relaxed);
  return entries_.try_emplace(address, Entry{.type = type}).first->second;
}

void ConfirmationLog::add_update(const ObjectAddress& address, TypeId type, const ProvisionalUpdate& update,
                                 bool has_changed_object) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = get_entry(address, type);
  // A task that reads a value and then stores it again may be one that found its own update, and did not
  // repeat the rest of its work.
  if (has_changed_object || entry.read_value_key != get_value_key(type, update.operand)) {
    const bool is_record = is_record_type(type);
    const bool may_be_worse = is_record || (is_number_type(type) && !has_changed_object);
    entry.stored_value = may_be_worse ? combine_values(type, is_record ? Opcode::combine : update.opcode,
                                                       entry.stored_value.value_or(""), update.operand)
                                      : Bytes(update.operand);
  }
}

void ConfirmationLog::add_read(const ObjectAddress& address, TypeId type, BytesView state) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = get_entry(address, type);
  entry.read_value_key = get_value_key(type, state);
  entry.read_value = extract_value(type, state);
}

void ConfirmationLog::add_witness_read(const ObjectAddress& address, TypeId type, BytesView state,
                                       std::uint64_t phase_index) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = get_entry(address, type);
  entry.read_value_key = get_value_key(type, state);
  entry.witness_read_phase_index = phase_index;
}

void ConfirmationLog::add_unconfirmed_call(const Call& call, const UnconfirmedResult& result) {
  const std::uint64_t publication_id = call.origin.value().publication_id;
  const Opcode opcode = find_task_update(make_operation(call)).value().opcode;
  const std::scoped_lock lock(mutex_);
  std::vector<UpdateConfirmation>& confirmations =
      get_entry(call.key.address, call.type).update_confirmations;
  // One without an `unlisted_count` confirms a single listed update, since later calls may be pending.
  auto confirmation = std::ranges::find_if(confirmations, [&](const UpdateConfirmation& other) {
    return !result.is_listed && other.unlisted_count > 0 && other.opcode == opcode;
  });
  if (confirmation == confirmations.end()) {
    confirmation = confirmations.insert(confirmation, {.publication_id = publication_id, .opcode = opcode});
  }
  confirmation->unlisted_count += result.is_listed ? 0 : 1;
  if (result.equal_updates && !result.equal_updates->proposers.empty()) {
    confirmation->repeated_updates.push_back(*result.equal_updates);
  }
}

void ConfirmationLog::clear() {
  const std::scoped_lock lock(mutex_);
  entries_.clear();
  is_empty_.store(true, std::memory_order_relaxed);
}

bool ConfirmationLog::take_updates(Bytes& batch) {
  if (is_empty()) {
    return false;
  }
  const std::scoped_lock lock(mutex_);
  bool confirms_record = false;
  for (const auto& [address, entry] : std::exchange(entries_, {})) {
    const auto append = [&](Opcode opcode, BytesView argument) {
      append_deferred_operation(
          batch, {{.key = {.address = address}, .type = entry.type, .opcode = opcode}, argument});
    };
    if (entry.stored_value) {
      // A proposal may not have reached the home yet, so the confirmation of a record also stores it.
      const bool is_record = is_record_type(entry.type);
      append(is_record ? Opcode::combine : Opcode::confirm_value, *entry.stored_value);
      confirms_record |= is_record;
    }
    if (!entry.update_confirmations.empty()) {
      append(Opcode::confirm_updates, encode(entry.update_confirmations));
    }
    if (entry.read_value_key && entry.witness_read_phase_index) {
      append(Opcode::note_witness_read,
             encode(WitnessRead{*entry.read_value_key, *entry.witness_read_phase_index,
                                describe_object(address.id_high)}));
    } else if (entry.read_value_key) {
      append(Opcode::note_provisional_read,
             encode(ProvisionalRead{*entry.read_value_key, describe_object(address.id_high)}) +
                 entry.read_value);
    }
  }
  is_empty_.store(true, std::memory_order_relaxed);
  return confirms_record;
}

}  // namespace lifeline::detail
