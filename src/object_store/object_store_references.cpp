// The part of ObjectStore that records the references to constants which arrive during a scan (R85). They are
// an object of `set_up_group`, so captures and both halves of a split hold them.
#include "membership/messenger.hpp"
#include "object_store/object_store.hpp"

namespace lifeline::detail {

// The steps of set-up code count from 1.
ObjectKey ObjectStore::get_tracking_key() {
  return make_step_key(0);
}

std::optional<TrackedReferences> ObjectStore::find_tracked_references() const {
  const std::optional<StoredObject> object = find_object(get_tracking_key());
  return object ? std::optional(decode<TrackedReferences>(object->state)) : std::nullopt;
}

OperationResult ObjectStore::execute_tracking_operation(const Operation& operation) {
  std::optional<std::set<ConstantId>> ids = try_decode<std::set<ConstantId>>(operation.argument);
  if (!ids) {
    return {CallStatus::unknown_operation};
  }
  const std::optional<TrackedReferences> tracked = find_tracked_references();
  const bool has_tracked_ids = tracked && tracked->ids == *ids;
  if (operation.opcode == Opcode::track_references) {
    if (!has_tracked_ids) {
      put_object(get_tracking_key(), 0, encode(TrackedReferences{.ids = std::move(*ids)}));
    }
    return {};
  }
  // A shard that is newer than the scan may have received any of them.
  result_ = encode(has_tracked_ids ? tracked->found_ids : *ids);
  remove_object(get_tracking_key());
  return {CallStatus::ok, result_};
}

void ObjectStore::record_references(BytesView argument) {
  if (!tracking_finder_) {
    tracking_finder_ = nullptr;
    if (const std::optional<TrackedReferences> tracked = find_tracked_references()) {
      tracking_finder_ = std::make_unique<ReferenceFinder>();
      for (const ConstantId id : tracked->ids) {
        if (!tracked->found_ids.contains(id)) {
          (*tracking_finder_)->add_id(id);
        }
      }
    }
  }
  if (*tracking_finder_ == nullptr) {
    return;
  }
  std::set<ConstantId> found_ids;
  (*tracking_finder_)->find_ids(argument, found_ids);
  if (!found_ids.empty()) {
    TrackedReferences tracked = find_tracked_references().value();
    tracked.found_ids.merge(found_ids);
    put_object(get_tracking_key(), 0, encode(tracked));
  }
}

}  // namespace lifeline::detail
