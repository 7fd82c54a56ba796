#include "objects/update_forwarder.hpp"

#include <algorithm>

#include "objects/update_combiner.hpp"

namespace lifeline::detail {

void UpdateForwarder::poll() {
  if (table_.home_shard_indices.empty()) {
    return;
  }
  std::erase_if(listings_, [this](const auto& entry) {
    const Primary* primary = replication_.find_serving_primary(entry.first);
    return primary == nullptr || primary->get_config().term != entry.second.term ||
           primary->get_replica().get_split_state().range != entry.second.range;
  });
  for (Primary* primary : replication_.get_primaries(ShardKind::objects)) {
    if (primary->is_serving() && get_object_machine(*primary).has_held_updates()) {
      poll_shard(*primary);
    }
  }
}

void UpdateForwarder::poll_shard(Primary& primary) {
  ObjectMachine& machine = get_object_machine(primary);
  const auto [entry, is_new] = listings_.try_emplace(primary.get_config().id);
  Listing& listing = entry->second;
  if (is_new) {
    listing = {.term = primary.get_config().term,
               .range = primary.get_replica().get_split_state().range,
               .updates = machine.list_held_updates()};
  }
  if (!machine.has_finished(listing.updates.ticket) || primary.is_congested()) {
    return;
  }
  ForwardedUpdates payloads;
  for (PackedBatch& batch : divide_updates(*listing.updates.value, [this](const ObjectAddress& address) {
         return table_.find_shard_index(address).value();
       })) {
    payloads.emplace_back(table_.routes[batch.target_index].shard, std::move(batch.bytes));
  }
  listings_.erase(entry);
  // The commit causes a poll, which lists the remaining updates.
  primary.submit_command(encode(ObjectRequest{.kind = ObjectRequest::Kind::forward_updates,
                                              .operations = SharedBytes(encode(payloads))}),
                         Urgency::immediate);
  primary.call_after_commit([] {});
}

bool UpdateForwarder::is_idle() const {
  const auto is_shard_idle = [](const Primary* primary) {
    return !get_object_machine(*primary).has_held_updates() &&
           primary->get_replica().get_channels().outboxes.empty();
  };
  return table_.home_shard_indices.empty() ||
         (std::ranges::count(table_.routes, NodeId::none, &Route::primary) == 0 &&
          std::ranges::all_of(replication_.get_primaries(ShardKind::objects), is_shard_idle));
}

TransferCounters count_forwarded_updates(Replication& replication) {
  TransferCounters counters;
  for (const Primary* primary : replication.get_primaries(ShardKind::objects)) {
    for (const auto& [home, count] : primary->get_replica().get_channels().sent_counts) {
      counters.merge({.sent_count = count, .received_count = count});
    }
  }
  return counters;
}

}  // namespace lifeline::detail
