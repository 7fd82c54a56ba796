#pragma once

#include <optional>
#include <string>
#include <vector>

#include "node/node.hpp"
#include "os/event_loop.hpp"
#include "os/thread_pool.hpp"
#include "runtime/contact_prober.hpp"
#include "runtime/cpu_meter.hpp"
#include "runtime/directory_agent.hpp"
#include "runtime/guarded_application.hpp"
#include "runtime/heap_trimmer.hpp"
#include "runtime/memory_alerts.hpp"
#include "runtime/node_context.hpp"
#include "runtime/result_exchange.hpp"
#include "runtime/snapshot_monitor.hpp"
#include "runtime/tool_server.hpp"
#include "storage/disk_snapshot_store.hpp"
#include "storage/run_liveness.hpp"
#include "storage/run_lock.hpp"

namespace lifeline::detail {

inline constexpr const char* interrupt_cause = "a node was interrupted";

struct SessionOptions {
  std::uint32_t run_number = 0;  ///< In the shared job directory; 0 without one.
  std::string token;
  JobId job_id;  ///< If it is unknown, the session takes that of the first member that answers.
  bool is_original_directory = false;           ///< See the function of that name.
  std::vector<Address> contacts;                ///< Empty for a founder.
  std::optional<Duration> remaining_join_time;  ///< Counts from run_node(). Empty for a founder.
  std::optional<Address> previous_address;      ///< Set if the process has been a member of a run.
  unsigned failed_start_count = 0;              ///< See get_start_timeout.
  bool is_established = false;                  ///< The run is known to be past its start. See StartWatch.
  RunLiveness liveness;                         ///< What an earlier session has observed of this run.
  std::optional<Duration> lease;                ///< Of the run, if the contact file names it.
  /// The processes of an earlier run that may continue it without the job directory (R130).
  std::vector<Address> superseded_members;
};

struct SessionEnd {
  enum class Reason : std::uint8_t {
    run_ended,     ///< The `outcome` of `view` says how.
    end_reported,  ///< The run ended after it had evicted this node. `summary` says how.
    left,
    leave_timeout,
    quorum_lost,
    join_refused,
    join_timeout,
    join_interrupted,   ///< The run fell silent during the join. The next session continues with `liveness`.
    lacks_input_files,  ///< The process must map those of `summary` before it joins.
    superseded,         ///< There is a stored result, a stored end of this run, a later run or another job.
    run_dead,           ///< See RunLiveness.
    members_exited,     ///< Like `run_dead`, after the shorter timeout of RunLiveness::have_members_exited.
    run_silent,         ///< Like `run_dead`, but some contacts may only be paused or cut off.
    start_failed,       ///< Like `run_silent`, for a run that never tolerated a crash. See StartWatch.
    signal,             ///< A signal arrived before the join, or a second Ctrl-C after it.
  };

  Reason reason = Reason::run_ended;
  std::string cause;
  NodeId last_node_id = NodeId::none;  ///< `none` if the process never became a member.
  NodeStatistics statistics;
  ViewPointer view;  ///< The latest one, if any.
  JobDefinition job;
  RunSummary summary;
  bool has_logged_requests = false;  ///< The node may hold replies to clients.
  RunLiveness liveness;
  Duration remaining_join_time{};  ///< The timeout starts again while the run is silent.
};

/// One process's part in one run: a protocol Node wired to the network, the workers, the signals and the job
/// directory. Everything here runs on the network thread, which does no disk I/O between the constructor and
/// the destructor.
class RunSession final : private Environment {
 public:
  /// Starts to listen. Throws ArgumentError if that fails.
  RunSession(NodeContext& context, SessionOptions options);

  /// R168: precedes found_run() in a process that has not been a member. Returns false after a signal,
  /// or once `is_superseded`, which it calls periodically, returns true.
  bool wait_for_search(const JobDefinition& job, const RestoredState& state,
                       const std::function<bool()>& is_superseded);
  void found_run(JobDefinition job, RestoredState state);

