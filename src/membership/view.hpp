#pragma once

#include <array>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "lifeline/detail/application.hpp"
#include "membership/recovery_state.hpp"
#include "membership/shard_totals.hpp"
#include "membership/table_generations.hpp"
#include "membership/work_statistics.hpp"
#include "wire/hash_range.hpp"
#include "wire/solution_digest.hpp"
#include "wire/types.hpp"
#include "wire/value_handle.hpp"

namespace lifeline::detail {

/// Small enough that the limits of all members can be summed.
inline constexpr std::uint64_t unlimited_memory_bytes = std::uint64_t{1} << 48U;

/// What a process states about itself when it joins.
struct ProcessInfo {
  ProcessNonce nonce = ProcessNonce::none;
  Address address;
  std::uint32_t pid = 0;
  std::uint32_t worker_count = 0;
  std::string host;
  std::string failure_domain;  ///< The rack; empty if unknown.
  bool has_shared_directory = true;
  /// The resident size that the process can reach before it may be killed, as measured before it joined.
  std::uint64_t memory_limit_bytes = unlimited_memory_bytes;
  /// What `ulimit -d` and `ulimit -v` leave beside thread stacks. It is a lower bound, so it limits the
  /// placement of replicas, but keeps no snapshot from being loaded.
  std::uint64_t heap_limit_bytes = unlimited_memory_bytes;
  Duration leave_timeout{};           ///< The time from a notice until the process must have exited.
  bool has_notice = false;            ///< R152: its notice preceded its join request.
  NodeId previous_id = NodeId::none;  ///< Of its latest membership in this run.

  friend bool operator==(const ProcessInfo&, const ProcessInfo&) = default;
};

inline constexpr std::uint32_t full_pool_share = 8;

struct Member {
  NodeId id = NodeId::none;
  ProcessInfo process;
  bool is_leaving = false;
  /// The active task shard; `none` unless the member is working, or is a leaver that finishes its tasks.
  ShardId task_shard = ShardId::none;
  /// Its primaries and replicas are in proportion to this. It is at least 1, and lower for a slow member.
  std::uint32_t pool_share = full_pool_share;

  [[nodiscard]] bool is_working() const { return process.worker_count > 0 && !is_leaving; }
  [[nodiscard]] bool has_stopped() const { return is_leaving && task_shard == ShardId::none; }
  friend bool operator==(const Member&, const Member&) = default;
};

/// A process that has left the run because it stayed far behind its neighbors. It joins again after a
/// backoff.
struct Straggler {
  NodeId id = NodeId::none;
  ProcessInfo process;
  std::string cause;

  friend bool operator==(const Straggler&, const Straggler&) = default;
};

enum class ShardKind : std::uint8_t { tasks, objects, keys };
inline constexpr std::array all_shard_kinds{ShardKind::tasks, ShardKind::objects, ShardKind::keys};

struct Learner {
  NodeId node = NodeId::none;
  Epoch since = 0;  ///< The epoch that added it. Distinguishes a node that was removed and added again.

  friend bool operator==(const Learner&, const Learner&) = default;
};

/// The task shard that holds the state of the job as a whole, such as the solution file's. It never retires.
inline constexpr ShardId root_shard{0};

struct ShardConfig {
  ShardId id = ShardId::none;
  ShardKind kind = ShardKind::tasks;
  Epoch version = 0;           ///< The epoch of the last change.
  Term term = 0;               ///< Changes with the primary, and with each rollback (R39).
  bool is_first_term = false;  ///< The term has not changed since the shard was empty.
  /// The member that is to be primary as soon as it is in sync. A task shard loses its owner for good.
  NodeId owner = NodeId::none;
  /// The in-sync replicas, primary first. Empty while the shard is unavailable.
  std::vector<NodeId> replicas;
  std::vector<Learner> learners;
  /// R98: the processes of evicted replicas that may still be alive. Each has all committed entries (R12),
  /// because the shard commits nothing until release_evicted_replicas().
  std::vector<ProcessNonce> evicted_replicas;
  /// Every replica was evicted, so each of `evicted_replicas` becomes a replica as soon as it is a member.
  bool is_reviving = false;
  /// R57: the shard is empty, and its primary does not serve. It was created on joiners alone, which may have
  /// exited before their admission.
  bool is_pending = false;
  /// R22: the shard exists only in View::restored_snapshot. It has no replicas, which would start empty.
  bool is_unloaded = false;
  NodeId loader = NodeId::none;                ///< The member that reads the unloaded shard, if any.
  std::uint64_t memory_bytes = 0;              ///< An estimate for one replica.
  std::uint64_t request_bytes_per_second = 0;  ///< An estimate of the work of a pool shard's primary.
  ShardId parent = ShardId::none;              ///< The shard of a pool whose split made this one.
  HashRange range;                             ///< See PoolDirectory.

  /// Leaves this shard the lower half of its range, and gives `child` the upper one.
  void split_range(ShardConfig& child) {
    child.parent = id;
    child.range = range.get_upper_half();
    range = range.get_lower_half();
  }

  void release_evicted_replicas() {
    evicted_replicas.clear();
    is_reviving = false;
  }

