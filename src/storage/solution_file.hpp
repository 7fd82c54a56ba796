// Run N of a job writes its solutions to FILE.part-JOB-N. FILE itself appears when the job has finished.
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
  SolutionFile(std::filesystem::path path, const JobDefinition& job);

  /// Returns when the blocks are durable. Can be repeated, also concurrently by several machines.
  void write_blocks(const SolutionWrite& write) const;

  /// Gives the run's file its final name. Returns false if it is absent, as after remove_parts() on any
  /// machine.
  [[nodiscard]] bool publish_file() const;

  [[nodiscard]] std::string describe_missing_part() const;
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] std::uint32_t get_run_number() const { return run_number_; }

  /// Removes the partial files of this run and the earlier ones. Ignores errors.
  void remove_parts() const;

 private:
  [[nodiscard]] std::filesystem::path get_part_path(std::uint32_t run_number) const;

  std::filesystem::path path_;
  std::uint64_t job_start_unix_time_ns_;
  std::uint32_t run_number_;
};

/// Writes on its own thread. It must live until the process exits.
class DiskSolutionStore final : public SolutionStore {
 public:
  explicit DiskSolutionStore(const Program& program) : program_(&program) {}

  [[nodiscard]] bool is_enabled() const override { return !program_->get_solution_path().empty(); }
  void start_write(const JobDefinition& job, SolutionWrite write) override;
  [[nodiscard]] bool is_busy() const override { return is_busy_; }
  [[nodiscard]] std::optional<std::string> get_error() const override { return error_; }

 private:
  const Program* program_;
  std::atomic<bool> is_busy_ = false;  ///< Passes `error_` between the threads.
  std::optional<std::string> error_;
  BackgroundThread disk_thread_;
};

/// Like run_sequential, and writes the program's solution file if it has one.
SequentialOutcome run_sequential_with_solutions(const Program& program, const JobDefinition& job,
                                                WorkerService* service = nullptr);

}  // namespace lifeline::detail
