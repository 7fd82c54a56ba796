// The life of a node process is a loop: start up (join or found), serve one run, decide what comes next.
#include "runtime/node_process.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <system_error>
#include <utility>

#include "os/platform.hpp"
#include "os/signals.hpp"
#include "os/system.hpp"
#include "runtime/crash_counter.hpp"
#include "runtime/directory_backoff.hpp"
#include "runtime/result_watcher.hpp"
#include "runtime/run_storage.hpp"
#include "runtime/search_constructor.hpp"
#include "storage/failure_file.hpp"
#include "storage/job_identity.hpp"
#include "storage/key_version_choice.hpp"
#include "storage/recorded_settings.hpp"
#include "storage/saved_work.hpp"
#include "storage/solution_file.hpp"
#include "storage/solution_location.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// Empty means: go through start-up again.
using NextStep = std::optional<ExitCode>;

/// Returns the error of a job that a start from `point` would only crash again.
std::optional<std::string> find_repeated_failure(const JobDirectory& directory, const RestartPoint& point) {
  if (const std::size_t count = point.state.crashed_processes.size();
      has_reached_crash_limit(count, point.has_certain_crash)) {
    const std::optional<FailureRecord> record = read_failure_record(directory);
    return point.has_memory_crash || !record
               ? format_crash_error(count, "") +
                     (point.has_memory_crash ? "; at least one ran out of memory" : "")
               : format_crash_error(count,
                                    "with " + record->failure.cause + record->failure.format_details());
  }
  if (point.exhausted_run_count >= max_task_crash_count) {
    return fmt::format(
        "out_of_memory: the job's objects, pending tasks and results have exceeded the memory of a node "
        "in {} runs since {}; run `lifeline restart`, and start more or larger nodes",
        point.exhausted_run_count, point.description);
  }
  return std::nullopt;
}

/// The outcome of a run that ended before this process joined. It is stored if no member remains to do so.
struct ObservedResult {
  std::uint32_t run_number = 0;
  ResultDocument document;
  JobDefinition job;
};

class NodeProcess {
 public:
  explicit NodeProcess(NodeHost& host)
      : host_(host),
        settings_(host_.get_settings()),
        directory_(host_.get_directory()),
        seeds_(settings_.seeds),
        remaining_join_time_(settings_.join_timeout) {}

  ExitCode run_until_exit() {
    ExitCode exit_code = ExitCode::failure;
    try {
      host_.log_event("started");
      directory_.create_directory();
      NextStep step;
      while (!step) {
        step = start_up();
      }
      exit_code = *step;
    } catch (const ArgumentError& error) {
      exit_code = report_error(error.what(), ExitCode::bad_input);
    } catch (const InputError& error) {
      exit_code = report_error(error.what(), ExitCode::bad_input);
    } catch (const std::exception& error) {
      exit_code = report_error(error.what(), ExitCode::failure);
    }
    return exit_code;
  }

