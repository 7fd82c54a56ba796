// The life of a node process is a loop: start up (join or found), serve one run, decide what comes next.
#include "runtime/node_process.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <future>
#include <thread>
#include <utility>

#include "runtime/run_session.hpp"
#include "runtime/signals.hpp"
#include "runtime/system.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// Empty means: go through start-up again.
using NextStep = std::optional<ExitCode>;

/// Returns how long `node` leaves the storing of a run's end to the members that precede it.
Duration get_storing_delay(const View& view, NodeId node) {
  if (get_contact_writer(view) == node) {
    return {};
  }
  const auto rank = std::ranges::find(view.voters, node) - view.voters.begin();
  return 100ms * (rank + 1) + (view.is_voter(node) ? 0ms : 1ms * (to_number(node) % 1000));
}

class NodeProcess {
 public:
  NodeProcess(std::shared_ptr<Program> program, NodeSettings settings, Time start_time)
      : context_(std::move(program), std::move(settings), start_time),
        settings_(context_.get_settings()),
        directory_(context_.get_directory()),
        join_deadline_(start_time + settings_.join_timeout) {}

  ExitCode run_until_exit() {
    ExitCode exit_code = ExitCode::failure;
    try {
      context_.log_event("started");
      directory_.create_directory();
      NextStep step;
      while (!step) {
        step = start_up();
      }
      exit_code = *step;
    } catch (const ArgumentError& error) {
      exit_code = report_error(error.what(), ExitCode::bad_input);
    } catch (const std::exception& error) {
      exit_code = report_error(error.what(), ExitCode::failure);
    }
    context_.get_log().flush_lines();
    return exit_code;
  }

 private:
  NextStep start_up() {
    const Time read_time = get_monotonic_time();
    const DirectoryState state = directory_.read_state();
    directory_.check_fingerprints(state, context_.get_fingerprints());
    if (state.result) {
      return report_result(*state.result);
    }
    if (is_leave_requested()) {
      context_.log_event("left", "while not a member", task_count_);
      return ExitCode::success;
    }
    if (get_interrupt_count() > 0) {
      return report_suspension("a node was interrupted");
    }
    if (state.run_end && state.run_number == served_run_number_) {
      return report_suspension(state.run_end->cause);
    }
    if (state.description) {
      context_.set_problem_fingerprint(state.description->fingerprints.problem);
    }
    if (!settings_.has_shared_directory()) {
      return join_run({.token = *settings_.token, .contacts = settings_.seeds});
    }
    if (state.run_number == 0 || state.run_end || state.run_number == dead_run_number_) {
      return found_run(state);
    }
    const std::optional<std::string> token = settings_.token ? settings_.token : directory_.read_token();
    if (state.contacts && token) {
      return join_run(
          {.run_number = state.run_number, .token = *token, .contacts = state.contacts->addresses});
    }
    return wait_for_founder(state, read_time);
  }

  /// The run's founder has not yet written its files, or they are damaged.
  NextStep wait_for_founder(const DirectoryState& state, Time read_time) {
    if (std::exchange(awaited_run_number_, state.run_number) != state.run_number) {
      awaited_run_liveness_ = {};
    }
    awaited_run_liveness_.observe_contacts(state.contacts, read_time, get_monotonic_time());
    if (awaited_run_liveness_.is_dead(true, std::nullopt, {})) {
      dead_run_number_ = state.run_number;
      return std::nullopt;
    }
    return wait_for_directory(state.contacts ? "has no token" : "has no contact file");
  }

  NextStep wait_for_directory(std::string_view deficiency) {
    const Time now = get_monotonic_time();
    if (now >= join_deadline_) {
      return report_join_failure(fmt::format("after --join-timeout-s {:g}, {} {}",
                                             to_seconds(settings_.join_timeout),
                                             directory_.get_path().string(), deficiency));
    }
    wait_for_notification(std::min(now + directory_backoff_.take_delay(), join_deadline_));
    return std::nullopt;
  }

  NextStep found_run(const DirectoryState& state) {
    std::optional<Bytes> problem = settings_.problem;
    if (!problem && state.description) {
      problem = directory_.read_problem(state.description->fingerprints.problem);
    }
    if (!problem) {
      return wait_for_directory(
          "holds no job to join or resume; to found one, give the problem's arguments or --default-problem");
    }
    const std::uint32_t run_number = state.run_number + 1;
    if (!directory_.claim_run(run_number)) {
      return std::nullopt;
    }
    context_.set_problem_fingerprint(compute_fingerprint(*problem));
    const Fingerprints& fingerprints = context_.get_fingerprints();
    JobDescription description{.fingerprints = fingerprints, .start_unix_time_ns = get_unix_time_ns()};
    std::optional<RunSession> session;
    try {
      description = directory_.record_job(description, *problem);
      session.emplace(context_, SessionOptions{.run_number = run_number,
                                               .token = directory_.establish_token(settings_.token)});
    } catch (const std::exception& error) {
      // The run never had a member, so another node can found the next one without a timeout.
      directory_.write_run_end(run_number, {.cause = error.what()});
      throw;
    }
    if (run_number > 1) {
      context_.get_log().write_diagnostic(fmt::format(
          "run {} {}; starting run {} from the root tasks", state.run_number,
          state.run_end ? fmt::format("ended ({})", state.run_end->cause) : "does not answer", run_number));
    }
    session->found_run({.fingerprints = fingerprints,
                        .problem = SharedBytes(std::move(*problem)),
                        .settings = settings_.job,
                        .start_unix_time_ns = description.start_unix_time_ns,
                        .run_number = run_number});
    context_.log_event("founded", fmt::format("run {}", run_number));
    return serve_run(*session, run_number);
  }

