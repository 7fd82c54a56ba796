#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "objects/gateway.hpp"
#include "os/background_thread.hpp"
#include "runtime/failure_reporter.hpp"
#include "runtime/node_host.hpp"
#include "runtime/node_log.hpp"
#include "runtime/progress_sampler.hpp"
#include "runtime/search_constructor.hpp"
#include "runtime/timeline_recorder.hpp"
#include "storage/job_directory_guard.hpp"
#include "storage/solution_file.hpp"
#include "workers/worker_pool.hpp"

namespace lifeline::detail {

class ProcessProgram;

/// The parts of a node process that outlive its runs. Its destructor waits for blocked writes, and requires
/// that no user code runs. See launcher/node_command.hpp.
class NodeContext final : public NodeHost {
 public:
  NodeContext(std::shared_ptr<Program> program, NodeSettings settings, Time start_time);

  Program& get_program() { return *program_; }
  SearchConstructor& get_search_constructor() { return search_constructor_; }
  WorkerPool& get_workers() { return workers_; }
  [[nodiscard]] const std::shared_ptr<ObjectGateway>& get_object_gateway() const { return object_gateway_; }
  NodeLog& get_log() { return log_; }
  FailureReporter& get_failure_reporter() { return failure_reporter_; }
  SolutionStore& get_solution_store() { return solution_store_; }
  ProgressSampler& get_progress_sampler() { return progress_sampler_; }
  TimelineRecorder& get_timeline_recorder() { return timeline_recorder_; }
  BackgroundThread& get_disk_thread() { return disk_thread_; }
  BackgroundThread& get_snapshot_thread() { return snapshot_thread_; }
  BackgroundThread& get_client_log_thread() { return client_log_thread_; }
  BackgroundThread& get_lock_thread() { return lock_thread_; }

  /// Ends those of a search that is not thread-safe, also inside a task.
  void end_worker_processes();

  /// Reports a write to any file of map_input_files().
  std::optional<std::string> get_input_file_failure();

  /// Sets the values that later events carry.
  void set_identity(NodeId node_id, Epoch epoch);

  void bind_to_run(std::uint32_t run_number, std::uint64_t run_nonce) override {
    directory_guard_.bind_to_run(run_number, run_nonce);
  }
  std::unique_ptr<Session> open_session(SessionOptions options) override;
  void stop_workers() override { workers_.stop(); }
  void map_input_files(const std::vector<MappedFileInfo>& files) override;
  void start_search_construction(BytesView problem, std::uint32_t run_number) override;
  [[nodiscard]] SearchState get_search_state() const override;
  [[nodiscard]] std::string get_solution_path(BytesView problem) const override;
  [[nodiscard]] bool has_notice() const override;
  [[nodiscard]] bool is_interrupted() const override;
  void wait_for_event(Time deadline) override;
  void write_diagnostic(std::string_view message) override { log_.write_diagnostic(message); }
  ExitCode print_result(const ResultDocument& document) override;

 private:
  void write_event(std::string_view name, std::string_view detail,
                   std::optional<NodeStatistics> statistics) override;
  WorkerPoolCallbacks make_worker_callbacks();

  JobDirectoryGuard directory_guard_{get_directory()};  ///< Outlives the threads that write.
  std::shared_ptr<ProcessProgram> process_program_;     ///< Null if the search is thread-safe.
  std::shared_ptr<Program> program_;
  NodeLog log_;
  DiskSolutionStore solution_store_{*program_,
                                    get_settings().has_shared_directory() ? get_directory().get_path() : ""};
  TimelineRecorder timeline_recorder_{get_directory(), get_settings().has_shared_directory(), log_};
  BackgroundThread disk_thread_;
  BackgroundThread snapshot_thread_;
  BackgroundThread lock_thread_;
  std::atomic<NodeId> node_id_ = NodeId::none;
  std::atomic<Epoch> epoch_;
  BackgroundThread client_log_thread_;
  FailureReporter failure_reporter_{*this};
  std::mutex input_file_mutex_;
  std::optional<std::string> input_file_failure_;
  std::shared_ptr<ObjectGateway> object_gateway_;
  ProgressSampler progress_sampler_{*program_, object_gateway_, &workers_, get_settings().worker_count};
  SearchConstructor search_constructor_{*program_};
  WorkerPool workers_;
};

}  // namespace lifeline::detail
