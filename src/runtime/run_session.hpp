#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "node/node.hpp"
#include "os/event_loop.hpp"
#include "os/thread_pool.hpp"
#include "runtime/contact_prober.hpp"
#include "runtime/cpu_meter.hpp"
#include "runtime/guarded_application.hpp"
#include "runtime/heap_trimmer.hpp"
#include "runtime/memory_alerts.hpp"
#include "runtime/node_context.hpp"
#include "runtime/run_watch.hpp"
#include "runtime/snapshot_monitor.hpp"
#include "runtime/tool_server.hpp"
#include "storage/disk_snapshot_store.hpp"

namespace lifeline::detail {

/// A protocol Node wired to the network, the workers, the signals and the job directory. Everything here runs
/// on the network thread, which does no disk I/O between the constructor and the destructor.
class RunSession final : public Session, private Environment {
 public:
  /// Starts to listen. Throws ArgumentError if that fails.
  RunSession(NodeContext& context, SessionOptions options);

  bool wait_for_search(const JobDefinition& job, const RestoredState& state,
                       const std::function<bool()>& is_superseded) override;
  void found_run(JobDefinition job, RestoredState state) override;
  SessionEnd run_node() override;
  void close_session() override;
  ResultExchange& get_result_exchange() override { return result_exchange_; }
  [[nodiscard]] const Address& get_address() const override { return address_; }

 private:
  // A session begins in `Founding` or `Probing`, and only moves down this list.

  /// The process has claimed the run, and awaits its search.
  struct Founding {
    Time poll_deadline{};  ///< When wait_for_search() gets control back from the event loop.
  };
  /// The process looks for a member, and verifies its job directory. The node has not started.
  struct Probing {
    Time first_token_rejection_time = never;
  };
  /// The node has founded the run or has asked for admission, and has not yet had an id.
  struct Joining {};
  /// The node has an id, or has lost it and joins again.
  struct Serving {
    Epoch published_epoch = 0;  ///< Of the latest on_view_change().
    bool has_requested_suspension = false;
    bool has_contacts_of_last_view = false;
  };
  /// The run has ended, and the node still tells its neighbors.
  struct Lingering {
    SessionEnd end;
  };
  struct Ended {
    SessionEnd end;
  };
  using State = std::variant<Founding, Probing, Joining, Serving, Lingering, Ended>;

  template <typename... States>
  [[nodiscard]] bool is_in_state() const {
    return (std::holds_alternative<States>(state_) || ...);
  }
  [[nodiscard]] bool has_ended() const { return is_in_state<Lingering, Ended>(); }
  /// Requires has_ended().
  [[nodiscard]] const SessionEnd& get_end() const;
  void enter_state(State state);
  void check_state() const;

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
  [[nodiscard]] RunMembership get_membership() const;
  [[nodiscard]] NodeStatistics collect_statistics() const;
  void on_message(const Address& source, BytesView message);
  void on_connection_refused(const Address& address);
  void on_contact_reply(const Address& source, const std::optional<RunSummary>& summary);
  void on_other_run(const Address& source, const RunSummary& summary, RunRank own_rank);
  bool is_reported_end(const RunSummary& summary);
  bool check_directory(const RunSummary& summary);
  void on_view_change(const View& view);
  void report_task_failures();
  void publish_membership(ViewPointer view, JobDefinition job);
  void fail_without_view(std::string error);
  void on_observation(const DirectoryObservation& observation, Time now);
  Time poll();
  Time poll_node(Time now);
  Time poll_search_wait(Time deadline);
  void send_construction_notice(const Address& joiner);
  Time poll_lingering_node();
  void update_result_writer_role();
  void poll_signals();
  bool is_token_rejected(Time now);
  Time poll_joining(Time now);
  Time poll_rejoining(Time now);
  void join_found_member();
  void update_identity();
  void end_session(SessionEnd::Reason reason, std::string cause = {}, RunSummary summary = {});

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
  SnapshotAge snapshot_age_{node_};
  ToolServer tool_server_;
  MemoryAlerts memory_alerts_;
  HeapTrimmer heap_trimmer_;
  SnapshotMonitor snapshot_monitor_{node_, snapshot_age_, *context_};
  ContactProber prober_;
  std::optional<RunWatch> run_watch_;  ///< Present if the process has the shared job directory.
  ResultExchange result_exchange_;

  State state_;
  /// Of run `options_.run_number`. A session without the job directory joins any run.
  std::optional<RunId> expected_run_id_;
  std::optional<Address> found_member_;             ///< Has answered, and is not yet asked for admission.
  std::optional<std::uint64_t> running_run_nonce_;  ///< From the latest summary without an end.
  Time join_deadline_ = never;                      ///< Of the first admission.
  /// The latest time at which this process is known to have awaited a `make_search`.
  Time construction_time_{};
  Time run_time_limit_ = never;  ///< The earliest of the members that have answered.
  NodeId last_node_id_ = NodeId::none;
  Epoch identity_epoch_ = 0;  ///< Of the latest publish_membership().
  std::uint64_t peak_connection_count_ = 0;
  bool has_requested_leave_ = false;
};

}  // namespace lifeline::detail
