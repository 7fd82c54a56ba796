#pragma once

#include <functional>
#include <vector>

#include "membership/consensus.hpp"
#include "membership/coordinator.hpp"
#include "membership/failure_detector.hpp"
#include "membership/join_relay.hpp"
#include "membership/message_buffer.hpp"
#include "membership/reporter.hpp"
#include "membership/view_log.hpp"

namespace lifeline::detail {

/// Whom a member talks to in one view. The topology layer supplies it.
struct Neighborhood {
  NodeId tree_root = NodeId::none;
  NodeId tree_parent = NodeId::none;
  std::vector<NodeId> tree_children;
  WatchedNodes watched_nodes;
};

/// The membership layer of one member. It filters received messages by run, id and epoch, keeps the view
/// current, admits joiners, and notices that a view has removed this node.
class Membership {
 public:
  /// Runs after each new view that contains this node. Updates the higher layers, and returns the
  /// neighborhood.
  using ViewHandler = std::function<Neighborhood()>;

  Membership(MemberContext& context, Messenger& messenger, ViewFactory& view_factory,
             const ViewPlanner& planner, ViewHandler on_view);

  /// Processes the first view. Call it once, after the higher layers exist.
  void start();

  void on_message(const Address& source, BytesView message);
  void on_connection_lost(const Address& address) { detector_.on_connection_lost(address); }
  void on_connection_closed(const Address& address) { detector_.on_connection_closed(address); }
  void on_connection_refused(const Address& address);

  /// Handles the messages that this node sent to itself, and those that waited for a view.
  void deliver_queued_messages();

  /// `report` holds the requests of the higher layers.
  void poll(Report report);

  /// Tells the leavers that this node's recent decisions have removed. Call it before the process exits: a
  /// leaver whose neighbors have left too may have nobody else to ask.
  void notify_removed_leavers();

  /// Whether a decided view has removed this node (R5).
  [[nodiscard]] bool is_removed() const { return is_removed_; }

  /// R56: whether that view has left a shard without a replica, and this process has a complete copy of it.
  [[nodiscard]] bool is_evicted_replica() const { return is_evicted_replica_; }

  /// The address of the node from which this node learned of its removal; empty if unknown.
  [[nodiscard]] const Address& get_removal_source() const { return removal_source_; }

  [[nodiscard]] FailureDetector& get_detector() { return detector_; }
  [[nodiscard]] Coordinator& get_coordinator() { return coordinator_; }
  [[nodiscard]] const Coordinator& get_coordinator() const { return coordinator_; }

  [[nodiscard]] std::string describe_traffic() const {
    return messenger_.get_flow_control().describe_traffic();
  }

 private:
  struct RemovedLeaver {
    NodeId id = NodeId::none;
    Address address;
    Time expiry_time{};
  };

  bool check_identities(const MessageHeader& header, const Sender& sender);
  void on_report(const Sender& sender, Report report);
  void on_rejection(const Sender& sender, const Rejection& rejection);
  void on_decision(const SharedBytes& delta);
  void on_install(const View& previous, NodeId source);
  Neighborhood update_layers();
  void record_removed_leavers(const View& previous);
  void notify_removed_nodes(const View& previous, const std::function<bool(NodeId)>& is_removed,
                            const Rejection& rejection);
  [[nodiscard]] Rejection make_removal_rejection() const;

  MemberContext& context_;
  Messenger& messenger_;
  ViewHandler on_view_;
  ProcessInfo process_;
  ViewLog view_log_;
  FailureDetector detector_;
  Consensus consensus_;
  Coordinator coordinator_;
  Reporter reporter_;
  JoinRelay join_relay_;
  MessageBuffer future_messages_;
  std::vector<RemovedLeaver> removed_leavers_;
  bool has_new_view_ = false;
  bool is_removed_ = false;
  bool is_evicted_replica_ = false;
  Address removal_source_;
};

}  // namespace lifeline::detail