 private:
  NextStep start_up() {
    const Time read_time = get_monotonic_time();
    const DirectoryState state = host_.read_directory_state();
    if (state.has_mixed_run && !state.result && settings_.has_shared_directory()) {
      RecoveryFiles(directory_).check_directory(state);
    }
    const bool is_first_read = !std::exchange(has_read_directory_, true);
    if (is_first_read && state.result && !settings_.is_quiet) {
      verify_output_files(directory_, *state.result, settings_.solution_path);
      announce_stored_result(*state.result);
    }
    if (const NextStep step = find_reason_to_exit(state)) {
      return step;
    }
    if (is_first_read) {
      directory_.check_ownership();
    }
    if (state.description) {
      host_.set_problem_fingerprint(state.description->fingerprints.problem);
    }
    host_.map_input_files(state.description ? state.description->fingerprints.mapped_files
                                            : std::vector<MappedFileInfo>());
    if (is_private_founder_) {
      return found_private_run();
    }
    if (!settings_.has_shared_directory()) {
      start_search_construction(state);
      return join_run(
          {.token = *settings_.token, .job_id = host_.get_fingerprints().job_id, .contacts = seeds_});
    }
    if (state.run_number == 0 || state.run_end || state.run_number == dead_run_number_) {
      // R168: a surviving member has its search, and would have to wait for that of this process.
      if (state.run_number > 0 && (!state.run_end || state.run_end->kind == RunEndKind::restarting)) {
        start_search_construction(state);
        if (!wait_for_search()) {
          dead_run_number_ = 0;  // A silent run may recover before `make_search` ends.
          return std::nullopt;
        }
      }
      return claim_next_run(state);
    }
    if (state.contacts && !state.contacts->addresses.empty()) {
      if (const std::optional<std::string> token =
              settings_.token ? settings_.token : directory_.read_token()) {
        return join_run({.run_number = state.run_number,
                         .token = *token,
                         .job_id = state.contacts->job_id,
                         .is_original_directory =
                             state.description && is_original_directory(directory_, *state.description),
                         .contacts = state.contacts->addresses,
                         .is_established = !state.contacts->start_age_ms,
                         .liveness = take_liveness(state.run_number),
                         .lease = std::chrono::milliseconds(state.contacts->lease_ms)});
      }
    }
    start_search_construction(state);
    return wait_for_founder(state, read_time);
  }

  RunLiveness take_liveness(std::uint32_t run_number) {
    const auto observed_run = std::exchange(observed_run_, std::nullopt);
    return observed_run && observed_run->first == run_number ? observed_run->second : RunLiveness{};
  }

  /// Starts `make_search` if the problem is available without a member, so that the first nodes of a run
  /// construct their searches concurrently.
  void start_search_construction(const DirectoryState& state) {
    if (host_.get_search_state() != SearchState::absent) {
      return;
    }
    const std::optional<Bytes> stored_problem =
        !settings_.problem && state.description
            ? directory_.read_problem(state.description->fingerprints.problem)
            : std::nullopt;
    if (const std::optional<Bytes>& problem = settings_.problem ? settings_.problem : stored_problem) {
      host_.start_search_construction(*problem, settings_.has_shared_directory() ? state.run_number : 0);
    }
  }

  [[nodiscard]] bool is_constructing_search() const {
    return host_.get_search_state() == SearchState::in_construction;
  }

  /// Returns false if `make_search` still runs after `search_wait_interval`.
  bool wait_for_search() {
    const Time deadline = get_monotonic_time() + search_wait_interval;
    while (is_constructing_search() && get_monotonic_time() < deadline) {
      host_.wait_for_event(deadline);
    }
    return !is_constructing_search();
  }

  NextStep find_reason_to_exit(const DirectoryState& state) {
    if (state.result) {
      return report_result(*state.result);
    }
    if (state.run_end && settings_.has_shared_directory()) {
      const bool was_member = served_job_ && served_job_->run_number == state.run_number;
      if (state.run_end->kind == RunEndKind::unreadable && state.run_number == awaited_run_number_) {
        return report_error(state.run_end->cause, ExitCode::failure);
      }
      if (state.run_end->kind == RunEndKind::blocked ||
          (was_member && (state.run_end->kind == RunEndKind::suspended || host_.has_notice()))) {
        return report_suspension(state.run_end->cause);
      }
    }
    if (host_.has_notice()) {
      host_.log_event("left", "while not a member", statistics_);
      return ExitCode::success;
    }
    return host_.is_interrupted()
               ? NextStep(report_suspension(has_reached_time_limit() ? time_limit_cause : interrupt_cause,
                                            "stopped without a final snapshot"))
               : std::nullopt;
  }

  /// R168: during `make_search` the verdict on one run repeats, and must not increase the start timeout.
  void mark_run_dead(std::uint32_t run_number, bool has_start_failed) {
    failed_start_count_ += has_start_failed && !is_constructing_search() ? 1 : 0;
    dead_run_number_ = run_number;
  }

