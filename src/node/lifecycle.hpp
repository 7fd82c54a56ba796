#pragma once

#include <map>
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
  void found_run(RunId run_id, JobDefinition job, RestoredState state);
  void load_job(JobDefinition job);
  void start_member(ViewPointer view);
  void add_recovery_request(const RecoveryState& request);
  void begin_leave();
  Time poll_joiner(Joiner& joiner);
  Time poll_join_values(Joiner& joiner);
  void poll_search_construction(Joiner& joiner);
  [[nodiscard]] Time get_join_progress_time() const;
  Time poll_member(MemberStack& member);
  Time poll_leave();
  [[nodiscard]] Time get_finish_deadline() const;
  [[nodiscard]] Time get_leave_end_time() const;
  [[nodiscard]] Time get_admission_deadline(const Joiner& joiner) const;
  void on_removed(MemberStack& member);
  std::optional<std::string> find_eviction_cause(MemberStack& member);
  std::optional<Address> count_link_evictions(MemberStack& member);
  Duration choose_rejoin_delay(MemberStack& member);
  Duration choose_straggler_delay();
  void finish_run(ExitReason reason, std::string message);
  [[nodiscard]] Time get_time() const { return environment_.get_time(); }

  NodeOptions options_;
  NodeDependencies dependencies_;
  Environment& environment_;
  std::mt19937_64 random_;
  std::optional<JobDefinition> job_;
  ProcessValues values_;
  Value problem_;
  std::vector<Value> join_values_;  ///< What a process that is not a member holds besides the problem.
  ReplicaStore replicas_;
  std::unique_ptr<Joiner> joiner_;
  std::unique_ptr<MemberStack> member_;
  ViewPointer last_view_;  ///< Valid while `member_` is null.
  NodeId last_id_ = NodeId::none;
  Report requests_;  ///< The `end` and `recovery` that the owner has asked for.
  std::optional<NodeExit> exit_;
  Time join_deadline_ = never;
  Time construction_poll_time_{};  ///< The latest time at which the joiner was constructing its search.
  Time leave_start_time_ = never;
  Time linger_deadline_ = never;
  Time join_time_{};
  Time last_removal_time_ = Time::min();
  std::uint32_t short_membership_count_ = 0;               ///< Consecutive.
  std::map<Address, std::uint32_t> link_eviction_counts_;  ///< Consecutive, by silent peer.
  Time last_fence_time_ = never;
  Duration rejoin_delay_{};
  /// Until `straggler_return_time_`, the node reports this as soon as it is a member. That happens if it
  /// joins for this purpose, or if a join request that its slow link has delayed gets it admitted.
  std::string straggler_cause_;
  bool must_report_straggler_ = false;  ///< It may have been evicted before its report arrived.
  Duration straggler_delay_{};
  Time straggler_return_time_{};
  bool has_logged_leave_delay_ = false;
  bool is_evicted_replica_ = false;    ///< R56: by the latest eviction. Valid while `joiner_` is set.
  bool suspects_broken_link_ = false;  ///< The latest eviction happened without an outage.
  std::uint64_t earlier_rejected_message_count_ = 0;
};

}  // namespace lifeline::detail