  NextStep join_run(SessionOptions options) {
    const std::uint32_t run_number = options.run_number;
    options.join_deadline = join_deadline_;
    RunSession session(context_, std::move(options));
    return serve_run(session, run_number);
  }

  NextStep serve_run(RunSession& session, std::uint32_t run_number) {
    const SessionEnd end = session.run_node();
    task_count_ = end.task_count;
    if (end.last_node_id != NodeId::none) {
      context_.get_workers().stop();
      served_run_number_ = run_number;
      join_deadline_ = get_monotonic_time() + settings_.join_timeout;
    }
    // The decision may wait for the disk, while other nodes wait for this one's last messages.
    std::future<NextStep> step =
        std::async(std::launch::async, [&] { return decide_next_step(end, run_number); });
    session.close_session();
    return step.get();
  }

  NextStep decide_next_step(const SessionEnd& end, std::uint32_t run_number) {
    switch (end.reason) {
      case SessionEnd::Reason::run_ended:
        return conclude_run(end, run_number);
      case SessionEnd::Reason::left:
        return ExitCode::success;
      case SessionEnd::Reason::leave_timeout:
        return report_error_unless_ended(end.cause, ExitCode::failure);
      case SessionEnd::Reason::quorum_lost:
        return report_error_unless_ended(end.cause, ExitCode::suspended);
      case SessionEnd::Reason::join_failed:
        return report_join_failure(end.cause);
      case SessionEnd::Reason::run_dead:
        dead_run_number_ = run_number;
        break;
      case SessionEnd::Reason::directory_changed:
      case SessionEnd::Reason::signal:
        break;
    }
    return std::nullopt;
  }

  /// Stores the end that a view decided, unless another node does, and reports it.
  NextStep conclude_run(const SessionEnd& end, std::uint32_t run_number) {
    const RunOutcome& outcome = end.view->outcome;
    const bool is_shared = settings_.has_shared_directory();
    const Duration delay = is_shared ? get_storing_delay(*end.view, end.last_node_id) : Duration{};
    if (is_final_state(outcome.state)) {
      const ResultDocument result = make_result_document(*end.view, end.job, get_unix_time_ns());
      log_end(result);
      const DirectoryState state = wait_for_stored_end(run_number, delay);
      // A result is right whichever run finds it, but the failure of a superseded run ends nothing.
      const bool is_superseded =
          is_shared && state.run_number > run_number && outcome.state != RunState::finished;
      return is_superseded
                 ? std::nullopt
                 : NextStep(report_result(state.result ? *state.result : directory_.record_result(result)));
    }
    const std::string cause(outcome.text.get_view());
    const DirectoryState state = wait_for_stored_end(run_number, delay);
    if (is_shared && state.run_number == run_number && !state.run_end) {
      directory_.write_run_end(run_number, {.cause = cause});
    }
    // A node that arrived too late to be a member resumes the job.
    return is_shared && end.last_node_id == NodeId::none ? std::nullopt : NextStep(report_suspension(cause));
  }

  [[nodiscard]] DirectoryState wait_for_stored_end(std::uint32_t run_number, Duration timeout) const {
    const Time deadline = get_monotonic_time() + timeout;
    Backoff backoff(500us, 100ms);
    while (true) {
      DirectoryState state = directory_.read_state();
      if (state.result || state.run_end || state.run_number > run_number ||
          get_monotonic_time() >= deadline) {
        return state;
      }
      std::this_thread::sleep_for(backoff.take_delay());
    }
  }

  void log_end(const ResultDocument& result) {
    if (!std::exchange(has_logged_end_, true)) {
      context_.log_event("finished", get_state_name(result.state), task_count_);
    }
  }

  ExitCode report_result(const ResultDocument& result) {
    log_end(result);
    return settings_.is_quiet ? result.get_exit_code() : detail::report_result(result, settings_.prints_json);
  }

  ExitCode report_suspension(std::string_view cause) {
    context_.log_event("suspended", cause);
    if (!settings_.is_quiet) {
      context_.get_log().write_diagnostic(fmt::format(
          "the job is suspended: {}{}", cause,
          settings_.has_shared_directory() ? "; start a node on its job directory to resume it" : ""));
    }
    return ExitCode::suspended;
  }

  ExitCode report_join_failure(std::string_view cause) {
    return report_error_unless_ended(fmt::format("cannot join the job: {}", cause), ExitCode::failure);
  }

  /// A node also loses its peers when they exit because the job has ended.
  ExitCode report_error_unless_ended(std::string_view message, ExitCode exit_code) {
    const DirectoryState state = directory_.read_state();
    directory_.check_fingerprints(state, context_.get_fingerprints());
    return state.result ? report_result(*state.result) : report_error(message, exit_code);
  }

  ExitCode report_error(std::string_view message, ExitCode exit_code) {
    context_.log_event("error", message);
    context_.get_log().write_diagnostic(message);
    return exit_code;
  }

  NodeContext context_;
  const NodeSettings& settings_;
  const JobDirectory& directory_;
  Time join_deadline_;
  Backoff directory_backoff_{500us, 100ms};
  std::uint32_t served_run_number_ = 0;  ///< The latest run of which this process was a member.
  std::uint32_t dead_run_number_ = 0;
  std::uint32_t awaited_run_number_ = 0;
  RunLiveness awaited_run_liveness_;
  std::uint64_t task_count_ = 0;
  bool has_logged_end_ = false;
};

}  // namespace

void run_node_process(std::shared_ptr<Program> program, NodeSettings settings, Time start_time) {
  NodeProcess process(std::move(program), std::move(settings), start_time);
  const ExitCode exit_code = process.run_until_exit();
  std::fflush(nullptr);
  std::_Exit(to_number(exit_code));
}

}  // namespace lifeline::detail
