#pragma once

#include <optional>
#include <vector>

#include "objects/object_service.hpp"
#include "replication/replication.hpp"
#include "tasks/phase_values.hpp"
#include "tasks/shard_drainer.hpp"
#include "tasks/solution_service.hpp"
#include "tasks/spawn_tracker.hpp"
#include "tasks/task_machine.hpp"
#include "tasks/workers.hpp"

namespace lifeline::detail {

/// The committed state of idle task shards, as a termination wave sums it.
struct IdleSummary {
  std::uint64_t shard_count = 0;
  TransferCounters counters;
  WorkStatistics statistics;
  SolutionDigest solutions;
  std::vector<SharedBytes> results;
  bool omits_results = false;                   ///< A result is too large for a wave, so `results` is empty.
  std::optional<std::string> provisional_read;  ///< From ObjectStore::describe_provisional_read.
};

/// Connects this node's workers to its active task shard, and drains the shards that have no owner.
class TaskService {
 public:
  TaskService(MemberContext& context, Replication& replication, ReplicaStore& replicas, Workers& workers,
              const SolutionService& solutions, const ObjectService& objects, PhaseValues& phase_values,
              SpawnTracker& spawns);
  ~TaskService();
  TaskService(const TaskService&) = delete;
  TaskService& operator=(const TaskService&) = delete;

  void on_view();

  /// Returns the shards from which the workers have received chunks since the last call.
  std::vector<ShardId> poll();

  /// Whether the workers run and can exchange chunks with other nodes.
  [[nodiscard]] bool is_working() const { return is_phase_begun_ && !is_stopping_; }

  /// Whether a checkpoint waits for its key records, or is large and still being appended to the log.
  [[nodiscard]] bool is_staging() const { return pending_checkpoint_.has_value(); }

  /// Returns the shards for which that checkpoint has transfers.
  [[nodiscard]] std::vector<ShardId> list_pending_targets() const;

  /// Commits the workers' progress together with `transfers` of chunks that were just withdrawn from them.
  /// Requires !is_staging().
  void submit_checkpoint(std::vector<Transfer> transfers, Urgency urgency);

  /// Replicates the deferred entries of the active shard now. Requires an active shard.
  void release_entries() { active_->release_entries(); }

  /// Stops the workers and commits what they publish from now on. The final checkpoint follows the end of
  /// their running tasks. Until then, the other tasks go to working members once the view has the leave.
  void stop_workers();
  [[nodiscard]] bool is_final_checkpoint_committed() const;

  /// Whether the shard is idle and has no result of the current phase.
  [[nodiscard]] bool is_shard_empty(const Primary& primary) const;

  /// Returns nothing unless every task shard of which this node is primary is idle and fully committed.
  std::optional<IdleSummary> summarize_if_idle(bool includes_results);

  [[nodiscard]] const WorkStatistics& get_own_statistics() const { return own_statistics_; }
  [[nodiscard]] std::vector<std::pair<ShardId, WorkStatistics>> get_committed_statistics() const;

  /// The part of WorkStatistics::get_remainder_ns in the committed statistics that is not lost, because the
  /// tasks were still running at the latest committed checkpoint.
  [[nodiscard]] std::uint64_t get_unpublished_worker_ns() const { return unpublished_worker_ns_; }

 private:
  struct PendingCheckpoint {
    Checkpoint checkpoint;
    Urgency urgency = Urgency::immediate;
    Time collection_time{};
    SpawnTracker::Ticket spawn_ticket = 0;
    PendingValue<std::vector<Bytes>> pending_deltas;
    PendingValue<std::vector<Bytes>> pending_updates;
    std::optional<ProgressSplitter> splitter;  ///< Set once the checkpoint has all its deltas.
    std::uint64_t staged_part_count = 0;
  };

  /// Appends as much of `pending_checkpoint_` as the backups keep up with.
  void append_pending_checkpoint();
  bool prepare_splitter(PendingCheckpoint& pending);
  void activate_shard(Primary& primary);
  void deactivate_shard();
  [[nodiscard]] bool must_add_root_chunk(const Primary& primary) const;
  void start_phase();
  void begin_worker_phase(const std::optional<Phase>& phase);
  [[nodiscard]] bool is_shard_idle(const Primary& primary) const;
  void poll_checkpoint();
  void poll_finishing_workers(const WorkerLoad& load);
  void submit_stopping_checkpoint(std::vector<Transfer> transfers);
  bool is_confirmation_due();
  void submit_command(Primary& primary, Checkpoint checkpoint, Urgency urgency);

  MemberContext& context_;
  Replication& replication_;
  ReplicaStore& replicas_;
  Workers& workers_;
  const SolutionService& solutions_;
  const ObjectService& objects_;
  PhaseValues& phase_values_;
  SpawnTracker& spawns_;
  SpawnTracker::Ticket spawn_ticket_ = 0;  ///< Of the latest checkpoint.
  ShardDrainer drainer_;
  ShardId own_shard_ = ShardId::none;
  Primary* active_ = nullptr;  ///< The primary of `own_shard_`, once it serves on this node.
  std::optional<PendingCheckpoint> pending_checkpoint_;
  std::uint64_t phase_index_ = 0;
  bool is_phase_begun_ = false;         ///< The shard is active, and the workers have the input of the phase.
  bool has_transfer_in_phase_ = false;  ///< The workers have exchanged chunks with another node.
  bool is_stopping_ = false;
  bool has_final_checkpoint_ = false;
  std::uint32_t finishing_worker_count_ = 0;  ///< The busy workers at the latest checkpoint since the stop.
  std::uint64_t unpublished_worker_ns_ = 0;
  Time publication_time_ = never;
  Time
      confirmation_time_{};  ///< The earliest time of the next checkpoint that confirms a provisional record.
  Time checkpoint_deadline_ = never;     ///< While a publication is requested, the time to commit without it.
  WorkStatistics idle_statistics_;       ///< Collected from idle workers and not committed.
  WorkStatistics committed_statistics_;  ///< Of the active shard.
  WorkStatistics own_statistics_;        ///< All that was collected from this node's workers.
};

}  // namespace lifeline::detail
