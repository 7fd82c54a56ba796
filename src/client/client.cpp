#include "lifeline/client.hpp"

#include <pthread.h>

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <system_error>
#include <thread>

#include "client/object_connection.hpp"
#include "client/wait_check.hpp"
#include "object_access/call_window.hpp"
#include "object_access/spin_waiter.hpp"
#include "object_store/object_names.hpp"
#include "object_store/type_registry.hpp"
#include "wire/user_code.hpp"

namespace lifeline {
namespace {

/// Longer than any job, and short enough that a deadline in nanoseconds does not overflow.
constexpr std::chrono::years max_timeout{100};

constexpr auto background_interval = std::chrono::milliseconds(10);
constexpr auto wait_check_interval = std::chrono::milliseconds(50);

constinit std::atomic<bool (*)()> wait_check = nullptr;  // NOLINT(*-avoid-non-const-global-variables)

/// Differs between a process and each of its descendants. Unlike getpid(), it costs no system call.
std::uint32_t get_fork_count() {
  static constinit std::atomic<std::uint32_t> fork_count = 0;
  static const int error = ::pthread_atfork(nullptr, nullptr, [] { ++fork_count; });
  if (error != 0) {
    throw std::system_error(error, std::generic_category(), "pthread_atfork");
  }
  return fork_count;
}

void check_thread_runs_no_task() {
  if (detail::get_thread_role().origin != nullptr) {
    throw std::logic_error(
        "a lifeline::Client cannot be used in a task, in set-up code or in a thread that they start, because "
        "its operations would take effect again when that code is repeated. Pass the context instead");
  }
}

detail::JobLocation make_location(const ClientOptions& options) {
  check_thread_runs_no_task();
  if (options.job_directory.empty() && (options.seeds.empty() || options.token_file.empty())) {
    throw std::runtime_error("ClientOptions needs `job_directory`, or `seeds` and `token_file`");
  }
  detail::JobLocation location{.seeds = options.seeds};
  if (!options.job_directory.empty()) {
    location.directory.emplace(options.job_directory);
  }
  if (!options.token_file.empty()) {
    location.token = detail::read_token_file(options.token_file);
  }
  return location;
}

/// Asks the job for its key version, once, on a connection of its own.
class JobKeyVersion final : public detail::KeyVersionSource {
 public:
  JobKeyVersion(std::function<detail::JobLocation()> get_location, detail::Duration timeout)
      : get_location_(std::move(get_location)), timeout_(timeout) {
    detail::add_key_version_source(*this);
  }
  ~JobKeyVersion() override { detail::remove_key_version_source(*this); }
  JobKeyVersion(const JobKeyVersion&) = delete;
  JobKeyVersion& operator=(const JobKeyVersion&) = delete;

  std::optional<detail::KeyVersion> fetch_key_version() override {
    try {
      return require_key_version();
    } catch (const ObjectError&) {
      return std::nullopt;  // The next operation asks again, and reports the error.
    }
  }

  /// Throws unless the job has the names that this process has given to objects.
  void check_names() {
    if (detail::has_version_dependent_names() && !detail::are_names_valid_for(require_key_version())) {
      throw std::runtime_error(
          "this process has named an object as a job of another release does, by a key with -0.0, 128 bits "
          "or a "
          "conversion to std::string_view. Construct no such reference before the Client or while its job is "
          "unreachable, and use a separate process for a job that began in another release");
    }
  }

 private:
  /// Throws ObjectError.
  detail::KeyVersion require_key_version() {
    const std::scoped_lock lock(mutex_);
    if (!version_) {
      try {
        const auto run = detail::JobClient(get_location_()).fetch_description(timeout_);
        version_ = run ? std::optional(run->settings.key_version) : std::nullopt;
      } catch (const std::runtime_error& error) {
        detail::throw_object_error(detail::CallStatus::unreachable, error.what());
      }
    }
    if (!version_) {
      detail::throw_object_error(detail::CallStatus::job_ended);
    }
    return *version_;
  }

  std::function<detail::JobLocation()> get_location_;
  detail::Duration timeout_;
  std::mutex mutex_;
  std::optional<detail::KeyVersion> version_;
};

}  // namespace

void detail::set_wait_check(bool (*check)()) {
  wait_check = check;
}

/// A waiting caller runs the event loop itself, which spares two thread switches per operation. A background
/// thread runs it in between, to follow the membership.
///
/// It belongs to one process. A forked child's copy has the parent's sessions and sockets, lacks the thread,
/// and may be in the middle of an event. So the child neither runs nor destroys that copy.
class Client::Executor final : public detail::CallExecutor {
 public:
  Executor(detail::JobLocation location, detail::Duration timeout, bool is_monitor)
      : initial_location_(std::move(location)),
        timeout_(timeout),
        is_monitor_(is_monitor),
        connection_(initial_location_, timeout, is_monitor),
        key_version_([this] { return get_location(); }, timeout),
        thread_([this](const std::stop_token& stop_token) { run_in_background(stop_token); }) {}

  [[nodiscard]] bool is_inherited() const { return fork_count_ != get_fork_count(); }

  /// Returns an executor of the same job for this process. Requires is_inherited().
  std::unique_ptr<Executor> make_successor() {
    return std::make_unique<Executor>(get_location(), timeout_, is_monitor_);
  }

  /// Replaces the destructor of an inherited executor.
  static void abandon_copy(std::unique_ptr<Executor> executor) {
    detail::remove_key_version_source(executor.release()->key_version_);
  }

