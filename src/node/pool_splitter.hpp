#pragma once

#include "replication/replication.hpp"

namespace lifeline::detail {

/// Seals the pool shards of this node that must split, so that their count follows that of the members.
/// Replication and the planner do the rest (journal/shard-splits.md).
class PoolSplitter {
 public:
  PoolSplitter(MemberContext& context, Replication& replication)
      : context_(context), replication_(replication) {}

  void on_view();
  void poll();

 private:
  MemberContext& context_;
  Replication& replication_;
  std::vector<ShardId> due_shards_;
};

}  // namespace lifeline::detail
