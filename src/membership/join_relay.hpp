#pragma once

#include <map>
#include <vector>

#include "membership/recovery_timer.hpp"
#include "membership/reporter.hpp"

namespace lifeline::detail {

/// Answers join requests, and keeps the joins that this member has passed on until a view admits them. A
/// silent node on their way to the coordinator, or on the view's way back, then costs no retry by the joiner.
class JoinRelay {
 public:
  JoinRelay(MemberContext& context, Messenger& messenger, Reporter& reporter, RecoveryTimer& recovery_timer);

  /// Records joins that are about to be passed on.
  void track_joins(const std::vector<ProcessInfo>& joins);

  void on_view();
  void poll();

 private:
  struct PendingJoin {
    ProcessInfo process;
    Time start_time{};
    NodeId recipient = NodeId::none;
    Address contact_source;  ///< Empty unless the joiner itself sent the request to this member.
  };

  void on_join_request(const Sender& sender, JoinRequest request);
  void send_acceptance(const Address& address);
  [[nodiscard]] bool is_overdue(const PendingJoin& join) const;

  MemberContext& context_;
  Messenger& messenger_;
  Reporter& reporter_;
  RecoveryTimer& recovery_timer_;
  std::map<ProcessNonce, PendingJoin> joins_;
  Time next_check_time_{};
};

}  // namespace lifeline::detail
