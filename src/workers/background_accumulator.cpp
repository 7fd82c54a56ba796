#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <thread>
#include <utility>

#include "lifeline/detail/search_program.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t max_backlog_size = std::size_t{32} << 20U;

/// After this many bytes, even a small merge may reallocate a large container.
constexpr std::size_t max_inline_total_size = std::size_t{64} << 20U;

/// How long the caller waits for work on another thread before it returns to its event loop.
constexpr auto initial_wait_duration = std::chrono::milliseconds(1);

template <typename Value>
PendingValue<Value> make_pending_value(std::shared_future<Value> future) {
  future.wait_for(initial_wait_duration);
  return [future = std::move(future)] {
    const bool is_ready = future.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
    return is_ready ? std::optional(future.get()) : std::nullopt;
  };
}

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
    queue_->add_operation(
        [state = state_, fragments = std::move(fragments)]() mutable {
          try {
            state->get_accumulator().merge_fragments(std::move(fragments));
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
    const auto task = std::make_shared<std::packaged_task<SharedBytes()>>(
        [state = state_] { return SharedBytes(state->get_accumulator().encode_result()); });
    std::shared_future<SharedBytes> future = task->get_future();
    queue_->add_operation([task] { (*task)(); }, 0);
    return make_pending_value(std::move(future));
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
  return make_pending_value(std::move(future));
}

}  // namespace lifeline::detail