  [[nodiscard]] NodeId get_primary() const { return replicas.empty() ? NodeId::none : replicas.front(); }
  /// Whether the shard passes its contents on, and is deleted once it is empty.
  [[nodiscard]] bool is_retiring() const {
    return kind == ShardKind::tasks && owner == NodeId::none && id != root_shard && !is_unloaded;
  }
  [[nodiscard]] bool has_replica(NodeId node) const;
  [[nodiscard]] bool has_evicted_replica(ProcessNonce process) const;
  [[nodiscard]] const Learner* find_learner(NodeId node) const;
  [[nodiscard]] bool has_holder(NodeId node) const {
    return has_replica(node) || find_learner(node) != nullptr;
  }
  friend bool operator==(const ShardConfig&, const ShardConfig&) = default;
};

/// A Phase, as a view names it.
struct PhaseDescriptor {
  std::uint64_t index = 0;
  ValueHandle input;
  bool is_input_shared = true;  ///< See Application::is_input_shared.
};

enum class RunState : std::uint8_t {
  running,
  finished,
  failed,
  cancelled,
  suspended,
  lost,  ///< A shard has no replica left. The job can continue only in a new run.
};

/// True if a run that ends in `state` ends its job, which then has a result document.
inline bool is_final_state(RunState state) {
  return state == RunState::finished || state == RunState::failed || state == RunState::cancelled;
}

struct RunOutcome {
  RunState state = RunState::running;
  SharedBytes text;                  ///< The result as JSON if `finished`; otherwise the cause.
  std::optional<ValueId> result_id;  ///< Of a large result. A decided view then has no `text`.
  WorkStatistics statistics;
  SolutionDigest solutions;
  bool are_solutions_verified = true;  ///< False if the file was published without being read.
  bool may_continue = false;           ///< The nodes that are not leaving go on to a new run.
  bool has_clients = false;            ///< R133: the job has `finished` after logging requests of clients.
};

/// The memory limits of a set of members. The default stands for unknown ones.
struct MemoryLimits {
  std::uint64_t total_bytes = UINT64_MAX;
  std::uint64_t max_bytes = UINT64_MAX;
};

/// The view in which the latest snapshot started.
struct SnapshotOrigin {
  Epoch epoch = 0;
  std::uint32_t shard_count = 0;
  ShardId next_shard_id = root_shard;  ///< The snapshot has the shards below this id.
  ShardTotals deleted_totals;
  ShardId starting_shard = root_shard;
  PhaseDescriptor phase;
  MemoryLimits member_memory;
  bool has_finishing_leaver = false;  ///< The snapshot lacks tasks that a leaver may still finish.
};

/// How far a run is with stopping. It stops while it has a suspension or is vacating, and returns to `none`
/// from any stage when that ends.
enum class StopStage : std::uint16_t {
  none,
  requested,  ///< The next snapshot is a final one.
  saving,     ///< A final snapshot is running. If it fails, the stage is `requested` again.
  saved,      ///< A further snapshot only adds finished tasks, so it may fail.
};

/// The snapshot from which a run starts.
struct RestoredSnapshot {
  std::uint32_t run_number = 0;
  SnapshotId id = 0;  ///< 0 if the run starts from the root tasks.
  std::uint32_t shard_count = 0;
  MemoryLimits member_memory;  ///< Of the members that held its shards.
  std::uint64_t phase_index = 0;
  /// Set if the run replays client journals of release 0.3.0. The snapshot lacks the shards from this id on.
  std::optional<ShardId> first_empty_shard;
  bool is_loss_accepted = false;  ///< `lifeline restart` has accepted that replies to clients are taken back.
};

/// The difference between two consecutive views: the value that one Paxos instance decides.
struct ViewDelta {
  Epoch epoch = 0;
  std::vector<NodeId> removed_members;
  std::vector<Member> changed_members;        ///< Includes joiners, in order of id.
  std::vector<ShardConfig> changed_shards;    ///< Includes new shards, in order of id.
  std::vector<ShardId> deleted_shards;        ///< In order of id.
  std::optional<ShardTotals> deleted_totals;  ///< The sum over `deleted_shards`.
  std::vector<NodeId> voters;
  std::vector<Straggler> new_stragglers;
  bool completes_phase = false;
  bool finishes_round = false;
  std::optional<PhaseDescriptor> phase;
  std::optional<RunOutcome> outcome;
  std::optional<RecoveryState> recovery;
  std::optional<TableGenerations> table_generations;
};

struct View {
  RunId run_id = RunId::none;
  Epoch epoch = 0;
  NodeId last_node_id = NodeId::none;
  std::vector<Member> members;  ///< In order of id.
  /// The working members. Each keeps its index, except that the last one fills the index of one that departs.
  std::vector<NodeId> slots;
  std::vector<NodeId> voters;       ///< In order of rank. The first that is reachable coordinates.
  std::vector<ShardConfig> shards;  ///< In order of id.
  ShardId next_shard_id = root_shard;
  ShardTotals deleted_totals;  ///< The sum over all shards that the job has deleted.
  PhaseDescriptor phase;
  /// Adds the root chunk of `phase`. It had workers when the phase began, if any shard had, and may be
  /// deleted once it has passed that chunk on.
  ShardId starting_shard = root_shard;
  /// No task of `phase` remains and no result moves between shards, so the results can be read in any order.
  bool is_phase_complete = false;
  bool is_round_finished = false;  ///< R243: a task of `phase` has called `finish`, so no other one runs.
  RunOutcome outcome;
  RecoveryState recovery;
  RestoredSnapshot restored_snapshot;
  SnapshotOrigin snapshot_origin;
  /// While needs_leave_snapshot(): the first snapshot that was not settled when that began. Otherwise 0.
  SnapshotId leave_snapshot = 0;
  /// R79: all members are leaving, or were, and the run still needs leavers for a shard or for its quorum.
  bool is_vacating = false;
  StopStage stop_stage = StopStage::none;
  /// The founder lacked the job directory, so no member ever has it, and only monitors are answered (R214).
  bool is_private_run = false;
  std::vector<Straggler> stragglers;  ///< The latest ones that have not joined again.
  std::uint32_t crash_count = 0;      ///< Members that were removed without having announced a leave.
  TableGenerations table_generations;

