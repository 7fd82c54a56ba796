// The type-erased view that the runtime and the workers have of a user's program.
#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <typeinfo>
#include <vector>

#include "lifeline/arguments.hpp"
#include "lifeline/detail/application.hpp"
#include "lifeline/detail/key_record.hpp"
#include "lifeline/detail/task_signals.hpp"

namespace lifeline::detail {

/// Lets a worker pass its core to another thread while its task waits for a shared object.
class WaitListener {
 public:
  virtual ~WaitListener() = default;

  /// Precedes every wait for an operation, also one that ends before the thread would sleep.
  virtual void on_wait() = 0;

  /// These enclose the sleep. The second returns the time in which the thread did not count as a worker.
  virtual void begin_blocking() = 0;
  virtual std::chrono::nanoseconds end_blocking() = 0;

  /// Makes the running task the last one of its batch. Any thread may call it while that task waits.
  virtual void end_batch() = 0;
};

/// False if the program's set-up code never uses its WorkerService, and so can run on any thread.
inline bool has_set_up_calls = false;  // NOLINT(*-avoid-non-const-global-variables)

/// What a worker offers to tasks and set-up code beyond its bag, such as access to global references. There
/// is one instance per worker thread, and only that thread calls it, except where noted.
class WorkerService {
 public:
  virtual ~WorkerService() = default;

  /// Returns the updates that were deferred since the last call, or empty bytes. They are published
  /// atomically with the bag and the result of the tasks that made them.
  virtual Bytes take_deferred_updates() = 0;

  /// Called by another thread while a task runs; a relaxed load suffices.
  [[nodiscard]] virtual bool may_have_deferred_updates() const { return true; }

  /// Called by another thread after a successful WorkerBag::isolate_running_task, while it holds the mutex.
  /// Returns the deferred updates of the completed tasks, or nothing if that thread cannot publish them.
  virtual std::optional<Bytes> take_completed_updates() {
    return may_have_deferred_updates() ? std::nullopt : std::optional(Bytes());
  }

  /// Whether take_deferred_updates() would confirm or report a provisional value, which
  /// may_have_deferred_updates() does not count. The first such task ends its batch. So if this is false
  /// before a batch, another thread can publish the completed tasks without their service.
  [[nodiscard]] virtual bool has_confirmations() const { return false; }

  /// Returns the time that tasks have waited for objects since the last call, less the time that
  /// WaitListener::end_blocking has returned.
  virtual std::uint64_t take_wait_ns() = 0;

  /// `listener` must outlive the service.
  virtual void set_wait_listener(WaitListener& /*listener*/) {}

  /// Called before the worker's first task in `phase`, and again after its unpublished tasks were rolled
  /// back. Must discard the deferred updates that have not been taken.
  virtual void begin_phase(const Phase& phase) = 0;

  /// Called before each chunk. Its tasks share cache entries only with tasks of the same `cache_epoch`.
  virtual void set_cache_epoch(std::uint64_t /*cache_epoch*/) {}

  /// Calls `set_up`, which is the set-up code of `phase`.
  virtual PhaseOutcome run_set_up(const Phase& /*phase*/, const std::function<PhaseOutcome()>& set_up) {
    return set_up();
  }
};

/// A bag stops processing once `*signal` differs from `expected_signal`, or after `task_limit` tasks.
struct YieldCondition {
  const std::atomic<std::uint32_t>* signal = nullptr;
  std::uint32_t expected_signal = 0;
  std::uint64_t task_limit = 0;
  std::mutex* inspection_mutex = nullptr;       ///< See WorkerBag::isolate_running_task.
  const TaskSignals* task_signals = nullptr;    ///< Null unless a node's worker runs the bag.
  std::uint64_t execution_number = 0;           ///< That of the bag's Phase.
  TaskSignals::Clock::time_point start_time{};  ///< Of the batch. Required with `task_signals`.
  /// Without `task_signals`: the time from which should_split() is true.
  TaskSignals::Clock::time_point split_time = TaskSignals::no_deadline;

  [[nodiscard]] bool is_leaving() const {
    return task_signals != nullptr && task_signals->is_halted.load(std::memory_order_relaxed);
  }

