#pragma once

#include <optional>
#include <random>
#include <variant>

#include "membership/joiner.hpp"
#include "node/member_stack.hpp"
#include "node/node.hpp"
#include "node/rejoin_policy.hpp"

namespace lifeline::detail {

/// Takes a process through joining, membership, fencing and exit.
class Node::Lifecycle {
 public:
  Lifecycle(NodeOptions options, NodeDependencies dependencies);

 private:
  friend class Node;

  /// Before the first join, and in a process that has arrived after the end of the run.
  struct Idle {};

  struct Joining {
    std::unique_ptr<Joiner> joiner;
    Time deadline{};
    bool is_evicted_replica = false;  ///< R56: by the latest eviction.
  };

  /// Outlasts the exit, so that the owner can read the last status and view.
  struct Serving {
    std::unique_ptr<MemberStack> member;
    Time linger_deadline = never;  ///< Set once the run has ended.
  };

  /// A notice holds in every state.
  struct Leave {
    Time start_time{};
    /// R52: when the leaver may exit before its copies end. Is set at three quarters of the notice.
    Time early_exit_time = never;
  };

  /// These return null in the other states.
  [[nodiscard]] Joiner* find_joiner() const;
  [[nodiscard]] MemberStack* find_member() const;

  void start_joiner(std::vector<Address> contacts, Duration delay, bool is_evicted_replica);
  void found_run(RunId run_id, JobDefinition job, RestoredState state);
  void load_job(JobDefinition job);
  void start_member(ViewPointer view);
  void add_recovery_request(const RecoveryState& request);
  void begin_leave();
  Time poll();
  Time poll_joiner(Joining& joining);
  void on_admission(JoinAcceptance acceptance, const std::vector<MessageBuffer::Entry>& early_messages);
  Time poll_join_values(Joining& joining);
  void poll_search_construction(Joiner& joiner);
  [[nodiscard]] Time get_join_progress_time() const;
  Time poll_member(Serving& serving);
  Time poll_leave(MemberStack& member, Leave& leave);
  [[nodiscard]] Time get_finish_deadline(const Leave& leave) const;
  [[nodiscard]] Time get_leave_end_time(const Leave& leave) const;
  [[nodiscard]] Time get_admission_deadline(const Joining& joining) const;
  void on_removed(MemberStack& member);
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
  std::variant<Idle, Joining, Serving> state_;
  std::optional<Leave> leave_;
  RejoinPolicy rejoin_policy_;
  ViewPointer last_view_;  ///< Valid unless the state is Serving.
  NodeId last_id_ = NodeId::none;
  Report requests_;  ///< The `end` and `recovery` that the owner has asked for.
  std::optional<NodeExit> exit_;
  Time construction_poll_time_{};  ///< The latest time at which the joiner was constructing its search.
  std::uint64_t earlier_rejected_message_count_ = 0;
};

}  // namespace lifeline::detail
