#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <thread>
#include <utility>

#include "lifeline/detail/search_program.hpp"
#include "program/pending_future.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t max_backlog_size = std::size_t{32} << 20U;

/// After this many bytes, even a small merge may reallocate a large container.
constexpr std::size_t max_inline_total_size = std::size_t{64} << 20U;

/// How long the caller waits for work on another thread before it returns to its event loop.
constexpr auto initial_wait_duration = std::chrono::milliseconds(1);

/// Runs operations in order on a temporary thread, which keeps the queue alive.
class OperationQueue : public std::enable_shared_from_this<OperationQueue> {
 public:
  /// `operation` must not throw.
  void add_operation(std::function<void()> operation, std::size_t size) {
    const std::scoped_lock lock(mutex_);
    operations_.emplace_back(std::move(operation), size);
    backlog_size_ += size;
    if (!std::exchange(is_running_, true)) {
      std::thread([self = shared_from_this()] { self->run_operations(); }).detach();
    }
  }

  [[nodiscard]] bool is_running() {
    const std::scoped_lock lock(mutex_);
    return is_running_;
  }

  [[nodiscard]] std::size_t get_backlog_size() {
    const std::scoped_lock lock(mutex_);
    return backlog_size_;
  }

  void wait_until_empty() {
    std::unique_lock lock(mutex_);
    progress_.wait(lock, [this] { return !is_running_; });
  }

 private:
  void run_operations() {
    std::unique_lock lock(mutex_);
    while (is_running_) {
      auto [operation, size] = std::move(operations_.front());
      operations_.pop_front();
      lock.unlock();
      std::exchange(operation, {})();
      lock.lock();
      backlog_size_ -= size;
      is_running_ = !operations_.empty();
      progress_.notify_all();
    }
  }

  std::mutex mutex_;
  std::condition_variable progress_;
  std::deque<std::pair<std::function<void()>, std::size_t>> operations_;
  std::size_t backlog_size_ = 0;
  bool is_running_ = false;
};

/// The merges that accumulate while the queue is busy, and that can then run in parallel.
class MergeBatch {
 public:
  /// Moves from `fragments`, unless take_merges() was called.
  bool try_add_merge(std::vector<SharedBytes>& fragments) {
    const std::scoped_lock lock(mutex_);
    if (!is_taken_) {
      merges_.push_back(std::move(fragments));
    }
    return !is_taken_;
  }

  std::vector<std::vector<SharedBytes>> take_merges() {
    const std::scoped_lock lock(mutex_);
    is_taken_ = true;
    return std::move(merges_);
  }

 private:
  std::mutex mutex_;
  std::vector<std::vector<SharedBytes>> merges_;
  bool is_taken_ = false;
};

class BackgroundAccumulator final : public ResultAccumulator {
 public:
  explicit BackgroundAccumulator(std::unique_ptr<ResultAccumulator> accumulator)
      : state_(std::make_shared<State>(State{.accumulator = std::move(accumulator)})) {}

  /// A large result is also freed on the other thread.
  ~BackgroundAccumulator() override {
    if (merged_size_ >= min_background_size) {
      queue_->add_operation([state = std::move(state_)] {}, 0);
    }
  }

  BackgroundAccumulator(const BackgroundAccumulator&) = delete;
  BackgroundAccumulator& operator=(const BackgroundAccumulator&) = delete;

  [[nodiscard]] bool is_congested() const override { return queue_->get_backlog_size() > max_backlog_size; }

  void merge(BytesView partial_result) override {
    if (can_run_inline(partial_result.size())) {
      merged_size_ += partial_result.size();
      state_->get_accumulator().merge(partial_result);
    } else {
      merge_fragments({SharedBytes(Bytes(partial_result))});
    }
  }

  void merge_fragments(std::vector<SharedBytes> fragments) override {
    std::size_t size = 0;
    for (const SharedBytes& fragment : fragments) {
      size += fragment.size();
    }
    merged_size_ += size;
    if (can_run_inline(size)) {
      return state_->get_accumulator().merge_fragments(std::move(fragments));
    }
    if (open_batch_ && open_batch_->try_add_merge(fragments)) {
      return queue_->add_operation([] {}, size);  // Counts toward the backlog until the batch is done.
    }
    open_batch_ = std::make_shared<MergeBatch>();
    open_batch_->try_add_merge(fragments);
    queue_->add_operation(
        [state = state_, batch = open_batch_] {
          try {
            auto merges = batch->take_merges();
            state->get_accumulator().merge_batch(std::move(merges));
          } catch (...) {
            state->error = std::current_exception();
          }
        },
        size);
  }

  [[nodiscard]] Bytes encode_result() const override {
    queue_->wait_until_empty();
    return state_->get_accumulator().encode_result();
  }

  [[nodiscard]] PendingValue<SharedBytes> start_encoding() const override {
    if (can_run_inline(merged_size_)) {
      return ResultAccumulator::start_encoding();
    }
    open_batch_.reset();  // A later merge must not precede the encoding.
    const auto task = std::make_shared<std::packaged_task<SharedBytes()>>(
        [state = state_] { return state->get_accumulator().start_encoding()().value(); });
    std::shared_future<SharedBytes> future = task->get_future();
    queue_->add_operation([task] { (*task)(); }, 0);
    return make_pending_value(std::move(future), initial_wait_duration);
  }

 private:
  /// Belongs to the queue's thread while that runs.
  struct State {
    std::unique_ptr<ResultAccumulator> accumulator;
    std::exception_ptr error;

    /// Rethrows the exception of a failed merge, at every call.
    [[nodiscard]] ResultAccumulator& get_accumulator() const {
      if (error) {
        std::rethrow_exception(error);
      }
      return *accumulator;
    }
  };

  [[nodiscard]] bool can_run_inline(std::size_t size) const {
    return size < min_background_size && merged_size_ < max_inline_total_size && !queue_->is_running();
  }

  std::shared_ptr<State> state_;
  std::shared_ptr<OperationQueue> queue_ = std::make_shared<OperationQueue>();
  mutable std::shared_ptr<MergeBatch> open_batch_;
  std::size_t merged_size_ = 0;  ///< Estimates the size of the result from above.
};

}  // namespace

std::unique_ptr<ResultAccumulator> make_background_accumulator(
    std::unique_ptr<ResultAccumulator> accumulator) {
  return std::make_unique<BackgroundAccumulator>(std::move(accumulator));
}

PendingValue<PhaseOutcome> compute_in_background(std::function<PhaseOutcome()> compute_outcome) {
  std::packaged_task<PhaseOutcome()> task(std::move(compute_outcome));
  std::shared_future<PhaseOutcome> future = task.get_future();
  std::thread(std::move(task)).detach();
  return make_pending_value(std::move(future), initial_wait_duration);
}

}  // namespace lifeline::detail
