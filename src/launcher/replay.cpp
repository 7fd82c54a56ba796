#include "launcher/replay.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdio>
#include <exception>
#include <system_error>

#include "launcher/crash_printer.hpp"
#include "object_access/worker_access.hpp"
#include "os/console.hpp"
#include "os/files.hpp"
#include "os/program_fingerprint.hpp"
#include "program/mapped_files.hpp"
#include "workers/task_failure.hpp"

namespace lifeline::detail {
namespace {

/// Without the bounds of other workers, a search can visit more states before the failing one.
constexpr std::uint64_t task_count_factor = 64;
constexpr std::uint64_t min_searched_task_count = 100'000;

/// Runs the tasks of one phase one at a time, with everything that a worker does between two of them.
class TaskStepper {
 public:
  /// The objects of the job are gone, so the set-up code of the first round creates them again.
  TaskStepper(const Program& program, Phase phase) : program_(&program), phase_(std::move(phase)) {
    if (phase_.index > 0) {
      service_->begin_phase({});
      if (const std::unique_ptr<WorkerBag> bag = program.make_bag({}, service_.get()); bag->is_set_up()) {
        bag->load_chunk({});
        bag->process_tasks(one_task_);
      }
    }
    service_->begin_phase(phase_);
  }

  void load_chunk(BytesView chunk) {
    bag_ = program_->make_bag(phase_, service_.get());
    bag_->load_chunk(chunk);
  }

  [[nodiscard]] const WorkerBag& get_bag() const { return *bag_; }

  /// Returns the number of tasks, and appends the remaining ones to `chunks`.
  std::uint64_t run_next_task(std::vector<EncodedBag>& chunks) {
    origin_.running_bag = bag_.get();
    const std::uint64_t task_count = bag_->process_tasks(one_task_);
    origin_.running_bag = nullptr;
    bag_->take_result();
    if (!bag_->is_empty()) {
      EncodedBag remainder = bag_->spill_and_encode(chunks);
      chunks.push_back(std::move(remainder));
    }
    return task_count;
  }

