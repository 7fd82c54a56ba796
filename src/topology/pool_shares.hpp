#pragma once

#include <map>
#include <set>
#include <vector>

#include "membership/view.hpp"

namespace lifeline::detail {

/// With fewer members, each is a replica of every shard.
inline constexpr std::size_t min_compared_member_count = 4;

/// What a member has measured in about the last second. See SpeedSample.
struct MemberLoad {
  NodeId node = NodeId::none;
  float utilization = 0;
  float min_utilization = 0;
  float bytes_per_second = 0;
};

/// Returns a lower Member::pool_share for each member that is saturated while most others wait, although it
/// carries no more traffic than they do. Its new share follows its speed: its traffic per unit of
/// utilization. At most a quarter of the members have a reduced share.
std::map<NodeId, std::uint32_t> find_reduced_shares(const View& view, std::vector<MemberLoad> loads);

/// Returns the members without workers that share their host with a working one, such as a storage node.
/// Their shards would double the traffic of that host, and the slowest host limits an all-to-all search.
std::set<NodeId> find_colocated_idle_members(const View& view);

/// Returns the shares of the staying members. On several hosts, a colocated idle member has the least. So has
/// each member on the coordinator's host in a large job, because every join and leave waits for that host.
std::map<NodeId, std::uint32_t> list_pool_shares(const View& view);

/// Returns what a shard of `weight` weighs on a member with `pool_share`.
inline std::uint64_t scale_weight(std::uint64_t weight, std::uint32_t pool_share) {
  return weight * full_pool_share / pool_share;
}

}  // namespace lifeline::detail
