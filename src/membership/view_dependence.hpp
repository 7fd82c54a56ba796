#pragma once

#include <algorithm>

#include "membership/view.hpp"

namespace lifeline::detail {

/// Whether the run would keep its quorum and every shard with only the members for which `remains` is true.
template <typename Predicate>
bool can_continue_with(const View& view, const Predicate& remains) {
  return std::ranges::count_if(view.voters, remains) * 2 > std::ssize(view.voters) &&
         std::ranges::all_of(view.shards, [&](const ShardConfig& shard) {
           return shard.is_unloaded || std::ranges::any_of(shard.replicas, remains);
         });
}

}  // namespace lifeline::detail