  [[nodiscard]] bool should_split(SplitPolicy& policy) const {
    if (task_signals == nullptr) {
      return split_time != TaskSignals::no_deadline && TaskSignals::Clock::now() >= split_time;
    }
    return is_leaving() ||
           task_signals->execution_number.load(std::memory_order_relaxed) != execution_number ||
           (task_signals->has_demand.load(std::memory_order_relaxed) && policy.request_split()) ||
           policy.has_old_task(task_signals->publication_request_count.load(std::memory_order_relaxed),
                               start_time);
  }

  [[nodiscard]] std::optional<TaskSignals::Clock::time_point> get_leave_deadline() const {
    const TaskSignals::Clock::time_point deadline =
        task_signals != nullptr ? task_signals->leave_deadline.load(std::memory_order_relaxed)
                                : TaskSignals::no_deadline;
    return deadline != TaskSignals::no_deadline ? std::optional(deadline) : std::nullopt;
  }

  /// Makes the running task the last one of its batch. The signal only grows.
  void end_batch() { --expected_signal; }

  [[gnu::noinline, gnu::cold]] void wait_for_inspection() const {
    const std::scoped_lock lock(*inspection_mutex);
  }
};

struct EncodedBag {
  Bytes bytes;                 ///< Never empty.
  std::uint64_t priority = 0;  ///< 0 if the search defines no order. Otherwise, a lower value runs first.
};

/// Returns the priority of a chunk whose bag has `bag_priority`.
inline std::uint64_t make_chunk_priority(std::uint64_t bag_priority) {
  return std::min<std::uint64_t>(bag_priority, UINT64_MAX - 1) + 1;
}

/// What a bag with a private queue asks of its worker between two batches.
enum class OrderRequest : std::uint8_t {
  none,
  publish_tasks,  ///< Its queue is large.
  load_chunk,     ///< The earliest available chunk precedes its tasks.
};

/// The result of a worker's tasks since its previous publication.
struct ResultDelta {
  Bytes bytes{};  ///< An input of ResultAccumulator::merge.
  /// Entries that are not in `bytes`, but go to a ResultTable. A large result counts as many.
  std::size_t detached_entry_count = 0;
  bool is_large = false;       ///< All of the result is detached.
  std::size_t fixed_size = 0;  ///< With `is_large`: the encoded size that it has after however few tasks.
};

/// What a worker holds while it is inside a task.
struct RunningTask {
  EncodedBag bag;  ///< That task, and the unpublished result of the tasks before it unless that is large.
  ResultDelta result{};                    ///< Detaches a large result.
  std::uint64_t completed_task_count = 0;  ///< In the current call of process_tasks().
  Bytes solutions{};                       ///< Of the tasks before it. The bag no longer has them.
};

/// What is known of a task that has crashed or thrown. Each field is empty if the bag cannot provide it.
struct TaskDescription {
  std::string json{};
  Bytes chunk{};  ///< Holds only that task, as it was before it ran.
};

/// The detached parts of several workers' results, combined.
class ResultTable {
 public:
  virtual ~ResultTable() = default;

  /// Returns them as inputs of ResultAccumulator::merge. The table is not used afterwards.
  virtual std::vector<Bytes> take_deltas() = 0;
};

/// One worker's private bag and unpublished result in one phase. Every function may run user code and throw.
/// The functions that remove tasks append them to `output`, those that would run last first.
class WorkerBag {
 public:
  virtual ~WorkerBag() = default;

  /// Adds the tasks of an encoded bag or of key records, or the phase's root if `chunk` is empty.
  virtual void load_chunk(BytesView chunk) = 0;

  /// Runs one task or more, and returns their count. Requires a bag that is not empty.
  virtual std::uint64_t process_tasks(const YieldCondition& condition) = 0;

  [[nodiscard]] virtual bool is_empty() const = 0;

  /// Whether a task has called `finish`. It was the last one of its batch, and no further task should start.
  [[nodiscard]] virtual bool has_finished_round() const { return false; }

  /// Extrapolates from the latest encoding or loaded chunk, in constant time.
  [[nodiscard]] virtual std::uint64_t estimate_encoded_size() const { return 0; }

