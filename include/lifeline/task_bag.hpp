// The low-level interface, for searches that process tasks in batches or keep them in a compact form:
//
//   struct Search {
//     using Result = ...;
//     using Bag = ...;             // Satisfies TaskBag<Bag, Search>.
//     Bag make_root_bag() const;   // Or make_root_bag(const Round&).
//   };
#pragma once

#include <chrono>
#include <concepts>
#include <cstddef>
#include <cstdint>

#include "lifeline/detail/json.hpp"
#include "lifeline/detail/program.hpp"
#include "lifeline/detail/record_buffer.hpp"
#include "lifeline/detail/thread_workers.hpp"
#include "lifeline/results.hpp"
#include "lifeline/serialization.hpp"

namespace lifeline {

namespace detail {

struct NoRound {};

template <typename Search>
struct RoundSelector {
  using Type = NoRound;
};

template <typename Search>
  requires requires { typename Search::Round; }
struct RoundSelector<Search> {
  using Type = typename Search::Round;
};

template <typename Search>
class TaskStack;

template <typename Search>
using RoundOf = typename RoundSelector<Search>::Type;

/// What spawn_unique and spawn_if_better take: the search's Bag if it has one, and otherwise its Task.
template <typename Search>
struct SpawnedSelector {
  using Type = typename Search::Task;
};

template <typename Search>
  requires requires { typename Search::Bag; }
struct SpawnedSelector<Search> {
  using Type = typename Search::Bag;
};

template <typename Search>
using SpawnedOf = typename SpawnedSelector<Search>::Type;

template <typename Search>
concept EmitsSolutions = requires { requires Search::emits_solutions; };

template <typename Search>
concept HasBounds = requires { requires Search::has_chunk_bounds; };

/// What a worker of a search with HasBounds keeps beside its bag, until its phase ends or is rolled back.
struct BoundState {
  BoundRank bag_bound = BoundRank::unbounded;  ///< It holds for all tasks that descend from the bag.
  std::shared_ptr<void> solution_list;
};

template <typename Task>
struct StackStorage;

}  // namespace detail

/// The environment of `set_up`, `set_up_next_round` and `report`: the caller of their operations on global
/// references. If that code runs again, each operation takes effect once and returns the same result.
class SetupContext {
 public:
  explicit SetupContext(detail::WorkerService* service) : service_(service) {}

  /// For the implementation of global references.
  [[nodiscard]] detail::WorkerService* get_service() const { return service_; }

 private:
  detail::WorkerService* service_;
};

/// The members that Context and BagContext share.
template <typename Search>
class TaskEnvironment {
 public:
  using Round = detail::RoundOf<Search>;

  /// Adds `solution`, as a line of JSON, to the file of `--solutions`, exactly once. Does nothing without
  /// one. The lines reach the disk about a second after their task. Until then three replicas hold them, and
  /// workers pause while 6 MiB wait, so a node needs up to about 120 MB. The lines of one task must fit into
  /// memory.
  void emit(const auto& solution) const {
    static_assert(detail::EmitsSolutions<Search>,
                  "lifeline: `emit` needs `static constexpr bool emits_solutions = true;` in the search");
    if (has_solution_file_) {
      records_->add_solution(solution);
    }
  }
  /// True if the job has `--solutions`.
  [[nodiscard]] bool has_solution_file() const { return has_solution_file_; }

  /// Of all tasks that are spawned with `key` in this round, exactly one runs, on any node. They must be
  /// interchangeable. In a search with a Bag, `task` is a bag.
  ///
  /// `key` is any serializable value, and is compared by its encoding. Equal integers of any types are one
  /// key, and a `char` array is the string of its characters without the trailing nulls. A negative integer
  /// takes 9 bytes. A task whose encoding is a prefix of its key's is not sent. The calls of a task are
  /// buffered until it returns, and workers pause while the node has too many unacknowledged calls.
  template <typename Key, typename Self = Search>
  [[gnu::always_inline]] void spawn_unique(const Key& key, const detail::SpawnedOf<Self>& task) const {
    records_->add_unique(key, task);
  }

  /// `task` runs unless one with `key` and a cost that is no greater was spawned in this round. So one with
  /// the least cost runs, and the timing decides which others do. These keys are separate from those of
  /// spawn_unique. `cost` is an integer of up to 64 bits, a float or a double, and must not be NaN.
  template <typename Key, typename Cost, typename Self = Search>
  void spawn_if_better(const Key& key, Cost cost, const detail::SpawnedOf<Self>& task) const {
    records_->add_record(key, detail::make_key_cost(cost), task);
  }

  /// Returns what `set_up` or `set_up_next_round` has returned for the current round.
  [[nodiscard]] const Round& get_round() const { return *round_; }

