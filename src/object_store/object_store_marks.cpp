// The part of ObjectStore that tracks provisional updates. Marks are objects of hidden groups, so
// captures and snapshots hold them.
#include <fmt/format.h>

#include <algorithm>

#include "lifeline/detail/state_traits.hpp"
#include "object_store/object_store.hpp"
#include "object_store/set_up_step.hpp"

namespace lifeline::detail {

std::optional<ProvisionalMark> ObjectStore::find_mark(const ObjectAddress& address) const {
  std::optional<StoredObject> mark = find_object({.address = address, .group = mark_group});
  mark = mark ? mark : find_object({.address = address, .group = abandoned_mark_group});
  return !mark ? std::nullopt : std::optional(decode<ProvisionalMark>(mark->state));
}

CallStatus ObjectStore::get_read_status(const ObjectKey& key) const {
  const std::optional<ProvisionalMark> mark = key.group == 0 ? find_mark(key.address) : std::nullopt;
  if (!mark) {
    return CallStatus::ok;
  }
  return mark->proposer == version_1_proposer ? CallStatus::version_1_provisional
                                              : CallStatus::still_provisional;
}

void ObjectStore::store_mark(const ObjectAddress& address, const ProvisionalMark& mark) {
  const bool is_abandoned = mark.proposer == abandoned_proposer;
  remove_object({.address = address, .group = is_abandoned ? mark_group : abandoned_mark_group});
  put_object({.address = address, .group = is_abandoned ? abandoned_mark_group : mark_group}, 0,
             encode(mark));
  announce_if_watched(address);
}

void ObjectStore::erase_mark(const ObjectAddress& address) {
  if (remove_object({.address = address, .group = mark_group}) ||
      remove_object({.address = address, .group = abandoned_mark_group})) {
    for (const std::uint64_t group : {provisional_read_group, history_group, later_value_group,
                                      witness_read_group, reported_value_group}) {
      remove_object({.address = address, .group = group});
    }
    announce_if_watched(address);
  }
}

std::vector<ObjectAddress> ObjectStore::list_addresses(std::uint64_t group) const {
  std::vector<ObjectAddress> addresses;
  if (has_objects(group)) {
    groups_.at(group).visit_objects([&](const StoredObject& object) {
      addresses.push_back({.id_high = object.id_high, .id_low = object.id_low});
    });
  }
  return addresses;
}

void ObjectStore::erase_marks() {
  for (const std::uint64_t group : {provisional_read_group, witness_read_group}) {
    for (const ObjectAddress& address : list_addresses(group)) {
      remove_object({.address = address, .group = group});
    }
  }
  for (const ObjectAddress& address : list_addresses(later_value_group)) {
    remove_object({.address = address, .group = later_value_group});
    keep_abandoned_value_visible(address);
  }
  for (const ObjectAddress& address : list_addresses(mark_group)) {
    ProvisionalMark mark = find_mark(address).value();
    mark.proposer = abandoned_proposer;
    store_mark(address, mark);
    keep_abandoned_value_visible(address);
  }
}

void ObjectStore::announce_if_watched(const ObjectAddress& address) {
  if (const std::optional<StoredObject> record = find_object({.address = address});
      record && record->is_watched) {
    changed_records_.insert(address);
  }
}

BytesView ObjectStore::get_committed_record(const Operation& watch, const StoredObject& record) {
  const std::optional<ProvisionalMark> mark = find_mark(watch.key.address);
  if (!mark) {
    return record.state;
  }
  changed_records_.insert(watch.key.address);
  result_ = combine_records(watch.type, watch.argument, mark->committed_record);
  return result_;
}

OperationResult ObjectStore::execute_provisional_update(const Operation& operation,
                                                        const StoredObject* object) {
  const ObjectAddress& address = operation.key.address;
  const auto [proposer, opcode, operand] = decode<ProvisionalUpdate>(operation.argument);
  const std::optional<ProvisionalMark> previous_mark = find_mark(address);
  const bool is_record = is_record_type(operation.type);
  ValueHistory history = previous_mark ? load_history(address) : ValueHistory{.opcode = opcode};
  const Bytes previous_state(object == nullptr ? BytesView() : object->state);
  const Operation update{{.key = operation.key, .type = operation.type, .opcode = opcode}, operand};
  OperationResult result = opcode == Opcode::create ? OperationResult{create_object(update, object)}
                                                    : execute_registered(update, object, false);
  if (result.status != CallStatus::ok && result.status != CallStatus::already_exists) {
    return result;
  }
  const BytesView state = find_object(operation.key).value().state;
  const bool has_changed = state != previous_state;
  // A task sends this only after it has created the register with that value.
  const bool is_register_creation = opcode == Opcode::create && !is_record;
  if (get_value_key(operation.type, state) == get_value_key(operation.type, operand) &&
      (has_changed || previous_mark || is_register_creation)) {
    if (is_record) {
      history.opcode = Opcode::combine;
    } else if (is_register_creation || history.opcode != opcode || !is_number_type(operation.type)) {
      history.opcode.reset();
    }
    history.has_omitted_value = false;
    ProvisionalMark mark{.proposer = proposer};
    if (history.opcode) {
      mark.committed_record = previous_mark ? previous_mark->committed_record : previous_state;
    }
    store_mark(address, mark);
    store_history(address, history);
    result.status = has_changed ? CallStatus::became_provisional : CallStatus::still_provisional;
  } else if (previous_mark && history.opcode == opcode) {
    // A worse value can still be the best committed one, so its task must confirm it.
    result.status = CallStatus::still_provisional;
    add_later_value(address, operation.type, {proposer, opcode, operand});
  }
  return result;
}

void ObjectStore::confirm_value(const Operation& operation) {
  const ObjectAddress& address = operation.key.address;
  std::optional<ProvisionalMark> mark = find_mark(address);
  if (!mark) {
    return;
  }
  const std::uint64_t value_key = get_value_key(operation.type, operation.argument);
  if (get_value_key(operation.type, find_object(operation.key).value().state) == value_key) {
    erase_mark(address);
  } else if (const std::optional<Opcode> opcode = load_history(address).opcode) {
    mark->committed_record =
        combine_values(operation.type, *opcode, mark->committed_record, operation.argument);
    store_mark(address, *mark);
    if (get_visible_value_key(address) == value_key) {
      remove_object({.address = address, .group = provisional_read_group});
    }
  }
}

void ObjectStore::note_provisional_read(const Operation& operation) {
  if (get_read_status(operation.key) == CallStatus::ok) {
    return;
  }
  Decoder decoder(operation.argument);
  const auto read = decoder.read<ProvisionalRead>();
  const ObjectAddress& address = operation.key.address;
  const BytesView state = find_object(operation.key).value().state;
  // The note of an earlier release has only the key.
  const Bytes value = get_value_key(operation.type, state) == read.value_key
                          ? extract_value(operation.type, state)
                          : Bytes(decoder.get_remainder());
  add_read_value(address, value);
  const bool is_committed =
      find_state_without_abandoned_value(address) == find_mark(address).value().committed_record;
  if (!is_committed && get_visible_value_key(address) == read.value_key) {
    put_object({.address = address, .group = provisional_read_group}, 0, read.object_name);
  }
}

void ObjectStore::mark_version_1_values() {
  const auto visit_objects = [this](std::uint64_t group, const auto& visit) {
    if (const auto entry = groups_.find(group); entry != groups_.end()) {
      entry->second.visit_objects(visit);
    }
  };
  std::set<std::uint64_t> step_hashes;
  visit_objects(set_up_group, [&](const StoredObject& step) { step_hashes.insert(step.type); });
  visit_objects(0, [&](const StoredObject& object) {
    const ObjectAddress address{.id_high = object.id_high, .id_low = object.id_low};
    const BytesView state = object.state;
    const auto is_stored_by_set_up = [&](Opcode opcode) {
      return step_hashes.contains(hash_set_up_step(address, opcode, state));
    };
    if (can_be_provisional(object.type) &&
        get_value_key(object.type, state) != get_value_key(object.type, {}) &&
        std::ranges::none_of(std::array{Opcode::create, Opcode::write, Opcode::combine},
                             is_stored_by_set_up)) {
      store_mark(address, {.proposer = version_1_proposer});
    }
  });
}

std::optional<std::string> ObjectStore::describe_provisional_read() const {
  const auto group = groups_.find(provisional_read_group);
  if (group == groups_.end() || group->second.get_size().object_count == 0) {
    return describe_witness_read();
  }
  BytesView name;
  group->second.visit_objects([&](const StoredObject& read) { name = read.state; });
  return fmt::format(
      "rolled_back_update_read: a task was rolled back, by a fault or by `finish`, after it had updated {}, "
      "and no repeated task stored "
      "that value again, although tasks have read it. If they pruned by it, the result lacks a part of the "
      "search. Prune by `get_cached_bound` of a record, or remove duplicates with `claim` of a Table. If the "
      "result does not depend on which task stored a value, use `read_uncommitted`",
      name);
}

}  // namespace lifeline::detail
