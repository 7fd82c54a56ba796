#pragma once

#include <optional>
#include <random>

#include "membership/joiner.hpp"
#include "node/member_stack.hpp"
#include "node/node.hpp"

namespace lifeline::detail {

/// Takes a process through joining, membership, fencing and exit. It holds either a Joiner or a MemberStack.
class Node::Lifecycle {
 public:
  Lifecycle(NodeOptions options, NodeDependencies dependencies);

 private:
  friend class Node;

  void start_joiner(std::vector<Address> contacts, Duration delay);
  void start_member(JobDefinition job, ViewPointer view);
  void begin_leave();
  Time poll_joiner(Joiner& joiner);
  Time poll_member(MemberStack& member);
  Time poll_leave();
  void on_removed(MemberStack& member);
  void finish_run(ExitReason reason, std::string message);
  [[nodiscard]] Time get_time() const { return environment_.get_time(); }

  NodeOptions options_;
  NodeDependencies dependencies_;
  Environment& environment_;
  std::mt19937_64 random_;
  std::optional<JobDefinition> job_;
  ReplicaStore replicas_;
  std::unique_ptr<Joiner> joiner_;
  std::unique_ptr<MemberStack> member_;
  ViewPointer last_view_;  ///< Valid while `member_` is null.
  NodeId last_id_ = NodeId::none;
  std::optional<EndRequest> end_request_;
  std::optional<NodeExit> exit_;
  Time join_deadline_ = never;
  Time leave_start_time_ = never;
  Time linger_deadline_ = never;
  Time last_fence_time_ = never;
  Duration rejoin_delay_{};
  std::uint64_t earlier_rejected_message_count_ = 0;
};

}  // namespace lifeline::detail
