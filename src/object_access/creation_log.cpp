#include "object_access/creation_log.hpp"

#include "object_store/provisional_update.hpp"

namespace lifeline::detail {

CreationLog::Key CreationLog::make_key(const Call& call) {
  return {remove_home(call.key.address), get_value_key(call.type, call.argument)};
}

void CreationLog::add_creation(const CallPointer& call) {
  release_done_calls();
  // Tasks destroy no object, so only the first of equal creations can succeed.
  if (const auto [entry, is_new] = creations_.try_emplace(make_key(*call), call); is_new) {
    pending_keys_.push_back(entry->first);
  }
}

bool CreationLog::take_creation(const Call& update, const std::function<void(const Call&)>& wait_for_call) {
  if (creations_.empty()) {
    return false;
  }
  const auto entry = creations_.extract(make_key(update));
  if (!entry) {
    return false;
  }
  const CallPointer& creation = entry.mapped();
  if (creation && creation->is_done == 0) {
    wait_for_call(*creation);
  }
  return !creation || creation->status == CallStatus::ok;
}

void CreationLog::clear() {
  creations_.clear();
  pending_keys_.clear();
}

void CreationLog::release_done_calls() {
  for (; !pending_keys_.empty(); pending_keys_.pop_front()) {
    const auto entry = creations_.find(pending_keys_.front());
    if (entry == creations_.end() || !entry->second) {
      continue;
    }
    if (entry->second->is_done == 0) {
      return;
    }
    if (entry->second->status == CallStatus::ok) {
      entry->second.reset();
    } else {
      creations_.erase(entry);
    }
  }
}

}  // namespace lifeline::detail
