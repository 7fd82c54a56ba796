// What a node process does in the shared job directory before and after a run. The functions block.
#pragma once

#include <condition_variable>
#include <optional>

#include "os/platform.hpp"
#include "storage/recovery_files.hpp"

namespace lifeline::detail {

/// For the process that has claimed `run_number`: refreshes a contact file without addresses, so that no
/// other process takes the run for dead while its founder prepares it.
class FounderHeartbeat {
 public:
  FounderHeartbeat(const JobDirectory& directory, std::uint32_t run_number);
  ~FounderHeartbeat();
  FounderHeartbeat(const FounderHeartbeat&) = delete;
  FounderHeartbeat& operator=(const FounderHeartbeat&) = delete;

 private:
  bool wait_for_stop(Duration timeout);

  std::mutex mutex_;
  std::condition_variable has_changed_;
  bool is_stopping_ = false;
  JoiningThread thread_;
};

/// R210: syncs the name of result.json, and returns whether each later run will find it before it starts.
bool confirm_result(const JobDirectory& directory, std::uint32_t run_number);

/// Stores the end of a run that does not end its job, after giving the members that precede `node` time to do
/// so.
void store_run_end(const JobDirectory& directory, std::uint32_t run_number, const View& view, NodeId node);

/// For a job that had ended before this process started. Rewrites the files for users that differ from
/// `result`, and throws like verify_solution_file.
void verify_output_files(const JobDirectory& directory, const ResultDocument& result,
                         const std::string& solution_path);

}  // namespace lifeline::detail
