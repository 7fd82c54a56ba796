#include "wire/executor.hpp"

#include <algorithm>
#include <atomic>
#include <exception>
#include <mutex>
#include <utility>

namespace lifeline::detail {
namespace {

constexpr std::size_t bytes_per_operation = 256;

/// After this many operations a strand queues behind the other jobs, so that a busy one starves none.
constexpr int max_operations_per_job = 16;

class InlineExecutor final : public Executor {
 public:
  void post_job(std::function<void()> job) override { job(); }
  void wake_network_thread() override {}
};

}  // namespace

Executor& get_inline_executor() {
  static InlineExecutor executor;
  return executor;
}

class Strand::Queue : public std::enable_shared_from_this<Queue> {
 public:
  explicit Queue(Executor& executor) : executor_(executor) {}

  void add_operation(std::function<void()> operation, std::size_t byte_count) {
    std::unique_lock lock(mutex_);
    operations_.push_back({.function = std::move(operation), .byte_count = byte_count});
    pending_bytes_ += byte_count;
    if (!std::exchange(is_running_, true)) {
      lock.unlock();
      post_job();
    }
  }

  /// No operation starts until the next post_job().
  void suspend_operations() { is_running_ = true; }

  void post_job() {
    executor_.post_job([self = shared_from_this()] { self->run_operations(); });
  }

  bool has_finished(Ticket ticket) {
    if (ticket <= finished_ticket_) {
      return true;
    }
    const std::scoped_lock lock(mutex_);
    if (error_) {
      std::rethrow_exception(error_);
    }
    if (ticket <= finished_ticket_) {
      return true;
    }
    wake_ticket_ = std::min(wake_ticket_, ticket);
    return false;
  }

  [[nodiscard]] Ticket get_finished_ticket() const { return finished_ticket_; }
  [[nodiscard]] std::size_t get_pending_bytes() const { return pending_bytes_; }
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  [[nodiscard]] Executor& get_executor() const { return executor_; }

 private:
  static constexpr Ticket no_ticket = UINT64_MAX;

  struct Operation {
    std::function<void()> function;
    std::size_t byte_count = 0;
  };

  void run_operations() {
    for (int count = 0; count < max_operations_per_job; ++count) {
      if (!run_next_operation()) {
        return;
      }
    }
    post_job();
  }

  /// Returns false if there was none.
  bool run_next_operation() {
    std::unique_lock lock(mutex_);
    if (operations_.empty() || error_) {
      is_running_ = false;
      return false;
    }
    Operation operation = std::move(operations_.front());
    operations_.pop_front();
    lock.unlock();
    std::exception_ptr error;
    try {
      std::exchange(operation.function, {})();
    } catch (...) {
      error = std::current_exception();
    }
    lock.lock();
    error_ = error;
    has_failed_ = error != nullptr;
    pending_bytes_ -= operation.byte_count;
    if (error || ++finished_ticket_ >= wake_ticket_) {
      wake_ticket_ = no_ticket;
      lock.unlock();
      executor_.wake_network_thread();
    }
    return true;
  }

  Executor& executor_;
  std::mutex mutex_;
  std::deque<Operation> operations_;
  bool is_running_ = false;  ///< A job is posted or running, or the queue is suspended.
  Ticket wake_ticket_ = no_ticket;
  std::exception_ptr error_;
  // The mutex guards the changes of these. Reading `finished_ticket_` acquires the effects of the operations.
  std::atomic<Ticket> finished_ticket_ = 0;
  std::atomic<std::size_t> pending_bytes_ = 0;
  std::atomic<bool> has_failed_ = false;
};

Strand::Strand(Executor& executor) : queue_(std::make_shared<Queue>(executor)) {}

void Strand::post_operation(std::function<void()> operation, std::size_t byte_count,
                            std::function<void()> completion) {
  queue_->add_operation(std::move(operation), byte_count + bytes_per_operation);
  ++last_ticket_;
  if (completion) {
    completions_.push_back({.ticket = last_ticket_, .callback = std::move(completion)});
    if (queue_->has_finished(last_ticket_)) {
      queue_->get_executor().wake_network_thread();
    }
  }
}

void Strand::run_completions() {
  while (!completions_.empty() && queue_->has_finished(completions_.front().ticket)) {
    const std::function<void()> callback = std::move(completions_.front().callback);
    completions_.pop_front();
    callback();
  }
  if (queue_->has_failed()) {
    queue_->has_finished(last_ticket_);
  }
}

bool Strand::has_finished(Ticket ticket) {
  return queue_->has_finished(ticket);
}

bool Strand::is_idle() const {
  return queue_->get_finished_ticket() == last_ticket_;
}

std::size_t Strand::get_pending_bytes() const {
  return queue_->get_pending_bytes();
}

Strand Strand::fork_strand() {
  Strand child(get_executor());
  child.queue_->suspend_operations();
  child.post_operation([] {});  // The child is not idle before it resumes.
  post_operation([queue = child.queue_] { queue->post_job(); });
  return child;
}

Executor& Strand::get_executor() const {
  return queue_->get_executor();
}

}  // namespace lifeline::detail
