#pragma once

#include <algorithm>
#include <optional>
#include <string>

#include "storage/job_directory.hpp"

namespace lifeline::detail {

inline constexpr Duration min_stale_timeout = 5 * contact_refresh_interval;

/// A longer time between two observations is a stall of the observer or of its disk.
inline constexpr Duration max_observation_interval = contact_refresh_interval * 5 / 4;

/// Returns the silence after which a run that has never tolerated a crash is replaced, or nothing for any
/// other run. That is its age, since waiting longer costs more than repeating its work. It doubles with
/// `failed_start_count`, the runs that the process has given up so, in case founders are merely slow.
std::optional<Duration> get_start_timeout(const std::optional<RunContacts>& contacts,
                                          unsigned failed_start_count);

/// The join timeout starts again with each observation of a silent run, since its restart may take longer.
inline Time get_extended_join_deadline(Time deadline, Time now, Duration join_timeout) {
  return std::max(deadline, now + std::max(join_timeout, min_stale_timeout));
}

/// Tells whether a live member could have refreshed the contact file.
struct WriteTest {
  std::optional<std::string> error;
};

/// Writes, renames and removes a file in the directory of `run_number`. May block.
WriteTest run_write_test(const JobDirectory& directory, std::uint32_t run_number);

/// Decides, for a process outside a run, whether the run has died without ending: no contact answers and
/// nobody refreshes the contact file. Only the observer's own clock is used.
///
/// R64: that silence counts only while the observer runs and can itself write to the directory.
class RunLiveness {
 public:
  /// `read_time` precedes the read, so a stall of the observer or of its disk cannot make the file look old.
  void observe_contacts(const std::optional<RunContacts>& contacts, Time read_time, Time now,
                        std::optional<Time> last_answer_time = std::nullopt);

  /// The silence stops growing until the caller passes a new test to observe_write_test().
  [[nodiscard]] bool needs_write_test() const { return silence_ >= get_max_silence(); }
  void observe_write_test(WriteTest test);
  /// Of the latest test.
  [[nodiscard]] const std::optional<std::string>& get_write_error() const { return write_test_.error; }

  /// For a member that has waited for the voters in vain, and so has spent the recovery timeout.
  /// `outage_contacts` is the first contact file that it read meanwhile.
  void record_quorum_loss(std::optional<RunContacts> outage_contacts);

  /// Contacts that are silent, not absent, may be paused or cut off, and get the run's recovery timeout to
  /// return. `default_recovery_timeout` applies if the contact file names none.
  [[nodiscard]] bool is_dead(bool are_all_contacts_absent, Duration default_recovery_timeout) const;

  /// Like is_dead with a timeout of one missed refresh, for a caller that has found every contact absent and
  /// no holder of the run's lock. Members that have exited are evicted at once, so a survivor would have
  /// refreshed the file.
  [[nodiscard]] bool have_members_exited() const;

  /// Like is_dead, with the timeout of get_start_timeout.
  [[nodiscard]] bool has_start_failed(unsigned failed_start_count) const;

  /// True if the file has stayed the same for longer than a live run would leave it, whoever has answered.
  [[nodiscard]] bool is_contact_file_stale() const { return file_silence_ >= get_stale_timeout(); }
  /// For the first answer of a member. Until then, the whole run may have been paused.
  void reset_file_silence() { file_silence_ = {}; }

  /// True if the run will be found dead unless it gives a sign of life.
  [[nodiscard]] bool is_silent() const { return tested_silence_ > Duration{}; }

  [[nodiscard]] bool has_seen_refresh() const { return min_refresh_time_.has_value(); }
  [[nodiscard]] bool was_refreshed_after(Time time) const { return min_refresh_time_ >= time; }

 private:
  [[nodiscard]] Duration get_max_silence() const { return tested_silence_ + contact_refresh_interval; }
  [[nodiscard]] Duration get_silence() const { return std::min(silence_, get_max_silence()); }
  [[nodiscard]] Duration get_stale_timeout() const;
  [[nodiscard]] Duration get_recovery_timeout(Duration default_recovery_timeout) const;
  void reset_silence() { silence_ = tested_silence_ = {}; }

  std::optional<RunContacts> contacts_;
  std::optional<Time> change_time_;
  Time last_read_time_{};
  std::optional<Time> min_refresh_time_;  ///< The time of the last read that preceded the latest refresh.
  std::optional<Time> last_answer_time_;
  Duration file_silence_{};
  Duration silence_{};         ///< Of both the file and the contacts.
  Duration tested_silence_{};  ///< `silence_` at the latest successful write test.
  WriteTest write_test_;
  bool has_lost_quorum_ = false;
  std::optional<RunContacts> outage_contacts_;
};

}  // namespace lifeline::detail