  /// The run's founder has not yet written its files, or they are damaged.
  NextStep wait_for_founder(const DirectoryState& state, Time read_time) {
    if (std::exchange(awaited_run_number_, state.run_number) != state.run_number) {
      awaited_run_liveness_ = {};
    }
    awaited_run_liveness_.observe_contacts(state.contacts, read_time, get_monotonic_time());
    const bool is_starting = get_start_timeout(state.contacts, failed_start_count_).has_value();
    if (is_starting ? awaited_run_liveness_.has_start_failed(failed_start_count_)
                    : awaited_run_liveness_.is_dead(true, {})) {
      mark_run_dead(state.run_number, is_starting);
      return std::nullopt;
    }
    if (awaited_run_liveness_.needs_write_test()) {
      awaited_run_liveness_.observe_write_test(run_write_test(directory_, state.run_number));
    }
    if (const std::optional<std::string>& error = awaited_run_liveness_.get_write_error()) {
      return wait_for_directory(fmt::format("cannot be written: {}", *error));
    }
    // A founder without addresses is loading a snapshot.
    if (awaited_run_liveness_.is_silent() || (state.contacts && state.contacts->addresses.empty())) {
      const Time now = get_monotonic_time();
      remaining_join_time_ =
          get_extended_join_deadline(now + remaining_join_time_, now, settings_.join_timeout) - now;
    }
    return wait_for_directory(state.contacts ? "has no token" : "has no contact file");
  }

  NextStep wait_for_directory(std::string_view cause) {
    if (remaining_join_time_ <= Duration{}) {
      return report_join_timeout(fmt::format("after --join-timeout-s {:g}, {} {}",
                                             to_seconds(settings_.join_timeout),
                                             directory_.get_path().string(), cause));
    }
    const Time start_time = get_monotonic_time();
    host_.wait_for_event(start_time + std::min(directory_backoff_.take_delay(), remaining_join_time_));
    remaining_join_time_ -= get_monotonic_time() - start_time;
    return std::nullopt;
  }

  NextStep claim_next_run(const DirectoryState& state) {
    if (observed_result_ && observed_result_->run_number == state.run_number) {
      return store_result(observed_result_->document, observed_result_->job, nullptr);
    }
    std::optional<Bytes> problem = served_job_ ? Bytes(served_job_->problem.get_view()) : settings_.problem;
    if (problem || state.run_number > 0) {
      RecoveryFiles(directory_).check_directory(state);
    }
    if (!problem && state.run_number > 0) {
      problem = read_recorded_problem(directory_, state);
    } else if (!problem && state.description) {
      problem = directory_.read_problem(state.description->fingerprints.problem);  // It may be on its way.
    }
    if (!problem) {
      return wait_for_directory(
          "holds no job to join or resume; to found one, give the problem's arguments or --default-problem");
    }
    const std::uint32_t run_number = state.run_number + 1;
    if (!directory_.claim_run(run_number)) {
      awaited_run_number_ = run_number;
      awaited_run_liveness_ = {};
      return std::nullopt;
    }
    host_.set_problem_fingerprint(compute_fingerprint(*problem));
    std::unique_ptr<Session> session;
    try {
      found_run(session,
                {.fingerprints = host_.get_fingerprints(),
                 .problem = SharedBytes(std::move(*problem)),
                 .settings = served_job_ ? served_job_->settings : settings_.job,
                 .start_unix_time_ns = get_unix_time_ns(),
                 .run_number = run_number,
                 .run_nonces = directory_.create_run_nonce(run_number)},
                state.run_end ? fmt::format("ended ({})", state.run_end->cause) : "does not answer");
    } catch (const SupersededError&) {
      return std::nullopt;
    } catch (const std::exception& error) {
      if (is_known_superseded(run_number)) {
        return std::nullopt;  // A later run may have deleted the files that this one has looked for.
      }
      const bool is_unreadable = dynamic_cast<const UnreadableJobError*>(&error) != nullptr;
      if (is_unreadable) {
        directory_.delete_run_nonces(run_number);  // The rest of a transfer may bring a run with this number.
      }
      // The run never had a member, so another node can found the next one without a timeout.
      directory_.write_run_end(
          run_number,
          {.kind = is_unreadable ? RunEndKind::unreadable : RunEndKind::vacated, .cause = error.what()});
      throw;
    }
    return session ? serve_run(*session, run_number) : std::nullopt;
  }

