#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "objects/object_service.hpp"
#include "replication/replication.hpp"
#include "tasks/pending_checkpoint.hpp"
#include "tasks/phase_values.hpp"
#include "tasks/record_keeper.hpp"
#include "tasks/round_finisher.hpp"
#include "tasks/shard_drainer.hpp"
#include "tasks/solution_service.hpp"
#include "tasks/spawn_tracker.hpp"
#include "tasks/speculation.hpp"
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
  SharedBytes incumbent{};                      ///< From FinalIncumbent::poll_home_record.
  bool has_clients = false;                     ///< From HomeService::has_logged_requests.
};

/// Chunks that the workers have received.
struct Supply {
  NodeId sender = NodeId::none;  ///< `none` if they come from a shard without an owner, or start a phase.
  std::optional<std::uint64_t> sender_load;  ///< From a SpeculativeTransfer.
};

/// Chunks that were withdrawn from the workers for the owner of `target`.
struct StolenChunks {
  ShardId target = ShardId::none;
  std::vector<Chunk> chunks;
};

/// Connects this node's workers to its active task shard, and drains the shards that have no owner.
class TaskService {
 public:
  TaskService(MemberContext& context, Messenger& messenger, Replication& replication, ReplicaStore& replicas,
              Workers& workers, const SolutionService& solutions, const ObjectService& objects,
              PhaseValues& phase_values, SpawnTracker& spawns);
  ~TaskService();
  TaskService(const TaskService&) = delete;
  TaskService& operator=(const TaskService&) = delete;

  void on_view();

  /// Returns what the workers have received since the last call.
  std::vector<Supply> poll(Report& report);

  /// Whether the workers run and can exchange chunks with other nodes.
  [[nodiscard]] bool is_working() const { return is_phase_begun_ && !is_stopping_; }

  /// Whether the workers have chunks whose transfer may not be committed.
  [[nodiscard]] bool is_speculating() const { return speculation_.has_unconfirmed_chunks(); }

  /// Whether a checkpoint is not yet in the log: it is large, or waits for key records or speculative chunks.
  [[nodiscard]] bool has_pending_checkpoint() const { return !pending_checkpoints_.empty(); }

  /// Whether the workers must pause, because their deferred updates would pile up behind a stalled
  /// checkpoint.
  bool poll_update_backlog();

  /// Returns the shards for which those checkpoints have transfers.
  [[nodiscard]] std::vector<ShardId> list_pending_targets() const;

  /// Commits the workers' progress together with `transfers` of chunks that were just withdrawn from them.
  /// Requires !has_pending_checkpoint().
  void submit_checkpoint(std::vector<Transfer> transfers, Urgency urgency);

  /// Like submit_checkpoint(), but the thieves also get their chunks at once. Requires can_send_chunks().
  /// `load` is the workers' pending size before the withdrawal.
  void send_chunks(std::vector<StolenChunks> transfers, std::uint64_t load);
  [[nodiscard]] bool can_send_chunks() const;

  /// Replicates the deferred entries of the active shard now. Requires an active shard.
  void release_entries() { active_->release_entries(); }

  /// Stops the workers and commits what they publish from now on. The final checkpoint follows the end of
  /// their running tasks, or the earliest `finish_deadline` of the calls since restart_workers(). Until then,
  /// a leaver's other tasks go to working members once the view has the leave.
  void stop_workers(Time finish_deadline);
  void restart_workers();

  /// Whether the final checkpoint is in the log, where a later capture or primary finds it.
  [[nodiscard]] bool is_final_checkpoint_appended() const;
  [[nodiscard]] bool is_final_checkpoint_committed() const;

  /// Whether the final checkpoint is not appended, and nothing suggests that a silent node causes that.
  [[nodiscard]] bool is_final_checkpoint_in_progress() const;

  /// Whether the shard is idle and has no result of the current phase.
  [[nodiscard]] bool is_shard_empty(const Primary& primary) const;

