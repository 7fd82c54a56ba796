#pragma once

#include <optional>
#include <set>
#include <string>

#include "client/tool_messages.hpp"

namespace lifeline::detail {

/// Adds the crashes of user code that this member hears of to the view, and fails the job at the limit.
class CrashCounter {
 public:
  explicit CrashCounter(Node& node) : node_(&node) {}

  void on_report(const CrashReport& report);

  /// Returns the time of the next call.
  Time poll(Time now);

  /// Returns the error of the job once the limit is reached and no view has ended the run for a lease. Code
  /// that replicas run crashes all of them at once, and they may be a majority of the voters.
  [[nodiscard]] std::optional<std::string> get_undecided_error(Time now) const;

 private:
  Node* node_;
  std::set<ProcessNonce> crashed_processes_;
  std::string description_;  ///< Of the latest crash.
  Time decision_deadline_ = never;
};

/// Whether `crash_count` deaths fail the job. A death during a memory alert may be an unrelated kill, so the
/// limit is higher without `has_certain_crash`.
bool has_reached_crash_limit(std::size_t crash_count, bool has_certain_crash);

/// Returns the error of a job that `crash_count` crashes have ended. `description` may be empty.
std::string format_crash_error(std::size_t crash_count, std::string_view description);

}  // namespace lifeline::detail
