#pragma once

#include <optional>

#include "storage/job_directory.hpp"

namespace lifeline::detail {

inline constexpr Duration min_stale_timeout = 5 * contact_refresh_interval;

/// Returns the silence after which a run that has never tolerated a crash is replaced, or nothing for any
/// other run. That is its age, since waiting longer costs more than repeating its work. It doubles with
/// `failed_start_count`, the runs that the process has given up so, in case founders are merely slow.
std::optional<Duration> get_start_timeout(const std::optional<RunContacts>& contacts,
                                          unsigned failed_start_count);

/// Decides, for a process outside a run, whether the run has died without ending (R13): no contact answers
/// and nobody refreshes the contact file. Only the observer's own clock is used.
class RunLiveness {
 public:
  /// `read_time` precedes the read, so a stall of the observer or of its disk cannot make the file look old.
  void observe_contacts(const std::optional<RunContacts>& contacts, Time read_time, Time now);

  /// Contacts that are silent, not absent, may be paused or cut off, and get `recovery_timeout` to return.
  [[nodiscard]] bool is_dead(bool are_all_contacts_absent, std::optional<Time> last_answer_time,
                             Duration recovery_timeout) const;

  /// Like is_dead with a timeout of one missed refresh, for a caller that has found every contact absent and
  /// no holder of the run's lock. Members that have exited are evicted at once, so a survivor would have
  /// refreshed the file.
  [[nodiscard]] bool have_members_exited(std::optional<Time> last_answer_time) const;

  /// Like is_dead, with the timeout of get_start_timeout.
  [[nodiscard]] bool has_start_failed(std::optional<Time> last_answer_time,
                                      unsigned failed_start_count) const;

  /// True if the file has stayed the same for longer than a live run would leave it.
  [[nodiscard]] bool is_contact_file_stale() const { return is_dead(true, std::nullopt, {}); }

  [[nodiscard]] bool has_seen_refresh() const { return min_refresh_time_.has_value(); }
  [[nodiscard]] bool was_refreshed_after(Time time) const { return min_refresh_time_ >= time; }

 private:
  [[nodiscard]] Duration get_silence(std::optional<Time> last_answer_time) const;

  std::optional<RunContacts> contacts_;
  std::optional<Time> change_time_;
  Time last_read_time_{};
  std::optional<Time> min_refresh_time_;  ///< The time of the last read that preceded the latest refresh.
};

}  // namespace lifeline::detail
