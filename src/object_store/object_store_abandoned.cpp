// The part of ObjectStore that decides whether a job reads the value that a task has stored in a record or a
// register before `finish` abandoned that task (R243). The job continues as if that task had not run, unless
// it has already read the value (journal/abandoned-values.md).
#include "object_store/object_store.hpp"

namespace lifeline::detail {
namespace {

/// Whether `value` is better than `state`. Either may be empty.
bool is_value_better(TypeId type, Opcode opcode, BytesView value, BytesView state) {
  return get_value_key(type, combine_values(type, opcode, state, value)) != get_value_key(type, state);
}

}  // namespace

ValueHistory ObjectStore::load_history(const ObjectAddress& address) const {
  if (const std::optional<StoredObject> history = find_object({.address = address, .group = history_group})) {
    return decode<ValueHistory>(history->state);
  }
  const bool is_record = is_record_type(find_object({.address = address}).value().type);
  return {.opcode = is_record ? std::optional(Opcode::combine) : std::nullopt};
}

void ObjectStore::store_history(const ObjectAddress& address, const ValueHistory& history) {
  const ObjectKey key{.address = address, .group = history_group};
  if (!history.opcode || history == ValueHistory{.opcode = Opcode::combine}) {
    remove_object(key);
  } else {
    put_object(key, 0, encode(history));
  }
}

std::optional<Bytes> ObjectStore::find_state_without_abandoned_value(const ObjectAddress& address) const {
  const std::optional<StoredObject> mark = find_object({.address = address, .group = abandoned_mark_group});
  const ValueHistory history = mark ? load_history(address) : ValueHistory();
  if (!mark || !history.opcode) {
    return std::nullopt;
  }
  const TypeId type = find_object({.address = address}).value().type;
  const std::optional<StoredObject> later = find_object({.address = address, .group = later_value_group});
  Bytes state = combine_values(type, *history.opcode, decode<ProvisionalMark>(mark->state).committed_record,
                               later ? later->state : BytesView());
  if (is_value_better(type, *history.opcode, history.best_read_value, state)) {
    return std::nullopt;
  }
  return state;
}

std::uint64_t ObjectStore::get_visible_value_key(const ObjectAddress& address) const {
  const StoredObject object = find_object({.address = address}).value();
  const std::optional<Bytes> state = find_state_without_abandoned_value(address);
  return get_value_key(object.type, state ? BytesView(*state) : object.state);
}

OperationResult ObjectStore::read_object(const Operation& read, const StoredObject& object) {
  const CallStatus status = get_read_status(read.key);
  const bool is_set_up = read.set_up_step != 0;
  if (status == CallStatus::ok || (!is_set_up && read.argument != guarded_read_argument)) {
    return {status, object.state};
  }
  const ObjectAddress& address = read.key.address;
  const bool has_omitted_value = load_history(address).has_omitted_value;
  // Set-up code may take the answer from the object, so it omits the value only to agree with the tasks.
  const std::optional<Bytes> state =
      !is_set_up || has_omitted_value ? find_state_without_abandoned_value(address) : std::nullopt;
  result_ = state ? BytesView(*state) : object.state;
  // A note of this read would change nothing.
  if (has_omitted_value && state == find_mark(address).value().committed_record) {
    return {result_.empty() ? CallStatus::not_found : CallStatus::ok, result_};
  }
  if (is_set_up) {
    add_read_value(address, extract_value(object.type, result_));
  }
  return {status, result_};
}

void ObjectStore::add_read_value(const ObjectAddress& address, BytesView value) {
  ValueHistory history = load_history(address);
  if (!history.opcode) {
    return;
  }
  const TypeId type = find_object({.address = address}).value().type;
  history.best_read_value = combine_values(type, *history.opcode, history.best_read_value, value);
  history.has_omitted_value = find_object({.address = address, .group = abandoned_mark_group}).has_value();
  store_history(address, history);
  keep_abandoned_value_visible(address);
}

void ObjectStore::keep_abandoned_value_visible(const ObjectAddress& address) {
  if (find_object({.address = address, .group = abandoned_mark_group}) &&
      !find_state_without_abandoned_value(address)) {
    const StoredObject object = find_object({.address = address}).value();
    store_history(address, {.opcode = load_history(address).opcode,
                            .best_read_value = extract_value(object.type, object.state)});
  }
}

void ObjectStore::add_later_value(const ObjectAddress& address, TypeId type,
                                  const ProvisionalUpdate& update) {
  const std::optional<Bytes> state = find_state_without_abandoned_value(address);
  if (state && combine_values(type, update.opcode, *state, update.operand) != *state) {
    put_object({.address = address, .group = later_value_group}, 0, update.operand);
    remove_object({.address = address, .group = provisional_read_group});
  }
}

void ObjectStore::note_committed_update(const Operation& operation) {
  const ObjectAddress& address = operation.key.address;
  if (operation.key.group != 0 || !find_mark(address)) {
    return;
  }
  if (operation.opcode == Opcode::write || operation.opcode == load_history(address).opcode) {
    confirm_value(operation);
  } else if (operation.set_up_step != 0) {  // Its result depends on the marked value.
    store_history(address, {});
  }
}

}  // namespace lifeline::detail