  /// Leaves `session` empty, and stores the reason in the directory, if the run must not start.
  void found_run(std::unique_ptr<Session>& session, JobDefinition job, std::string_view previous_run_end) {
    host_.bind_to_run(job.run_number, job.run_nonces.back());
    const FounderHeartbeat heartbeat(directory_, job.run_number);
    const JobDirectory directory = directory_.restrict_to_run(job.run_number);
    JobDescription description = directory.record_job({.fingerprints = job.fingerprints,
                                                       .start_unix_time_ns = job.start_unix_time_ns,
                                                       .slurm_job_name = get_slurm_job_name()},
                                                      job.problem.get_view());
    assign_job_id(directory_, description, job.fingerprints.job_id);
    if (!served_job_) {
      merge_job_options(description, settings_.given_options, job.settings);
    }
    RestartPoint point = RecoveryFiles(directory_).find_restart_point(description, job.run_number - 1);
    const std::optional<SolutionRecord> solutions =
        locate_solutions(directory_, description, host_.get_solution_path(job.problem.get_view()),
                         settings_.solution_path, job.run_number, settings_.token.has_value());
    if (solutions && !point.snapshots.empty()) {
      check_solution_transfer(directory_, description, *solutions, point.snapshots.front(), job.run_number);
    }
    description.solutions = solutions;
    job.settings.key_version = choose_key_version(description, point);
    description.has_version_1_names = job.settings.key_version == KeyVersion::version_1;
    if (!point.detached_contacts.empty() && description.solutions) {
      description.solutions->location.first_owned_run_number = job.run_number;
    }
    job.fingerprints = description.fingerprints;
    job.start_unix_time_ns = description.start_unix_time_ns;
    job.solutions = description.solutions.value_or(SolutionRecord{}).location;
    for (const std::string& warning : point.warnings) {
      report_event("snapshot_damaged", warning);
    }
    if (std::optional<std::string> error = find_repeated_failure(directory_, point)) {
      const View view{.outcome = {.state = RunState::failed, .text = SharedBytes(std::move(*error))}};
      directory_.record_result(make_result_document(view, job, get_unix_time_ns()));
      return;
    }
    for (const std::string& warning : point.loss_warnings) {
      report_event("replay_warning", fmt::format("warning: {}", warning));
    }
    std::vector<Address> superseded_members = list_superseded_members(job.run_number);
    std::ranges::copy(point.detached_contacts, std::back_inserter(superseded_members));
    RecoveryFiles(directory_).record_start(std::move(description), job.run_number, point);
    session = host_.open_session({.run_number = job.run_number,
                                  .token = directory.establish_token(settings_.token),
                                  .job_id = job.fingerprints.job_id,
                                  .previous_address = address_,
                                  .failed_start_count = failed_start_count_,
                                  .lease = job.settings.lease,
                                  .superseded_members = std::move(superseded_members)});
    if (!session->wait_for_search(job, point.state, [&] { return is_known_superseded(job.run_number); })) {
      session.reset();
      if (!is_known_superseded(job.run_number)) {
        directory_.write_run_end(job.run_number, {.kind = RunEndKind::vacated,
                                                  .cause = "its founder has left during make_search"});
      }
      return;
    }
    // R210: the previous run may have finished the job, and answered its clients, just before the claim.
    if (job.run_number > 1 && is_superseded(job.run_number)) {
      return session.reset();
    }
    if (job.run_number > 1) {
      report_restart(job.run_number, previous_run_end, point.description);
    }
    session->found_run(std::move(job), std::move(point.state));
  }

  /// Whether the directory holds a result or a run after `run_number`.
  [[nodiscard]] bool is_superseded(std::uint32_t run_number) const {
    const DirectoryState state = directory_.read_unchecked_state();
    return state.result || state.run_number > run_number;
  }