  /// Returns nothing unless every task shard of which this node is primary is idle and fully committed.
  std::optional<IdleSummary> summarize_if_idle(bool includes_results);

  /// Like summarize_if_idle(), but fills only `shard_count` and `counters`.
  [[nodiscard]] std::optional<IdleSummary> count_transfers_if_idle() const;

  [[nodiscard]] std::uint64_t get_received_transfer_count() const { return received_transfer_count_; }
  [[nodiscard]] const WorkStatistics& get_own_statistics() const { return own_statistics_; }
  [[nodiscard]] std::vector<std::pair<ShardId, WorkStatistics>> get_committed_statistics() const;

  /// The part of WorkStatistics::get_remainder_ns in the committed statistics that is not lost, because the
  /// tasks were still running at the latest committed checkpoint.
  [[nodiscard]] std::uint64_t get_unpublished_worker_ns() const { return unpublished_worker_ns_; }

 private:
  struct QueuedCheckpoint {
    PendingCheckpoint checkpoint;
    Time collection_time{};
    SpawnTracker::Ticket spawn_ticket = 0;
    Speculation::Ticket speculation_ticket = 0;
    std::vector<Bytes> proposals;  ///< A copy of those in the checkpoint, for the case that it is dropped.
    bool has_large_updates = false;
    bool is_sent_speculatively = false;
  };

  void on_speculative_transfer(const Sender& sender, SpeculativeTransfer transfer);
  void receive_arrivals();
  QueuedCheckpoint& collect_checkpoint(std::vector<Transfer> transfers, Urgency urgency);
  void append_pending_checkpoints();
  /// Appends as much of `pending` as the backups keep up with. Returns whether that was all.
  bool append_checkpoint(QueuedCheckpoint& pending);
  void activate_shard(Primary& primary);
  void deactivate_shard();
  void clear_caches_after_rollback(const View& view);
  [[nodiscard]] bool must_add_root_chunk(const Primary& primary) const;
  void start_phase();
  void begin_worker_phase(const std::optional<Phase>& phase);
  [[nodiscard]] bool is_shard_idle(const Primary& primary) const;
  void poll_checkpoint();
  void poll_finishing_workers(const WorkerLoad& load);
  void submit_stopping_checkpoint(std::vector<Transfer> transfers);
  bool awaits_running_task();
  bool is_confirmation_due();

  MemberContext& context_;
  Messenger& messenger_;
  Replication& replication_;
  ReplicaStore& replicas_;
  Workers& workers_;
  const SolutionService& solutions_;
  const ObjectService& objects_;
  PhaseValues& phase_values_;
  SpawnTracker& spawns_;
  SpawnTracker::Ticket spawn_ticket_ = 0;  ///< Of the latest checkpoint.
  RecordKeeper record_keeper_;
  ShardDrainer drainer_;
  RoundFinisher finisher_;
  Speculation speculation_;
  ShardId own_shard_ = ShardId::none;
  Term own_term_ = 0;
  Epoch epoch_ = 0;
  std::vector<std::pair<ShardId, Term>>
      worker_terms_;           ///< Those of all members' task shards at `epoch_`, sorted.
  Primary* active_ = nullptr;  ///< The primary of `own_shard_`, once it serves on this node.
  std::deque<QueuedCheckpoint> pending_checkpoints_;  ///< In the order of their collection.
  /// R11: the workers' bounds outlive a rollback, so the next checkpoint takes the proposals of dropped ones.
  std::vector<Bytes> dropped_proposals_;
  std::vector<Supply> supplies_;
  std::uint64_t received_transfer_count_ = 0;
  std::uint64_t phase_index_ = 0;
  bool is_phase_begun_ = false;         ///< The shard is active, and the workers have the input of the phase.
  bool has_transfer_in_phase_ = false;  ///< The workers have exchanged chunks with another node.
  bool is_stopping_ = false;
  bool has_final_checkpoint_ = false;
  bool has_staged_checkpoint_ = false;  ///< In this phase.
  Time finish_deadline_ = never;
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
