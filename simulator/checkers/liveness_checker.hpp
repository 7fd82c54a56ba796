#pragma once

#include <map>
#include <set>
#include <vector>

#include "faults/fault_injector.hpp"

namespace lifeline::detail::simulator {

/// Checks deadlines, each counted from the end of the latest fault if that is later:
/// - the run ends within 5 s of the last task, and all processes exit;
/// - a joiner or a fenced node is admitted, and a leaver exits;
/// - the placement of replicas stops changing once the members, the sizes and the request rates do, and
///   a shard moves a bounded number of times while only the latter two change. A brief stall that
///   lasts for a heartbeat interval may also move the object shards of its node (R282);
/// - an idle node gets work while another has a surplus.
/// If the faults exceeded the budget, it only requires that no process hangs.
class LivenessChecker final : public Observer {
 public:
  LivenessChecker(Cluster& cluster, const FaultBudget& budget);

  void on_step(const Process& process) override;
  void on_end(const Process& process) override;
  void on_view(const View& view) override;

 private:
  void check_deadlines();
  void check_progress();
  void check_process(const Process& process);
  void check_retiring_shards();
  void check_move_counts(const View& view);
  void update_surplus();

  [[nodiscard]] Time get_disk_wait_end_time() const;

  /// Returns the time since `start_time` during which no fault was in effect.
  [[nodiscard]] Duration get_fault_free_time(Time start_time) const;

  /// Extends `timeout` by the repair time if a fault was in effect near `start_time` or later.
  [[nodiscard]] bool is_overdue(Time start_time, Duration timeout) const;
  /// For a deadline that does not depend on every wait for the disk: it runs from `wait_end_time` on.
  [[nodiscard]] bool is_overdue(Time start_time, Duration timeout, Time wait_end_time) const;

  /// True if the latest fault was repaired before `time`.
  [[nodiscard]] bool is_undisturbed_since(Time time) const;

  struct ProcessActivity {
    Time last_member_time{};  ///< Or the start time.
    Time last_busy_time{};    ///< Or the time at which it was last no member.
  };

  struct ShardMoves {
    NodeId primary = NodeId::none;
    std::set<NodeId> holders;  ///< The replicas and the learners.
    int move_count = 0;  ///< Views with a new primary or holder since the last change of members or fault.
  };

  Cluster* cluster_;
  const FaultBudget* budget_;
  std::vector<ProcessActivity> activities_;  ///< By process index.
  Time last_progress_time_{};
  Time last_membership_change_time_{};
  std::vector<Member> members_;
  std::map<ShardId, std::uint64_t> shard_sizes_;
  std::map<ShardId, ShardMoves> shard_moves_;
  std::map<ShardId, Time> retirement_times_;  ///< Plus the time for which the deletion had to wait.
  std::ptrdiff_t home_count_ = 0;             ///< The nodes that are chosen homes.
  bool is_round_finished_ = false;
  bool has_key_pool_ = false;
  /// The run loads a snapshot, or its leavers or workers wait for one.
  bool is_waiting_for_disk_ = false;
  bool needs_joiner_ = false;  ///< A restore waits for more memory, or for a node with the job directory.
  Time disk_wait_end_time_{};
  Time end_time_ = never;  ///< Of the run.
  Time surplus_start_time_ = never;
};

}  // namespace lifeline::detail::simulator
