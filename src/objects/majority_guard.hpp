#pragma once

#include <map>

#include "membership/messenger.hpp"
#include "object_store/messages.hpp"

namespace lifeline::detail {

/// R80: keeps a minority of the members from answering external clients. The replicas of a shard can commit
/// without the voters, but the run continues, or restarts, without those replicas. A node queries the voters
/// only while it has replies for clients.
class MajorityGuard {
 public:
  MajorityGuard(MemberContext& context, Messenger& messenger);

  /// Returns whether a majority of the voters has confirmed a query that was sent at most half a lease before
  /// `commit_time`. No silent node is evicted that soon. If not, queries them: ask again in each poll.
  bool permits_reply(Time commit_time);

 private:
  void send_queries();
  void on_query(const Sender& sender, const MembershipQuery& query);
  void on_confirmation(const Sender& sender, const MembershipConfirmation& confirmation);

  MemberContext& context_;
  Messenger& messenger_;
  std::map<NodeId, Time> query_times_;  ///< Of the latest query that each voter has confirmed.
  Time majority_time_ = Time::min();    ///< A majority has confirmed queries from this time or later.
  Time next_query_time_{};
};

}  // namespace lifeline::detail
