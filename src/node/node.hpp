#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "balancer/progress_report.hpp"
#include "lifeline/detail/application.hpp"
#include "membership/job_definition.hpp"
#include "membership/view.hpp"
#include "node/result_writer_role.hpp"
#include "replication/replica.hpp"
#include "snapshots/snapshot_store.hpp"
#include "tasks/solution_store.hpp"
#include "tasks/workers.hpp"
#include "wire/environment.hpp"

namespace lifeline::detail {

class ObjectGateway;
class TimelineObserver;

inline constexpr std::size_t max_task_crash_count = 3;

struct NodeOptions {
  ProcessInfo process;
  Fingerprints fingerprints;
  std::uint64_t random_seed = 0;  ///< Must differ between processes.
  Duration leave_timeout = std::chrono::milliseconds(10000);
  Duration join_timeout = std::chrono::seconds(60);
};

/// The objects that a node calls. They must outlive it.
struct NodeDependencies {
  Environment* environment = nullptr;
  Workers* workers = nullptr;
  Application* application = nullptr;
  ViewFactory* view_factory = nullptr;
  SnapshotStore* snapshot_store = nullptr;        ///< Null on a node without the job directory.
  TimelineObserver* timeline_observer = nullptr;  ///< May be null.
  std::shared_ptr<ObjectGateway> object_gateway;  ///< May be null if the workers use no objects.
  SolutionStore* solution_store = nullptr;        ///< May be null.
  /// R168: a joiner calls this after Application::load_problem(), and asks for admission once it returns
  /// true. May be empty.
  std::function<bool()> poll_search_construction;
};

enum class ExitReason : std::uint8_t {
  run_ended,      ///< The view's `outcome` says how.
  left,           ///< The node handed over all that it held.
  leave_timeout,  ///< The handover was incomplete at the deadline. For the run, this is a crash.
  join_refused,
  join_timeout,
  quorum_lost,  ///< No majority of the voters was reachable for the recovery timeout.
};

struct NodeExit {
  ExitReason reason = ExitReason::run_ended;
  std::string message;
};

struct NodeStatus {
  NodeId id = NodeId::none;  ///< `none` while the node joins.
  bool is_coordinator = false;
  std::uint64_t task_count = 0;   ///< Tasks that this node's workers completed under this id.
  WorkStatistics own_statistics;  ///< Where the time of this node's workers went under this id.
  /// The committed statistics of each task shard of which this node is primary.
  std::vector<std::pair<ShardId, WorkStatistics>> shard_statistics;
  std::uint64_t rejected_message_count = 0;
  std::uint64_t object_count = 0;
  std::optional<std::string> incumbent_value;  ///< The JSON value of the object `incumbent`, on its home.
  std::optional<ProgressReport> search_report;
  std::uint64_t steal_request_count = 0;  ///< Requests received.
  std::uint64_t sent_transfer_count = 0;
  std::uint64_t received_transfer_count = 0;
  WorkerLoad load;
  Duration oldest_task_age{};
  std::uint64_t unpublished_worker_ns = 0;  ///< See TaskService::get_unpublished_worker_ns.
  Duration snapshot_age{};                  ///< See SnapshotService::get_snapshot_age.
};

/// The protocol layers of one process in one run: a single-threaded state machine with no sockets, threads or
/// clocks. The owner calls found_run() or join_run(), passes in events, and calls poll() after each batch of
/// events and at the time that poll() last returned. Once get_exit() has a value, the owner flushes the
/// queued messages and destroys the node. A fenced node joins again under a new id by itself.
///
/// Logs the events "joined", "leaving", "left", "slow", "rejoin_delayed" and "fenced"; on the coordinator
/// also "evicted" and "view_changed".
class Node {
 public:
  Node(NodeOptions options, NodeDependencies dependencies);
  ~Node();
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;

  /// Starts a run with this node as its only member.
  void found_run(RunId run_id, JobDefinition job, RestoredState state = {});