  /// Divides the bag into `share_count` + 1 similar parts, and keeps one of them. A small bag gives fewer
  /// parts, and an oversized one more.
  virtual void split_shares(std::uint32_t share_count, std::vector<EncodedBag>& output) = 0;

  /// Removes all tasks but the next one, as far as the bag can be split.
  virtual void isolate_next_task(std::vector<EncodedBag>& output) = 0;

  /// Removes all tasks. A bag without priorities stays whole unless it is oversized, so that the number of
  /// chunks does not grow with the number of leaves.
  virtual void release_all_tasks(std::vector<EncodedBag>& output) = 0;

  /// Returns a bound on the solutions of the bag's tasks.
  [[nodiscard]] virtual BoundRank compute_bound() { return BoundRank::unbounded; }

  /// True if the encoded bags have priorities.
  [[nodiscard]] virtual bool is_ordered() const { return false; }

  [[nodiscard]] virtual OrderRequest get_order_request() const { return OrderRequest::none; }

  /// True if the bag has `split_top` and no priorities, so that it can load any chunk while it holds tasks.
  [[nodiscard]] virtual bool is_plain_stack() const { return false; }

  /// Cuts an oversized bag into chunks of bounded size, keeps the one that runs first, and returns its
  /// encoding. Requires a bag that is not empty.
  virtual EncodedBag spill_and_encode(std::vector<EncodedBag>& output) = 0;

  /// Returns the encoded result of the tasks since the last call. It is empty for the identity.
  virtual Bytes take_result() = 0;

  /// Returns the number of entries in the maps and sets of the result.
  [[nodiscard]] virtual std::size_t count_result_entries() const { return 0; }

  /// Like take_result(), but detaches what is cheaper to combine in memory. If it does,
  /// insert_detached_part() must follow before the next task.
  virtual ResultDelta take_result_delta() { return {.bytes = take_result()}; }
  [[nodiscard]] virtual std::unique_ptr<ResultTable> make_result_table() const { return nullptr; }

  /// `table` is from a bag of the same phase. Other bags may insert into it at the same time.
  virtual void insert_detached_part(ResultTable& /*table*/) {}

  [[nodiscard]] virtual bool is_set_up() const { return false; }

  /// Returns the lines that tasks have emitted since the last call.
  virtual Bytes take_solutions() { return {}; }
  [[nodiscard]] virtual std::size_t get_solution_size() const { return 0; }

  /// Returns the key records that tasks have spawned since the last call.
  virtual RecordBlocks take_key_records() { return {}; }
  [[nodiscard]] virtual std::size_t get_key_record_size() const { return 0; }

  // A bag in a worker process has a WorkerService of its own there. These two mirror that class's functions.
  virtual void set_cache_epoch(std::uint64_t /*cache_epoch*/) {}
  virtual Bytes take_deferred_updates() { return {}; }

  [[nodiscard]] virtual bool allows_inspection() const { return false; }

  /// Called by another thread during process_tasks(), at most once per call of that. The caller holds
  /// `inspection_mutex`, has changed the signal, and has then caused a memory barrier on the worker's thread,
  /// so the worker starts no further task. Encodes all tasks but the running one into `output`, or returns
  /// nothing if the worker is between tasks, or may be changing its result, updates, solutions or key
  /// records. After a success, the caller may use take_completed_key_records() while it holds the mutex.
  virtual std::optional<RunningTask> isolate_running_task(std::vector<EncodedBag>& /*output*/) {
    return std::nullopt;
  }

  /// R243: the records of the running task stay, since it may still call `finish`.
  virtual RecordBlocks take_completed_key_records() { return {}; }

  /// Removes the tasks that a successful isolate_running_task() released, once process_tasks() has returned.
  virtual void remove_released_tasks() {}

  /// Requires that process_tasks() has thrown, or that its thread has crashed inside it.
  [[nodiscard]] virtual TaskDescription describe_running_task() const { return {}; }
  /// Returns only TaskDescription::chunk. The running task may call it.
  [[nodiscard]] virtual Bytes encode_running_task() const { return {}; }

