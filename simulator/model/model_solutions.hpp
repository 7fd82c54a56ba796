// A model of the solution file. A takeover is one step here; tests/unit/storage/solution_file_test.cpp
// interleaves the system calls of the real one.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>

#include "core/event_queue.hpp"
#include "core/random.hpp"
#include "model/workload.hpp"
#include "tasks/solution_store.hpp"

namespace lifeline::detail::simulator {

/// The output directory, which all runs of a job share, also runs that overlap.
class ModelSolutionFiles {
 public:
  struct File {
    Bytes text;
    /// The end offset of each write that has opened the file and is not known to have ended.
    std::multiset<std::uint64_t> intents;
  };
  using FilePointer = std::shared_ptr<File>;

  /// A defect for mutation tests: a run continues in an earlier run's file although a write is under way.
  void ignore_intents() { ignores_intents_ = true; }

  /// Returns the file of `run_number`, after a takeover if that is needed; null if a later run has taken it.
  FilePointer open_part(std::uint32_t run_number, const WrittenSolutions& written);
  /// The same without a takeover.
  FilePointer find_part(std::uint32_t run_number);
  /// Returns false if a later run has taken the file.
  bool publish_part(std::uint32_t run_number, const SolutionDigest& digest);

  /// Checks that the published file has each line of the workload once, and `digest`.
  void check_published_file(const Workload& workload, const SolutionDigest& digest) const;

  /// Whether an operation of the run has failed because it is superseded.
  [[nodiscard]] bool has_fenced_run(std::uint32_t run_number) const {
    return fenced_runs_.contains(run_number);
  }
  [[nodiscard]] std::uint64_t get_move_count() const { return move_count_; }
  [[nodiscard]] std::size_t count_open_writes() const { return part_ ? part_->intents.size() : 0; }

 private:
  FilePointer part_;
  std::uint32_t part_run_number_ = 0;
  FilePointer published_file_;
  std::set<std::uint32_t> fenced_runs_;
  std::uint64_t move_count_ = 0;
  bool ignores_intents_ = false;
};

/// One process's access to those files. A write opens the file, and its bytes arrive later: in a paused
/// process after the pause, and from a crashed one in part or not at all. An operation of a run whose file
/// is taken never ends: SupersededRun ends the run instead.
class ModelSolutionStore final : public SolutionStore {
 public:
  using Step = std::function<void()>;

  /// `files` is null for a job without a solution file. `run_in_process` runs a step once the process is
  /// running, unless it has ended, and then polls the node.
  ModelSolutionStore(ModelSolutionFiles* files, EventQueue& events, Random& random,
                     std::function<void(Step)> run_in_process)
      : files_(files), events_(&events), random_(&random), run_in_process_(std::move(run_in_process)) {}

  [[nodiscard]] bool is_enabled() const override { return files_ != nullptr; }
  void start_opening(const JobDefinition& job, WrittenSolutions written) override;
  void start_write(const JobDefinition& job, SolutionWrite write) override;
  void start_publication(const JobDefinition& job, const SolutionDigest& digest) override;
  [[nodiscard]] bool is_busy() const override { return is_busy_; }
  [[nodiscard]] const Completion& get_completion() const override { return completion_; }

  /// The process has ended.
  void shut_down();

 private:
  struct OpenWrite {
    ModelSolutionFiles::FilePointer file;
    std::uint64_t offset = 0;
    Bytes text;
  };

  void schedule_step(Step step);
  void store_text(std::size_t size);

  ModelSolutionFiles* files_;
  EventQueue* events_;
  Random* random_;
  std::function<void(Step)> run_in_process_;
  bool is_busy_ = false;
  Completion completion_;
  OpenWrite write_;
};

}  // namespace lifeline::detail::simulator
