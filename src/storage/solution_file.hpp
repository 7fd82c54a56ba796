// A run writes its solutions to a partial file (solution_parts.hpp). FILE itself appears just before the job
// finishes.
#pragma once

#include <atomic>

#include "lifeline/detail/program.hpp"
#include "os/background_thread.hpp"
#include "storage/solution_parts.hpp"
#include "tasks/solution_store.hpp"

namespace lifeline::detail {

/// The solution file as one run sees it. Every function may block, and throws std::runtime_error if it fails.
class SolutionFile {
 public:
  /// A `job_directory` replaces that of `job`.
  explicit SolutionFile(JobDefinition job, const std::filesystem::path& job_directory = {});

  // These are the operations of SolutionStore, and return its Completion::digest. Each can be repeated, also
  // concurrently by several machines.

  SolutionDigest open_file(const WrittenSolutions& written) const;
  SolutionDigest write_blocks(const SolutionWrite& write) const;
  /// Reads the file only if that takes about `read_timeout` at most. Throws SupersededError if
  /// `job_directory` has a later run.
  std::optional<SolutionDigest> publish_file(const SolutionDigest& digest,
                                             Duration read_timeout = Duration::max()) const;

  /// Removes the marker, and the partial files of this run and the earlier ones. Ignores errors.
  void remove_parts() const;

 private:
  /// Returns false if it must be called again, since a later run may have removed the pending file.
  [[nodiscard]] bool try_publication(const SolutionDigest& digest) const;

  bool is_private_run_;
  std::filesystem::path job_directory_;
  SolutionParts parts_;
};

/// Writes on its own thread. It must live until the process exits.
class DiskSolutionStore final : public SolutionStore {
 public:
  /// `job_directory` is this node's path of that directory, which may differ from the founder's. It is empty
  /// with --seed.
  DiskSolutionStore(const Program& program, std::filesystem::path job_directory)
      : program_(&program), job_directory_(std::move(job_directory)) {}

  [[nodiscard]] bool is_enabled() const override { return !program_->get_solution_path().empty(); }
  void start_opening(const JobDefinition& job, WrittenSolutions written) override;
  void start_write(const JobDefinition& job, SolutionWrite write) override;
  void start_publication(const JobDefinition& job, const SolutionDigest& digest) override;
  [[nodiscard]] bool is_busy() const override { return is_busy_; }
  [[nodiscard]] const Completion& get_completion() const override { return completion_; }

 private:
  using Operation = std::function<std::optional<SolutionDigest>(const SolutionFile&)>;

  /// Unless `waits_for_space`, a full disk is retried only as often as an I/O error.
  void start_operation(const JobDefinition& job, Operation operation, bool waits_for_space = true);
  Completion run_operation(const SolutionFile& file, const Operation& operation, bool waits_for_space);

  const Program* program_;
  std::filesystem::path job_directory_;
  std::atomic<bool> is_busy_ = false;  ///< Passes `completion_` between the threads.
  Completion completion_;
  unsigned failure_count_ = 0;  ///< Since the last success. Disk thread only.
  BackgroundThread disk_thread_;
};

}  // namespace lifeline::detail
