#pragma once

#include <condition_variable>

#include "lifeline/detail/program.hpp"
#include "wire/types.hpp"

namespace lifeline::detail {

/// While it exists, run_sequential() on the constructing thread publishes its progress here for other
/// threads.
class SequentialProgress {
 public:
  struct Sample {
    std::uint64_t task_count = 0;
    SearchProgress progress{};
    Duration duration{};  ///< That the search thread has spent on this sample.
  };

  /// `reporter` may be null.
  explicit SequentialProgress(std::shared_ptr<const ProgressReporter> reporter);
  ~SequentialProgress();
  SequentialProgress(const SequentialProgress&) = delete;
  SequentialProgress& operator=(const SequentialProgress&) = delete;

  /// Asks for a sample after the running task. Returns the previous one if that takes longer than `timeout`.
  Sample request_sample(Duration timeout);

  // For the search thread.

  static SequentialProgress* find_thread_instance();

  /// Makes `condition` yield at the next request.
  void prepare_batch(YieldCondition& condition) const;

  /// Follows a batch, and may take the result of `bag`. Requires that the bag has all pending tasks, or keys.
  void answer_request(const Phase& phase, WorkerBag& bag, std::uint64_t task_count);

  /// Returns the result of the phase.
  Bytes take_result(WorkerBag& bag);

 private:
  std::shared_ptr<const ProgressReporter> reporter_;
  SharedBytes taken_result_;
  std::atomic<std::uint32_t> request_count_ = 1;  ///< The first task has the initial solution.
  std::mutex mutex_;
  std::condition_variable has_answered_;
  std::uint32_t answer_count_ = 0;  ///< Only the search thread writes it.
  Sample sample_;
};

}  // namespace lifeline::detail
