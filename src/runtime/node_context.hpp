#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "objects/gateway.hpp"
#include "os/background_thread.hpp"
#include "runtime/failure_reporter.hpp"
#include "runtime/node_log.hpp"
#include "runtime/node_settings.hpp"
#include "runtime/progress_sampler.hpp"
#include "runtime/search_constructor.hpp"
#include "runtime/timeline_recorder.hpp"
#include "storage/job_directory.hpp"
#include "storage/solution_file.hpp"
#include "workers/worker_pool.hpp"

namespace lifeline::detail {

class ProcessProgram;

/// The parts of a node process that outlive its runs. Its destructor waits for blocked writes, and requires
/// that no user code runs. See launcher/node_command.hpp.
class NodeContext {
 public:
  NodeContext(std::shared_ptr<Program> program, NodeSettings settings, Time start_time);

  [[nodiscard]] const NodeSettings& get_settings() const { return settings_; }
  [[nodiscard]] const JobDirectory& get_directory() const { return directory_; }
  [[nodiscard]] const Fingerprints& get_fingerprints() const { return fingerprints_; }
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

  /// Makes a node that was given no problem refuse to join any other than this one.
  void set_problem_fingerprint(std::string fingerprint) { fingerprints_.problem = std::move(fingerprint); }

  /// Makes the process refuse any other job than `job`, whose problem its program may have loaded.
  void bind_to_job(const JobDefinition& job);

  /// Like the functions of JobDirectory, but they take no file of an earlier job for this job's (R71).
  [[nodiscard]] DirectoryState read_directory_state();
  ResultDocument record_result(ResultDocument document) const;

  /// Maps and checks those of the job's `files` that are not mapped yet, which reads them once. From then on,
  /// get_input_file_failure() reports a write to any mapped file.
  void map_input_files(const std::vector<MappedFileInfo>& files);
  std::optional<std::string> get_input_file_failure();

  /// Sets the values that later events carry.
  void set_identity(NodeId node_id, Epoch epoch);

  /// Thread-safe.
  void log_event(std::string_view name, std::string_view detail = {},
                 std::optional<NodeStatistics> statistics = std::nullopt);

 private:
  WorkerPoolCallbacks make_worker_callbacks();

  std::shared_ptr<ProcessProgram> process_program_;  ///< Null if the search is thread-safe.
  std::shared_ptr<Program> program_;
  NodeSettings settings_;
  JobDirectory directory_;
  Fingerprints fingerprints_;
  std::string earlier_result_fingerprint_;  ///< At the first read. See JobDirectory::read_private_result.
  NodeLog log_;
  DiskSolutionStore solution_store_{*program_};
  TimelineRecorder timeline_recorder_{directory_, settings_.has_shared_directory(), log_};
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
  ProgressSampler progress_sampler_{*program_, object_gateway_, &workers_, settings_.worker_count};
  SearchConstructor search_constructor_{*program_};
  WorkerPool workers_;
};

}  // namespace lifeline::detail
