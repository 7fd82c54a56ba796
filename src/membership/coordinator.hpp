#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "membership/consensus.hpp"
#include "membership/eviction_policy.hpp"
#include "membership/failure_detector.hpp"
#include "membership/notice_tracker.hpp"
#include "membership/recovery_timer.hpp"
#include "membership/view_planner.hpp"

namespace lifeline::detail {

/// Batches the members' reports into proposals while this node coordinates, and forwards them otherwise.
class Coordinator {
 public:
  Coordinator(MemberContext& context, Messenger& messenger, FailureDetector& detector, Consensus& consensus,
              const ViewPlanner& planner);

  void on_view();
  void on_report(Report report);
  void poll();

  [[nodiscard]] bool is_active() const;

  /// Whether a view is being decided or is about to be proposed.
  [[nodiscard]] bool is_changing_view() const {
    return consensus_.is_proposing() || next_phase_ ||
           (needs_plan_ && context_.get_time() >= deferral_end_time_);
  }

  /// Defers all views but evictions for about the duration of two waves, or until resume_views() (R9).
  void defer_views();
  void resume_views() { deferral_end_time_ = {}; }

  /// These are proposed only as the view that follows the current one (R9).
  void propose_phase_completion();
  void propose_phase(PhaseDescriptor phase);
  void propose_outcome(RunOutcome outcome);
  [[nodiscard]] bool has_outcome() const { return outcome_.has_value(); }

  /// Asks for the deletion of a retiring shard that is empty for good, and whose counters are `totals`.
  void request_deletion(ShardId shard, const ShardTotals& totals);
  [[nodiscard]] bool has_deletion_request(ShardId shard) const { return requests_.deletions.contains(shard); }

  /// Asks for a new Member::pool_share.
  void request_pool_share(NodeId node, std::uint32_t share);

  [[nodiscard]] const NoticeTracker& get_notices() const { return notices_; }
  [[nodiscard]] RecoveryTimer& get_recovery_timer() { return recovery_timer_; }

  /// Returns why the view that this node has just decided evicts `node`.
  [[nodiscard]] std::string describe_eviction(NodeId node) const;

 private:
  bool are_usages_due();
  [[nodiscard]] bool may_apply_usages() const;
  void step_down();
  void check_unavailable_shards();
  void update_silent_nodes();
  [[nodiscard]] bool is_leaving(const Member& member) const;
  void update_retained_leavers();
  [[nodiscard]] std::set<NodeId> find_standby_leavers();
  [[nodiscard]] std::vector<NodeId> list_remaining_voters() const;
  [[nodiscard]] std::vector<NodeId> choose_leaving_voters() const;
  [[nodiscard]] Time find_vote_end_time(std::size_t candidate_count) const;
  void update_voter_candidates();
  [[nodiscard]] bool is_silent_non_voter(NodeId id) const;
  [[nodiscard]] bool is_eligible_voter(NodeId id) const;
  [[nodiscard]] std::optional<std::vector<NodeId>> find_confirmed_voters();
  [[nodiscard]] std::set<NodeId> confirm_nominees();
  [[nodiscard]] std::vector<NodeId> select_voters();
  [[nodiscard]] bool retain_needed_leavers(const ViewDelta& delta);
  void discard_replica_probes();
  [[nodiscard]] bool has_new_confirmation();
  void propose_next_view();
  [[nodiscard]] Duration get_wave_allowance() const;

  MemberContext& context_;
  Messenger& messenger_;
  FailureDetector& detector_;
  Consensus& consensus_;
  const ViewPlanner& planner_;
  EvictionPolicy eviction_policy_;
  NoticeTracker notices_;
  RecoveryTimer recovery_timer_;

  ViewRequests requests_;
  TableGenerations table_generations_;  ///< As reported.
  bool completes_phase_ = false;
  std::optional<PhaseDescriptor> next_phase_;
  std::optional<RunOutcome> outcome_;
  RecoveryState recovery_;  ///< The current view's, merged with the reports.
  std::vector<NodeId> voter_candidates_;
  std::map<NodeId, Time> nomination_times_;  ///< Of all candidates since the voters were last complete.
  Time voter_selection_time_{};              ///< When `voter_candidates_` last changed.
  std::set<NodeId> unconfirmed_replicas_;    ///< Leavers keep their replicas until one of these answers.
  Time replica_probe_time_ = never;  ///< Only an answer to a ping from this time on confirms a replica.
  bool was_active_ = false;
  bool needs_plan_ = true;
  bool has_proposed_plan_ = false;    ///< In this epoch.
  ViewPointer view_;                  ///< Of the last on_view().
  bool has_undecided_value_ = false;  ///< Another voter holds one, so even an empty delta is proposed.

  Time last_view_time_{};
  Time churn_start_time_{};  ///< Since then, no epoch has lasted long enough for termination detection.
  Time deferral_end_time_{};
  Time next_usage_time_{};
  Time retention_end_time_ = never;  ///< The earliest one of `requests_.retained_leavers`.
  Time vote_end_time_ = never;       ///< Until then, leavers keep their votes (R99).
  NodeId sampled_last_node_id_;
  Time next_sample_time_{};
};

}  // namespace lifeline::detail