 private:
  TaskOrigin origin_;
  UserCodeScope scope_{origin_};
  const Program* program_;
  Phase phase_;
  std::unique_ptr<WorkerService> service_ = make_sequential_access();
  std::unique_ptr<WorkerBag> bag_;
  std::atomic<std::uint32_t> signal_ = 0;
  std::mutex inspection_mutex_;
  YieldCondition one_task_{.signal = &signal_, .task_limit = 1, .inspection_mutex = &inspection_mutex_};
};

/// Before each task, replaces the contents of the file with the bag. Removes them if no task fails.
[[noreturn]] void run_until_failure(const Program& program, const SavedBag& saved_bag, int descriptor) {
  const rlimit no_core_file{};
  ::setrlimit(RLIMIT_CORE, &no_core_file);
  const FileDescriptor null_device("/dev/null", O_WRONLY);
  ::dup2(null_device.get_number(), STDOUT_FILENO);
  ::dup2(null_device.get_number(), STDERR_FILENO);
  const auto store_chunk = [descriptor](const std::optional<Bytes>& chunk) {
    const Bytes contents = encode(chunk);
    if (::ftruncate(descriptor, 0) != 0 || ::pwrite(descriptor, contents.data(), contents.size(), 0) < 0) {
      std::abort();
    }
  };
  std::vector<EncodedBag> chunks{{.bytes = Bytes(saved_bag.chunk.get_view())}};
  store_chunk(chunks.back().bytes);
  try {
    TaskStepper stepper(program, saved_bag.phase);
    const std::uint64_t max_task_count =
        min_searched_task_count + (task_count_factor * saved_bag.max_task_count);
    for (std::uint64_t task_count = 0; !chunks.empty() && task_count < max_task_count;) {
      store_chunk(chunks.back().bytes);
      stepper.load_chunk(chunks.back().bytes);
      chunks.pop_back();
      task_count += stepper.run_next_task(chunks);
    }
    store_chunk(std::nullopt);
  } catch (...) {  // NOLINT(bugprone-empty-catch): this is the failure, and the file holds its bag.
  }
  std::_Exit(EXIT_SUCCESS);
}

/// Returns the state of the bag just before its first failing task, which a child process finds.
std::optional<Bytes> find_failing_chunk(const Program& program, const SavedBag& saved_bag) {
  print_diagnostic(
      fmt::format("the task is one of up to {} in the saved bag, which a child process runs to find it",
                  saved_bag.max_task_count));
  std::fflush(nullptr);
  const int descriptor = ::memfd_create("chunk", MFD_CLOEXEC);
  const pid_t pid = descriptor < 0 ? -1 : ::fork();
  if (pid == 0) {
    run_until_failure(program, saved_bag, descriptor);
  } else if (pid < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot start a child process");
  }
  TEMP_FAILURE_RETRY(::waitpid(pid, nullptr, 0));
  const std::string contents = read_file(fmt::format("/proc/self/fd/{}", descriptor));
  ::close(descriptor);
  return decode<std::optional<Bytes>>(contents);
}

[[noreturn]] void report_uncaught_exception() {
  if (std::current_exception()) {
    print_diagnostic(describe_task_exception(describe_current_exception()));
    on_exit_call("std::terminate");
  }
  std::abort();
}

/// A debugger has stopped at a signal already, but would miss any other failure.
void stop_debugger_and_print(const Crash& crash) {
  if (crash.signal_number == 0 || crash.signal_number == SIGKILL) {
    std::signal(SIGTRAP, SIG_IGN);
    std::raise(SIGTRAP);
  }
  print_crash(crash);
}

}  // namespace

SavedBag load_failed_task(Program& program, const JobDirectory& directory) {
  std::optional<FailureRecord> record = read_failure_record(directory);
  const std::string path = directory.get_path();
  if (!record) {
    throw ArgumentError(fmt::format(
        "--job-dir: {} holds no failed task; a node with --seed saves it in its own directory", path));
  }
  const TaskFailure& failure = record->failure;
  if (!failure.bag) {
    throw ArgumentError(
        fmt::format("--job-dir: {} holds no task, because user code failed outside of one, with {}{}", path,
                    failure.cause, failure.format_details()));
  }
  if (!record->problem) {
    const std::optional<Bytes> problem = directory.read_problem(record->fingerprints.problem);
    if (!problem) {
      throw ArgumentError(fmt::format("--job-dir: the problem file in {} is missing or damaged", path));
    }
    record->problem = SharedBytes(*problem);
  }
  if (record->fingerprints.program != get_program_fingerprint()) {
    print_diagnostic("this build differs from the job's; its problem, round and task types must be the same");
  }
  map_job_files(record->fingerprints.mapped_files);
  program.load_problem(record->problem->get_view());
  return *failure.bag;
}

ExitCode replay_failed_task(const Program& program, const SavedBag& saved_bag) {
  const std::optional<Bytes> chunk = saved_bag.max_task_count > 1 ? find_failing_chunk(program, saved_bag)
                                                                  : Bytes(saved_bag.chunk.get_view());
  if (chunk) {
    const CrashHandler crash_handler(stop_debugger_and_print);
    const std::terminate_handler terminate_handler = std::set_terminate(report_uncaught_exception);
    TaskStepper stepper(program, saved_bag.phase);
    stepper.load_chunk(*chunk);
    const std::string json = stepper.get_bag().describe_next_task();
    print_diagnostic(fmt::format("replaying the task{}", TaskFailure{.task_json = json}.format_details()));
    std::vector<EncodedBag> children;
    stepper.run_next_task(children);
    std::set_terminate(terminate_handler);
  }
  print_diagnostic("the task did not fail");
  return ExitCode::success;
}

}  // namespace lifeline::detail