  /// For the implementation of global references.
  [[nodiscard]] detail::WorkerService* get_service() const { return service_; }

  /// For the same. Afterwards, no other thread reads the worker's deferred updates until the task has
  /// returned.
  void exclude_inspection() const {
    if constexpr (requires { typename Search::Task; }) {
      if (stack_storage_ != nullptr) {
        static_cast<detail::StackStorage<typename Search::Task>*>(stack_storage_)->exclude_inspection();
      }
    }
  }

 protected:
  /// `stack_storage` points to the StackStorage of the tasks.
  TaskEnvironment(const TaskEnvironment& other, void* stack_storage) : TaskEnvironment(other) {
    stack_storage_ = stack_storage;
  }

  TaskEnvironment(const Round& round, detail::WorkerService* service, bool has_solution_file,
                  detail::RecordBuffer* records)
      : round_(&round), service_(service), has_solution_file_(has_solution_file), records_(records) {}

 private:
  const Round* round_;
  detail::WorkerService* service_;
  bool has_solution_file_;
  detail::RecordBuffer* records_;
  void* stack_storage_ = nullptr;
};

/// The environment of one call of a bag's `process`.
template <typename Search>
class BagContext : public TaskEnvironment<Search> {
 public:
  using Result = typename Search::Result;

  BagContext(const detail::YieldCondition& condition, Result& result, const detail::RoundOf<Search>& round,
             detail::WorkerService* service, bool has_solution_file = false,
             detail::RecordBuffer* records = nullptr, detail::BoundState* bound_state = nullptr,
             detail::TaskControl* control = nullptr)
      : TaskEnvironment<Search>(round, service, has_solution_file, records),
        condition_(condition),
        result_(&result),
        bound_state_(bound_state),
        control_(control) {}

  /// True if `process` should return, given that this call has completed `task_count` tasks. Costs one
  /// relaxed load, which suffices because the signal carries no data.
  [[nodiscard]] bool should_yield(std::uint64_t task_count) const {
    return task_count >= condition_.task_limit ||
           condition_.signal->load(std::memory_order_relaxed) != condition_.expected_signal;
  }

  // These are as in Context. should_yield() is true after finish(), and once the node has its notice.
  [[nodiscard]] bool should_split() const { return condition_.should_split(control_->split_policy); }
  [[nodiscard]] bool is_leaving() const { return condition_.is_leaving(); }
  [[nodiscard]] std::optional<std::chrono::steady_clock::time_point> get_leave_deadline() const {
    return condition_.get_leave_deadline();
  }
  void finish() {
    control_->has_finished_round = true;
    condition_.end_batch();
  }

  /// This thread's result of the search's `make_worker`.
  template <detail::HasWorker Self = Search>
  [[nodiscard]] detail::WorkerOf<Self>& get_worker() const {
    return *static_cast<detail::WorkerOf<Self>*>(control_->worker);
  }

  /// This worker's partial result. It restarts from `Result{}` between calls of `process` at any time.
  [[nodiscard]] Result& get_result() const { return *result_; }

  /// For the library's own bags.
  [[nodiscard]] const detail::YieldCondition& get_yield_condition() const { return condition_; }
  [[nodiscard]] detail::BoundState& get_bound_state() const { return *bound_state_; }

 private:
  friend class detail::TaskStack<Search>;

  detail::YieldCondition condition_;
  Result* result_;
  detail::BoundState* bound_state_;
  detail::TaskControl* control_;
};

/// A serializable, movable set of pending tasks. A default-constructed bag is empty, and should be cheap.
///
/// - `size()` is the number of entries, such as stack frames. It is 0 only if no task is pending.
/// - `process(search, context)` is called on a bag that is not empty. It completes one task or batch, and
///   continues until the bag is empty or `context.should_yield(task_count)`. It returns `task_count`.
/// - `split()` removes and returns about half of the work, or returns an empty bag if it cannot. It must not
///   remove all of the work.
/// - `merge(other)` adds the tasks of `other`.
///
/// Optional members:
///
/// - `Bag split_top(std::size_t count)` removes and returns the `count` entries that would run first, for
///   0 < count < size(), in O(count) time. With it, a deep stack is cut into chunks in depth-first order.
/// - `std::uint64_t get_priority() const` orders the bags that wait for a worker: the lowest value runs
///   first.
template <typename Bag, typename Search>
concept TaskBag = Serializable<Bag> && std::movable<Bag> &&
                  requires(Bag bag, Bag other, const Search& search, BagContext<Search>& context) {
                    { std::as_const(bag).size() } -> std::convertible_to<std::size_t>;
                    { bag.process(search, context) } -> std::convertible_to<std::uint64_t>;
                    { bag.split() } -> std::same_as<Bag>;
                    bag.merge(std::move(other));
                  };

}  // namespace lifeline
