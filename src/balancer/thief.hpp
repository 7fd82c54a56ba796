#pragma once

#include <deque>
#include <set>
#include <vector>

#include "balancer/messages.hpp"
#include "membership/messenger.hpp"
#include "tasks/task_service.hpp"

namespace lifeline::detail {

/// Finds work for this node: it asks a few random victims, then registers on its lifelines and sleeps.
class Thief {
 public:
  Thief(MemberContext& context, Messenger& messenger, TaskService& tasks, const Workers& workers);

  void on_view();

  /// `sources` are the shards from which chunks have just arrived.
  void poll(const std::vector<ShardId>& sources);

 private:
  void on_steal_refusal(const Sender& sender, const StealRefusal& refusal);
  NodeId choose_victim();
  void register_on_lifelines();

  MemberContext& context_;
  Messenger& messenger_;
  TaskService& tasks_;
  const Workers& workers_;
  std::vector<NodeId> lifelines_;
  std::set<NodeId> registered_lifelines_;
  Time registration_expiry_time_{};
  /// Random members that serve as victims besides the lifelines. They change slowly, since connecting is
  /// slow.
  std::deque<NodeId> extra_victims_;
  Time rotation_time_{};
  std::uint32_t remaining_attempt_count_ = 0;  ///< A joiner starts with its lifelines.
  NodeId pending_victim_ = NodeId::none;
  std::uint32_t eager_retry_count_ = 6;
  Time reply_deadline_{};
};

}  // namespace lifeline::detail
