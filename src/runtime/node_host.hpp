#pragma once

#include <memory>
#include <optional>
#include <string>

#include "runtime/node_settings.hpp"
#include "runtime/session.hpp"
#include "storage/job_directory.hpp"

namespace lifeline::detail {

enum class SearchState : std::uint8_t { absent, in_construction, constructed };

/// All that run_node_process() needs beside files and clocks: the program, the network, the signals and the
/// output. NodeContext is the real one, and the simulator has another.
class NodeHost {
 public:
  NodeHost(NodeSettings settings, std::string program_fingerprint);
  virtual ~NodeHost() = default;
  NodeHost(const NodeHost&) = delete;
  NodeHost& operator=(const NodeHost&) = delete;

  [[nodiscard]] const NodeSettings& get_settings() const { return settings_; }
  [[nodiscard]] const JobDirectory& get_directory() const { return directory_; }
  [[nodiscard]] const Fingerprints& get_fingerprints() const { return fingerprints_; }

  /// Makes a node that was given no problem refuse to join any other than this one.
  void set_problem_fingerprint(std::string fingerprint) { fingerprints_.problem = std::move(fingerprint); }

  /// Makes the process refuse any other job than `job`, whose problem its program may have loaded.
  void bind_to_job(const JobDefinition& job);

  /// Makes the process change files only in the directory that has this run. See JobDirectoryGuard.
  virtual void bind_to_run(std::uint32_t /*run_number*/, std::uint64_t /*run_nonce*/) {}

  /// Like the functions of JobDirectory, but they take no file of an earlier job for this job's (R71).
  [[nodiscard]] DirectoryState read_directory_state();
  [[nodiscard]] ResultDocument record_result(ResultDocument document) const;

  /// Starts to listen. Throws ArgumentError if that fails.
  virtual std::unique_ptr<Session> open_session(SessionOptions options) = 0;
  virtual void stop_workers() = 0;

  /// Maps and checks those of the job's `files` that are not mapped yet, which reads them once.
  virtual void map_input_files(const std::vector<MappedFileInfo>& files) = 0;
  /// Starts `make_search`, whose end is a notification. A crash in it counts for run `run_number`.
  virtual void start_search_construction(BytesView problem, std::uint32_t run_number) = 0;
  [[nodiscard]] virtual SearchState get_search_state() const = 0;
  /// Returns an empty path for a problem without a solution file.
  [[nodiscard]] virtual std::string get_solution_path(BytesView problem) const = 0;

  // See os/signals.hpp.
  [[nodiscard]] virtual bool has_notice() const = 0;
  [[nodiscard]] virtual bool is_interrupted() const = 0;
  virtual void wait_for_event(Time deadline) = 0;

  // These are thread-safe.
  void log_event(std::string_view name, std::string_view detail = {},
                 std::optional<NodeStatistics> statistics = std::nullopt) {
    write_event(name, detail, std::move(statistics));
  }
  virtual void write_diagnostic(std::string_view message) = 0;
  /// Returns the document's exit code.
  virtual ExitCode print_result(const ResultDocument& document) = 0;

 protected:
  void set_mapped_files(std::vector<MappedFileInfo> files) { fingerprints_.mapped_files = std::move(files); }

 private:
  virtual void write_event(std::string_view name, std::string_view detail,
                           std::optional<NodeStatistics> statistics) = 0;

  NodeSettings settings_;
  JobDirectory directory_;
  Fingerprints fingerprints_;
  std::string earlier_result_fingerprint_;  ///< At the first read. See JobDirectory::read_private_result.
};

}  // namespace lifeline::detail