  [[nodiscard]] bool is_known_superseded(std::uint32_t run_number) const {
    try {
      return is_superseded(run_number);
    } catch (const std::system_error&) {
      return false;  // The outage may end before `make_search` does.
    }
  }

  NextStep found_private_run() {
    is_private_founder_ = false;
    JobDefinition job = *served_job_;
    ++job.run_number;
    if (job.private_run_count++ == 0) {  // R214: the snapshots need the partial files of the claimed runs.
      job.solutions.first_owned_run_number = job.run_number;
    }
    job.run_nonces.push_back(generate_nonce());
    report_restart(job.run_number, "ended", RestartPoint{}.description);
    const std::unique_ptr<Session> session =
        host_.open_session({.token = *settings_.token,
                            .job_id = job.fingerprints.job_id,
                            .previous_address = address_,
                            .last_writer_address = last_writer_address_});
    session->found_run(std::move(job), {.crashed_processes = crashed_processes_});
    return serve_run(*session, 0);
  }

  NextStep join_run(SessionOptions options) {
    const std::uint32_t run_number = options.run_number;
    options.remaining_join_time = remaining_join_time_;
    options.previous_address = address_;
    options.min_run_rank = announced_run_rank_;
    options.last_writer_address = last_writer_address_;
    options.failed_start_count = failed_start_count_;
    options.superseded_members = list_superseded_members(run_number);
    return serve_run(*host_.open_session(std::move(options)), run_number);
  }

  /// R130: they cannot see run `run_number` in the directory, and may still have a majority in theirs. Each
  /// of them passes the announcement on to the voters and to another sample.
  [[nodiscard]] std::vector<Address> list_superseded_members(std::uint32_t run_number) {
    const RunRank rank = std::max(RunRank{.claimed_run_number = run_number}, announced_run_rank_);
    if (!served_view_ || served_view_->has_ended() || !served_job_ || served_job_->get_run_rank() >= rank) {
      return {};
    }
    const std::vector<Address> sample = sample_contacts(*served_view_, random_generator_);
    std::vector<Address> addresses;
    for (const Member& member : served_view_->members) {
      const Address& address = member.process.address;
      if (!member.process.has_shared_directory && address != address_ &&
          (served_view_->is_voter(member.id) || std::ranges::count(sample, address) > 0)) {
        addresses.push_back(address);
      }
    }
    return addresses;
  }

  NextStep serve_run(Session& session, std::uint32_t run_number) {
    const SessionEnd end = session.run_node();
    needs_confirmation_ =
        end.has_logged_requests || (end.view && end.view->outcome.has_clients && end.view->has_seed_member());
    last_writer_address_ = end.last_writer_address;
    remaining_join_time_ = end.remaining_join_time;
    if (end.last_node_id != NodeId::none) {
      host_.stop_workers();
      statistics_ = end.statistics;
      served_job_ = end.job;
      served_view_ = end.view;
      address_ = session.get_address();
      remaining_join_time_ = settings_.join_timeout;
    }
    if (end.view) {
      host_.bind_to_job(end.job);
      seeds_ = sample_successor_contacts(*end.view, random_generator_);
      seeds_.insert(seeds_.end(), settings_.seeds.begin(), settings_.seeds.end());
    }
    directory_backoff_ = make_directory_backoff();
    // The decision may wait for the disk, while other nodes wait for this one's last messages.
    std::packaged_task<NextStep()> decide_step([&] {
      ResultExchange& exchange = session.get_result_exchange();
      try {
        return decide_next_step(end, run_number, exchange);
      } catch (...) {
        exchange.complete_writer_role(false);
        throw;
      }
    });
    std::future<NextStep> step = decide_step.get_future();
    {
      const JoiningThread thread([&decide_step] { decide_step(); });
      session.close_session();
    }
    return step.get();
  }

