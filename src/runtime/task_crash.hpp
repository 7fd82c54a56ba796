// Attributes a fatal signal or a call of exit() to a task, so that a task that crashes every node it reaches
// fails the job. A signal that another process sends, or that a thread other than a worker raises, is not
// attributed.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace lifeline::detail {

/// Marks the calling thread as a worker and gives it a signal stack, since a task may overflow its own.
void watch_thread_for_crashes();

/// A crash creates this file, which tells later runs about it. An empty path creates none.
void set_crash_record_path(const std::filesystem::path& path);

/// Describes the signal once a task has crashed. Its thread then sends a notification and waits for up to two
/// seconds, or until release_crashed_thread(), before the signal ends the process.
std::optional<std::string> get_task_crash();
void release_crashed_thread();

}  // namespace lifeline::detail
