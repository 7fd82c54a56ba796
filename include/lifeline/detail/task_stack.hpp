#pragma once

#include <algorithm>
#include <iterator>
#include <span>
#include <vector>

#include "lifeline/context.hpp"

namespace lifeline::detail {

/// Copies `source` to both targets with one load per field. Compilers otherwise merge the loads, and a load
/// that spans several recent stores stalls the processor (journal/simple-interface.md).
template <typename T>
[[gnu::always_inline]] inline void copy_by_field(T& local_target, T& shared_target, const T& source) {
  if constexpr (std::is_scalar_v<T>) {
    local_target = *static_cast<const volatile T*>(&source);
    *static_cast<volatile T*>(&shared_target) = local_target;
  } else if constexpr (get_encoding<T>() == Encoding::aggregate && sizeof(T) <= 64) {
    [&]<std::size_t... Index>(std::index_sequence<Index...>) {
      (copy_by_field(std::get<Index>(tie_fields(local_target)), std::get<Index>(tie_fields(shared_target)),
                     std::get<Index>(tie_fields(source))),
       ...);
    }(std::make_index_sequence<count_fields<T>()>());
  } else {
    std::memcpy(static_cast<void*>(&local_target), &source, sizeof(T));
    std::memcpy(static_cast<void*>(&shared_target), &source, sizeof(T));
  }
}

/// Calls `execute`, with the thread's worker if the search has one.
template <typename Search, typename Task>
  requires(!HasWorker<Search>)
[[gnu::always_inline]] inline auto invoke_execute(const Search& search, Task&& task, void* /*worker*/,
                                                  Context<Search>& context)
    -> decltype(search.execute(std::forward<Task>(task), context)) {
  return search.execute(std::forward<Task>(task), context);
}

template <HasWorker Search, typename Task>
[[gnu::always_inline]] inline auto invoke_execute(const Search& search, Task&& task, void* worker,
                                                  Context<Search>& context)
    -> decltype(search.execute(std::forward<Task>(task), std::declval<WorkerOf<Search>&>(), context)) {
  return search.execute(std::forward<Task>(task), *static_cast<WorkerOf<Search>*>(worker), context);
}

template <typename Search, typename TaskArgument>
using ExecuteResult = decltype(detail::invoke_execute(
    std::declval<const Search&>(), std::declval<TaskArgument>(), nullptr, std::declval<Context<Search>&>()));

template <typename Search, typename TaskArgument>
concept ExecutesTask = requires { typename ExecuteResult<Search, TaskArgument>; };

/// The TaskBag that implements the simple interface. Before each task it records, with plain stores, what
/// another thread needs to publish for the worker if that task turns out to be long.
template <typename Search>
class TaskStack {
 public:
  using Task = typename Search::Task;
  using Result = typename Search::Result;

  TaskStack() = default;
  explicit TaskStack(std::vector<Task> tasks)
      : storage_{.slots = std::move(tasks)}, size_(storage_.slots.size()) {}

  [[nodiscard]] std::size_t size() const { return size_; }

  std::uint64_t process(const Search& search, BagContext<Search>& context) {
    if constexpr (SmallResult<Result>) {
      Result result = context.get_result();  // A local copy can stay in registers.
      const std::uint64_t task_count = execute_tasks(search, context, result);
      context.get_result() = result;
      return task_count;
    } else {
      return execute_tasks(search, context, context.get_result());
    }
  }

  /// Removes every second task. Subtrees shrink towards the top, so a contiguous half would be no fair share.
  TaskStack split() {
    std::vector<Task> share;
    share.reserve(size_ / 2);
    std::size_t kept_count = size_ % 2;
    for (std::size_t index = size_ % 2; index < size_; index += 2) {
      share.push_back(std::move(storage_.slots[index]));
      storage_.slots[kept_count++] = std::move(storage_.slots[index + 1]);
    }
    size_ = kept_count;
    return TaskStack(std::move(share));
  }

  TaskStack split_top(std::size_t count) {
    size_ -= count;
    const auto first = std::make_move_iterator(storage_.slots.data() + size_);
    return TaskStack(std::vector<Task>(first, first + static_cast<std::ptrdiff_t>(count)));
  }

  void merge(TaskStack other) {
    storage_.slots.resize(std::max(storage_.slots.size(), size_ + other.size_));
    std::move(other.storage_.slots.data(), other.storage_.slots.data() + other.size_,
              storage_.slots.data() + size_);
    size_ += other.size_;
  }

  [[nodiscard]] std::uint64_t get_priority() const
    requires requires(const Task& task) { task.get_priority(); }
  {
    return storage_.slots[size_ - 1].get_priority();
  }

  /// Returns the largest encoded size of the bottom, middle and top task. Requires a stack that is not empty.
  [[nodiscard]] std::size_t sample_entry_size() const
    requires(!std::is_trivially_copyable_v<Task>)
  {
    thread_local Bytes encoding;
    std::size_t entry_size = 1;
    for (const std::size_t index : {std::size_t{0}, size_ / 2, size_ - 1}) {
      encoding.clear();
      Encoder(encoding).write(storage_.slots[index]);
      entry_size = std::max(entry_size, encoding.size());
    }
    return entry_size;
  }

