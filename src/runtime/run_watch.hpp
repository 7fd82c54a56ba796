#pragma once

#include "runtime/directory_agent.hpp"
#include "runtime/session.hpp"
#include "storage/run_lock.hpp"

namespace lifeline::detail {

/// What a process outside the run has heard from its contacts.
struct ContactStatus {
  bool are_all_absent = false;
  std::optional<Time> last_answer_time;
};

/// The job directory's side of a session: it decides whether the run is superseded or dead, and refreshes the
/// contact file. It uses no network, and only its constructor waits for the disk.
class RunWatch {
 public:
  /// `options` must outlive the watch. The other arguments must live until the process exits.
  RunWatch(NodeHost& host, const SessionOptions& options, BackgroundThread& disk_thread,
           BackgroundThread& lock_thread);

  /// Returns the time of the next call.
  Time poll(const RunMembership& member, Time now) {
    return agent_.poll(member, start_watch_, liveness_, now);
  }
  void request_pass() { agent_.request_pass(); }
  std::optional<DirectoryObservation> take_observation() { return agent_.take_observation(); }

  /// Returns why the session must end, if it must.
  std::optional<SessionEnd::Reason> judge_observation(const DirectoryObservation& observation,
                                                      const RunMembership& member,
                                                      const ContactStatus& contacts, Time now);

  /// For SessionEnd::liveness.
  [[nodiscard]] RunLiveness make_final_liveness(SessionEnd::Reason reason) const;

  RunLiveness& get_liveness() { return liveness_; }
  StartWatch& get_start_watch() { return start_watch_; }
  RunLock& get_run_lock() { return run_lock_; }

 private:
  [[nodiscard]] bool is_superseded(const DirectoryState& state) const;
  std::optional<SessionEnd::Reason> judge_as_joiner(const DirectoryObservation& observation,
                                                    const ContactStatus& contacts, Time now);
  std::optional<SessionEnd::Reason> judge_as_member(const std::optional<RunContacts>& contacts,
                                                    bool lacks_quorum, Time now);

  const SessionOptions* options_;
  Duration default_recovery_timeout_;
  DirectoryAgent agent_;
  RunLock run_lock_;
  RunLiveness liveness_;
  StartWatch start_watch_;
  std::optional<RunContacts> outage_contacts_;  ///< See RunLiveness::record_quorum_loss.
};

}  // namespace lifeline::detail