  /// Joins the run of any of `contacts`. A repeated call replaces the contacts.
  /// With `run_id`, a contact that has gone on to its next run does not admit the node.
  /// A long `reply_timeout` makes the repetitions of the request less frequent.
  void join_run(std::vector<Address> contacts, std::optional<RunId> run_id = std::nullopt,
                Duration reply_timeout = {});

  /// Whether this member reaches no majority of its voters. A view may have removed it, and every member that
  /// it knows may have gone since, so the owner should pass the run's current contacts to ping_contacts().
  [[nodiscard]] bool needs_contacts() const;
  void ping_contacts(const std::vector<Address>& contacts);

  /// Whether this node is a member whose quorum is overdue. Implies needs_contacts().
  [[nodiscard]] bool lacks_quorum() const;

  /// Announces a leave. Repeated calls change nothing.
  void leave_run();

  /// Makes a node that waits before it joins again, as a straggler does for minutes, join now.
  void cancel_rejoin_delay();

  /// Asks the coordinator to end the run as `failed`, `cancelled` or, after a final snapshot, `suspended`.
  void request_end(RunState state, std::string cause);
  /// Like request_end with `cancelled`, but after one attempt to save a final snapshot.
  void request_cancellation(std::string cause);
  /// Like request_end with `suspended`, but without a final snapshot.
  void request_unsaved_suspension(std::string cause);

  /// Asks for a snapshot, and returns its id; nothing while this node is not a member. View::recovery shows
  /// when it has settled.
  std::optional<SnapshotId> request_snapshot();

  /// Adds a process that user code has crashed to View::recovery.
  void report_crashed_process(ProcessNonce nonce);

  /// Asks member `id`, which may be this node, to leave.
  void request_leave(NodeId id);

  /// Counts a malformed message as rejected.
  void on_message(const Address& source, BytesView message);

  /// The host at `address` has ended an established connection with a FIN.
  void on_connection_closed(const Address& address);

  /// An established connection to `address` was closed or reset by the peer.
  void on_connection_lost(const Address& address);

  /// No process listens at `address`, or a firewall imitates that.
  void on_connection_refused(const Address& address);

  /// Does all work that is due, and returns the time of the next call.
  Time poll();

  [[nodiscard]] const std::optional<NodeExit>& get_exit() const;
  [[nodiscard]] NodeId get_id() const;
  [[nodiscard]] NodeStatus get_status() const;

  /// NodeStatus::snapshot_age, without the cost of get_status(). Requires that the node is a member.
  [[nodiscard]] Duration get_snapshot_age() const;

  /// Null until the node has founded or joined a run.
  [[nodiscard]] ViewPointer get_view() const;
  [[nodiscard]] const JobDefinition* get_job() const;

  /// Returns the current phase; nothing unless this node is a member and has its input.
  [[nodiscard]] std::optional<Phase> find_phase() const;

  /// The latest time at which this process received a new piece of a large value, or waited for its search
  /// (R168).
  [[nodiscard]] Time get_download_progress_time() const;

  /// Once the view has ended in a final state, the owner follows get_result_writer_role() until the outcome
  /// is in its job directory or cannot get there, and then calls end_result_writer_role(). A member does not
  /// exit before that.
  [[nodiscard]] ResultWriterRole get_result_writer_role() const;
  /// R210: `is_final` tells that the stored result is synced, is that of this run, and precedes any later
  /// run.
  void end_result_writer_role(bool is_stored, bool is_final = true);

  /// The node's replicas, frozen ones included, for checkers.
  [[nodiscard]] const ReplicaStore& get_replicas() const;

  /// Estimates the memory of those replicas, and of the ones that are being copied or loaded.
  [[nodiscard]] std::uint64_t count_replica_bytes() const;

 private:
  class Lifecycle;
  std::unique_ptr<Lifecycle> lifecycle_;
};

}  // namespace lifeline::detail
