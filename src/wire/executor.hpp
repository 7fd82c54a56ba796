// User code, and work that grows with the state, run away from the thread that answers pings.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>

namespace lifeline::detail {

/// Runs jobs in any order. A process has a thread pool, and the simulator a model of one.
class Executor {
 public:
  virtual ~Executor() = default;

  /// Thread-safe, and never waits for another job. `job` must not throw, and may run before this returns.
  virtual void post_job(std::function<void()> job) = 0;

  /// Thread-safe. Makes the network thread poll soon.
  virtual void wake_network_thread() = 0;

  /// Destroys `value` in a job, since freeing a large structure takes as long as building it.
  template <typename Value>
  void dispose_value(Value value) {
    // A std::function is copied, so the poster may hold the last copy: the job must empty the holder.
    post_job([holder = std::make_shared<std::unique_ptr<Value>>(std::make_unique<Value>(std::move(value)))] {
      holder->reset();
    });
  }
};

/// Returns an executor that runs each job at once on the calling thread.
Executor& get_inline_executor();

/// Runs operations on an executor, one at a time and in order, and their completions on the owner's thread.
/// Only the owner calls its functions. The owner bounds the queue, by get_pending_bytes().
///
/// An operation may outlive the strand, so it must share the ownership of all that it uses. A completion
/// never does, so it may refer to the owner.
class Strand {
 public:
  /// Numbers the operations of one strand from 1.
  using Ticket = std::uint64_t;

  /// `executor` must outlive the operations.
  explicit Strand(Executor& executor);
  Strand(Strand&&) noexcept = default;
  Strand& operator=(Strand&&) noexcept = default;

  /// `operation` is destroyed on the executor. If it throws, the later operations are discarded, and
  /// has_finished() and run_completions() rethrow the exception.
  void post_operation(std::function<void()> operation, std::size_t byte_count = 0,
                      std::function<void()> completion = {});

  /// Runs the completions of the finished operations, in order. Call it in every poll.
  void run_completions();

  /// Returns whether the operations up to `ticket` have finished. If not, the network thread is woken when
  /// they have.
  bool has_finished(Ticket ticket);

  /// The ticket of the latest operation.
  [[nodiscard]] Ticket get_last_ticket() const { return last_ticket_; }

  /// While this is true, the owner may use the state of the operations directly.
  [[nodiscard]] bool is_idle() const;

  /// The sum of `byte_count` of the unfinished operations, plus a constant for each.
  [[nodiscard]] std::size_t get_pending_bytes() const;

  /// Returns a strand whose operations start after those that were posted to this one so far.
  Strand fork_strand();

  [[nodiscard]] Executor& get_executor() const;

 private:
  class Queue;

  struct Completion {
    Ticket ticket = 0;
    std::function<void()> callback;
  };

  std::shared_ptr<Queue> queue_;
  std::deque<Completion> completions_;
  Ticket last_ticket_ = 0;
};

}  // namespace lifeline::detail
