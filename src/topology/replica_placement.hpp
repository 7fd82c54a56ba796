#pragma once

#include <cstdint>

#include "membership/view_planner.hpp"

namespace lifeline::detail {

/// Moves every available shard of `view` one step toward its target set: `replica_count` staying members that
/// include the owner, in distinct failure domains. A set keeps its members unless one leaves, shares a domain
/// needlessly or holds far more replicas than the mean. Missing members become learners. Leavers are dropped
/// once enough replicas stay, and other surplus replicas once no learner remains. A task shard also replaces
/// `requests.silent_nodes`, because a victim commits each transfer on all of its replicas. Large shards get
/// their learners in the order of order_copies().
///
/// While View::is_saving_leave_snapshot(), no replica is dropped and no primary changes. The same holds for
/// the replicas and primaries of `requests.retained_leavers`, except that another leaver may take over a
/// priority copy.
///
/// A shard from id `first_new_shard` on is empty, so its whole target set is in sync at once. That set
/// includes a member up to `requests.last_established_id`, so that a batch of faulty joiners cannot lose a
/// shard. If it includes a later member without a vote, the shard is pending (R57).
void place_replicas(View& view, std::uint32_t replica_count, ShardId first_new_shard,
                    const ViewRequests& requests);

}  // namespace lifeline::detail
