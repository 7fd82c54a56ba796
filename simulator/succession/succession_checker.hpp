#pragma once

#include <map>

#include "storage/job_directory.hpp"
#include "succession/model_file_system.hpp"

namespace lifeline::detail::succession {

/// All that a run computes.
struct JobState {
  std::uint64_t task_count = 0;
  std::vector<std::uint64_t> updates;  ///< Of clients, in the order of execution. Each is unique.
};

/// Keeps the first violation, whose text starts with the name of the property. It throws nothing, since the
/// code under test would catch that.
class SuccessionChecker {
 public:
  SuccessionChecker(const ModelFileSystem& file_system, const JobDirectory& directory)
      : file_system_(&file_system), directory_(&directory) {}

  void on_run_start(std::uint32_t run_number);
  /// Members without the directory start `job` from the root tasks, after run `claimed_run_number`.
  void on_private_run_start(const JobDefinition& job, std::uint32_t claimed_run_number);
  void on_restore(std::uint32_t run_number, const JobState& state);
  /// A client has got the reply to the last of `updates`, and may have read the others.
  void on_acknowledgement(std::uint32_t run_number, std::span<const std::uint64_t> updates);
  void on_saved_snapshot(std::uint32_t run_number, std::uint64_t task_count);
  /// The stored result releases replies that depend on all tasks, so no later run may start.
  void on_final_result(std::uint32_t run_number);

  /// A process exits with `document`. `has_stored` is whether it was that document's writer.
  void on_reported_result(const ResultDocument& document, bool has_stored);

  /// `lifeline restart` has succeeded. It began after run `last_run_number` had started.
  void on_reopened_job(std::uint32_t last_run_number);
  void on_power_loss();

  /// Must follow each change of the job directory.
  void check_files();
  void report_violation(std::string_view property, std::string_view detail);

  [[nodiscard]] const std::optional<std::string>& get_violation() const { return violation_; }
  [[nodiscard]] std::uint32_t get_last_run_number() const {
    return runs_.empty() ? 0 : runs_.rbegin()->first;
  }
  [[nodiscard]] const std::optional<ResultDocument>& get_stored_result() const { return result_; }
  [[nodiscard]] bool has_saved_work() const { return has_saved_work_; }
  [[nodiscard]] bool is_finished() const { return result_ && result_->state == RunState::finished; }

 private:
  struct RunHistory {
    std::optional<JobState> restored_state;
    bool has_final_result = false;
    JobState
        promised_state;  ///< The tasks of its latest saved snapshot, and the updates that it acknowledged.
  };

  void check_succession();
  void check_result_change(const InodePointer& inode);
  void check_description(const InodePointer& inode);

  const ModelFileSystem* file_system_;
  const JobDirectory* directory_;
  std::map<std::uint32_t, RunHistory> runs_;
  InodePointer result_inode_;
  InodePointer description_inode_;
  std::optional<ResultDocument> result_;
  bool is_result_confirmed_ = false;
  bool has_saved_work_ = false;
  std::set<std::string> stored_result_texts_;
  std::uint32_t reopened_run_number_ = 0;
  std::optional<std::string> violation_;
};

}  // namespace lifeline::detail::succession
