// The part of `APP check` that runs the search sequentially, but rolls back and repeats every task.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "launcher/child_processes.hpp"
#include "program/repeating_program.hpp"
#include "wire/solution_digest.hpp"

namespace lifeline::detail {

/// The hidden subcommand that calls run_rollback_pass() with its argument.
inline constexpr const char* rollback_pass_command = "rollback-pass";

struct RollbackOutcome {
  std::optional<std::string> error;
  std::string document;  ///< A result document with only the member `result`.
  SolutionDigest solutions;
  std::map<std::string, std::string> updated_objects;  ///< As in RollbackAccess.
  bool has_batch_mismatch = false;                     ///< As in RollbackAccess.
};

/// Each pass has its own process, so that it starts with fresh static variables.
class RollbackCheck {
 public:
  /// Returns the first difference from the sequential search.
  using Comparer = std::function<std::optional<std::string>(const RollbackOutcome&)>;

  /// Starts the passes of the scopes `task` and `round`, with its files in `directory`.
  RollbackCheck(std::filesystem::path directory, const Bytes& problem);

  /// Tells the passes how many tasks the sequential search has run. Precedes find_failure().
  void set_reference_task_count(std::uint64_t task_count) const;

  /// Waits for the passes. Describes the first that differs, and names the objects that cause it.
  std::optional<std::string> find_failure(const Comparer& find_difference);

 private:
  /// Returns the path of the request.
  std::filesystem::path start_pass(RollbackScope scope, std::optional<std::string> kept_family);
  RollbackOutcome wait_for_pass(const std::filesystem::path& request_path);
  std::string describe_cause(RollbackScope scope, const RollbackOutcome& outcome,
                             const Comparer& find_difference);

  std::filesystem::path directory_;
  ChildProcesses children_;
  std::uint32_t pass_count_ = 0;
  std::map<RollbackScope, std::filesystem::path> first_passes_;
};

void run_rollback_pass(Program& program, const std::filesystem::path& request_path);

}  // namespace lifeline::detail
