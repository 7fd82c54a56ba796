#include <algorithm>
#include <atomic>
#include <future>
#include <mutex>
#include <utility>

#include "lifeline/detail/search_program.hpp"
#include "os/reclaim_delay.hpp"
#include "os/system.hpp"
#include "os/thread_pool.hpp"
#include "program/merge_duration.hpp"
#include "program/pending_future.hpp"
#include "program/single_thread.hpp"
#include "wire/user_code.hpp"
#include "wire/user_code_lock.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t max_backlog_size = std::size_t{16} << 20U;

/// After this many bytes, even a small merge may reallocate a large container.
constexpr std::size_t max_inline_total_size = std::size_t{64} << 20U;

/// How long the caller waits for work on another thread before it returns to its event loop.
constexpr auto initial_wait_duration = std::chrono::milliseconds(1);

/// The merges that accumulate while the strand is busy, and that can then run in parallel.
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

/// R108: a merge counts toward the backlog by its size, or by its share of the time if that is more.
std::size_t get_backlog_size(std::size_t merge_size) {
  const double share = to_seconds(get_merge_duration()) / to_seconds(max_merge_backlog_duration);
  return std::max(merge_size, static_cast<std::size_t>(share * static_cast<double>(max_backlog_size)));
}

/// Times a few of `merges` one by one, since the whole batch may take long, or run in parallel.
void merge_with_samples(ResultAccumulator& accumulator, std::vector<std::vector<SharedBytes>> merges) {
  constexpr int max_sample_count = 3;
  for (int count = 0; count < max_sample_count && !merges.empty() &&
                      count_expanded_bytes(merges.front()) < min_large_result_size;
       ++count) {
    const auto start_time = std::chrono::steady_clock::now();
    accumulator.merge_fragments(std::move(merges.front()));
    record_merge_duration(std::chrono::steady_clock::now() - start_time);
    merges.erase(merges.begin());
  }
  accumulator.merge_batch(std::move(merges));
}

/// The only access to the accumulator of the user's result type.
class LockingAccumulator final : public ResultAccumulator {
 public:
  explicit LockingAccumulator(std::unique_ptr<ResultAccumulator> accumulator)
      : accumulator_(std::move(accumulator)) {}

  ~LockingAccumulator() override {
    const UserCodeLock lock;
    accumulator_.reset();
  }

  LockingAccumulator(const LockingAccumulator&) = delete;
  LockingAccumulator& operator=(const LockingAccumulator&) = delete;

  void merge(BytesView partial_result) override {
    const UserCodeLock lock;
    accumulator_->merge(partial_result);
  }

  void merge_fragments(std::vector<SharedBytes> fragments) override {
    const UserCodeLock lock;
    accumulator_->merge_fragments(std::move(fragments));
  }

  void merge_batch(std::vector<std::vector<SharedBytes>> batch) override {
    const UserCodeLock lock;
    accumulator_->merge_batch(std::move(batch));
  }

  [[nodiscard]] Bytes encode_result() const override {
    const UserCodeLock lock;
    return accumulator_->encode_result();
  }

  [[nodiscard]] PendingValue<SharedBytes> start_encoding() const override {
    const UserCodeLock lock;
    return accumulator_->start_encoding();
  }

 private:
  std::unique_ptr<ResultAccumulator> accumulator_;
};

class BackgroundAccumulator final : public ResultAccumulator {
 public:
  BackgroundAccumulator(std::unique_ptr<ResultAccumulator> accumulator, bool is_builtin)
      : state_(std::make_shared<State>(State{.accumulator = std::move(accumulator)})),
        is_builtin_(is_builtin) {}

  /// Freeing a result takes time too, and runs the user's destructor.
  ~BackgroundAccumulator() override {
    if (merged_size_ >= min_large_result_size || !can_run_on_this_thread()) {
      post_operation([state = std::move(state_)]() mutable { state.reset(); }, 0);
    }
  }

  BackgroundAccumulator(const BackgroundAccumulator&) = delete;
  BackgroundAccumulator& operator=(const BackgroundAccumulator&) = delete;

  [[nodiscard]] std::size_t get_expanded_size() const override { return largest_size_; }
  [[nodiscard]] bool is_congested() const override { return strand_.get_pending_bytes() > max_backlog_size; }

  void merge(BytesView partial_result) override {
    if (const std::size_t size = count_expanded_bytes(partial_result); can_run_inline(size)) {
      merged_size_ += size;
      state_->get_accumulator().merge(partial_result);
    } else {
      merge_fragments({SharedBytes(Bytes(partial_result))});
    }
  }

