#pragma once

#include <deque>
#include <map>
#include <vector>

#include "checkers/history_checker.hpp"
#include "checkers/repetition_checker.hpp"
#include "faults/fault_budget.hpp"
#include "model/model_client.hpp"

namespace lifeline::detail::simulator {

/// The clients of a job, and what they were told. They outlive its runs.
struct JobClients {
  static constexpr std::uint32_t object_count = 8;

  std::deque<ModelClient> clients;
  std::vector<HistoryEntry> history;
  std::vector<std::size_t> task_indices;  ///< Of the entries of the latest run's tasks.
  std::size_t first_checked_index = 0;  ///< Earlier entries precede an accepted loss, and use other integers.
  std::uint64_t name_seed = 0;          ///< Of the integers.
  std::array<std::int64_t, object_count> last_values{};
  std::array<std::int64_t, object_count> max_acknowledged_values{};  ///< By clients.
  Cluster* cluster = nullptr;                                        ///< Of the latest run.
  std::uint64_t reply_count = 0;                                     ///< In the latest run.
  bool has_lost_session = false;
};

/// Makes clients and tasks operate on a few integers, and checks promise 3 on their history, across runs.
/// When the job finishes, checks that the accumulators hold every task once, and that no bound has outlived
/// its witness.
class ObjectChecker final : public Observer {
 public:
  static constexpr std::uint32_t object_count = JobClients::object_count;

  /// Requires that the run has not started.
  ObjectChecker(Cluster& cluster, const FaultBudget& budget, std::shared_ptr<JobClients> job);

  /// Creates the integers, the odd ones with `home` if it is given, and starts operations about every
  /// `interval`.
  void start_traffic(Duration interval, NodeId home = NodeId::none);

  void on_view(const View& view) override;

  /// Throws CheckFailure.
  void check_history() const;

  /// Throws CheckFailure if two replicas of an object shard have applied the same entries, and differ in an
  /// object. Only the primary executes the reads of tasks and monitors, so those must change nothing.
  void check_replica_agreement(const View& view) const;

  [[nodiscard]] std::uint64_t get_reply_count() const { return job_->reply_count; }
  ModelClient& get_client() { return job_->clients.front(); }

  /// Returns a call of the integer with this index.
  [[nodiscard]] CallPointer make_integer_call(std::uint32_t index, Opcode opcode, Bytes argument = {}) const;

 private:
  void start_operations();
  CallPointer make_recorded_call(bool is_task);
  void check_final_objects(const View& view) const;
  void check_client_progress();

  Cluster* cluster_;
  const FaultBudget* budget_;
  std::shared_ptr<JobClients> job_;
  RepetitionChecker repetitions_{*cluster_};
  Duration interval_{};
  std::size_t call_count_ = 0;
  std::deque<std::pair<Time, CallPointer>> client_calls_;  ///< With their start times, oldest first.
  std::map<SnapshotId, Time> start_times_;
  std::map<SnapshotId, Time> final_start_times_;
  Time disk_wait_time_{};  ///< The latest time at which the disk explained the wait of a client.
  SnapshotId settled_snapshot_{};
  Time pause_end_time_{};  ///< Snapshots run for at most half of the time, so a pause follows each.
  Duration previous_duration_ = Duration::max();  ///< A single long snapshot causes no long pause.
  Time snapshot_start_deadline_{};
};

}  // namespace lifeline::detail::simulator
