#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/job_client.hpp"
#include "client/progress_estimator.hpp"

namespace lifeline::detail {

struct MemberStatus {
  Member member;
  std::optional<NodeStatus> node;  ///< Empty if the member did not answer.
  std::optional<double> remaining_task_count;

  /// Returns "active", "leaving" or "unreachable".
  [[nodiscard]] std::string_view get_state_name() const;
  [[nodiscard]] bool is_coordinator() const { return node && node->is_coordinator; }
};

struct JobStatus {
  RunState state = RunState::running;
  std::string cause;                  ///< Why the job failed or is suspended.
  std::optional<RunDescription> run;  ///< Empty once the job has no members.
  /// In place of `run` for a user without the token: the latest sample of the job's timeline.
  std::optional<TimelineSample> sample;
  Invocation invocation;
  Epoch epoch = 0;
  std::vector<MemberStatus> members;
  WorkStatistics work;  ///< Committed.
  /// Task shards whose primary did not answer. `work` holds their last known statistics, if any.
  std::size_t unreported_shard_count = 0;
  Duration snapshot_age{};                     ///< The highest NodeStatus::snapshot_age.
  std::optional<double> tasks_per_second;      ///< Over the latest collections.
  std::optional<double> recent_efficiency;     ///< Likewise.
  std::optional<std::string> incumbent_value;  ///< The JSON value of the object `incumbent`.
  std::optional<ProgressReport> search_report;
  bool estimates_progress = false;
  std::optional<ProgressEstimate> progress;

  /// Keeps the later of `report` and `search_report`.
  void add_search_report(const std::optional<ProgressReport>& report);

  /// A search without a skeleton has only the value of its incumbent.
  [[nodiscard]] SearchProgress get_search_progress() const;

  [[nodiscard]] std::uint64_t get_worker_count() const;
  [[nodiscard]] std::uint64_t get_busy_worker_count() const;
  [[nodiscard]] std::uint64_t get_rejected_message_count() const;
  [[nodiscard]] double get_repeated_work_fraction() const;

  /// Returns null if no member that answered has a busy worker.
  [[nodiscard]] const MemberStatus* find_member_with_oldest_task() const;
};

JobStatus make_final_status(const JobEnd& end);

/// Gets the view from any member, then the status of every member in parallel.
class StatusCollector {
 public:
  explicit StatusCollector(JobClient& client, bool estimates_progress = false)
      : client_(&client), estimates_progress_(estimates_progress) {}

  /// Throws JobUnreachableError if no member answers within `timeout`. Within a run, the task count of
  /// successive calls never decreases.
  JobStatus collect_status(Duration timeout);

 private:
  JobStatus collect_once(Duration timeout);
  void add_rates(JobStatus& status);
  void add_progress(JobStatus& status);

  JobClient* client_;
  bool estimates_progress_;
  RunId run_id_ = RunId::none;
  std::map<ShardId, WorkStatistics> shard_statistics_;
  std::map<Time, WorkStatistics> recent_statistics_;
  ProgressEstimator progress_estimator_;
  std::optional<ProgressEstimate> progress_;
  std::uint64_t phase_index_ = 0;
  std::optional<std::uint64_t> phase_start_task_count_;
};

/// Returns the status document, on one line.
std::string format_status_json(const JobStatus& status);

/// Returns one line without a line break: time, nodes, workers, tasks and task rate.
std::string format_progress_line(const JobStatus& status);

/// Returns a summary and a table of at most `max_row_count` members, those that are not active or not fully
/// busy first.
std::string format_status_table(const JobStatus& status, std::size_t max_row_count);

}  // namespace lifeline::detail
