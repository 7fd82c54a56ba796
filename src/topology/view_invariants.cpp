#include "topology/view_invariants.hpp"

#include <algorithm>
#include <functional>

#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

void check_holders(const View& next, const ShardConfig& shard) {
  std::vector<NodeId> holders = shard.replicas;
  std::ranges::transform(shard.learners, std::back_inserter(holders), &Learner::node);
  for (const NodeId id : holders) {
    check_invariant(next.find_member(id) != nullptr && std::ranges::count(holders, id) == 1,
                    "the replicas and learners of a shard are distinct members");
    check_invariant(!shard.has_evicted_replica(next.find_member(id)->process.nonce),
                    "an evicted replica is neither a replica nor a learner");
  }
  check_invariant(shard.is_unloaded ? holders.empty() : shard.loader == NodeId::none,
                  "an unloaded shard has no replica, and a loaded one no loader");
  if (shard.kind == ShardKind::tasks && shard.owner != NodeId::none) {
    check_invariant((shard.is_unloaded || shard.get_primary() == shard.owner) &&
                        next.find_member(shard.owner)->task_shard == shard.id,
                    "the owner of a task shard is its primary, and has no other");
  }
}

void check_successor(const View& next, const ShardConfig& previous, const ShardConfig& shard) {
  check_invariant(shard.kind == previous.kind, "a shard keeps its kind");
  check_invariant(!previous.is_retiring() || shard.is_retiring(), "a retiring shard never gets an owner");
  check_invariant(previous.is_pending || !shard.is_pending, "only a new shard becomes pending");
  check_invariant(
      previous.replicas.empty() || shard.is_pending ||
          std::ranges::all_of(shard.replicas,
                              [&](NodeId id) {
                                return previous.has_replica(id) || previous.find_learner(id) != nullptr ||
                                       previous.has_evicted_replica(next.find_member(id)->process.nonce);
                              }),
      "a new replica of an available shard was its learner or evicted replica");
}

}  // namespace

void check_planned_view(const View& view, const View& next) {
  check_invariant(
      std::ranges::adjacent_find(next.shards, std::greater_equal(), &ShardConfig::id) == next.shards.end(),
      "shards are in order of id");
  for (const NodeId voter : next.voters) {
    check_invariant(next.find_member(voter) != nullptr, "a voter is a member");
  }
  for (const Member& member : next.members) {
    const ShardConfig* shard = next.find_shard(member.task_shard);
    check_invariant(shard != nullptr ? shard->owner == member.id : !member.is_working(),
                    "a working member owns its task shard");
  }
  for (const ShardConfig& shard : next.shards) {
    check_holders(next, shard);
    if (const ShardConfig* previous = view.find_shard(shard.id)) {
      check_successor(next, *previous, shard);
    } else {
      check_invariant(shard.id >= view.next_shard_id, "a shard id is never reused");
      check_invariant(shard.parent == ShardId::none ||
                          std::ranges::all_of(shard.replicas,
                                              [&](NodeId id) {
                                                const ShardConfig& parent = view.get_shard(shard.parent);
                                                return parent.replicas.empty() ||
                                                       !parent.evicted_replicas.empty() ||
                                                       parent.has_replica(id) ||
                                                       parent.find_learner(id) != nullptr;
                                              }),
                      "the child of a split starts on holders of its parent");
    }
  }
  for (const ShardConfig& shard : view.shards) {
    check_invariant(next.find_shard(shard.id) != nullptr ||
                        (shard.is_retiring() && !view.is_in_running_snapshot(shard.id)),
                    "only a retiring shard is deleted, and none that a running snapshot lists");
  }
}

}  // namespace lifeline::detail
