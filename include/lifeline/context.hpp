// The simple interface:
//
//   struct Search {
//     struct Task { ... };
//     using Result = ...;
//     Task make_root() const;   // Or make_root(const Round&).
//     void execute(const Task& task, lifeline::Context<Search>& context) const;
//   };
//
// A worker runs the children of a task in reverse spawn order. For spawn order, as in a recursive search, add
// `static constexpr bool preserves_spawn_order = true;`. A Task with `std::uint64_t get_priority() const`
// orders the tasks that wait for a worker: the lowest value runs first.
#pragma once

#include <cstddef>
#include <utility>
#include <vector>

#include "lifeline/task_bag.hpp"

namespace lifeline {

namespace detail {

template <typename Search>
class TaskStack;

/// Out of line, and without access to the Context, so that the compiler keeps the Context in registers.
template <typename Task>
[[gnu::noinline, gnu::cold]] Task* grow_slots(std::vector<Task>& slots) {
  const std::size_t size = slots.size();
  slots.resize((2 * size) + 16);
  return slots.data() + size;
}

}  // namespace detail

/// The environment of one call of `execute`.
template <typename Search>
class Context {
 public:
  using Task = typename Search::Task;
  using Result = typename Search::Result;
  using Round = detail::RoundOf<Search>;

  Context(const Context&) = delete;
  Context& operator=(const Context&) = delete;
  ~Context() = default;

  /// Adds a task, which runs after the current one has returned, on any worker of any node.
  void spawn(Task child) {
    if (top_ == end_) [[unlikely]] {
      top_ = detail::grow_slots(*slots_);
      base_ = slots_->data();
      end_ = base_ + slots_->size();
    }
    *top_++ = std::move(child);
  }

  /// Combines `partial_result` into the result.
  void add(Result partial_result) { lifeline::combine(*result_, std::move(partial_result)); }

  /// This worker's partial result, for updates in place. It restarts from `Result{}` between tasks at any
  /// time.
  [[nodiscard]] Result& get_result() { return *result_; }

  [[nodiscard]] const Round& get_round() const { return *round_; }

  /// For the implementation of global references.
  [[nodiscard]] detail::WorkerService* get_service() const { return service_; }

 private:
  friend class detail::TaskStack<Search>;

  Context(std::vector<Task>& slots, std::size_t size, Result& result, const BagContext<Search>& bag_context)
      : base_(slots.data()),
        top_(base_ + size),
        end_(base_ + slots.size()),
        slots_(&slots),
        result_(&result),
        round_(&bag_context.get_round()),
        service_(bag_context.get_service()) {}

  Task* base_;
  Task* top_;
  Task* end_;
  std::vector<Task>* slots_;
  Result* result_;
  const Round* round_;
  detail::WorkerService* service_;
};

}  // namespace lifeline