  NextStep decide_next_step(const SessionEnd& end, std::uint32_t run_number, ResultExchange& exchange) {
    switch (end.reason) {
      case SessionEnd::Reason::run_ended:
        return is_final_state(end.view->outcome.state) ? conclude_job(end, run_number, exchange)
                                                       : conclude_run(end, run_number);
      case SessionEnd::Reason::end_reported:
        return adopt_reported_end(end.summary);
      case SessionEnd::Reason::left:
        return ExitCode::success;
      case SessionEnd::Reason::leave_timeout:
        return report_error_unless_ended(end.cause, ExitCode::failure);
      case SessionEnd::Reason::join_refused:
        return report_error_unless_ended(fmt::format("cannot join the job: {}", end.cause),
                                         ExitCode::failure);
      case SessionEnd::Reason::join_timeout:
        return report_join_timeout(end.cause);
      case SessionEnd::Reason::quorum_lost:
        // The run may be alive elsewhere. Start-up joins it if so, and otherwise founds the next.
        host_.log_event("quorum_lost", end.cause);
        if (run_number != 0) {
          observed_run_ = {run_number, end.liveness};
        }
        return host_.has_notice() ? NextStep(report_error_unless_ended(end.cause, ExitCode::suspended))
                                  : std::nullopt;
      case SessionEnd::Reason::run_dead:
      case SessionEnd::Reason::start_failed:
        mark_run_dead(run_number, end.reason == SessionEnd::Reason::start_failed);
        break;
      case SessionEnd::Reason::join_interrupted:
        observed_run_ = {run_number, end.liveness};
        break;
      case SessionEnd::Reason::lacks_input_files:
        host_.map_input_files(end.summary.mapped_files);
        seeds_.insert(seeds_.end(), end.summary.contacts.begin(), end.summary.contacts.end());
        break;
      case SessionEnd::Reason::superseded:
        announced_run_rank_ = end.summary.run_rank;
        seeds_.insert(seeds_.end(), end.summary.contacts.begin(), end.summary.contacts.end());
        break;
      case SessionEnd::Reason::signal:
        break;
    }
    return std::nullopt;
  }

  NextStep adopt_reported_end(const RunSummary& summary) {
    if (summary.run_end) {
      return report_suspension(summary.run_end->cause);
    }
    try {
      return report_result(
          host_.record_result(parse_result_document(concatenate_bytes(summary.result_parts)).value()));
    } catch (const SupersededError&) {
      return std::nullopt;
    }
  }

  NextStep conclude_job(const SessionEnd& end, std::uint32_t run_number, ResultExchange& exchange) {
    const RunOutcome& outcome = end.view->outcome;
    log_end(outcome.state);
    const bool is_shared = settings_.has_shared_directory();
    ResultWatcher watcher(directory_, *end.view, end.job);
    const auto is_stored = [&] {
      return is_shared && watcher.poll_file(!settings_.is_quiet || exchange.has_tools());
    };
    const std::optional<ResultWriterRole> role = exchange.wait_for_writer_role(is_stored);
    if (!role || is_stored()) {  // The turn of this node also comes when the writer exits.
      const std::optional<ResultDocument>& document = watcher.get_document();
      exchange.complete_writer_role(true, document ? &*document : nullptr,
                                    may_release_replies(document ? &*document : nullptr, run_number));
      return document ? report_result(*document) : ExitCode::success;
    }
    // R65: a superseded run ends nothing.
    if (role->text && (!is_shared || directory_.read_unchecked_state().run_number <= run_number)) {
      View view = *end.view;
      view.outcome.text = *role->text;
      ResultDocument result = make_result_document(view, end.job, get_unix_time_ns());
      if (role->kind == ResultWriterRole::Kind::store) {
        return store_result(result, end.job, &exchange);
      }
      if (!is_shared && outcome.has_clients) {
        keep_unconfirmed_result(result);
      }
      observed_result_ = {.run_number = run_number, .document = std::move(result), .job = end.job};
    }
    exchange.complete_writer_role(false);
    has_logged_end_ = false;
    return std::nullopt;
  }

