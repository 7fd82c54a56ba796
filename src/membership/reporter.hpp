#pragma once

#include "membership/failure_detector.hpp"
#include "membership/messages.hpp"
#include "membership/messenger.hpp"

namespace lifeline::detail {

/// Delivers reports to the coordinator. In a large cluster they travel up the tree and are merged on the way,
/// so that a burst of changes opens no connection to the coordinator. Otherwise they go to it directly, and
/// retries go to the other voters in turn, which forward them.
class Reporter {
 public:
  Reporter(MemberContext& context, Messenger& messenger, FailureDetector& detector)
      : context_(context), messenger_(messenger), detector_(detector) {}

  /// Sends this member's `report` if it has changed or a retry is due, and the relayed reports.
  void poll(Report report);

  /// Sends `report` once, with the next batch.
  void relay_report(Report report);

  void on_view(NodeId tree_parent);
  void on_connection_refused(const Address& address);

  /// Returns the node that gets the next batch.
  [[nodiscard]] NodeId choose_recipient() const;

  /// Whether `recipient` is another node, and does not push views to this one.
  [[nodiscard]] bool bypasses_tree(NodeId recipient) const {
    return recipient != tree_parent_ && recipient != context_.get_self();
  }

 private:
  void submit_own_report(Report report);
  void send_batch();
  [[nodiscard]] bool uses_tree() const;

  MemberContext& context_;
  Messenger& messenger_;
  FailureDetector& detector_;
  NodeId tree_parent_ = NodeId::none;
  NodeId first_voter_ = NodeId::none;

  Report last_report_;
  NodeId last_recipient_ = NodeId::none;
  std::size_t retry_count_ = 0;
  Time retry_time_{};

  Report batch_;
  Time next_batch_time_{};
};

}  // namespace lifeline::detail