  void merge_fragments(std::vector<SharedBytes> fragments) override {
    const std::size_t size = count_expanded_bytes(fragments);
    merged_size_ += size;
    largest_size_ = std::max(largest_size_, size);
    if (can_run_inline(size)) {
      return state_->get_accumulator().merge_fragments(std::move(fragments));
    }
    if (strand_.is_idle()) {
      static_cast<void>(state_->get_accumulator());  // An earlier exception fails the job now.
    }
    if (open_batch_ && open_batch_->try_add_merge(fragments)) {
      return post_operation([] {}, get_backlog_size(size));  // Counts until the batch is done.
    }
    open_batch_ = std::make_shared<MergeBatch>();
    open_batch_->try_add_merge(fragments);
    post_operation(
        [state = state_, batch = open_batch_] {
          try {
            auto merges = batch->take_merges();
            merge_with_samples(state->get_accumulator(), std::move(merges));
          } catch (...) {
            state->error = std::current_exception();
          }
        },
        get_backlog_size(size));
  }

  [[nodiscard]] Bytes encode_result() const override {
    const UserCodeScope scope;
    if (!strand_.is_idle()) {
      post_task<void>([] {}).wait();
    }
    return state_->get_accumulator().encode_result();
  }

  [[nodiscard]] PendingValue<SharedBytes> start_encoding() const override {
    if (can_run_inline(merged_size_)) {
      return is_builtin_ ? state_->get_accumulator().start_encoding() : ResultAccumulator::start_encoding();
    }
    return make_pending_value(post_task<SharedBytes>([state = state_] {
                                return state->get_accumulator().start_encoding()().value();
                              }),
                              initial_wait_duration);
  }

 private:
  /// Belongs to the strand unless that is idle.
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

  /// The user's `combine` may pass over the whole result for a small delta. Size does not bound its time, so
  /// the network thread never runs it.
  [[nodiscard]] bool can_run_on_this_thread() const { return is_builtin_ || !is_network_thread(); }

  [[nodiscard]] bool can_run_inline(std::size_t size) const {
    return can_run_on_this_thread() && std::max(size, largest_size_) < min_large_result_size &&
           merged_size_ < max_inline_total_size && strand_.is_idle();
  }

  void post_operation(std::function<void()> operation, std::size_t size) const {
    strand_.post_operation(
        [operation = std::move(operation)] {
          const UserCodeScope scope;
          operation();
        },
        size);
  }

  template <typename Value>
  std::shared_future<Value> post_task(std::function<Value()> function) const {
    open_batch_.reset();  // A later merge must not precede the task.
    auto [job, future] = package_job(std::move(function));
    strand_.post_operation(std::move(job));
    return future.share();
  }

  std::shared_ptr<State> state_;
  bool is_builtin_;
  mutable Strand strand_{get_thread_pool()};
  mutable std::shared_ptr<MergeBatch> open_batch_;
  std::size_t merged_size_ = 0;   ///< Estimates the size of the result from above.
  std::size_t largest_size_ = 0;  ///< Of one merge, and so an estimate from below.
};

/// One execution of the user code that ends a phase.
struct OutcomeAttempt {
  Time start_time;
  std::shared_ptr<std::atomic<Time>> release_time;  ///< `never` while the code runs.
  PendingValue<PhaseOutcome> poll_outcome;
};

OutcomeAttempt start_attempt(std::shared_ptr<const std::function<PhaseOutcome()>> compute) {
  const Time start_time = get_monotonic_time();
  const auto release_time = std::make_shared<std::atomic<Time>>(never);
  auto [job, future] = package_job<PhaseOutcome>([compute = std::move(compute), release_time] {
    // An exception can also come from the output of a killed child process.
    try {
      PhaseOutcome outcome = (*compute)();
      *release_time = get_release_time();
      return outcome;
    } catch (...) {
      *release_time = get_release_time();
      throw;
    }
  });
  get_thread_pool().post_job(std::move(job));
  return {.start_time = start_time,
          .release_time = release_time,
          .poll_outcome = make_pending_value(future.share(), initial_wait_duration)};
}

}  // namespace

std::unique_ptr<ResultAccumulator> make_background_accumulator(std::unique_ptr<ResultAccumulator> accumulator,
                                                               bool is_builtin) {
  if (!is_builtin) {
    accumulator = std::make_unique<LockingAccumulator>(std::move(accumulator));
  }
  return std::make_unique<BackgroundAccumulator>(std::move(accumulator), is_builtin);
}

void run_in_background(std::function<void()> job) {
  if (is_single_threaded()) {
    return job();
  }
  get_thread_pool().post_job([job = std::move(job)] {
    const UserCodeScope scope;
    job();
  });
}

PendingValue<PhaseOutcome> compute_in_background(std::function<PhaseOutcome()> compute_outcome) {
  const auto compute = std::make_shared<const std::function<PhaseOutcome()>>(std::move(compute_outcome));
  return [compute, attempt = start_attempt(compute)]() mutable {
    // R97: an interrupt has voided the outcome, but the node stays.
    if (const Time release_time = *attempt.release_time; release_time != never &&
                                                         is_discarded(release_time, attempt.start_time) &&
                                                         can_repeat_discarded_work()) {
      attempt = start_attempt(compute);
    }
    return is_released(*attempt.release_time, attempt.start_time) ? attempt.poll_outcome() : std::nullopt;
  };
}

}  // namespace lifeline::detail