  /// R133: the process goes on to look for a later run. Without one, this file is the only copy of the
  /// answer.
  void keep_unconfirmed_result(const ResultDocument& result) {
    const std::filesystem::path path =
        directory_.get_path() /
        fmt::format("unconfirmed-result-{}.json", format_job_id(result.fingerprints.job_id));
    std::string message = fmt::format(
        "run {} has finished, but no node with the job directory has confirmed its answer, which lacks any "
        "update "
        "that clients have sent to a later run. Start a node on that directory to complete the job",
        result.run_number);
    try {
      replace_file(path, result.text, {.is_durable = true});
      message += fmt::format(". If there is no later run, the answer in {} is right", path.string());
    } catch (const std::system_error& error) {
      host_.write_diagnostic(fmt::format("warning: {}", error.what()));
    }
    report_event("result_unconfirmed", message);
    if (!last_writer_address_.empty()) {
      seeds_.push_back(last_writer_address_);
    }
  }

  /// `stored_result` is null if its trailer has shown that it is the result of run `run_number`.
  [[nodiscard]] bool may_release_replies(const ResultDocument* stored_result,
                                         std::uint32_t run_number) const {
    const bool is_own_result = stored_result == nullptr || (stored_result->state == RunState::finished &&
                                                            stored_result->run_number == run_number);
    return needs_confirmation_ && is_own_result && confirm_result(directory_, run_number);
  }

  /// Whether the next run would not find this cancellation, which must then be confirmed to no tool. A node
  /// with --seed may have been given the shared directory.
  [[nodiscard]] bool is_private_cancellation(const ResultDocument& result, const JobDefinition& job) const {
    if (settings_.has_shared_directory() || result.state != RunState::cancelled) {
      return false;
    }
    try {
      return directory_.read_run_nonce(job.run_number) != job.get_run_nonce(job.run_number) ||
             directory_.read_result().value_or(ResultDocument{}).text != result.text;
    } catch (const std::runtime_error&) {
      return true;
    }
  }

  /// `exchange` is null if the node of this process is gone.
  NextStep store_result(const ResultDocument& result, const JobDefinition& job, ResultExchange* exchange) {
    const auto complete_writer_role = [&](bool is_stored, const ResultDocument& document) {
      if (exchange != nullptr) {
        exchange->complete_writer_role(is_stored,
                                       is_private_cancellation(document, job) ? nullptr : &document,
                                       is_stored && may_release_replies(&document, job.run_number));
      }
    };
    host_.log_event("storing_result");
    ResultDocument stored_result;
    try {
      stored_result = host_.record_result(result);
    } catch (const SupersededError&) {
      if (exchange != nullptr) {
        exchange->complete_writer_role(false);
      }
      has_logged_end_ = false;
      return std::nullopt;
    } catch (const std::system_error&) {
      complete_writer_role(false, result);
      // With a full disk, the output is the only copy, and a launcher has none either.
      host_.print_result(result);
      throw;
    }
    complete_writer_role(true, stored_result);
    if (stored_result.solutions) {
      SolutionFile(job, settings_.has_shared_directory() ? directory_.get_path() : "").remove_parts();
    }
    const ExitCode exit_code = report_result(stored_result);
    if (!settings_.is_quiet) {  // Otherwise the launcher does that.
      complete_solution_check(directory_, stored_result);
    }
    return exit_code;
  }

  NextStep conclude_run(const SessionEnd& end, std::uint32_t run_number) {
    const View& view = *end.view;
    const RunEnd run_end = make_run_end(view);
    host_.log_event("run_ended", run_end.cause, statistics_);
    const bool must_exit = run_end.kind != RunEndKind::restarting || host_.has_notice();
    if (settings_.has_shared_directory()) {
      try {
        store_run_end(directory_, run_number, view, end.last_node_id);
      } catch (const std::system_error& error) {
        if (!must_exit || end.last_node_id == NodeId::none) {
          throw;
        }
        // The next node finds that the members have exited, and resumes the job all the same.
        host_.write_diagnostic(fmt::format("warning: {}", error.what()));
      }
      // A node that arrived too late to be a member resumes the job.
      if (end.last_node_id == NodeId::none) {
        return std::nullopt;
      }
    }
    if (must_exit) {
      return report_suspension(run_end.cause);
    }
    is_private_founder_ = end.last_node_id != NodeId::none && find_private_founder(view) == end.last_node_id;
    crashed_processes_ = view.recovery.crashed_processes;
    return std::nullopt;
  }

