#pragma once

#include "membership/member_context.hpp"

namespace lifeline::detail {

/// Decides when a node asks for the shards of a pool. It waits for the nodes that are starting, so
/// that the shards are created in place. Otherwise the founder would fill all of them, and then copy them
/// out over its one link. It also waits for the voters, so that no load precedes their election.
class PoolRequester {
 public:
  explicit PoolRequester(MemberContext& context) : context_(context) {}

  void on_view();

  /// Call it in each poll while this node needs the pool and the view lacks it.
  bool is_request_due();

 private:
  MemberContext& context_;
  NodeId last_node_id_ = NodeId::none;
  Time last_join_time_{};
  Time deadline_ = never;  ///< Joins may never pause.
};

}  // namespace lifeline::detail
