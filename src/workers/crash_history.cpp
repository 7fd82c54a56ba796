#include "workers/crash_history.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "wire/hash.hpp"
#include "workers/task_failure.hpp"

namespace lifeline::detail {
namespace {

constexpr unsigned max_crash_count = 3;
/// The kernel may kill a process for the memory of another, and an operator for any reason.
constexpr unsigned max_external_count = 8;
constexpr std::uint64_t retry_batch_count = 64;
/// The entry of a chunk that has moved to another node is never removed.
constexpr std::size_t max_entry_count = 4096;

}  // namespace

void ProcessCrashCount::add_crash(const ProcessEnd& end) {
  ++(end.is_external ? external_count_ : crash_count_);
}

bool ProcessCrashCount::has_reached_limit() const {
  return crash_count_ >= max_crash_count || external_count_ >= max_external_count;
}

std::string ProcessCrashCount::format_error(std::string_view subject, const ProcessEnd& last_end) const {
  return fmt::format("{}{} has crashed {} worker processes, the last one with {}", task_crashed_prefix,
                     subject, crash_count_ + external_count_, last_end.cause);
}

ProcessCrashCount CrashHistory::add_crash(const TaskOrigin& origin, const ProcessEnd& end) {
  const std::scoped_lock lock(mutex_);
  if (entries_.size() >= max_entry_count) {
    entries_.clear();
  }
  Entry& entry = entries_[make_key(origin)];
  has_entries_ = true;
  entry.task_count = std::max<std::uint64_t>(origin.max_task_count, 1);
  if (entry.task_count == 1) {
    entry.counter.add_crash(end);
  }
  return entry.counter;
}

RetryPlan CrashHistory::find_retry_plan(const TaskOrigin& origin) const {
  if (!has_entries_) {
    return {};
  }
  const ChunkKey key = make_key(origin);
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(key);
  const std::uint64_t task_count = entry == entries_.end() ? 0 : entry->second.task_count;
  return {.task_count = task_count, .batch_size = (task_count + retry_batch_count - 1) / retry_batch_count};
}

void CrashHistory::remove_chunk(const TaskOrigin& origin) {
  const ChunkKey key = make_key(origin);
  const std::scoped_lock lock(mutex_);
  entries_.erase(key);
  has_entries_ = !entries_.empty();
}

CrashHistory::ChunkKey CrashHistory::make_key(const TaskOrigin& origin) {
  return {origin.phase->index, hash_bytes(origin.chunk.get_view())};
}

}  // namespace lifeline::detail