  [[nodiscard]] const Member* find_member(NodeId id) const;
  [[nodiscard]] const Member* find_process(ProcessNonce nonce) const;
  [[nodiscard]] const ShardConfig* find_shard(ShardId id) const;
  [[nodiscard]] bool is_voter(NodeId id) const;
  [[nodiscard]] bool is_straggler(NodeId id) const;

  /// These require that the shard exists.
  [[nodiscard]] const ShardConfig& get_shard(ShardId id) const;
  [[nodiscard]] ShardConfig& get_shard(ShardId id);

  /// Appends a shard with the next id and no replicas.
  ShardConfig& add_shard(ShardKind kind);

  [[nodiscard]] std::size_t count_task_shards() const;
  [[nodiscard]] bool is_in_running_snapshot(ShardId id) const {
    return recovery.has_running_snapshot() && id < snapshot_origin.next_shard_id;
  }
  [[nodiscard]] bool is_shard_deleted(ShardId id) const {
    return id < next_shard_id && find_shard(id) == nullptr;
  }

  /// Whether some member lacks the job directory.
  [[nodiscard]] bool has_seed_member() const;

  /// Returns the oldest member that has the job directory, staying ones first; null if there is none.
  [[nodiscard]] const Member* find_directory_holder() const;

  [[nodiscard]] MemoryLimits sum_memory_limits(bool includes_leavers) const;

  /// Returns the evicted replicas of the shards with `is_reviving`.
  [[nodiscard]] std::set<ProcessNonce> list_evicted_replicas() const;

  [[nodiscard]] std::size_t count_unloaded_shards() const;
  [[nodiscard]] bool has_unloaded_shard() const { return count_unloaded_shards() > 0; }

  /// Returns why no snapshot can start, or null.
  [[nodiscard]] const char* find_snapshot_blocker() const;

  /// Whether no member will start another task.
  [[nodiscard]] bool are_all_leaving() const;
  [[nodiscard]] bool has_finishing_leaver() const;

  /// Whether the next snapshot is a final one.
  [[nodiscard]] bool is_stopping() const { return stop_stage != StopStage::none; }

  /// R20: from then on, no operation of a task or client is executed.
  [[nodiscard]] bool has_started_final_snapshot() const { return stop_stage >= StopStage::saving; }

  /// Whether a saved snapshot holds every operation that was executed.
  [[nodiscard]] bool has_final_snapshot() const { return stop_stage == StopStage::saved; }

  /// R21: whether so few members stay that they could not save the job in time, if their notice came next.
  /// R213: that is also so if none of them has the job directory.
  [[nodiscard]] bool needs_leave_snapshot() const;

  /// Whether the leavers keep their shards until they have written `leave_snapshot`.
  [[nodiscard]] bool is_saving_leave_snapshot() const {
    return leave_snapshot > std::max(recovery.settled_snapshot, recovery.overdue_snapshot);
  }

  [[nodiscard]] bool has_ended() const { return outcome.state != RunState::running; }
};

using ViewPointer = std::shared_ptr<const View>;

/// Returns the view that follows `view`. Requires `delta.epoch == view.epoch + 1`.
View apply_delta(const View& view, const ViewDelta& delta);

/// Creates the immutable views of a node. The simulator overrides it to share one copy among its nodes.
class ViewFactory {
 public:
  virtual ~ViewFactory() = default;
  virtual ViewPointer make_successor(const View& view, const ViewDelta& delta) {
    return std::make_shared<const View>(apply_delta(view, delta));
  }
  virtual ViewPointer adopt_view(View view) { return std::make_shared<const View>(std::move(view)); }
  /// Returns the copy of an encoded, decided delta that the node keeps for lagging neighbors.
  virtual SharedBytes adopt_delta(RunId /*run_id*/, Epoch /*epoch*/, SharedBytes delta) { return delta; }
};

}  // namespace lifeline::detail