  void start_call(const detail::CallPointer& call, bool /*is_set_up*/) override {
    check_thread_runs_no_task();
    key_version_.check_names();
    const std::scoped_lock lock(mutex_);
    const std::size_t argument_bytes = call->argument.size();
    const bool compares_values = call->opcode == detail::Opcode::compare_exchange &&
                                 detail::find_operation(call->type, detail::Opcode::encode_key) != nullptr;
    connection_.submit_call(compares_values ? wrap_exchange(call) : call);
    window_.add_call(call, argument_bytes, [this](const detail::Call& oldest) { run_until_done(oldest); });
  }

  void wait_for_call(const detail::Call& call) override {
    if (is_inherited()) {
      // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): the executor completes its calls.
      return detail::complete_call(const_cast<detail::Call&>(call), detail::CallStatus::unknown_session,
                                   "the operation started before a fork, so only the parent gets its result");
    }
    const std::scoped_lock lock(mutex_);
    run_until_done(call);
  }

  void flush_calls() {
    const std::scoped_lock lock(mutex_);
    run_handlers(false);
  }

 private:
  /// A result that equals the expected value means success. But if it has other bytes, the job has exchanged
  /// it only if its program can compare values of that type.
  detail::CallPointer wrap_exchange(const detail::CallPointer& call) {
    using detail::CallStatus;
    detail::CallPointer exchange = detail::make_call(call->key, call->type, call->opcode, call->argument);
    exchange->on_done = [this, call](const detail::Call& exchanged) {
      const auto expected = detail::Decoder(call->argument).read<detail::BytesView>();
      if (exchanged.status != CallStatus::ok || exchanged.result == expected ||
          !detail::are_states_equal(call->type, expected, exchanged.result)) {
        return detail::complete_call(*call, exchanged.status, exchanged.result);
      }
      const detail::CallPointer probe = detail::make_call(call->key, call->type, detail::Opcode::encode_key);
      probe->on_done = [call, result = exchanged.result](const detail::Call& probed) {
        switch (probed.status) {
          case CallStatus::unknown_operation:
            return detail::complete_call(*call, probed.status,
                                         "the value equals `expected` but has other bytes, and the job's "
                                         "program cannot compare values of this type. Use the type there, "
                                         "or pass the value that a read returns");
          case CallStatus::ok:
          // These concern the state after the exchange.
          case CallStatus::not_found:
          case CallStatus::type_mismatch:
          case CallStatus::operation_failed:
          case CallStatus::too_large:
            return detail::complete_call(*call, CallStatus::ok, result);
          default:  // The job has not answered, so the effect is unknown.
            return detail::complete_call(*call, probed.status, probed.result);
        }
      };
      connection_.submit_call(probe);
    };
    return exchange;
  }

  detail::JobLocation get_location() {
    // No thread of a child releases an inherited lock.
    const auto lock = is_inherited() ? std::unique_lock(mutex_, std::try_to_lock) : std::unique_lock(mutex_);
    return lock ? connection_.get_current_location() : initial_location_;
  }

  void run_until_done(const detail::Call& call) {
    spin_waiter_.spin_until([&] {
      run_handlers(false);
      return call.is_done != 0;
    });
    bool (*const check)() = wait_check;
    for (auto check_time = std::chrono::steady_clock::now(); call.is_done == 0; run_handlers(true)) {
      if (check != nullptr && std::chrono::steady_clock::now() >= check_time + wait_check_interval) {
        if (check()) {
          return connection_.fail_calls("the caller has interrupted the wait");
        }
        check_time = std::chrono::steady_clock::now();
      }
    }
  }

  /// An exception, as from an unreadable job directory, may occur on either thread, so the calls report it.
  void run_handlers(bool should_wait) {
    try {
      connection_.run_handlers(should_wait);
    } catch (const std::exception& error) {
      connection_.fail_calls(error.what());
    }
  }

  void run_in_background(const std::stop_token& stop_token) {
    std::mutex sleep_mutex;
    std::unique_lock sleep_lock(sleep_mutex);
    std::condition_variable_any stop_condition;
    while (!stop_condition.wait_for(sleep_lock, stop_token, background_interval,
                                    [&] { return stop_token.stop_requested(); })) {
      if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) {
        run_handlers(false);
      }
    }
  }

  std::uint32_t fork_count_ = get_fork_count();
  detail::JobLocation initial_location_;
  detail::Duration timeout_;
  bool is_monitor_;
  std::mutex mutex_;
  detail::ObjectConnection connection_;
  JobKeyVersion key_version_;  ///< Its functions may lock `mutex_`.
  detail::CallWindow window_;
  detail::SpinWaiter spin_waiter_;
  std::jthread thread_;
};

Client::Client(const ClientOptions& options)
    : executor_(std::make_unique<Executor>(make_location(options),
                                           std::min<std::chrono::milliseconds>(options.timeout, max_timeout),
                                           options.is_monitor)) {
  detail::check_registered_types();
}

Client::~Client() {
  flush_operations();  // The last large replies may be unacknowledged.
  if (executor_->is_inherited()) {
    Executor::abandon_copy(std::move(executor_));
  }
}

void Client::flush_operations() {
  if (!executor_->is_inherited()) {
    executor_->flush_calls();
  }
}

detail::CallExecutor& Client::get_executor() {
  if (executor_->is_inherited()) {
    Executor::abandon_copy(std::exchange(executor_, executor_->make_successor()));
  }
  return *executor_;
}

}  // namespace lifeline
