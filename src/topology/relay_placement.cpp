// R149: A shard whose replicas are all endpoints of broken links gets a relay: a replica on another member,
// if need be a leaver. The eviction of its last replicas waits for that, for up to two leases, while they
// answer any witness. Without it, the last holder returns behind the same links, and neither a copy nor a
// snapshot completes.
#include "topology/relay_placement.hpp"

#include <algorithm>
#include <map>
#include <ranges>
#include <tuple>

#include "topology/memory_usage.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

using MemoryUsages = std::map<NodeId, MemoryUsage>;

MemoryUsages measure_candidates(const View& view, const std::set<NodeId>& link_endpoints) {
  MemoryUsages usages;
  for (const Member& member : view.members) {
    usages.emplace(member.id, make_memory_usage(member.process));
  }
  for (const ShardConfig& shard : view.shards) {
    for (const NodeId id : shard.replicas) {
      usages.at(id).used_bytes += shard.memory_bytes;
    }
    for (const Learner& learner : shard.learners) {
      usages.at(learner.node).used_bytes += shard.memory_bytes;
    }
  }
  std::erase_if(usages, [&](const auto& entry) { return link_endpoints.contains(entry.first); });
  return usages;
}

/// Returns `none` if no candidate has room. The choice changes with the id of the primary, so one that joins
/// again tries another relay.
NodeId choose_relay(const View& view, const ShardConfig& shard, const ShardConfig& previous,
                    const MemoryUsages& candidates) {
  auto nodes =
      std::views::keys(candidates) | std::views::filter([&](NodeId id) {
        return !shard.has_evicted_replica(view.find_member(id)->process.nonce) &&
               candidates.at(id).has_capacity(shard.memory_bytes, previous.find_learner(id) != nullptr);
      });
  const auto best = std::ranges::min_element(nodes, {}, [&](NodeId id) {
    return std::tuple(previous.find_learner(id) == nullptr, view.find_member(id)->is_leaving,
                      hash_pair(to_number(id), to_number(shard.get_primary())));
  });
  return best == nodes.end() ? NodeId::none : *best;
}

}  // namespace

void place_relays(View& view, const std::vector<ShardConfig>& previous_shards,
                  const std::set<NodeId>& link_endpoints) {
  MemoryUsages candidates = measure_candidates(view, link_endpoints);
  const auto is_candidate = [&](NodeId id) { return candidates.contains(id); };
  for (std::size_t index = 0; index < view.shards.size(); ++index) {
    ShardConfig& shard = view.shards[index];
    const ShardConfig& previous = previous_shards[index];
    if (previous.replicas.empty() || shard.is_pending || std::ranges::any_of(shard.replicas, is_candidate)) {
      continue;
    }
    if (const auto replica = std::ranges::find_if(previous.replicas, is_candidate);
        replica != previous.replicas.end()) {
      shard.replicas.push_back(*replica);
    } else if (std::ranges::none_of(shard.learners, is_candidate, &Learner::node)) {
      if (const NodeId relay = choose_relay(view, shard, previous, candidates); relay != NodeId::none) {
        const Learner* learner = previous.find_learner(relay);
        shard.learners.push_back(learner != nullptr ? *learner : Learner{.node = relay, .since = view.epoch});
        std::ranges::sort(shard.learners, {}, &Learner::node);
        candidates.at(relay).used_bytes += shard.memory_bytes;
      }
    }
  }
}

}  // namespace lifeline::detail
