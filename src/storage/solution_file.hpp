// Run N of a job writes its solutions to FILE.part-ID-N, where ID is unique to the run. FILE itself appears
// just before the job finishes.
#pragma once

#include <atomic>
#include <filesystem>

#include "lifeline/detail/program.hpp"
#include "os/background_thread.hpp"
#include "tasks/solution_store.hpp"

namespace lifeline::detail {

/// The solution file as one run sees it. Every function may block, and throws std::runtime_error if it fails.
class SolutionFile {
 public:
  SolutionFile(std::filesystem::path path, JobDefinition job)
      : path_(std::move(path)), job_(std::move(job)) {}

  /// Returns when the blocks are durable. Can be repeated, also concurrently by several machines.
  void write_blocks(const SolutionWrite& write) const;

  /// Gives the run's file its final name, after checking that it holds exactly `size` bytes.
  void publish_file(std::uint64_t size) const;

  /// Removes the partial files of this run and the earlier ones. Ignores errors.
  void remove_parts() const;

 private:
  [[nodiscard]] std::filesystem::path get_part_path(std::uint32_t run_number) const;

  std::filesystem::path path_;
  JobDefinition job_;
};

/// Writes on its own thread. It must live until the process exits.
class DiskSolutionStore final : public SolutionStore {
 public:
  explicit DiskSolutionStore(const Program& program) : program_(&program) {}

  [[nodiscard]] bool is_enabled() const override { return !program_->get_solution_path().empty(); }
  void start_write(const JobDefinition& job, SolutionWrite write) override;
  void start_publication(const JobDefinition& job, std::uint64_t size) override;
  [[nodiscard]] bool is_busy() const override { return is_busy_; }
  [[nodiscard]] std::optional<std::string> get_error() const override { return error_; }

 private:
  void start_operation(const JobDefinition& job, std::function<void(const SolutionFile&)> operation);

  const Program* program_;
  std::atomic<bool> is_busy_ = false;  ///< Passes `error_` between the threads.
  std::optional<std::string> error_;
  BackgroundThread disk_thread_;
};

/// Like run_sequential, and writes the program's solution file if it has one.
SequentialOutcome run_sequential_with_solutions(const Program& program, const JobDefinition& job,
                                                WorkerService* service = nullptr);

}  // namespace lifeline::detail
