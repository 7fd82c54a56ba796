#pragma once

#include <fmt/format.h>

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/process.hpp"
#include "core/shared_views.hpp"
#include "model/call_search.hpp"
#include "model/round_search.hpp"

namespace lifeline::detail::simulator {

class TaskTree;

enum class TraceLevel : std::uint8_t { none, events, messages };

struct ClusterSettings {
  std::uint64_t seed = 1;
  JobSettings job;
  Workload workload;
  /// If set, the tasks of the workload's only phase form this tree. The checks of the replicas cannot read
  /// it.
  std::shared_ptr<const TaskTree> tree;
  std::optional<RoundSettings> rounds;  ///< Like `tree`, for a workload with RoundSettings::list_task_counts.
  std::optional<CallSettings> calls;    ///< The same with CallSettings::list_task_counts.
  /// What a slow link adds to the deadline by which replicas must stop moving.
  Duration copy_time{};
  /// The index of a process that may find itself slow without a fault, because of `network`.
  std::optional<std::size_t> expected_straggler_index;
  std::shared_ptr<ModelSolutionFiles> solution_files;  ///< Null for a job without a solution file.
  NetworkConditions network;
  double batching_probability = 0.2;  ///< That a node is not polled directly after an input.
  Duration maximum_job_delay{};       ///< Of the executors. With 0, jobs run inline.
  Duration result_write_time = 2ms;
  bool is_result_disk_full = false;
  bool may_fail = false;  ///< The scenario makes the job fail.
  TraceLevel trace_level = TraceLevel::none;

  [[nodiscard]] bool has_tree_workers() const { return tree || rounds || calls; }
};

/// The interface of checkers and measurements. No function may start or end a process.
class Observer {
 public:
  virtual ~Observer() = default;

  /// The node of `process` has handled an input or a poll. No other node has changed.
  virtual void on_step(const Process& /*process*/) {}

  /// `process` is about to be destroyed. Its history is final.
  virtual void on_end(const Process& /*process*/) {}

  /// The first node has learned `view`. That node is in the middle of a step.
  virtual void on_view(const View& /*view*/) {}

  virtual void on_branch(const Process& /*process*/, std::string_view /*branch*/) {}
};

/// The simulated processes of one run, with the time, network and job directory that they share.
class Cluster {
 public:
  using BranchCounts = std::map<std::string, std::uint64_t, std::less<>>;

  /// How often a process reads the job directory.
  static constexpr Duration directory_poll_interval = 1s;

  Cluster(ClusterSettings settings, JobDirectory& directory);
  Cluster(const Cluster&) = delete;
  Cluster& operator=(const Cluster&) = delete;

  static Fingerprints get_fingerprints() { return {.program = "simulator", .problem = "model"}; }

  [[nodiscard]] const ClusterSettings& get_settings() const { return settings_; }
  [[nodiscard]] Time get_time() const { return events_.get_time(); }
  [[nodiscard]] std::uint32_t get_run_number() const { return to_number(latest_view_->run_id); }
  EventQueue& get_events() { return events_; }
  Random& get_random() { return random_; }
  Network& get_network() { return network_; }
  ViewFactory& get_views() { return views_; }
  JobDirectory& get_directory() { return *directory_; }
  WorkContext& get_work_context() { return work_context_; }

  /// The first process founds the run from the latest snapshot in the job directory. The others join it.
  Process& start_process(ProcessSpec spec = {});

  /// All processes that ever started, by index.
  [[nodiscard]] const std::deque<Process>& get_processes() const { return processes_; }
  [[nodiscard]] const std::vector<Process*>& get_live_processes() const { return live_processes_; }
  Process& get_process(ProcessNonce nonce) { return processes_.at(to_number(nonce) - 1); }

  /// Returns the process that holds or held `id`.
  Process& get_process(NodeId id) { return get_process(nonce_by_node_id_.at(to_number(id))); }

  /// The view with the highest epoch that any node has learned.
  [[nodiscard]] const View& get_latest_view() const { return *latest_view_; }

  /// When the first process exited with the run's outcome.
  [[nodiscard]] Time get_report_time() const { return report_time_; }

  /// When the last shard of the snapshot was loaded; `never` before that.
  [[nodiscard]] Time get_load_end_time() const { return load_end_time_; }

  /// Since when some member has had the job directory; `never` while none has.
  [[nodiscard]] Time get_storage_return_time() const { return storage_return_time_; }

  /// Puts the outcome of the job into the shared directory, where the other processes soon see it.
  void store_result();
  [[nodiscard]] bool is_result_stored() const { return is_result_stored_; }

  [[nodiscard]] const BranchCounts& get_branch_counts() const { return branch_counts_; }

  /// Returns false if `predicate`, which is evaluated after each event, is still false after `timeout`.
  bool run_until(const std::function<bool()>& predicate, Duration timeout);
  void run_for(Duration duration);

  void add_observer(Observer& observer) { observers_.push_back(&observer); }
  void notify_step(const Process& process);
  void notify_end(const Process& process);
  void notify_branch(const Process& process, std::string_view branch);

  /// Prints one line of the trace. `process` is null for an event of the whole cluster.
  template <typename... Arguments>
  void trace(const Process* process, fmt::format_string<Arguments...> format,
             Arguments&&... arguments) const {
    if (settings_.trace_level != TraceLevel::none) {
      print_trace_line(process, fmt::format(format, std::forward<Arguments>(arguments)...));
    }
  }

 private:
  void on_new_view(const ViewPointer& view);
  void poll_job_directory(Process& process);
  void print_trace_line(const Process* process, std::string_view text) const;

  ClusterSettings settings_;
  JobDirectory* directory_;
  EventQueue events_;
  Random random_;
  Network network_;
  SharedViews views_;
  WorkContext work_context_;
  std::deque<Process> processes_;
  std::vector<Process*> live_processes_;
  std::vector<ProcessNonce> nonce_by_node_id_;
  ViewPointer latest_view_;
  Time report_time_ = never;
  bool is_result_stored_ = false;
  Time storage_return_time_{};
  Time load_end_time_ = Time::min();
  BranchCounts branch_counts_;
  std::vector<Observer*> observers_;
};

}  // namespace lifeline::detail::simulator