  static DirectoryBackoff make_directory_backoff() { return DirectoryBackoff(500us); }

  void log_end(RunState state) {
    if (!std::exchange(has_logged_end_, true)) {
      host_.log_event("finished", get_state_name(state), statistics_);
    }
  }

  void report_event(std::string_view event, std::string_view message) {
    host_.log_event(event, message);
    host_.write_diagnostic(message);
  }

  void report_restart(std::uint32_t run_number, std::string_view previous_run_end,
                      std::string_view restart_point) {
    report_event("restarted", fmt::format("run {} {}; starting run {} from {}", run_number - 1,
                                          previous_run_end, run_number, restart_point));
  }

  ExitCode report_result(const ResultDocument& result) {
    log_end(result.state);
    return settings_.is_quiet ? result.get_exit_code() : host_.print_result(result);
  }

  ExitCode report_suspension(std::string_view cause, std::string_view summary = "the job is suspended") {
    host_.log_event("suspended", cause);
    if (!settings_.is_quiet) {
      host_.write_diagnostic(fmt::format(
          "{}: {}; {}", summary, cause,
          settings_.has_shared_directory()
              ? describe_saved_work(directory_) + "; start a node on its job directory to resume it"
              : "start a node on the directory of its founder to resume it"));
    }
    return ExitCode::suspended;
  }

  /// For a node that has been a member, the job exists and may be resumable.
  ExitCode report_join_timeout(std::string_view cause) {
    return report_error_unless_ended(
        fmt::format("cannot join the job{}: {}{}", served_job_ ? " again" : "", cause,
                    served_job_ && !settings_.has_shared_directory()
                        ? "; if the job has ended, its last members hold result.json"
                        : ""),
        served_job_ ? ExitCode::suspended : ExitCode::failure);
  }

  /// A node also loses its peers when they exit because the job has ended.
  ExitCode report_error_unless_ended(std::string_view message, ExitCode exit_code) {
    const DirectoryState state = host_.read_directory_state();
    return state.result ? report_result(*state.result) : report_error(message, exit_code);
  }

  ExitCode report_error(std::string_view message, ExitCode exit_code) {
    report_event("error", message);
    return exit_code;
  }

  NodeHost& host_;
  const NodeSettings& settings_;
  const JobDirectory& directory_;
  std::mt19937_64 random_generator_{generate_random_number()};
  std::vector<Address> seeds_;
  /// Only waiting for the job consumes it: the sleep of wait_for_directory(), and a running session. Access
  /// to the job directory, input files and `make_search` do not.
  Duration remaining_join_time_;
  DirectoryBackoff directory_backoff_ = make_directory_backoff();
  std::uint32_t dead_run_number_ = 0;
  std::uint32_t awaited_run_number_ = 0;
  RunLiveness awaited_run_liveness_;
  std::optional<std::pair<std::uint32_t, RunLiveness>> observed_run_;  ///< For the next session of that run.
  unsigned failed_start_count_ = 0;
  bool has_read_directory_ = false;
  bool has_logged_end_ = false;
  /// Replies to clients, or members with seeds (R133), wait for the result of the latest session.
  bool needs_confirmation_ = false;
  std::optional<ObservedResult> observed_result_;
  RunRank announced_run_rank_;  ///< Of the latest run that has announced itself to this process (R130).
  Address last_writer_address_;

  // From the latest run of which this process was a member.
  std::optional<JobDefinition> served_job_;
  ViewPointer served_view_;
  std::optional<Address> address_;
  NodeStatistics statistics_;
  bool is_private_founder_ = false;
  std::set<ProcessNonce> crashed_processes_;
};

}  // namespace

ExitCode run_node_process(NodeHost& host) {
  return NodeProcess(host).run_until_exit();
}

}  // namespace lifeline::detail
