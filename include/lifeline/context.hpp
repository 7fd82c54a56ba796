// The simple interface:
//
//   struct Search {
//     struct Task { ... };
//     using Result = ...;
//     Task make_root() const;   // Or make_root(const Round&).
//     void execute(const Task& task, lifeline::Context<Search>& context) const;
//   };
//
// `execute` may be static or a template, and may take `Task` or `Task&&` to reuse the task's buffers. With
// `Worker make_worker() const`, it takes that thread's `Worker&` between the task and the context. Its stack
// has the size of `ulimit -s`, plus the runtime's copies of tasks, results, states and witnesses.
//
// A worker runs the children of a task in reverse spawn order, and a thief gets the oldest tasks. For spawn
// order, as in a recursive search, add `static constexpr bool preserves_spawn_order =
// true;`. A Task with `std::uint64_t get_priority() const` orders the tasks that wait for a worker: the
// lowest value runs first. A busy worker switches to those after a time slice, which grows from 2 ms to 250
// ms with the round's age.
//
// While a worker is inside a long task, another thread checkpoints the tasks that it has completed, and
// releases its pending tasks to idle workers, within about 10 ms. That is impossible in these cases, in which
// a long task that follows many short ones delays both until it returns:
//
// - The search has its own Bag, or `execute` takes a mutable reference to a Task that is not trivially
//   copyable.
// - The task has called `add` or `get_result` on a Result that is over 64 bytes or not trivially copyable.
// - The task has called `add` on a global accumulator.
// - The `membarrier` system call is unavailable.
#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstddef>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "lifeline/task_bag.hpp"

namespace lifeline {

namespace detail {

/// A result that is cheap enough to copy before every task.
template <typename Result>
concept SmallResult = std::is_trivially_copyable_v<Result> && sizeof(Result) <= 64;

/// The part of a worker's stack that tasks change, and that another thread may inspect while a task runs.
template <typename Task>
struct StackStorage {
  std::vector<Task> slots;
  Task* running_slot = nullptr;  ///< Where the running task came from. Null forbids an inspection.
  YieldCondition condition{};
  TaskControl* control = nullptr;

  /// Returns the first new slot. Out of line, so that the compiler keeps the Context in registers.
  [[gnu::noinline, gnu::cold]] Task* grow_slots() {
    const std::scoped_lock lock(*condition.inspection_mutex);
    const std::size_t size = slots.size();
    const std::ptrdiff_t running_index = running_slot == nullptr ? 0 : running_slot - slots.data();
    slots.resize(size + std::min<std::size_t>(size + 16, 4096));  // The capacity still grows geometrically.
    running_slot = running_slot == nullptr ? nullptr : slots.data() + running_index;
    return slots.data() + size;
  }

  /// Returns true if the signal has changed, in which case an inspection may be in progress. The inspecting
  /// thread changes the signal, causes a barrier on this thread, and then reads `running_slot`. So one side
  /// sees the other's store, and this side needs only a compiler barrier.
  [[nodiscard]] bool forbid_inspection() {
    std::atomic_ref(running_slot).store(nullptr, std::memory_order_relaxed);
    std::atomic_signal_fence(std::memory_order_seq_cst);
    return condition.signal->load(std::memory_order_relaxed) != condition.expected_signal;
  }

  /// Returns once no inspection is in progress, or can start during the running task.
  void exclude_inspection() {
    if (forbid_inspection()) [[unlikely]] {
      condition.wait_for_inspection();
    }
  }
};

}  // namespace detail

/// The environment of one call of `execute`.
template <typename Search>
class Context : public TaskEnvironment<Search> {
 public:
  using Task = typename Search::Task;
  using Result = typename Search::Result;

  Context(const Context&) = delete;
  Context& operator=(const Context&) = delete;
  ~Context() = default;

  /// Adds a task, which runs after the current one has returned, on any worker of any node.
  void spawn(Task child) {
    if (top_ == end_) [[unlikely]] {
      top_ = storage_->grow_slots();
      end_ = std::to_address(storage_->slots.end());
    }
    *top_++ = std::move(child);
  }

  /// Combines `partial_result` into the result.
  void add(detail::Addend<Result, Result> partial_result) {
    if constexpr (detail::Number<Result>) {
      detail::add_exactly<Result>(get_result(), partial_result);
    } else {
      lifeline::combine(get_result(), std::move(partial_result));
    }
  }

  /// This worker's partial result, for updates in place. It restarts from `Result{}` between tasks at any
  /// time.
  [[nodiscard]] Result& get_result() {
    if constexpr (!detail::SmallResult<Result>) {
      storage_->exclude_inspection();
    }
    return *result_;
  }

  /// True while other workers lack work, once is_leaving() is, and once this task's result would be
  /// discarded. It also becomes true at a checkpoint, once the task has run since its first call for 0.5 s,
  /// and for 10 times as long as before that call. A long task should then spawn its remainder, in several
  /// parts if it can, and return. After a split that leaves a single task, idle workers count again only
  /// after a delay that doubles each time. Costs four loads, and is always false under `sequential`.
  [[nodiscard]] bool should_split() const {
    return storage_->condition.should_split(storage_->control->split_policy);
  }

  /// True once the node has its notice or is removed as a straggler, and while the job is being suspended.
  [[nodiscard]] bool is_leaving() const { return storage_->condition.is_leaving(); }

  /// Once the node has its notice: the time by which this task must have returned, or it is repeated. That is
  /// 5 s before the end of `--leave-timeout-ms`, but after at least half and at most three quarters of it. In
  /// a suspension it is 1 s after its start. An exception while is_leaving() does not fail the job: the task
  /// runs again.
  [[nodiscard]] std::optional<std::chrono::steady_clock::time_point> get_leave_deadline() const {
    return storage_->condition.get_leave_deadline();
  }

  /// Ends the round once this task has committed. Pending tasks do not run, also those that it has spawned.
  /// Running tasks see should_split(), and their results are discarded, but their updates of global
  /// references may remain. The result includes this task and whichever others had committed. Several tasks
  /// may finish at once, so store a witness in a field that keeps one, such as a Minimum.
  void finish() {
    storage_->control->has_finished_round = true;
    storage_->condition.end_batch();
  }

 private:
  friend class detail::TaskStack<Search>;

  Context(detail::StackStorage<Task>& storage, std::size_t size, Result& result,
          const TaskEnvironment<Search>& environment)
      : TaskEnvironment<Search>(environment, &storage),
        top_(storage.slots.data() + size),
        end_(std::to_address(storage.slots.end())),
        storage_(&storage),
        result_(&result) {}

  Task* top_;
  Task* end_;
  detail::StackStorage<Task>* storage_;
  Result* result_;
};

}  // namespace lifeline
