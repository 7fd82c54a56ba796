#include "workers/crash_history.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "wire/hash.hpp"
#include "wire/thread_reserve.hpp"
#include "workers/task_failure.hpp"

namespace lifeline::detail {
namespace {

constexpr unsigned max_crash_count = 3;
constexpr std::uint64_t retry_batch_count = 64;
/// The entry of a chunk that has moved to another node is never removed.
constexpr std::size_t max_entry_count = 4096;
/// A lack of memory or of process ids may pass.
constexpr auto fork_retry_delay = std::chrono::milliseconds(250);

}  // namespace

void prepare_replacement(const ProcessEnd& end) {
  if (end.is_failed_fork) {
    wait_for_reserved_slot();
    std::this_thread::sleep_for(fork_retry_delay);
  }
}

void ProcessCrashCount::add_crash(const ProcessEnd& end) {
  ++(end.is_external ? external_count_ : crash_count_);
}

void ProcessCrashCount::merge_counter(const ProcessCrashCount& other) {
  crash_count_ = std::max(crash_count_, other.crash_count_);
  external_count_ = std::max(external_count_, other.external_count_);
}

bool ProcessCrashCount::has_reached_limit() const {
  return crash_count_ >= max_crash_count || external_count_ >= max_kill_count;
}

std::string ProcessCrashCount::format_error(std::string_view subject, const ProcessEnd& last_end) const {
  return fmt::format("{}{} has crashed {} worker processes, the last one with {}", task_crashed_prefix,
                     subject, crash_count_ + external_count_, last_end.cause);
}

ProcessCrashCount CrashHistory::add_crash(const TaskOrigin& origin, ProcessCrashCount counter,
                                          const ProcessEnd& end) {
  const std::scoped_lock lock(mutex_);
  if (entries_.size() >= max_entry_count) {
    entries_.clear();
  }
  Entry& entry = entries_[make_key(origin)];
  has_entries_ = true;
  entry.task_count = std::max<std::uint64_t>(origin.max_task_count, 1);
  if (entry.task_count == 1) {
    counter.add_crash(end);
  }
  entry.counter.merge_counter(counter);
  return counter;
}

RetryPlan CrashHistory::find_retry_plan(const TaskOrigin& origin) const {
  if (!has_entries_) {
    return {};
  }
  const ChunkKey key = make_key(origin);
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) {
    return {};
  }
  const auto& [task_count, counter] = entry->second;
  return {.task_count = task_count,
          .batch_size = (task_count + retry_batch_count - 1) / retry_batch_count,
          .counter = counter};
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
