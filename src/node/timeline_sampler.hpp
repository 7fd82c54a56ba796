#pragma once

#include <optional>
#include <vector>

#include "balancer/bound_tracker.hpp"
#include "membership/timeline_sample.hpp"
#include "tasks/task_service.hpp"
#include "topology/tree_wave.hpp"

namespace lifeline::detail {

/// Receives the samples of a run. No function may wait for a disk.
class TimelineObserver {
 public:
  virtual ~TimelineObserver() = default;
  [[nodiscard]] virtual std::uint64_t get_unix_time_ns() const = 0;

  /// Precedes the other calls for a run.
  virtual void set_job(const JobDefinition& /*job*/) {}

  /// `is_own` is true on the one node that took the sample. The others receive it with the next wave.
  virtual void on_sample(const TimelineSample& sample, bool is_own) = 0;

  /// Called on the node that made `report`, if its progress differs from that of the previous call.
  virtual void on_search_report(const ProgressReport& /*report*/) {}

  /// Returns the argument for BoundTracker::set_stored_result().
  [[nodiscard]] virtual SharedBytes get_stored_result() const { return {}; }
};

/// Clang cannot default-construct a nested type with member initializers while its class is incomplete.
struct TimelineQuery {
  std::optional<TimelineSample> previous_sample;
  ShardId next_shard_id = root_shard;  ///< Of the view in which the wave starts.
};

/// Samples the run with waves over the aggregation tree, which cost each node O(log N) messages. One node
/// starts them: after each change of the membership, and on a timer that slows down as the run gets older.
/// A wave outlives views, and is repeated only if it has missed a task shard or counted one twice.
class TimelineSampler {
 public:
  using Query = TimelineQuery;
  struct Summary {
    ClusterTotals totals;
    std::uint64_t shard_hash = 0;  ///< The sum over the counted task shards below `next_shard_id`.
  };
  static constexpr MessageType request_type = MessageType::timeline_request;
  static constexpr MessageType reply_type = MessageType::timeline_reply;

  /// Starts no wave if `observer` is null.
  TimelineSampler(MemberContext& context, Messenger& messenger, const TaskService& tasks,
                  const Workers& workers, BoundTracker& bound_tracker, TimelineObserver* observer);

  void on_view(const TreePosition& position);
  void poll();
  [[nodiscard]] bool is_initiator() const { return is_initiator_; }

  // The policy of the wave.
  std::optional<Summary> summarize_node(const Query& query);
  [[nodiscard]] static Summary combine_summaries(const std::vector<Summary>& summaries);
  void on_wave_complete(const Query& query, const Summary& summary);

 private:
  void start_wave();

  MemberContext& context_;
  const TaskService& tasks_;
  const Workers& workers_;
  BoundTracker& bound_tracker_;
  std::optional<SearchProgress> observed_progress_;
  std::uint64_t observed_sequence_ = 0;
  TimelineObserver* observer_;
  TreeWave<TimelineSampler> wave_;
  // Of the view in which this node's latest wave has started.
  std::uint64_t expected_shard_hash_ = 0;
  WorkStatistics deleted_statistics_;
  bool is_initiator_ = false;
  std::optional<TimelineSample> last_sample_;
  Time start_time_;
  Time last_sample_time_{};
  Time next_wave_time_{};
};

}  // namespace lifeline::detail
