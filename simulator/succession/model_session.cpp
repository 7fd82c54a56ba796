#include "succession/model_session.hpp"

#include <fmt/format.h>

#include "os/system.hpp"

namespace lifeline::detail::succession {

using namespace std::chrono_literals;

ModelSession::ModelSession(ModelHost& host, SessionOptions options)
    : host_(&host),
      world_(&host.get_world()),
      options_(std::move(options)),
      store_(
          host.get_directory(), options_.run_number, host.get_fingerprints().problem,
          {.snapshot_thread = &host.get_threads().snapshot_thread,
           .log_thread = &host.get_threads().log_thread},
          {.get_node_id = [this] { return id_; }, .report_error = [](const std::optional<std::string>&) {}}),
      watch_(host, options_, host.get_threads().directory_thread, host.get_threads().lock_thread),
      contacts_(options_.contacts) {}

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
  world_->checker->on_run_start(job.run_number);
  world_->runs.push_back(std::make_shared<ModelRun>(
      ModelRun{.job = std::move(job), .token = options_.token, .restored_snapshot = state.snapshot}));
  enter_run(world_->runs.back());
}

void ModelSession::enter_run(std::shared_ptr<ModelRun> run) {
  if (!run_) {
    run_ = std::move(run);
    worker_.emplace(*world_, *run_, store_);
  }
  id_ = run_->add_member(get_address(), host_->get_process());
  world_->trace_event(fmt::format("is node {} of run {}", to_number(id_), options_.run_number));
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
    reason = reason ? reason : poll_directory();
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
          .has_logged_requests = store_.get_client_log().has_records(),
          .liveness = watch_.make_final_liveness(*reason),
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
  watch_.get_start_watch().on_view(*run_->view, settings, now);
  worker_->release_replies();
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
  if (is_responsive(*run_->find_member(get_contact_writer(*run_->view)))) {
    watch_.get_start_watch().on_writer_answer();
  }
  worker_->perform_step(id_);
  return std::nullopt;
}

void ModelSession::poll_joiner() {
  contact_status_.are_all_absent = true;
  const NodeId previous_id = id_;
  for (const Address& address : contacts_) {
    if (id_ == previous_id && address != get_address()) {
      probe_contact(address);
    }
  }
}

void ModelSession::probe_contact(const Address& address) {
  if (!world_->can_reach(host_->get_process(), *world_->processes.at(address))) {
    contact_status_.are_all_absent = false;
    return;
  }
  RunLock& run_lock = watch_.get_run_lock();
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
  run_lock.start_verification();
  if (run_lock.is_verified() && host_->get_search_state() == SearchState::constructed && has_quorum(**run) &&
      !(*run)->view->has_ended()) {
    enter_run(*run);
  }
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
  if (const std::optional<DirectoryObservation> observation = watch_.take_observation()) {
    if (const std::optional<RunContacts>& contacts = observation->state.contacts;
        contacts && std::exchange(contacts_, contacts->addresses) != contacts->addresses) {
      contact_status_.are_all_absent = false;
    }
    reason = watch_.judge_observation(*observation, get_membership(), contact_status_, now);
  }
  watch_.poll(get_membership(), now);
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
    const auto writer = std::ranges::find_if(
        run_->members, [this](const ModelMember& member) { return is_responsive(member); });
    if (writer == run_->members.end() || writer->id >= id_) {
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
