// What is kept of a task that has crashed or thrown.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "lifeline/detail/application.hpp"

namespace lifeline::detail {

/// Starts the error of a job whose user code keeps crashing.
inline constexpr std::string_view task_crashed_prefix = "task_crashed: ";

/// A bag from which the failure can be repeated.
struct SavedBag {
  Phase phase;
  SharedBytes chunk;
  /// The failing task is among this many first tasks of the bag. It is 1 unless tasks change in place.
  std::uint64_t max_task_count = 0;
};

struct TaskFailure {
  std::string cause;      ///< The message of an exception, or describe_crash().
  std::string task_json;  ///< Empty if the task is unknown or not printable.
  std::string backtrace;  ///< Empty for an exception.
  std::optional<SavedBag> bag;

  /// Returns the lines that follow the cause in a message. Each starts with a line break.
  [[nodiscard]] std::string format_details() const;
};

}  // namespace lifeline::detail
