#pragma once

#include <algorithm>
#include <chrono>
#include <deque>
#include <functional>
#include <string_view>

#include "lifeline/detail/task_signals.hpp"

namespace lifeline::detail {

/// Raises the age at which a checkpoint splits a worker's task, while such splits may discard the task's
/// work. So a task that restarts its interrupted call still ends. The state belongs to the worker: a stolen
/// task needs the same number of restarts at most once on each worker.
class SplitBackoff {
 public:
  using Clock = TaskSignals::Clock;

  /// SplitPolicy splits no shorter batch by age.
  static constexpr Clock::duration min_batch_duration = std::chrono::milliseconds(500);

  /// Returns YieldCondition::start_time for a batch that starts `now`. The backoff counts as preparation, of
  /// which SplitPolicy grants ten times the duration.
  [[nodiscard]] Clock::time_point get_start_time(Clock::time_point now) const {
    return now - preparation_duration_;
  }

  /// For a batch whose tasks have all completed.
  void record_completed_work(Clock::duration duration) {
    completed_duration_ += duration;
    if (completed_duration_ >= min_completed_duration) {
      completed_duration_ = {};
      split_count_ = 0;
    }
  }

  /// `chunk` is what the worker held during the batch. The sizes are those of its bag, in any unit.
  void record_long_batch(Clock::duration duration, std::string_view chunk, std::uint64_t size_before,
                         std::uint64_t size_after) {
    const Clock::duration doubled_preparation = 2 * duration / work_per_preparation;
    if (!insert_chunk(chunk)) {  // The same task has started again.
      preparation_duration_ = std::max(preparation_duration_, doubled_preparation);
    } else if (size_after < size_before) {
      record_completed_work(duration);
    } else if (size_after == size_before || ++split_count_ > max_split_count) {
      // A single successor is usually the remainder, but may be the same call with another seed. So may one
      // of several, if the others take no time.
      preparation_duration_ =
          std::min(preparation_duration_ + (doubled_preparation / 8), doubled_preparation);
    } else {
      preparation_duration_ /= 2;
    }
  }

 private:
  static constexpr int work_per_preparation = 10;  ///< That of SplitPolicy.
  static constexpr Clock::duration min_completed_duration = min_batch_duration / 4;
  static constexpr unsigned max_split_count = 8;
  static constexpr std::size_t max_chunk_count = 256;

  /// Returns false if a recent long batch had the same chunk.
  bool insert_chunk(std::string_view chunk) {
    const std::size_t hash = std::hash<std::string_view>()(chunk);
    if (std::ranges::find(chunk_hashes_, hash) != chunk_hashes_.end()) {
      return false;
    }
    if (chunk_hashes_.size() == max_chunk_count) {
      chunk_hashes_.pop_front();
    }
    chunk_hashes_.push_back(hash);
    return true;
  }

  Clock::duration preparation_duration_{};
  unsigned split_count_ = 0;  ///< Into several parts, since tasks have completed in `min_completed_duration`.
  Clock::duration completed_duration_{};
  std::deque<std::size_t> chunk_hashes_;
};

}  // namespace lifeline::detail
