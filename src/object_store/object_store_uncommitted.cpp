// The part of ObjectStore that keeps a repeated task from undoing the update of a client (R220). Its state
// consists of objects of three hidden groups, so captures hold it, and a split divides it.
#include <algorithm>

#include "object_store/object_store.hpp"

namespace lifeline::detail {
namespace {

/// The summaries are stored apart from the list, so that an update of a busy object does not store that
/// again.
constexpr std::uint64_t summary_group = 16;

}  // namespace

UncommittedUpdates ObjectStore::load_uncommitted_updates(const ObjectAddress& address) const {
  UncommittedUpdates updates;
  if (const std::optional<StoredObject> list =
          find_object({.address = address, .group = uncommitted_group})) {
    updates.listed_updates = list->state;
    if (const std::optional<StoredObject> summaries =
            find_object({.address = address, .group = summary_group})) {
      Decoder(summaries->state).read_into(updates.summaries);
    }
  }
  return updates;
}

void ObjectStore::store_uncommitted_updates(const ObjectAddress& address, const UncommittedUpdates& updates) {
  const ObjectKey list_key{.address = address, .group = uncommitted_group};
  const ObjectKey summary_key{.address = address, .group = summary_group};
  if (updates.is_empty()) {
    remove_object(list_key);
  } else if (const std::optional<StoredObject> list = find_object(list_key);
             !list || list->state != updates.listed_updates) {
    put_object(list_key, 0, updates.listed_updates);
  }
  if (updates.summaries.empty()) {
    remove_object(summary_key);
  } else {
    put_object(summary_key, 0, encode(updates.summaries));
  }
}

OperationResult ObjectStore::execute_task_operation(const Operation& operation, std::uint64_t phase_index,
                                                    const Proposer& proposer) {
  // R222: the repetition of a rolled-back task may have committed already, and released a client's update.
  if (operation.origin && Term(operation.origin->term) != proposer.term) {
    return {CallStatus::cancelled};
  }
  const OperationResult result = execute_operation(operation);
  const std::optional<TaskUpdate> update =
      operation.origin && is_success(result.status) ? find_task_update(operation) : std::nullopt;
  // No task of an earlier phase runs again.
  if (!update || phase_index < summary_.set_up_phase_index) {
    return result;
  }
  advance_set_up_phase(phase_index);
  UncommittedUpdates updates = load_uncommitted_updates(operation.key.address);
  UnconfirmedResult unconfirmed = updates.add_update(operation.type, *update, *operation.origin, proposer);
  unconfirmed.result = result;
  store_uncommitted_updates(operation.key.address, updates);
  result_ = encode(unconfirmed);
  return {CallStatus::needs_confirmation, result_};
}

void ObjectStore::confirm_updates(const Operation& operation) {
  UncommittedUpdates updates = load_uncommitted_updates(operation.key.address);
  for (const UpdateConfirmation& confirmation : decode<std::vector<UpdateConfirmation>>(operation.argument)) {
    updates.confirm_updates(confirmation);
  }
  store_uncommitted_updates(operation.key.address, updates);
}

// Each removal sets the stamp of its object, which destroy_group() would not.
void ObjectStore::discard_uncommitted_updates() {
  std::vector<ObjectAddress> addresses;
  if (has_objects(uncommitted_group)) {
    groups_.at(uncommitted_group).visit_objects([&](const StoredObject& updates) {
      addresses.push_back({.id_high = updates.id_high, .id_low = updates.id_low});
    });
  }
  for (const ObjectAddress& address : addresses) {
    store_uncommitted_updates(address, {});
  }
}

// R221: a client's later calls on the object may be in transit already, and must not overtake a refused one.
OperationResult ObjectStore::execute_client_operation(const Operation& operation, ClientId client) {
  const ObjectKey key{.address = operation.key.address, .group = refused_client_group};
  const std::optional<StoredObject> entry = find_object(key);
  auto refused_clients = entry ? decode<std::vector<ClientId>>(entry->state) : std::vector<ClientId>();
  if (std::erase(refused_clients, client) > 0) {
    if (operation.opcode != Opcode::resume_calls) {
      return {CallStatus::uncommitted_update};
    }
    if (refused_clients.empty()) {
      remove_object(key);
    } else {
      put_equivalent_object(key, 0, encode(refused_clients));
    }
    return {};
  }
  // `client_opcode_` stays set after a std::bad_alloc, which ends the process.
  client_opcode_ = operation.opcode;
  const OperationResult result = execute_operation(operation);
  client_opcode_.reset();
  if (result.status != CallStatus::uncommitted_update) {
    return result;
  }
  refused_clients.push_back(client);
  put_equivalent_object(key, 0, encode(refused_clients));
  return {CallStatus::uncommitted_update};
}

}  // namespace lifeline::detail
