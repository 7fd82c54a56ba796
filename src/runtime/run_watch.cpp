#include "runtime/run_watch.hpp"

#include <algorithm>

namespace lifeline::detail {

RunWatch::RunWatch(NodeHost& host, const SessionOptions& options, BackgroundThread& disk_thread,
                   BackgroundThread& lock_thread)
    : options_(&options),
      default_recovery_timeout_(host.get_settings().job.recovery_timeout),
      agent_(host, options.run_number, disk_thread),
      run_lock_(host.get_directory(), options.run_number, lock_thread),
      liveness_(options.liveness),
      start_watch_(options.failed_start_count, options.is_established) {
  if (options.contacts.empty()) {
    run_lock_.acquire_lock();
  }
  run_lock_.start_verification();
}

bool RunWatch::is_superseded(const DirectoryState& state) const {
  // A foreign job.json alone must not end the run.
  const bool is_directory_reused =
      are_different_lineages(state.get_fingerprints().job_id, options_->job_id) &&
      std::ranges::count(state.run_nonces, run_lock_.get_run_nonce()) == 0;
  return state.result || is_directory_reused || state.run_number > options_->run_number ||
         (state.run_number == options_->run_number && (state.run_end || state.has_mixed_run));
}

std::optional<SessionEnd::Reason> RunWatch::judge_observation(const DirectoryObservation& observation,
                                                              const RunMembership& member,
                                                              const ContactStatus& contacts, Time now) {
  if (is_superseded(observation.state)) {
    return SessionEnd::Reason::superseded;
  }
  return member.id == NodeId::none ? judge_as_joiner(observation, contacts, now)
                                   : judge_as_member(observation.state.contacts, member.lacks_quorum, now);
}

std::optional<SessionEnd::Reason> RunWatch::judge_as_joiner(const DirectoryObservation& observation,
                                                            const ContactStatus& contacts, Time now) {
  liveness_.observe_contacts(observation.state.contacts, observation.read_time, now,
                             contacts.last_answer_time);
  if (observation.write_test) {
    liveness_.observe_write_test(*observation.write_test);
  }
  if (liveness_.has_seen_refresh()) {
    run_lock_.acquire_lock();  // Only a member refreshes the file.
  }
  if (liveness_.is_dead(contacts.are_all_absent, default_recovery_timeout_) ||
      (contacts.are_all_absent && run_lock_.has_found_no_holder() && liveness_.have_members_exited())) {
    return SessionEnd::Reason::run_dead;
  }
  if (!options_->is_established && liveness_.has_start_failed(options_->failed_start_count)) {
    return SessionEnd::Reason::start_failed;
  }
  return std::nullopt;
}

std::optional<SessionEnd::Reason> RunWatch::judge_as_member(const std::optional<RunContacts>& contacts,
                                                            bool lacks_quorum, Time now) {
  liveness_ = {};
  if (!lacks_quorum) {
    outage_contacts_.reset();
  } else if (!outage_contacts_) {
    outage_contacts_ = contacts;
  }
  start_watch_.observe_contacts(contacts, agent_.is_writer(), now);
  return start_watch_.has_start_failed(now) ? std::optional(SessionEnd::Reason::start_failed) : std::nullopt;
}

RunLiveness RunWatch::make_final_liveness(SessionEnd::Reason reason) const {
  RunLiveness liveness = reason == SessionEnd::Reason::join_interrupted ? liveness_ : RunLiveness{};
  if (reason == SessionEnd::Reason::quorum_lost) {
    liveness.record_quorum_loss(outage_contacts_);
  }
  return liveness;
}

}  // namespace lifeline::detail