  /// Returns the JSON text of the task that runs next, or else of the bag, or else an empty string.
  [[nodiscard]] virtual std::string describe_next_task() const { return {}; }
};

/// What the problem of a Program is in its job.
enum class ProblemRole : std::uint8_t {
  job,
  instance,         ///< One of `--instances`. Tasks of others may run during its `make_search`.
  sample_instance,  ///< An instance that a node constructs before any task, to verify it in place of all.
};

/// All const functions are thread-safe once load_problem() has returned. load_problem() runs no user code.
class Program : public Application {
 public:
  [[nodiscard]] virtual std::vector<ArgumentDescription> describe_arguments() const = 0;

  /// Parses one value per element of describe_arguments(), reads the input files, and returns the encoded
  /// problem. Throws InputError, also for a missing positional argument. The message names the argument.
  [[nodiscard]] virtual Bytes parse_problem(const ArgumentValues& values) const = 0;

  /// Returns the input from which `problem` was parsed, without the path of the solution file, and without
  /// what differs between releases. Runs the problem's `decode`, and throws its errors.
  [[nodiscard]] virtual Bytes encode_problem_input(BytesView problem) const { return Bytes(problem); }

  /// Whether the search stops at any solution that is good enough, so that its `value` depends on timing.
  [[nodiscard]] virtual bool stops_at_target() const { return false; }

  /// Whether the priorities of chunks are their bounds. False until `make_search` has returned.
  [[nodiscard]] virtual bool is_best_first() const { return false; }

  /// Runs `make_search` unless it has run. Propagates its exception, also in later calls.
  virtual void construct_search() const {}

  /// Whether construct_search() has left the only `make_root` to each worker process, because forks would
  /// share what a solver initializes in it.
  [[nodiscard]] virtual bool has_deferred_root() const { return false; }

  /// Runs that `make_root` unless it has run. Requires has_deferred_root().
  virtual void make_deferred_root() const {}

  /// Whether describe_arguments() includes `solutions_option`.
  [[nodiscard]] virtual bool can_emit_solutions() const { return false; }

  /// Returns the absolute path of the loaded problem's solution file, or an empty string if it has none.
  [[nodiscard]] virtual std::string get_solution_path() const { return {}; }

  /// Returns the stack space for the program's tasks, results and other values that are local variables.
  [[nodiscard]] virtual std::size_t get_value_stack_size() const { return 0; }

  /// If false, a node runs the search in worker processes (src/processes).
  [[nodiscard]] virtual bool is_thread_safe() const { return true; }

  /// Returns the command line of the process from which they are forked, or nothing for this executable.
  /// Requires load_problem().
  [[nodiscard]] virtual std::vector<std::string> get_template_command() const { return {}; }

  /// Differs between the problem types of one executable.
  [[nodiscard]] virtual std::string get_type_name() const { return typeid(*this).name(); }

  // The next three functions serve `--instances` (src/instances).

  /// Returns another program of this type, without a problem.
  [[nodiscard]] virtual std::shared_ptr<Program> make_instance_program(ProblemRole /*role*/) const {
    return nullptr;
  }

  /// Names the feature of the search that an instance cannot have, or returns null. Before
  /// construct_search(), that requires such a feature in every search that `make_search` can return.
  [[nodiscard]] virtual const char* find_instance_conflict() const { return nullptr; }

  /// Like make_accumulator() with a merge of each of `results`, but on the calling thread. Needs no problem.
  [[nodiscard]] virtual Bytes combine_results(std::span<const BytesView> /*results*/) const { return {}; }

  /// `service` may be null, and must outlive the bag.
  [[nodiscard]] virtual std::unique_ptr<WorkerBag> make_bag(const Phase& phase,
                                                            WorkerService* service) const = 0;
};

inline constexpr const char* solutions_option = "--solutions";

/// Returns the absolute path. Throws InputError unless a regular file can be created there.
std::string parse_solution_path(std::string_view text);

struct SequentialOutcome {
  std::string result_json;
  std::uint64_t task_count = 0;
};

/// Runs all phases of the loaded problem on the calling thread. Propagates the exception of a task.
SequentialOutcome run_sequential(const Program& program, WorkerService* service = nullptr,
                                 const std::function<void(Bytes)>& write_solutions = {});

/// Implements the subcommands of a search program, and returns its exit code.
int run_program(std::shared_ptr<Program> program, int argc, const char* const* argv);

}  // namespace lifeline::detail
