#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "core/network.hpp"
#include "model/model_executor.hpp"
#include "model/model_solutions.hpp"
#include "model/model_store.hpp"
#include "model/model_workers.hpp"
#include "node/node.hpp"

namespace lifeline::detail::simulator {

class Cluster;

struct ProcessSpec {
  std::uint32_t worker_count = 2;
  std::string failure_domain;
  double clock_rate = 1;
  std::uint64_t memory_limit_bytes = unlimited_memory_bytes;
  /// The address of an ended process to listen at. By default the process gets a new one.
  std::optional<EndpointIndex> endpoint;
  bool has_shared_directory = true;
  std::function<bool()> poll_search_construction;  ///< See NodeDependencies.
  TimelineObserver* timeline_observer = nullptr;
};

enum class ProcessState : std::uint8_t { running, paused, crashed, exited };

struct TrafficCounters {
  std::uint64_t sent_message_count = 0;
  std::uint64_t sent_byte_count = 0;
  std::uint64_t received_message_count = 0;
};

/// The record of a process. It stays valid after the process has ended.
struct ProcessHistory {
  Time start_time{};
  Time join_time = never;   ///< When it last got a node id; `never` while it has none.
  Time leave_time = never;  ///< When it got the notice.
  Time end_time = never;
  Time all_workers_busy_time = never;  ///< The first time.
  std::uint32_t fencing_count = 0;
  std::uint32_t straggler_count = 0;  ///< How often it has found itself slow.
  Time long_stall_time = never;       ///< When the latest brief stall of a heartbeat interval or more began.
  Time straggler_time = never;        ///< The latest time.
  bool is_straggler = false;          ///< From then until it has a new id.
  std::optional<NodeExit> exit;  ///< Empty if it crashed, or exited because the job directory had a result.
  TrafficCounters traffic;
  bool has_begun_result_write = false;
};

/// One operating-system process: a production Node, with models of the runtime and the workers around it.
class Process final : public Environment, public NetworkListener {
 public:
  Process(Cluster& cluster, std::uint32_t index, ProcessSpec spec);

  [[nodiscard]] std::uint32_t get_index() const { return index_; }
  [[nodiscard]] ProcessNonce get_nonce() const { return ProcessNonce{index_ + 1}; }
  [[nodiscard]] EndpointIndex get_endpoint() const { return *spec_.endpoint; }
  [[nodiscard]] const ProcessSpec& get_spec() const { return spec_; }
  [[nodiscard]] const ProcessHistory& get_history() const { return history_; }
  [[nodiscard]] ProcessState get_state() const { return state_; }
  [[nodiscard]] bool is_alive() const { return node_ != nullptr; }
  [[nodiscard]] bool is_leaving() const { return history_.leave_time != never; }

  /// The id at the end of the latest step.
  [[nodiscard]] NodeId get_id() const { return id_; }

  /// Both require is_alive().
  [[nodiscard]] const Node& get_node() const { return *node_; }
  [[nodiscard]] SimulatedWorkers& get_workers() const { return *workers_; }

  ModelObjects& get_objects() { return objects_; }

  /// Calls `input` on the node and then polls it. A paused process does so when it resumes.
  void apply_input(std::function<void(Node&)> input);

  void announce_leave();
  void pause();
  void resume();

  /// Like pause() and a resume() after `duration`, but neither ends the other early. Does nothing unless the
  /// process is running.
  void stall_for(Duration duration);

  /// Models workers that wait for a CPU while the network thread runs. The calls nest.
  void pause_workers();
  void resume_workers();

  /// Ends the process at once. Does nothing if it has ended.
  void terminate(ProcessState final_state, CloseMode mode);

  [[nodiscard]] Time get_time() const override;
  void send(const Address& address, Bytes message, Lane lane) override;
  ModelExecutor& get_executor() override { return executor_; }
  ResourceUsage read_usage() override;
  void log_event(std::string_view event, std::string_view detail) override;
  void trace_branch(std::string_view branch) override;

  void on_packet(const Packet& packet) override;
  void on_connection_closed(EndpointIndex peer) override;
  void on_connection_lost(EndpointIndex peer) override;
  void on_connection_refused(EndpointIndex peer) override;

 private:
  std::unique_ptr<SimulatedWorkers> make_workers();

  void stop_threads();
  void continue_threads();

  /// Polls now, or shortly, so that inputs also reach the node in batches.
  void finish_input();
  void poll_node();
  void finish_step();
  void charge_view(Duration cpu_time_per_entry);
  void follow_result_writer_role();
  void update_thread_times();
  [[nodiscard]] Time get_worker_event_time() const;
  void schedule_timer();
  void on_timer(Time scheduled_time);
  [[nodiscard]] Time to_simulation_time(Time local_time) const;

  Cluster* cluster_;
  std::uint32_t index_;
  ProcessSpec spec_;
  Duration clock_offset_;
  ProcessState state_ = ProcessState::running;
  bool is_pause_requested_ = false;
  bool is_stalled_ = false;
  ProcessHistory history_;
  bool has_ended_result_writer_role_ = false;
  bool has_own_result_ = false;  ///< In a directory that is not shared.
  NodeId id_ = NodeId::none;
  ModelApplication application_;
  ModelExecutor executor_;
  ModelObjects objects_;
  std::unique_ptr<SimulatedWorkers> workers_;
  ModelStore store_;
  ModelSolutionStore solution_store_;
  std::unique_ptr<Node> node_;
  std::vector<std::function<void(Node&)>> deferred_inputs_;
  std::uint32_t worker_pause_count_ = 0;  ///< Includes a pause of the process.
  ThreadTimes thread_times_;              ///< Of one thread that is always runnable.
  Time thread_times_update_time_{};
  Epoch charged_epoch_ = 0;  ///< Of the latest view whose CPU time is charged.
  Time poll_time_ = never;   ///< In simulation time.
  Time timer_time_ = never;  ///< Of the one timer event that is valid.
};

}  // namespace lifeline::detail::simulator