  void encode(Encoder& encoder) const { encoder.write_elements(std::span(storage_.slots.data(), size_)); }

  void decode(Decoder& decoder) {
    decoder.read_into(storage_.slots);
    size_ = storage_.slots.size();
  }

  /// The state of a stack at the start of its running task.
  struct Inspection {
    TaskStack stack;  ///< A copy, with the running task on top.
    const Result* result;
    std::uint64_t completed_task_count;
  };

  /// `execute` must not change the running task.
  static consteval bool allows_inspection() {
    return std::is_trivially_copyable_v<Task> || (std::copyable<Task> && ExecutesTask<Search, const Task&>);
  }

  /// See WorkerBag::isolate_running_task. `result` is the one that process() was given.
  std::optional<Inspection> inspect_running_task(const Result& result) {
    // Acquire: pairs with the store that precedes the task.
    Task* const running_slot = std::atomic_ref(storage_.running_slot).load(std::memory_order_acquire);
    if (running_slot == nullptr) {
      return std::nullopt;
    }
    std::vector<Task> tasks(storage_.slots.data(), running_slot);
    tasks.push_back(running_task_);
    Inspection inspection{TaskStack(std::move(tasks)), &result,
                          storage_.condition.task_limit - remaining_task_count_};
    if constexpr (SmallResult<Result>) {
      inspection.result = &result_before_task_;
    }
    return inspection;
  }

  /// During process(), or after it has thrown.
  [[nodiscard]] const Task* get_running_task() const {
    return allows_inspection() ? &running_task_ : nullptr;
  }
  [[nodiscard]] const Task& get_next_task() const { return storage_.slots[size_ - 1]; }

  /// Differs between the tasks of one call of process(), and is not 0 during them.
  [[nodiscard]] const std::uint64_t& get_task_number() const { return remaining_task_count_; }

  void remove_bottom(std::size_t count) {
    storage_.slots.erase(storage_.slots.begin(), storage_.slots.begin() + static_cast<std::ptrdiff_t>(count));
    size_ -= count;
  }

 private:
  [[gnu::always_inline]] std::uint64_t execute_tasks(const Search& search,
                                                     const BagContext<Search>& bag_context, Result& result) {
    storage_.condition = bag_context.condition_;
    storage_.control = bag_context.control_;
    Context<Search> context(storage_, size_, result, bag_context);
    std::uint64_t remaining_task_count = storage_.condition.task_limit;
    do {
      --context.top_;
      const std::ptrdiff_t first_child_index = context.top_ - storage_.slots.data();
      remaining_task_count_ = remaining_task_count--;
      if constexpr (SmallResult<Result>) {
        result_before_task_ = result;
      }
      execute_task(search, context);
      if constexpr (requires { requires Search::preserves_spawn_order; }) {
        std::reverse(storage_.slots.data() + first_child_index, context.top_);
      }
    } while (!storage_.forbid_inspection() && context.top_ != storage_.slots.data() &&
             remaining_task_count > 0);
    size_ = static_cast<std::size_t>(context.top_ - storage_.slots.data());
    return storage_.condition.task_limit - remaining_task_count;
  }

  [[gnu::always_inline]] void execute_task(const Search& search, Context<Search>& context) {
    if constexpr (std::is_trivially_copyable_v<Task>) {
      Task task;
      copy_by_field(task, running_task_, *context.top_);
      std::atomic_ref(storage_.running_slot).store(context.top_, std::memory_order_release);
      call_execute(search, task, context);
    } else if constexpr (allows_inspection()) {
      running_task_ = std::move(*context.top_);
      std::atomic_ref(storage_.running_slot).store(context.top_, std::memory_order_release);
      detail::invoke_execute(search, std::as_const(running_task_), get_worker(), context);
    } else {
      Task task = std::move(*context.top_);
      call_execute(search, task, context);
    }
  }

  [[gnu::always_inline]] void call_execute(const Search& search, Task& task, Context<Search>& context) {
    if constexpr (ExecutesTask<Search, Task&&>) {
      detail::invoke_execute(search, std::move(task), get_worker(), context);
    } else {
      detail::invoke_execute(search, task, get_worker(), context);
    }
  }

  [[nodiscard]] void* get_worker() const { return HasWorker<Search> ? storage_.control->worker : nullptr; }

  StackStorage<Task> storage_;
  std::size_t size_ = 0;  ///< The first `size_` slots hold tasks, and the last of those runs next.

  // These are stable while the storage has a running slot.
  std::uint64_t remaining_task_count_ = 0;
  Task running_task_{};
  std::conditional_t<SmallResult<Result>, Result, std::monostate> result_before_task_{};
};

}  // namespace lifeline::detail