  /// Joins the run unless found_run() was called, and serves it until the session's end is known.
  SessionEnd run_node();

  /// Stays until the neighbors know how the run ended, if it did, and until another thread has completed the
  /// role of get_result_exchange(), if the job has ended. Then delivers the queued messages and closes the
  /// connections.
  void close_session();

  ResultExchange& get_result_exchange() { return result_exchange_; }
  [[nodiscard]] const Address& get_address() const { return address_; }

 private:
  [[nodiscard]] Time get_time() const override;
  void send(const Address& address, Bytes message, Lane lane) override;
  void send_spliced(const Address& address, Bytes message, const Splices& splices, Lane lane) override;
  Executor& get_executor() override { return get_thread_pool(); }
  ResourceUsage read_usage() override;
  void start_cpu_load(Duration duration) override { cpu_meter_.start_load(duration); }
  void log_event(std::string_view event, std::string_view detail) override;

  TransportCallbacks make_transport_callbacks();
  DiskClientLog::Callbacks make_log_callbacks();
  [[nodiscard]] NodeOptions make_node_options() const;
  [[nodiscard]] NodeStatistics collect_statistics() const;
  void on_message(const Address& source, BytesView message);
  void on_connection_refused(const Address& address);
  void on_contact_reply(const Address& source, const std::optional<RunSummary>& summary);
  void on_view_change(const View& view);
  void report_task_failures();
  void publish_membership(ViewPointer view, JobDefinition job);
  void fail_without_view(std::string error);
  void on_observation(const DirectoryObservation& observation, Time now);
  void watch_liveness(const DirectoryObservation& observation, Time now);
  void watch_start(const std::optional<RunContacts>& contacts, Time now);
  Time poll();
  Time poll_search_wait(Time deadline);
  void send_construction_notice(const Address& joiner);
  Time poll_lingering_node();
  void update_result_writer_role();
  void poll_signals();
  Time poll_joining(Time now);
  void join_found_member();
  void update_identity();
  void end_session(SessionEnd::Reason reason, std::string cause = {});

  NodeContext* context_;
  SessionOptions options_;
  EventLoop loop_;
  Transport transport_;
  Address address_;
  DiskSnapshotStore snapshot_store_;
  ProcessNonce nonce_;
  ViewFactory view_factory_;
  GuardedApplication application_;
  CpuMeter cpu_meter_;
  Node node_;
  CrashCounter crash_counter_{node_};
  ToolServer tool_server_;
  MemoryAlerts memory_alerts_;
  HeapTrimmer heap_trimmer_;
  SnapshotMonitor snapshot_monitor_{node_, *context_};
  ContactProber prober_;
  std::optional<DirectoryAgent> directory_agent_;
  RunLiveness liveness_ = options_.liveness;
  std::optional<RunContacts> outage_contacts_;  ///< See RunLiveness::record_quorum_loss.
  StartWatch start_watch_{options_.failed_start_count, options_.is_established};
  Time first_token_rejection_time_ = never;
  std::optional<RunLock> run_lock_;      ///< Present with `directory_agent_`.
  std::optional<Address> found_member_;  ///< Has answered, and is not yet asked for admission.
  Time join_deadline_ = never;
  std::optional<Time> search_wait_deadline_;  ///< Set while wait_for_search() runs the event loop.
  Time construction_time_{};  ///< The latest time at which this process is known to have awaited a
                              ///< `make_search`.
  NodeId last_node_id_ = NodeId::none;
  Epoch identity_epoch_ = 0;  ///< Of the latest publish_membership().
  Epoch published_epoch_ = 0;
  std::uint64_t peak_connection_count_ = 0;
  bool has_started_node_ = false;  ///< Node::found or Node::join was called.
  bool has_requested_leave_ = false;
  bool has_requested_suspension_ = false;
  bool has_contacts_of_last_view_ = false;
  std::optional<SessionEnd> end_;
  ResultExchange result_exchange_;
  bool is_lingering_ = false;  ///< The run has ended, and the node still tells its neighbors.
};

}  // namespace lifeline::detail
