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
  explicit SolutionFile(const JobDefinition& job) : parts_(job) {}

  /// Returns the digest of all lines up to the last block, once those are durable. Can be repeated, also
  /// concurrently by several machines.
  SolutionDigest write_blocks(const SolutionWrite& write) const;

  /// Gives the run's file its final name, after checking it against `digest`.
  void publish_file(const SolutionDigest& digest) const;

  /// Removes the partial files of this run and the earlier ones. Ignores errors.
  void remove_parts() const { parts_.remove_files(parts_.get_run_number() + 1); }

 private:
  SolutionParts parts_;
};

/// Writes on its own thread. It must live until the process exits.
class DiskSolutionStore final : public SolutionStore {
 public:
  explicit DiskSolutionStore(const Program& program) : program_(&program) {}

  [[nodiscard]] bool is_enabled() const override { return !program_->get_solution_path().empty(); }
  void start_write(const JobDefinition& job, SolutionWrite write) override;
  void start_publication(const JobDefinition& job, const SolutionDigest& digest) override;
  [[nodiscard]] bool is_busy() const override { return is_busy_; }
  [[nodiscard]] std::optional<std::string> get_error() const override { return error_; }
  [[nodiscard]] SolutionDigest get_digest() const override { return digest_; }

 private:
  void start_operation(const JobDefinition& job, std::function<void(const SolutionFile&)> operation);

  const Program* program_;
  std::atomic<bool> is_busy_ = false;  ///< Passes `error_` and `digest_` between the threads.
  std::optional<std::string> error_;
  SolutionDigest digest_;
  BackgroundThread disk_thread_;
};

/// Like run_sequential, and writes the solution file of `job` if it has one, whose digest is then `digest`.
SequentialOutcome run_sequential_with_solutions(const Program& program, const JobDefinition& job,
                                                SolutionDigest& digest);

}  // namespace lifeline::detail
