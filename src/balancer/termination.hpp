#pragma once

#include <optional>

#include "balancer/final_incumbent.hpp"
#include "balancer/idle_reporter.hpp"
#include "balancer/result_collector.hpp"
#include "membership/coordinator.hpp"
#include "tasks/task_service.hpp"
#include "topology/tree_wave.hpp"

namespace lifeline::detail {

/// Detects the end of a phase. Two consecutive waves in one epoch must find every task shard idle, with equal
/// transfer counters. The coordinator then proposes the next phase or the result as the very next view (R9).
/// A phase with a single task, other than the last phase, also ends once the tree root has its result (R37).
class TerminationDetector {
 public:
  struct Query {
    bool collects_results;
    bool asks_only_root;
    bool is_last;  ///< The previous counters have shown that no task remains.
  };
  using Summary = IdleSummary;
  static constexpr MessageType request_type = MessageType::wave_request;
  static constexpr MessageType reply_type = MessageType::wave_reply;

  TerminationDetector(MemberContext& context, Messenger& messenger, FailureDetector& detector,
                      Coordinator& coordinator, Replication& replication, TaskService& tasks,
                      SolutionService& solutions, ObjectService& objects, ValueService& values,
                      PhaseValues& phase_values, const Application& application);

  void on_view(const TreePosition& position);
  void poll();

  // The policy of the wave.
  void on_wave_request(const Query& /*query*/) { final_incumbent_.resume_proposals(); }
  std::optional<Summary> summarize_node(const Query& query);
  [[nodiscard]] PendingValue<Summary> combine_summaries(std::vector<Summary> summaries) const;
  void on_wave_complete(const Query& query, Summary summary);

 private:
  void poll_waves();
  void defer_views_while_idle();
  void on_root_answer(Summary summary);
  std::optional<PhaseOutcome> poll_phase_outcome(const Summary& summary);
  void propose_outcome_when_ready(const Summary& summary);

  MemberContext& context_;
  FailureDetector& detector_;
  Coordinator& coordinator_;
  Replication& replication_;
  TaskService& tasks_;
  SolutionService& solutions_;
  PhaseValues& phase_values_;
  const Application& application_;
  TreeWave<TerminationDetector> wave_;
  IdleReporter idle_reporter_;
  ResultCollector collector_;
  FinalIncumbent final_incumbent_;
  std::optional<TransferCounters> previous_counters_;
  std::uint64_t phase_index_ = 0;
  Time wave_start_time_{};           ///< Until then, only balanced counters start a wave.
  bool is_deferring_views_ = false;  ///< For the running wave.
  Time idle_start_time_ = never;
  bool has_deferred_views_ = false;       ///< In this epoch, because of `idle_start_time_`.
  bool must_ask_root_ = false;            ///< Until the root has answered.
  bool has_completed_wave_ = false;       ///< In this epoch.
  std::optional<Summary> final_summary_;  ///< Of this epoch's successful wave, until its outcome is proposed.
  /// Outlives the epoch, because a report may take longer than the time between two views.
  PendingValue<PhaseOutcome> outcome_;
  std::uint64_t outcome_phase_index_ = 0;
  SharedBytes outcome_incumbent_;
  Time directory_deadline_ = never;  ///< Until then, a finished search waits for a member with the directory.
  bool is_complete_ = false;         ///< No further wave can succeed or is needed in this epoch.
};

}  // namespace lifeline::detail
