#pragma once

#include <optional>
#include <vector>

#include "objects/object_service.hpp"
#include "replication/replication.hpp"
#include "tasks/solution_service.hpp"
#include "tasks/task_machine.hpp"
#include "tasks/workers.hpp"

namespace lifeline::detail {

/// The committed state of idle task shards, as a termination wave sums it.
struct IdleSummary {
  std::uint64_t shard_count = 0;
  TransferCounters counters;
  WorkStatistics statistics;
  std::uint64_t solution_file_size = 0;
  std::vector<SharedBytes> results;
  bool omits_results = false;  ///< A result is too large for a wave, so `results` is empty.
};

/// Connects this node's workers to its active task shard, and drains the spare shards of which it is primary.
class TaskService {
 public:
  TaskService(MemberContext& context, Replication& replication, ReplicaStore& replicas, Workers& workers,
              const SolutionService& solutions, const ObjectService& objects);
  ~TaskService();
  TaskService(const TaskService&) = delete;
  TaskService& operator=(const TaskService&) = delete;

  void on_view();

  /// Returns the shards from which the workers have received chunks since the last call.
  std::vector<ShardId> poll();

  /// Returns this node's task shard if the node has waited too long to become its serving primary.
  std::optional<ShardId> find_blocked_shard();

  /// Whether the workers run and can exchange chunks with other nodes.
  [[nodiscard]] bool is_working() const { return active_ != nullptr && !is_stopping_; }

  /// Whether a large checkpoint is still being appended to the log.
  [[nodiscard]] bool is_staging() const { return pending_checkpoint_.has_value(); }

  /// Commits the workers' progress together with `transfers` of chunks that were just withdrawn from them.
  /// Requires !is_staging().
  void submit_checkpoint(std::vector<Transfer> transfers, Urgency urgency);

  /// Replicates the deferred entries of the active shard now. Requires an active shard.
  void release_entries() { active_->release_entries(); }

  /// Stops the workers and commits what they publish from now on.
  void stop_workers();
  [[nodiscard]] bool is_final_checkpoint_committed() const;

  /// Returns nothing unless every task shard of which this node is primary is idle and fully committed.
  std::optional<IdleSummary> summarize_if_idle(bool includes_results);

  [[nodiscard]] const WorkStatistics& get_own_statistics() const { return own_statistics_; }
  [[nodiscard]] std::vector<std::pair<ShardId, WorkStatistics>> get_committed_statistics() const;

 private:
  struct PendingCheckpoint {
    Checkpoint checkpoint;
    Urgency urgency = Urgency::immediate;
    Time collection_time{};
    PendingValue<std::vector<Bytes>> pending_deltas;
    std::optional<ProgressSplitter> splitter;  ///< Set once the checkpoint has all its deltas.
    std::uint64_t staged_part_count = 0;
  };

  /// Appends as much of `pending_checkpoint_` as the backups keep up with.
  void append_pending_checkpoint();
  bool prepare_splitter(PendingCheckpoint& pending);
  void activate_shard(Primary& primary);
  void deactivate_shard();
  void start_phase();
  void drain_spare_shard(Primary& primary);
  void poll_checkpoint();
  void submit_command(Primary& primary, Checkpoint checkpoint, Urgency urgency);

  MemberContext& context_;
  Replication& replication_;
  ReplicaStore& replicas_;
  Workers& workers_;
  const SolutionService& solutions_;
  const ObjectService& objects_;
  ShardId own_shard_ = ShardId::none;
  Time activation_deadline_ = never;
  Primary* active_ = nullptr;  ///< The primary of `own_shard_`, once it serves on this node.
  Epoch active_term_ = 0;
  std::optional<PendingCheckpoint> pending_checkpoint_;
  std::uint64_t phase_index_ = 0;
  bool has_transfer_in_phase_ = false;  ///< The workers have exchanged chunks with another node.
  bool is_stopping_ = false;
  bool has_final_checkpoint_ = false;
  Time publication_time_ = never;
  Time checkpoint_deadline_ = never;     ///< While a publication is requested, the time to commit without it.
  WorkStatistics idle_statistics_;       ///< Collected from idle workers and not committed.
  WorkStatistics committed_statistics_;  ///< Of the active shard.
  WorkStatistics own_statistics_;        ///< All that was collected from this node's workers.
};

}  // namespace lifeline::detail
