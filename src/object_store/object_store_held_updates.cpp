// The part of ObjectStore that holds deferred updates until UpdateForwarder has sent them to their chosen
// homes (R87). They are objects of a hidden group, so captures have them, and a split divides them.
#include "object_store/object_store.hpp"

namespace lifeline::detail {

void ObjectStore::hold_update(Operation operation, std::uint32_t home_index) {
  const ObjectKey key{.address = operation.key.address, .group = held_update_group};
  const std::optional<StoredObject> held = find_object(key);
  Bytes batch(held ? held->state : BytesView());
  operation.key.address.home_index = home_index;
  append_deferred_operation(batch, operation);
  put_object(key, 0, batch);
}

bool ObjectStore::has_held_updates() const {
  return has_objects(held_update_group);
}

Bytes ObjectStore::list_held_updates() const {
  constexpr std::size_t max_batch_size = 4 * piece_bytes;
  Bytes batch;
  if (has_held_updates()) {
    groups_.at(held_update_group).visit_objects([&](const StoredObject& held) {
      batch.append(batch.size() < max_batch_size ? held.state : BytesView());
    });
  }
  return batch;
}

void ObjectStore::remove_held_updates(BytesView batch) {
  std::map<ObjectAddress, std::size_t> byte_counts;
  visit_operations(batch, [&](const Operation& update) {
    byte_counts[update.key.address] += sizeof(OperationHeader) + update.argument.size();
  });
  for (const auto& [address, byte_count] : byte_counts) {
    const ObjectKey key{.address = address, .group = held_update_group};
    if (const BytesView rest = find_object(key).value().state.substr(byte_count); rest.empty()) {
      remove_object(key);
    } else {
      put_object(key, 0, rest);
    }
  }
}

}  // namespace lifeline::detail
