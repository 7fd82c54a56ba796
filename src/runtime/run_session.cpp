#include "runtime/run_session.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "os/descendants.hpp"
#include "os/memory.hpp"
#include "os/signals.hpp"
#include "os/system.hpp"
#include "program/mapped_files.hpp"
#include "program/search_fingerprint.hpp"
#include "runtime/listen_address.hpp"
#include "topology/shard_loading.hpp"
#include "wire/invariant.hpp"
#include "wire/thread_reserve.hpp"

namespace lifeline::detail {
namespace {

constexpr Duration close_timeout = std::chrono::milliseconds(250);
/// For the copies of a large result that tools have asked for: 10 MB/s.
constexpr Duration close_timeout_per_result_byte = std::chrono::nanoseconds(100);

/// A program with a sanitizer never reaches the default rate, so its bulk threads would go unchecked.
double choose_min_bulk_rate() {
#ifdef LIFELINE_HAS_SANITIZER
  return 100e3;
#else
  return TransportOptions().min_bulk_bytes_per_second;
#endif
}

/// A bulk thread encrypts 1 to 2 GB/s, and one worker seldom sends and receives over a quarter of that.
std::size_t choose_bulk_thread_count() {
  constexpr std::size_t max_thread_count = 8;
  const std::size_t cpu_count = get_allowed_cpus().size();
  return cpu_count < 2 ? 0 : std::clamp<std::size_t>(cpu_count / 4, 2, max_thread_count);
}

/// R168: answers the SummaryRequest of a joiner, if a `make_search` delays the membership of the sender.
struct ConstructionNotice {
  static constexpr ToolMessageType type = ToolMessageType::construction_notice;
  /// Since that `make_search` was last known to run. It grows in a cycle of joiners, so they time out.
  Duration age{};
};

SessionEnd::Reason get_end_reason(ExitReason reason) {
  switch (reason) {
    case ExitReason::run_ended:
      return SessionEnd::Reason::run_ended;
    case ExitReason::left:
      return SessionEnd::Reason::left;
    case ExitReason::leave_timeout:
      return SessionEnd::Reason::leave_timeout;
    case ExitReason::quorum_lost:
      return SessionEnd::Reason::quorum_lost;
    case ExitReason::join_refused:
      return SessionEnd::Reason::join_refused;
    case ExitReason::join_timeout:
      break;
  }
  return SessionEnd::Reason::join_timeout;
}

}  // namespace

RunSession::RunSession(NodeContext& context, SessionOptions options)
    : context_(&context),
      options_(std::move(options)),
      loop_([this] { return poll(); }),
      transport_(
          loop_.get_io_context(),
          {.token = options_.token,
           .job_id = options_.job_id,
           .stall_timeout = JobSettings{.lease = options_.lease.value_or(context.get_settings().job.lease)}
                                .get_connection_stall_timeout(),
           .defers_sentinels = true,
           .bulk_thread_count = choose_bulk_thread_count(),
           .min_bulk_bytes_per_second = choose_min_bulk_rate()},
          make_transport_callbacks()),
      address_(
          start_listening(transport_, context.get_settings(), options_.contacts, options_.previous_address)),
      snapshot_store_(
          context.get_directory(), options_.run_number, context.get_fingerprints().problem,
          {.snapshot_thread = &context.get_snapshot_thread(), .log_thread = &context.get_client_log_thread()},
          make_log_callbacks()),
      nonce_(ProcessNonce{generate_nonce()}),
      application_(context.get_program()),
      node_(make_node_options(),
            {.environment = this,
             .workers = &context.get_workers(),
             .application = &application_,
             .view_factory = &view_factory_,
             .snapshot_store = context.get_settings().has_shared_directory() ? &snapshot_store_ : nullptr,
             .timeline_observer = &context.get_timeline_recorder(),
             .object_gateway = context.get_object_gateway(),
             .solution_store = &context.get_solution_store(),
             .poll_search_construction =
                 [&context] { return context.get_search_constructor().poll_construction(); }}),
      tool_server_(node_, transport_, context, crash_counter_, snapshot_age_, nonce_),
      memory_alerts_(node_, transport_, context, options_.run_number, nonce_),
      prober_(
          transport_, address_, context.get_settings().advertised_host.empty(),
          [this](const Address& member) {
            if (!std::exchange(found_member_, member) && run_watch_) {
              run_watch_->get_liveness().reset_file_silence();
            }
            join_found_member();
          },
          [this] { loop_.schedule_poll(); }),
      state_(options_.contacts.empty() ? State(Founding{}) : State(Probing{})) {
  prober_.set_contacts(options_.contacts);
  tool_server_.add_superseded_members(options_.superseded_members);
  tool_server_.set_last_writer_address(options_.last_writer_address);
  if (context.get_settings().has_shared_directory()) {
    run_watch_.emplace(context, options_, context.get_disk_thread(), context.get_lock_thread());
  } else {
    prober_.subscribe_to_end();
    prober_.set_seeds(context.get_settings().seeds);
  }
  publish_membership(nullptr, {});
  context.set_identity(NodeId::none, 0);
  context.log_event("listening", address_);
}

TransportCallbacks RunSession::make_transport_callbacks() {
  return {.on_message = [this](const Address& source, BytesView message) { on_message(source, message); },
          .on_batch_end = [this] { loop_.poll_soon(); },
          .on_connection_lost =
              [this](const Address& address) {
                if (is_client_address(address)) {
                  tool_server_.on_connection_lost(address);
                }
                memory_alerts_.on_connection_lost(address);
                node_.on_connection_lost(address);
                if (run_watch_ && node_.get_id() == NodeId::none) {
                  run_watch_->request_pass();
                }
                loop_.schedule_poll();
              },
          .on_connection_closed =
              [this](const Address& address) {
                node_.on_connection_closed(address);
                loop_.schedule_poll();
              },
          .on_connection_refused = [this](const Address& address) { on_connection_refused(address); },
          .on_authentication_failure =
              [this](const Address& address, const std::string& cause) {
                prober_.on_authentication_failure(address, cause);
                loop_.schedule_poll();
              },
          .on_other_job =
              [this](const Address& address) {
                prober_.on_other_job(address);
                loop_.schedule_poll();
              },
          .on_unreachable =
              [this](const Address& address, const std::string& cause) {
                prober_.on_unreachable(address, cause);
                loop_.schedule_poll();
              }};
}

DiskClientLog::Callbacks RunSession::make_log_callbacks() {
  return {.get_node_id = [this] { return node_.get_id(); },
          .report_error =
              [context = context_](const std::optional<std::string>& error) {
                context->log_event(error ? "client_log_failed" : "client_log_recovered", error.value_or(""));
                context->get_log().write_diagnostic(
                    error ? fmt::format("warning: clients wait until their log can be written: {}", *error)
                          : "the client log is written again");
              }};
}

NodeOptions RunSession::make_node_options() const {
  const NodeSettings& settings = context_->get_settings();
  const auto memory_limit_bytes =
      std::min<std::uint64_t>(get_resident_bytes() + read_available_bytes(), unlimited_memory_bytes);
  adapt_allocator_to_memory_limit(memory_limit_bytes);
  return {
      .process = {.nonce = nonce_,
                  .address = address_,
                  .pid = static_cast<std::uint32_t>(::getpid()),
                  .worker_count = settings.worker_count,
                  .host = get_host_name(),
                  .failure_domain = settings.failure_domain,
                  .has_shared_directory = settings.has_shared_directory(),
                  .memory_limit_bytes = memory_limit_bytes,
                  .heap_limit_bytes = std::min<std::uint64_t>(estimate_heap_limit(), unlimited_memory_bytes)},
      .fingerprints = context_->get_fingerprints(),
      .random_seed = generate_random_number(),
      .leave_timeout = settings.leave_timeout,
      .join_timeout = settings.join_timeout};
}

bool RunSession::wait_for_search(const JobDefinition& job, const RestoredState& state,
                                 const std::function<bool()>& is_superseded) {
  // With this view, a crash in `make_search` can fail the job.
  View view;
  view.recovery.crashed_processes = state.crashed_processes;
  publish_membership(std::make_shared<const View>(std::move(view)), job);
  application_.load_problem(job.problem.get_view());
  while (!context_->get_search_constructor().poll_construction()) {
    if (is_leave_requested() || get_interrupt_count() > 0 || is_superseded()) {
      return false;
    }
    std::get<Founding>(state_).poll_deadline = get_monotonic_time() + search_wait_interval;
    loop_.run_handlers();
  }
  return true;
}

Time RunSession::poll_search_wait(Time deadline) {
  if (get_monotonic_time() < deadline && context_->get_search_constructor().is_running() &&
      !is_leave_requested() && get_interrupt_count() == 0) {
    transport_.flush();
    return deadline;
  }
  loop_.stop_running();
  return never;
}

void RunSession::send_construction_notice(const Address& joiner) {
  const Time now = get_monotonic_time();
  if (context_->get_search_constructor().is_running()) {
    construction_time_ = now;
  }
  if (construction_time_ != Time{}) {
    transport_.send(joiner,
                    encode(ToolHeader{.type = ConstructionNotice::type},
                           ConstructionNotice{.age = now - construction_time_}),
                    Lane::control);
  }
}

void RunSession::found_run(JobDefinition job, RestoredState state) {
  job.search_fingerprint = application_.get_search_fingerprint();
  // R168.
  if (const SavedSearchFingerprint& saved = state.search_fingerprint;
      saved.program == job.fingerprints.program) {
    if (const std::optional<std::string> cause =
            describe_search_mismatch(saved.search, job.search_fingerprint)) {
      throw std::runtime_error(*cause);
    }
    job.search_fingerprint = saved.search ? saved.search : job.search_fingerprint;
  } else if (saved.search && job.search_fingerprint &&
             !have_equal_derived_data(*saved.search, *job.search_fingerprint)) {
    throw std::runtime_error(
        "refused: this build derives other data than the one that has saved the job. A file or an "
        "environment "
        "variable that `make_search` reads may have changed. If the saved tasks and results are valid with "
        "the "
        "new data, run `lifeline restart --accept-derived-data`");
  }
  enter_state(Joining{});
  node_.found_run(RunId{generate_nonce()}, std::move(job), std::move(state));
  update_identity();
  context_->log_event("founded", fmt::format("run {}", node_.get_job()->run_number));
}

SessionEnd RunSession::run_node() {
  if (options_.remaining_join_time) {
    join_deadline_ = get_monotonic_time() + *options_.remaining_join_time;
  }
  try {
    loop_.run_handlers();
  } catch (const UserCodeError& error) {
    // The exception has left the node in an unknown state, so it cannot ask for a view that ends the run.
    fail_without_view(describe_task_exception(error.what()));
  }
  return get_end();
}

/// The other members learn of the failure from the job directory, or find it themselves.
void RunSession::fail_without_view(std::string error) {
  View view = *node_.get_view();
  view.outcome = {.state = RunState::failed, .text = SharedBytes(std::move(error))};
  result_exchange_.set_writer_role({.kind = ResultWriterRole::Kind::store, .text = view.outcome.text}, false);
  state_ = Ended{{.last_node_id = last_node_id_,
                  .view = view_factory_.adopt_view(std::move(view)),
                  .job = *node_.get_job()}};
  loop_.stop_running();
}

void RunSession::close_session() {
  try {
    if (is_in_state<Lingering>()) {
      loop_.run_handlers();
    }
  } catch (...) {
    result_exchange_.close_writer_role();
    throw;
  }
  const ViewPointer& view = get_end().view;
  const std::uint64_t result_size = view ? view->outcome.result_id.value_or(ValueId()).size : 0;
  transport_.close(close_timeout + (close_timeout_per_result_byte * result_size),
                   [this] { loop_.stop_running(); });
  loop_.run_handlers();
}

Time RunSession::get_time() const {
  return get_monotonic_time();
}

void RunSession::send(const Address& address, Bytes message, Lane lane) {
  transport_.send(address, std::move(message), lane);
}

void RunSession::send_spliced(const Address& address, Bytes message, const Splices& splices, Lane lane) {
  transport_.send(address, std::move(message), lane, splices);
}

ResourceUsage RunSession::read_usage() {
  ResourceUsage usage = cpu_meter_.read_usage();
  const TransportCounters counters = transport_.get_counters();
  usage.sent_bytes = counters.sent_bytes;
  usage.received_bytes = counters.received_bytes;
  return usage;
}

void RunSession::log_event(std::string_view event, std::string_view detail) {
  update_identity();
  if (event == "slow") {
    context_->get_log().write_diagnostic(
        fmt::format("this node leaves the job for a while, because {}", detail));
  } else if (event == "replay_warning") {
    context_->get_log().write_diagnostic(fmt::format("warning: {}", detail));
  }
  context_->log_event(
      event, detail,
      event == "left" || event == "fenced" ? std::optional(collect_statistics()) : std::nullopt);
}

RunMembership RunSession::get_membership() const {
  if (node_.get_id() == NodeId::none) {
    return {};
  }
  return {.id = node_.get_id(),
          .view = node_.get_view(),
          .job = node_.get_job(),
          .lacks_quorum = node_.lacks_quorum()};
}

NodeStatistics RunSession::collect_statistics() const {
  return {.status = node_.get_status(),
          .peak_connection_count = peak_connection_count_,
          .peak_resident_bytes = get_peak_resident_bytes(),
          .network_thread_cpu_time = get_thread_cpu_time(),
          .longest_network_pause = loop_.get_longest_pause()};
}

/// A node that has lost its id keeps it in the event log until it has a new one.
void RunSession::update_identity() {
  if (node_.get_id() != NodeId::none) {
    last_node_id_ = node_.get_id();
    if (is_in_state<Joining>()) {
      enter_state(Serving{});
      transport_.start_sentinels();
      set_time_limit(run_time_limit_);  // Otherwise the limit would leave with the nodes that have it.
    }
    const Epoch epoch = node_.get_view()->epoch;
    context_->set_identity(last_node_id_, epoch);
    if (std::exchange(identity_epoch_, epoch) != epoch) {
      publish_membership(node_.get_view(), *node_.get_job());
    }
  }
}

void RunSession::on_message(const Address& source, BytesView message) {
  if (!is_tool_message(message)) {
    node_.on_message(source, message);
    return;
  }
  try {
    Decoder decoder(message);
    const auto header = decoder.read<ToolHeader>();
    if (header.type == ToolMessageType::reply) {
      on_contact_reply(source, decode<std::optional<RunSummary>>(decoder.get_remainder()));
    } else if (header.type == ToolMessageType::memory_alert) {
      memory_alerts_.on_alert(decode<MemoryAlert>(decoder.get_remainder()));
    } else if (header.type == ConstructionNotice::type) {
      const Duration age = decode<ConstructionNotice>(decoder.get_remainder()).age;
      construction_time_ = std::max(construction_time_, get_monotonic_time() - age);
    } else {
      if (header.type == ToolMessageType::summary_request && last_node_id_ == NodeId::none &&
          !is_client_address(source)) {
        send_construction_notice(source);
      }
      tool_server_.on_request(source, header, decoder.get_remainder());
    }
  } catch (const DecodeError& error) {
    context_->log_event("request_rejected", fmt::format("from {}: {}", source, error.what()));
  }
}

void RunSession::on_contact_reply(const Address& source, const std::optional<RunSummary>& summary) {
  const Time now = get_monotonic_time();
  if (!summary) {
    return prober_.on_reply(source, summary, now);
  }
  transport_.adopt_job_id(source);
  // A process keeps its address in its next run. A node without the directory joins any run first.
  const JobDefinition* job = node_.get_job();
  const RunRank rank =
      job != nullptr ? job->get_run_rank() : RunRank{.claimed_run_number = options_.run_number};
  const std::uint64_t run_nonce = run_watch_ ? run_watch_->get_run_lock().get_run_nonce() : 0;
  if (rank == RunRank{} && summary->run_rank < options_.min_run_rank) {
    return on_other_run(source, *summary, options_.min_run_rank);
  }
  if ((rank != RunRank{} && summary->run_rank != rank) ||
      (run_nonce != 0 && summary->run_nonce != run_nonce)) {
    return on_other_run(source, *summary, rank);
  }
  if (is_in_state<Probing, Joining, Serving>() && !are_job_files_mapped(summary->mapped_files)) {
    return end_session(SessionEnd::Reason::lacks_input_files, {}, *summary);
  }
  if (run_watch_ && !check_directory(*summary)) {
    return;
  }
  if (run_watch_ && node_.get_id() != NodeId::none) {
    run_watch_->get_start_watch().on_writer_answer();
  }
  if (run_watch_) {
    expected_run_id_ = summary->run_id;
  }
  snapshot_age_.on_summary(*summary);
  if (summary->remaining_time) {
    run_time_limit_ = std::min(run_time_limit_, now + *summary->remaining_time);
  }
  prober_.on_reply(source, summary, now);
  if (!run_watch_ && is_reported_end(*summary)) {
    end_session(SessionEnd::Reason::end_reported, {}, *summary);
  }
}

/// A process that has not been a member accepts only the result of a run that it has seen running, with its
/// own program and problem.
bool RunSession::is_reported_end(const RunSummary& summary) {
  const bool has_result = !summary.result_parts.empty();
  if (const JobDefinition* job = node_.get_job()) {
    return summary.run_nonce == job->get_run_nonce(job->run_number) && (has_result || summary.run_end);
  }
  if (!has_result && !summary.run_end) {
    running_run_nonce_ = summary.run_nonce;
  }
  return has_result && running_run_nonce_ == summary.run_nonce &&
         !describe_mismatch(context_->get_fingerprints(),
                            {.program = summary.program_fingerprint, .problem = summary.problem_fingerprint});
}

void RunSession::on_other_run(const Address& source, const RunSummary& summary, RunRank own_rank) {
  if (summary.run_rank < own_rank && !summary.has_directory_member) {
    tool_server_.add_superseded_members({source});
  }
  prober_.on_reply(source, std::nullopt, get_monotonic_time());
  if (!run_watch_ && summary.run_rank > own_rank) {
    end_session(SessionEnd::Reason::superseded, {}, summary);
  }
}

/// Ends the session, and returns false, if the run of `summary` does not use this process's directory.
bool RunSession::check_directory(const RunSummary& summary) {
  RunLock& run_lock = run_watch_->get_run_lock();
  // Such a run has nobody who could hold the lock or refresh the contact file.
  if (!summary.has_directory_member && options_.is_original_directory) {
    run_lock.acquire_lock();
  }
  // An earlier answer would prove nothing, since the run may have ended meanwhile.
  if (found_member_ && run_watch_->get_liveness().is_contact_file_stale() && !run_lock.is_verified()) {
    end_session(
        SessionEnd::Reason::join_refused,
        fmt::format("{} is not the directory that the running members write to, but seems to be a copy; "
                    "give their directory as --job-dir, or use --seed",
                    context_->get_directory().get_path().string()));
    return false;
  }
  return true;
}

/// A copy of the job directory names the live members and holds their token, but snapshots and logs that
/// are written to it are lost. So a node joins only after it has verified its directory.
void RunSession::join_found_member() {
  if (run_watch_ && !run_watch_->get_run_lock().is_verified()) {
    run_watch_->get_run_lock().start_verification();
  } else if (const auto member = std::exchange(found_member_, std::nullopt);
             member && node_.get_id() == NodeId::none && is_in_state<Probing, Joining, Serving>()) {
    if (is_in_state<Probing>()) {
      enter_state(Joining{});
    }
    node_.join_run({*member}, expected_run_id_, prober_.get_reply_timeout());
  }
}

void RunSession::on_connection_refused(const Address& address) {
  memory_alerts_.on_connection_lost(address);
  node_.on_connection_refused(address);
  prober_.on_connection_refused(address);
  tool_server_.on_connection_refused(address);
  if (run_watch_) {
    // The peer may have exited because the job ended, which this node missed.
    run_watch_->request_pass();
  }
  loop_.schedule_poll();
}

void RunSession::on_observation(const DirectoryObservation& observation, Time now) {
  const std::optional<RunContacts>& contacts = observation.state.contacts;
  const RunMembership member = get_membership();
  if (member.id == NodeId::none && contacts) {
    prober_.set_contacts(contacts->addresses);
  }
  const std::optional<SessionEnd::Reason> reason =
      run_watch_->judge_observation(observation, member,
                                    {.are_all_absent = prober_.are_all_contacts_absent(),
                                     .last_answer_time = prober_.get_last_answer_time()},
                                    now);
  if (run_watch_->get_liveness().is_silent()) {
    join_deadline_ = get_extended_join_deadline(join_deadline_, now, context_->get_settings().join_timeout);
  }
  if (reason) {
    return end_session(*reason);
  }
  if (member.id != NodeId::none && run_watch_->get_start_watch().must_ask_writer()) {
    transport_.send(member.view->find_member(get_contact_writer(*member.view))->process.address,
                    encode_request(0, SummaryRequest{}), Lane::control);
  }
  if (member.id != NodeId::none && contacts && node_.needs_contacts()) {
    node_.ping_contacts(contacts->addresses);
  }
  loop_.schedule_poll();
}

Time RunSession::poll() {
  if (const auto* founding = std::get_if<Founding>(&state_)) {
    return poll_search_wait(founding->poll_deadline);
  }
  if (has_ended()) {
    return is_in_state<Lingering>() ? poll_lingering_node() : never;
  }
  const Time now = get_monotonic_time();
  update_identity();
  poll_signals();
  report_task_failures();
  if (found_member_) {
    join_found_member();
  }
  Time next_time = std::min({poll_node(now), tool_server_.poll(now), memory_alerts_.poll(now),
                             heap_trimmer_.poll(node_.get_replicas().size(), now), crash_counter_.poll(now),
                             context_->get_workers().poll(now)});
  reap_orphans(now);
  if (!has_ended() && node_.get_id() != NodeId::none) {
    next_time = std::min(next_time, snapshot_monitor_.poll(now));
  }
  transport_.flush();
  peak_connection_count_ = std::max(peak_connection_count_, transport_.get_counters().open_connection_count);
  if (run_watch_ && !has_ended()) {
    if (const std::optional<DirectoryObservation> observation = run_watch_->take_observation()) {
      on_observation(*observation, now);
    }
    next_time = std::min(next_time, run_watch_->poll(get_membership(), now));
  }
  check_state();
  return next_time;
}

Time RunSession::poll_node(Time now) {
  Time next_time = never;
  if (is_in_state<Joining, Serving>()) {
    next_time = node_.poll();
    update_identity();
  }
  if (has_ended()) {
    return never;
  }
  const ViewPointer view = node_.get_view();
  if (view && view->has_ended()) {
    end_session(SessionEnd::Reason::run_ended);
  } else if (std::optional<std::string> error = crash_counter_.get_undecided_error(now)) {
    fail_without_view(std::move(*error));
  } else if (const std::optional<NodeExit>& exit = node_.get_exit()) {
    const bool is_interrupted =
        exit->reason == ExitReason::join_timeout && run_watch_ && run_watch_->get_liveness().is_silent();
    end_session(is_interrupted ? SessionEnd::Reason::join_interrupted : get_end_reason(exit->reason),
                exit->message);
  } else if (node_.get_id() == NodeId::none) {
    next_time = std::min(next_time, is_in_state<Serving>() ? poll_rejoining(now) : poll_joining(now));
  } else if (std::exchange(std::get<Serving>(state_).published_epoch, view->epoch) != view->epoch) {
    on_view_change(*view);
  }
  return next_time;
}

void RunSession::report_task_failures() {
  if (const std::optional<std::string> message = context_->get_search_constructor().get_exception_message()) {
    node_.request_end(RunState::failed, describe_task_exception(*message));
  }
  if (std::optional<std::string> cause = context_->get_input_file_failure()) {
    node_.request_end(RunState::failed, std::move(*cause));
  }
  if (std::optional<std::string> message = context_->get_failure_reporter().take_exception_message()) {
    node_.request_end(RunState::failed, describe_task_exception(*message));
  }
}

void RunSession::publish_membership(ViewPointer view, JobDefinition job) {
  context_->get_failure_reporter().set_membership({.run_number = options_.run_number,
                                                   .nonce = nonce_,
                                                   .address = address_,
                                                   .token = options_.token,
                                                   .view = std::move(view),
                                                   .job = std::move(job)});
}

void RunSession::on_view_change(const View& view) {
  std::get<Serving>(state_).has_contacts_of_last_view = false;
  if (run_watch_) {
    run_watch_->get_start_watch().on_view(view, node_.get_job()->settings, get_monotonic_time());
  }
  tool_server_.on_view_change();
  if (memory_alerts_.on_view_change(view)) {
    loop_.schedule_poll();
  }
}

void RunSession::update_result_writer_role() {
  if (const ViewPointer view = node_.get_view(); view && is_final_state(view->outcome.state)) {
    result_exchange_.set_writer_role(node_.get_result_writer_role(), view->outcome.result_id
                                                                         ? tool_server_.has_recipients()
                                                                         : view->outcome.has_clients);
  }
}

Time RunSession::poll_lingering_node() {
  if (std::optional<ResultExchange::Completion> completion = result_exchange_.take_completion()) {
    node_.end_result_writer_role(completion->is_stored, completion->is_final);
    if (!completion->document.empty()) {
      tool_server_.publish_result(std::move(completion->document), completion->is_stored);
    }
  }
  const Time next_time = node_.poll();
  update_result_writer_role();
  if (node_.get_exit()) {
    enter_state(Ended{std::move(std::get<Lingering>(state_).end)});
    loop_.stop_running();
  }
  return next_time;
}

void RunSession::poll_signals() {
  const bool is_interrupted = get_interrupt_count() > 0;
  const bool is_aborted = get_interrupt_count() > 1 && !context_->get_settings().is_quiet;
  const bool may_be_member = !is_in_state<Probing>() && !context_->get_search_constructor().is_pending();
  if (is_aborted || (!may_be_member && (is_interrupted || is_leave_requested()))) {
    end_session(SessionEnd::Reason::signal);
    return;
  }
  if (is_interrupted) {
    node_.cancel_rejoin_delay();  // Only a member can suspend the job.
  }
  if (auto* serving = std::get_if<Serving>(&state_);
      serving != nullptr && is_interrupted && node_.get_id() != NodeId::none &&
      !std::exchange(serving->has_requested_suspension, true)) {
    node_.request_end(RunState::suspended, has_reached_time_limit() ? time_limit_cause : interrupt_cause);
  }
  // A snapshot needs all shards, which may never fit. No client has been answered, so only tasks are
  // repeated.
  if (has_reached_time_limit() && node_.get_id() != NodeId::none &&
      find_memory_shortage(*node_.get_view(), node_.get_job()->settings.replica_count)) {
    node_.request_unsaved_suspension(time_limit_cause);
  }
  if (is_leave_requested() && !std::exchange(has_requested_leave_, true)) {
    node_.leave_run();
  }
}

/// Another job may have taken the ports of crashed contacts. Only a later refresh shows that they are alive.
bool RunSession::is_token_rejected(Time now) {
  auto* const probing = std::get_if<Probing>(&state_);
  if (probing == nullptr || !prober_.is_token_rejected()) {
    return false;
  }
  probing->first_token_rejection_time = std::min(probing->first_token_rejection_time, now);
  return !run_watch_ || run_watch_->get_liveness().was_refreshed_after(probing->first_token_rejection_time);
}

Time RunSession::poll_joining(Time now) {
  const Duration join_timeout = context_->get_settings().join_timeout;
  if (const Time progress_time = std::max(node_.get_download_progress_time(), construction_time_);
      progress_time != Time{}) {
    join_deadline_ = std::max(join_deadline_, progress_time + join_timeout);
  }
  if (prober_.get_reachability_error() && !options_.previous_address) {
    end_session(SessionEnd::Reason::join_refused, *prober_.get_reachability_error());
  } else if (is_token_rejected(now)) {
    end_session(SessionEnd::Reason::join_refused, prober_.get_last_failure());
  } else if (now >= join_deadline_) {
    const std::optional<std::string> write_error =
        run_watch_ ? run_watch_->get_liveness().get_write_error() : std::nullopt;
    const std::string failure = write_error
                                    ? fmt::format("the contact file may be out of date: {}", *write_error)
                                    : prober_.get_last_failure();
    end_session(SessionEnd::Reason::join_timeout,
                fmt::format("no member admitted this node within --join-timeout-s {:g}{}",
                            to_seconds(join_timeout), failure.empty() ? "" : fmt::format(" ({})", failure)));
  }
  return std::min(join_deadline_, prober_.poll(now));
}

/// The node has a timeout of its own.
Time RunSession::poll_rejoining(Time now) {
  if (!run_watch_ && !std::exchange(std::get<Serving>(state_).has_contacts_of_last_view, true)) {
    std::mt19937_64 random_generator(generate_random_number());
    prober_.set_contacts(sample_successor_contacts(*node_.get_view(), random_generator));
  }
  return prober_.poll(now);
}

/// Only the first call has an effect.
void RunSession::end_session(SessionEnd::Reason reason, std::string cause, RunSummary summary) {
  if (has_ended()) {
    return;
  }
  SessionEnd end{.reason = reason,
                 .cause = std::move(cause),
                 .last_node_id = last_node_id_,
                 .statistics = collect_statistics(),
                 .view = node_.get_view(),
                 .job = node_.get_job() != nullptr ? *node_.get_job() : JobDefinition{},
                 .summary = std::move(summary),
                 .has_logged_requests = snapshot_store_.get_client_log().has_records(),
                 .last_writer_address = tool_server_.get_last_writer_address(),
                 .liveness = run_watch_ ? run_watch_->make_final_liveness(reason) : RunLiveness{},
                 .remaining_join_time =
                     options_.remaining_join_time ? join_deadline_ - get_monotonic_time() : Duration{}};
  if (reason == SessionEnd::Reason::run_ended && !node_.get_exit()) {
    enter_state(Lingering{std::move(end)});
  } else {
    enter_state(Ended{std::move(end)});
  }
  tool_server_.on_view_change();
  update_result_writer_role();
  loop_.stop_running();
}

const SessionEnd& RunSession::get_end() const {
  const auto* const lingering = std::get_if<Lingering>(&state_);
  return lingering != nullptr ? lingering->end : std::get<Ended>(state_).end;
}

void RunSession::enter_state(State state) {
  check_invariant(state.index() > state_.index(), "a session never returns to an earlier state");
  state_ = std::move(state);
  check_state();
}

void RunSession::check_state() const {
  const bool has_had_id = last_node_id_ != NodeId::none;
  check_invariant(!is_in_state<Founding, Probing>() || node_.get_view() == nullptr,
                  "a node has no view before it has founded the run or has asked for admission");
  check_invariant(!is_in_state<Founding, Probing, Joining>() || !has_had_id,
                  "a session with an id is serving");
  check_invariant(!is_in_state<Serving>() || (has_had_id && node_.get_view() != nullptr),
                  "a serving session has had an id, and keeps its latest view");
  check_invariant(!is_in_state<Lingering>() || get_end().view->has_ended(),
                  "a session lingers only after a view has ended the run");
}

}  // namespace lifeline::detail
