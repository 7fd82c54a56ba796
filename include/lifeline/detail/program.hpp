// The type-erased view that the runtime and the workers have of a user's program.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "lifeline/arguments.hpp"
#include "lifeline/detail/application.hpp"

namespace lifeline::detail {

/// What a worker offers to tasks and set-up code beyond its bag, such as access to global references. There
/// is one instance per worker, and only that worker's thread calls it.
class WorkerService {
 public:
  virtual ~WorkerService() = default;

  /// Returns the updates that were deferred since the last call, or empty bytes. They are published
  /// atomically with the bag and the result of the tasks that made them.
  virtual Bytes take_deferred_updates() = 0;

  /// Returns the time that tasks have waited for objects since the last call.
  virtual std::uint64_t take_wait_ns() = 0;

  /// Called before the worker's first task in `phase`, and again after its unpublished tasks were rolled
  /// back. Must discard the deferred updates that have not been taken.
  virtual void begin_phase(const Phase& phase) = 0;
};

/// A bag stops processing once `*signal` differs from `expected_signal`, or after `task_limit` tasks.
struct YieldCondition {
  const std::atomic<std::uint32_t>* signal = nullptr;
  std::uint32_t expected_signal = 0;
  std::uint64_t task_limit = 0;
};

struct EncodedBag {
  Bytes bytes;                 ///< Never empty.
  std::uint64_t priority = 0;  ///< 0 if the search defines no order. Otherwise, a lower value runs first.
};

/// One worker's private bag and unpublished result in one phase. Every function may run user code and throw.
/// The functions that remove tasks append them to `output`, those that would run last first.
class WorkerBag {
 public:
  virtual ~WorkerBag() = default;

  /// Adds the tasks of an encoded bag, or the phase's root if `chunk` is empty.
  virtual void load_chunk(BytesView chunk) = 0;

  /// Runs one task or more, and returns their count. Requires a bag that is not empty.
  virtual std::uint64_t process_tasks(const YieldCondition& condition) = 0;

  [[nodiscard]] virtual bool is_empty() const = 0;

  /// Divides the bag into at most `share_count` + 1 similar parts, and keeps one of them.
  virtual void split_shares(std::uint32_t share_count, std::vector<EncodedBag>& output) = 0;

  /// Removes all tasks but the next one, as far as the bag can be split.
  virtual void isolate_next_task(std::vector<EncodedBag>& output) = 0;

  /// Cuts an oversized bag into chunks of bounded size, keeps the one that runs first, and returns its
  /// encoding. Requires a bag that is not empty.
  virtual EncodedBag spill_and_encode(std::vector<EncodedBag>& output) = 0;

  /// Returns the encoded result of the tasks since the last call. It is empty for the identity.
  virtual Bytes take_result() = 0;
};

/// All const functions are thread-safe once load_problem() has returned. load_problem() runs no user code.
class Program : public Application {
 public:
  [[nodiscard]] virtual std::vector<ArgumentDescription> describe_arguments() const = 0;

  /// Parses one value per element of describe_arguments(), reads the input files, and returns the encoded
  /// problem. Throws InputError, also for a missing positional argument. The message names the argument.
  [[nodiscard]] virtual Bytes parse_problem(const ArgumentValues& values) const = 0;

  /// `service` may be null, and must outlive the bag.
  [[nodiscard]] virtual std::unique_ptr<WorkerBag> make_bag(const Phase& phase,
                                                            WorkerService* service) const = 0;
};

struct SequentialOutcome {
  std::string result_json;
  std::uint64_t task_count = 0;
};

/// Runs all phases of the loaded problem on the calling thread. Propagates the exception of a task.
SequentialOutcome run_sequential(const Program& program, WorkerService* service = nullptr);

/// Implements the subcommands of a search program, and returns its exit code.
int run_program(std::shared_ptr<Program> program, int argc, const char* const* argv);

}  // namespace lifeline::detail
