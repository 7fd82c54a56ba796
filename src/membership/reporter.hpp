#pragma once

#include "membership/failure_detector.hpp"
#include "membership/messages.hpp"
#include "membership/messenger.hpp"

namespace lifeline::detail {

/// Delivers this member's report to the coordinator. Retries go to the other voters in turn, which forward
/// it.
class Reporter {
 public:
  Reporter(MemberContext& context, Messenger& messenger, const FailureDetector& detector)
      : context_(context), messenger_(messenger), detector_(detector) {}

  /// Sends `report` if it has changed or a retry is due. Every poll passes the current report.
  void submit_report(Report report);

  /// Sends `report` once.
  void send_report(const Report& report);

  void on_view();
  void on_connection_refused(const Address& address);

 private:
  [[nodiscard]] NodeId choose_recipient() const;

  MemberContext& context_;
  Messenger& messenger_;
  const FailureDetector& detector_;
  Report last_report_;
  NodeId last_recipient_ = NodeId::none;
  NodeId first_voter_ = NodeId::none;
  std::size_t voter_index_ = 0;
  Time retry_time_{};
};

}  // namespace lifeline::detail
