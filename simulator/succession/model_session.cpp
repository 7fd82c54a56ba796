#include "succession/model_session.hpp"

#include <fmt/format.h>

#include "os/system.hpp"

namespace lifeline::detail::succession {

using namespace std::chrono_literals;

ModelSession::ModelSession(ModelHost& host, SessionOptions options)
    : host_(&host), world_(&host.get_world()), options_(std::move(options)), contacts_(options_.contacts) {
  if (host.get_settings().has_shared_directory()) {
    DiskThreads& threads = host.get_threads();
    store_.emplace(
        host.get_directory(), options_.run_number, host.get_fingerprints().problem,
        StoreThreads{.snapshot_thread = &threads.snapshot_thread, .log_thread = &threads.log_thread},
        DiskClientLog::Callbacks{.get_node_id = [this] { return id_; },
                                 .report_error = [](const std::optional<std::string>&) {}});
    watch_.emplace(host, options_, threads.directory_thread, threads.lock_thread);
  }
}

void ModelSession::wait_for_step() {
  world_->scheduler->sleep_for(world_->random->draw_duration(1ms, 300ms));
}

bool ModelSession::wait_for_search(const JobDefinition& /*job*/, const RestoredState& /*state*/,
                                   const std::function<bool()>& is_superseded) {
  host_->start_search_construction({}, 0);
  while (host_->get_search_state() == SearchState::in_construction) {
    if (host_->has_notice() || is_superseded()) {
      return false;
    }
    wait_for_step();
  }
  return true;
}

void ModelSession::found_run(JobDefinition job, RestoredState state) {
  if (host_->get_process().is_dead) {
    return;
  }
  const std::uint32_t claimed_run_number = store_ ? job.run_number : world_->find_claimed_run_number(job);
  if (store_) {
    world_->checker->on_run_start(job.run_number);
  } else {
    world_->checker->on_private_run_start(job, claimed_run_number);
  }
  world_->runs.push_back(
      std::make_shared<ModelRun>(ModelRun{.job = std::move(job),
                                          .claimed_run_number = claimed_run_number,
                                          .token = options_.token,
                                          .restored_snapshot = state.snapshot,
                                          .has_objects = world_->update_probability > 0,
                                          .state = store_ ? std::nullopt : std::optional(JobState{})}));
  enter_run(world_->runs.back());
}

void ModelSession::enter_run(std::shared_ptr<ModelRun> run) {
  if (!run_) {
    run_ = std::move(run);
    worker_.emplace(*world_, *run_, store_ ? &*store_ : nullptr);
  }
  id_ = run_->add_member(get_address(), host_->get_process(), store_.has_value());
  world_->trace_event(fmt::format("is node {} of {}run {}", to_number(id_),
                                  run_->is_private() ? "private " : "", run_->job.run_number));
}

SessionEnd ModelSession::run_node() {
  Verdict reason;
  for (; !reason; wait_for_step()) {
    if (host_->get_process().is_dead) {
      return {.reason = SessionEnd::Reason::signal};
    }
    if (ModelMember* member = run_ ? run_->find_member(id_) : nullptr) {
      reason = poll_member(*member);
    } else {
      poll_joiner();
    }
    if (!reason) {
      reason = watch_ ? poll_directory() : poll_announcements();
    }
  }
  world_->trace_event(
      fmt::format("ends its session of run {} for reason {}", options_.run_number, to_number(*reason)));
  must_store_result_ = reason == SessionEnd::Reason::run_ended && is_final_state(run_->outcome.state);
  if (ModelMember* member = run_ ? run_->find_member(id_) : nullptr) {
    member->has_exited = !must_store_result_;
  }
  return {.reason = *reason,
          .last_node_id = id_,
          .view = run_ ? run_->view : nullptr,
          .job = run_ ? run_->job : JobDefinition{},
          .summary = successor_summary_,
          .has_logged_requests = store_ && store_->get_client_log().has_records(),
          .liveness = watch_ ? watch_->make_final_liveness(*reason) : RunLiveness{},
          .remaining_join_time = host_->get_settings().join_timeout};
}

bool ModelSession::is_responsive(const ModelMember& member) const {
  return !member.has_exited && !member.process->is_dead &&
         world_->can_reach(host_->get_process(), *member.process);
}

bool ModelSession::has_quorum(const ModelRun& run) const {
  return 2 * std::ranges::count_if(run.members,
                                   [this](const ModelMember& member) { return is_responsive(member); }) >
         std::ssize(run.members);
}

ModelSession::Verdict ModelSession::poll_member(ModelMember& member) {
  const Time now = get_monotonic_time();
  const JobSettings& settings = run_->job.settings;
  if (run_->view->has_ended()) {
    return SessionEnd::Reason::run_ended;
  }
  if (watch_) {
    watch_->get_start_watch().on_view(*run_->view, settings, now);
    worker_->release_replies();
  }
  announce_run();
  if (!has_quorum(*run_)) {
    return now - member.last_quorum_time > settings.recovery_timeout
               ? Verdict(SessionEnd::Reason::quorum_lost)
               : std::nullopt;
  }
  member.last_quorum_time = now;
  if (std::erase_if(run_->members, [&](const ModelMember& other) {
        return !is_responsive(other) && now - other.last_quorum_time > settings.lease;
      }) > 0) {
    run_->update_view();
  }
  if (watch_ && is_responsive(*run_->find_member(get_contact_writer(*run_->view)))) {
    watch_->get_start_watch().on_writer_answer();
  }
  worker_->perform_step(id_);
  return std::nullopt;
}

void ModelSession::poll_joiner() {
  contact_status_.are_all_absent = true;
  const NodeId previous_id = id_;
  for (const Address& address : contacts_) {
    if (id_ == previous_id && address != get_address()) {
      watch_ ? probe_contact(address) : probe_seed(address);
    }
  }
}

void ModelSession::probe_contact(const Address& address) {
  if (!world_->can_reach(host_->get_process(), *world_->processes.at(address))) {
    contact_status_.are_all_absent = false;
    return;
  }
  RunLock& run_lock = watch_->get_run_lock();
  const auto run = std::ranges::find_if(world_->runs, [&](const std::shared_ptr<ModelRun>& candidate) {
    return candidate->job.run_nonces.back() == run_lock.get_run_nonce() &&
           std::ranges::any_of(candidate->members, [&](const ModelMember& member) {
             return member.address == address && is_responsive(member);
           });
  });
  if (run == world_->runs.end()) {
    return;
  }
  if ((*run)->token != options_.token) {
    if (options_.run_number == world_->checker->get_last_run_number()) {
      world_->checker->report_violation("wrong token",
                                        fmt::format("no node can join run {}", options_.run_number));
    }
    return;
  }
  contact_status_ = {.last_answer_time = get_monotonic_time()};
  host_->start_search_construction({}, 0);
  if (options_.is_original_directory &&
      std::ranges::none_of((*run)->members, [this](const ModelMember& member) {
        return member.has_shared_directory && is_responsive(member);
      })) {
    run_lock.acquire_lock();
  }
  run_lock.start_verification();
  if (run_lock.is_verified() && host_->get_search_state() == SearchState::constructed && has_quorum(**run) &&
      !(*run)->view->has_ended()) {
    enter_run(*run);
  }
}

std::shared_ptr<ModelRun> ModelSession::find_answering_run(const Address& address) const {
  const auto run = std::ranges::find_if(world_->runs, [&](const std::shared_ptr<ModelRun>& candidate) {
    return !candidate->view->has_ended() &&
           std::ranges::any_of(candidate->members, [&](const ModelMember& member) {
             return member.address == (address == fixed_seed ? world_->seed_address : address) &&
                    is_responsive(member);
           });
  });
  return run == world_->runs.end() ? nullptr : *run;
}

/// A process without the directory joins any run that is not known to be superseded.
void ModelSession::probe_seed(const Address& address) {
  const std::shared_ptr<ModelRun> run = find_answering_run(address);
  if (!run || run->job.get_run_rank() < options_.min_run_rank) {
    return;
  }
  host_->start_search_construction({}, 0);
  if (run_ && run != run_) {
    world_->announced_runs[get_address()] = run;
  } else if (host_->get_search_state() == SearchState::constructed && has_quorum(*run)) {
    enter_run(run);
  }
}

/// R130.
void ModelSession::announce_run() {
  for (const Address& address : options_.superseded_members) {
    if (world_->can_reach(host_->get_process(), *world_->processes.at(address))) {
      world_->announced_runs[address] = run_;
    }
  }
}

/// R130: a run without a directory holder also asks at the fixed address.
ModelSession::Verdict ModelSession::poll_announcements() {
  std::shared_ptr<ModelRun> run = std::exchange(world_->announced_runs[get_address()], nullptr);
  if (!run && run_ && run_->view->find_directory_holder() == nullptr) {
    run = find_answering_run(fixed_seed);
  }
  if (!run || !run_ || run->job.get_run_rank() <= run_->job.get_run_rank()) {
    return std::nullopt;
  }
  successor_summary_ = {.run_rank = run->job.get_run_rank()};
  for (const ModelMember& member : run->members) {
    successor_summary_.contacts.push_back(member.address);
  }
  return SessionEnd::Reason::superseded;
}

RunMembership ModelSession::get_membership() const {
  if (!run_ || run_->find_member(id_) == nullptr) {
    return {};
  }
  return {.id = id_, .view = run_->view, .job = &run_->job, .lacks_quorum = !has_quorum(*run_)};
}

ModelSession::Verdict ModelSession::poll_directory() {
  const Time now = get_monotonic_time();
  Verdict reason;
  if (const std::optional<DirectoryObservation> observation = watch_->take_observation()) {
    if (const std::optional<RunContacts>& contacts = observation->state.contacts;
        contacts && std::exchange(contacts_, contacts->addresses) != contacts->addresses) {
      contact_status_.are_all_absent = false;
    }
    reason = watch_->judge_observation(*observation, get_membership(), contact_status_, now);
  }
  watch_->poll(get_membership(), now);
  return reason;
}

void ModelSession::close_session() {
  if (must_store_result_) {
    store_result();
  }
}

/// R24: a member writes once those before it are gone or silent. R204: a final result releases the held
/// replies.
void ModelSession::store_result() {
  std::optional<ResultExchange::Completion> completion;
  for (; !(completion = result_exchange_.take_completion()); wait_for_step()) {
    const auto writer = std::ranges::find_if(run_->members, [this](const ModelMember& member) {
      return member.has_shared_directory && is_responsive(member);
    });
    if (!store_ || writer == run_->members.end() || writer->id >= id_) {
      result_exchange_.set_writer_role({.kind = ResultWriterRole::Kind::store, .text = run_->outcome.text},
                                       false);
    }
  }
  if (ModelMember* member = run_->find_member(id_)) {
    member->has_exited = true;
  }
  if (completion->is_final && !host_->get_process().is_dead) {
    world_->trace_event("releases the held replies");
    world_->checker->on_final_result(options_.run_number);
  }
}

}  // namespace lifeline::detail::succession
