#pragma once

#include "balancer/shard_deleter.hpp"
#include "balancer/termination.hpp"
#include "balancer/thief.hpp"
#include "balancer/victim.hpp"
#include "keys/key_service.hpp"
#include "membership/membership.hpp"
#include "membership/straggler_detector.hpp"
#include "node/node.hpp"
#include "node/pool_splitter.hpp"
#include "node/result_handover.hpp"
#include "node/share_balancer.hpp"
#include "node/size_reporter.hpp"
#include "node/timeline_sampler.hpp"
#include "replication/replication.hpp"
#include "snapshots/shard_loader.hpp"
#include "snapshots/snapshot_service.hpp"
#include "tasks/deferred_flusher.hpp"
#include "tasks/task_service.hpp"
#include "topology/planner.hpp"

namespace lifeline::detail {

/// The protocol layers of a process while it holds one node id. Fencing destroys them, except the replicas.
class MemberStack {
 public:
  MemberStack(const NodeDependencies& dependencies, const JobDefinition& job, ReplicaStore& replicas,
              ProcessValues& values, NodeId self, ViewPointer view, std::uint64_t random_seed);

  void on_message(const Address& source, BytesView message);
  void on_connection_closed(const Address& address);
  void on_connection_lost(const Address& address);
  void on_connection_refused(const Address& address);

  /// Stops the workers, commits their progress, and then asks the coordinator to move everything away.
  /// Running tasks may finish until `finish_deadline`. Everything else is handed over at once.
  void begin_leave(Time finish_deadline);

  /// Pings `contacts`, which need not be neighbors. They reject this node if a later view has removed it.
  void ping_contacts(const std::vector<Address>& contacts);

  /// Tells another member to leave.
  void command_leave(NodeId id);
  [[nodiscard]] bool has_leave_command() const { return has_leave_command_; }

  /// Stops the workers, and asks the coordinator to remove this node and to list it as a straggler.
  void declare_straggler(std::string cause);

  [[nodiscard]] const StragglerDetector& get_straggler_detector() const { return straggler_detector_; }

  /// Whether this node leaves because it is slow.
  [[nodiscard]] bool is_straggler() const { return straggler_.has_value(); }

  SnapshotId request_snapshot() { return snapshots_.request_snapshot(); }
  [[nodiscard]] Duration get_snapshot_age() const { return snapshots_.get_snapshot_age(); }

  /// `requests` is added to this node's reports. Returns the time of the next call.
  Time poll(const Report& requests);

  /// Returns the time of the poll that calls into the layers have requested since poll().
  Time take_wake_time() { return context_.take_wake_time(); }

  [[nodiscard]] const MemberContext& get_context() const { return context_; }
  [[nodiscard]] Membership& get_membership() { return membership_; }
  [[nodiscard]] ResultHandover& get_result_handover() { return result_handover_; }
  [[nodiscard]] std::optional<Phase> find_phase() const { return phase_values_.find_phase(); }
  [[nodiscard]] NodeStatus get_status() const;
  [[nodiscard]] std::uint64_t count_partial_replica_bytes() const {
    return replication_.count_copy_bytes() + loader_.count_loading_bytes();
  }

 private:
  Neighborhood on_view();
  void on_leave_command(const Sender& sender, const LeaveCommand& command);
  void poll_layers(Report report);
  void poll_suspension();
  void report_leave(Report& report);
  void poll_speed(Report& report);

  Workers& workers_;
  const Application& application_;
  std::uint64_t phase_index_;
  MemberContext context_;
  Messenger messenger_;
  Planner planner_;
  Membership membership_;
  StragglerDetector straggler_detector_;
  Replication replication_;
  ValueService values_;
  PhaseValues phase_values_;
  ResultHandover result_handover_;
  SizeReporter size_reporter_;
  PoolSplitter splitter_{context_, replication_};
  ShareBalancer share_balancer_{context_, messenger_, membership_.get_coordinator()};
  StorageServer storage_server_;
  StorageClient storage_;
  SnapshotService snapshots_;
  ShardLoader loader_;
  SolutionService solutions_;
  ObjectService objects_;  ///< Outlives `tasks_`, which rolls the workers back before their calls fail.
  DeferredFlusher flusher_;
  KeyService keys_;
  TaskService tasks_;
  Thief thief_;
  Victim victim_;
  TerminationDetector termination_;
  ShardDeleter deleter_;
  BoundTracker bound_tracker_;
  TimelineSampler timeline_;
  Time leave_report_time_ = never;
  Time finish_deadline_ = never;
  Time suspension_time_ = never;        ///< When the workers were stopped for a final snapshot.
  std::optional<Straggler> straggler_;  ///< This node.
  bool has_leave_command_ = false;
};

}  // namespace lifeline::detail
