// Tells a task that keeps crashing its worker process from a process that was merely killed.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <stdexcept>
#include <string>
#include <utility>

#include "wire/user_code.hpp"

namespace lifeline::detail {

/// The limit for deaths without a certain cause. The kernel may kill a process for the memory of another, and
/// an operator for any reason.
inline constexpr std::size_t max_kill_count = 8;

struct ProcessEnd {
  std::string cause;  ///< A phrase like that of describe_crash().
  std::string backtrace{};
  bool is_external = false;     ///< Nothing shows that user code has caused it.
  bool is_failed_fork = false;  ///< The process has never existed.
};

/// A process that ran user code for this node has ended.
class ProcessLost : public std::runtime_error {
 public:
  explicit ProcessLost(ProcessEnd end, bool has_changed_objects = false)
      : std::runtime_error("a worker process has ended with " + end.cause),
        end_(std::move(end)),
        has_changed_objects_(has_changed_objects) {}

  [[nodiscard]] const ProcessEnd& get_end() const { return end_; }

  /// Whether its unpublished tasks may have changed an object.
  [[nodiscard]] bool has_changed_objects() const { return has_changed_objects_; }

 private:
  ProcessEnd end_;
  bool has_changed_objects_;
};

/// Precedes the start of the replacement. After a failed fork, frees the reserve of threads and sleeps.
void prepare_replacement(const ProcessEnd& end);

/// Counts the processes that have ended in one piece of user code.
class ProcessCrashCount {
 public:
  void add_crash(const ProcessEnd& end);
  /// Keeps the maximum of each count.
  void merge_counter(const ProcessCrashCount& other);
  [[nodiscard]] bool has_reached_limit() const;

  /// Returns the error of the job. `subject` names the user code.
  [[nodiscard]] std::string format_error(std::string_view subject, const ProcessEnd& last_end) const;

 private:
  unsigned crash_count_ = 0;
  unsigned external_count_ = 0;
};

/// How to run the first `task_count` tasks of a chunk, among which a process has ended: in batches of
/// `batch_size`, each followed by a publication. A further crash is then among fewer tasks, and finally in
/// one.
struct RetryPlan {
  std::uint64_t task_count = 0;
  std::uint64_t batch_size = 0;
  ProcessCrashCount counter{};  ///< Of the chunk's first task, before this attempt.
};

/// The chunks whose tasks have crashed a process of this node, by their contents, so that an entry outlasts a
/// rollback. Thread-safe.
class CrashHistory {
 public:
  /// Returns the count of the chunk's first task. `counter` is that of the RetryPlan with which the attempt
  /// began, so concurrent attempts of equal chunks count once.
  ProcessCrashCount add_crash(const TaskOrigin& origin, ProcessCrashCount counter, const ProcessEnd& end);

  /// Returns a plan without tasks for a chunk that has had no crash.
  [[nodiscard]] RetryPlan find_retry_plan(const TaskOrigin& origin) const;

  /// Follows a publication of the chunk's first tasks.
  void remove_chunk(const TaskOrigin& origin);

 private:
  using ChunkKey = std::pair<std::uint64_t, std::uint64_t>;  ///< The phase's index and the chunk's hash.

  struct Entry {
    std::uint64_t task_count = 0;
    ProcessCrashCount counter;
  };

  static ChunkKey make_key(const TaskOrigin& origin);

  std::atomic<bool> has_entries_ = false;  ///< Spares the hash and the lock.
  mutable std::mutex mutex_;
  std::map<ChunkKey, Entry> entries_;
};

}  // namespace lifeline::detail
