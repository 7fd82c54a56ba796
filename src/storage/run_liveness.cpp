#include "storage/run_liveness.hpp"

#include <algorithm>

namespace lifeline::detail {

std::optional<Duration> get_start_timeout(const std::optional<RunContacts>& contacts,
                                          unsigned failed_start_count) {
  using std::chrono::milliseconds;
  constexpr Duration min_start_timeout = 3 * contact_refresh_interval;
  constexpr unsigned max_doubling_count = 8;
  const RunContacts known = contacts.value_or(RunContacts{.start_age_ms = 0});
  if (!known.start_age_ms) {
    return std::nullopt;
  }
  // A run that has become able to evict its founder meanwhile does so within these 1.5 leases.
  return std::max<Duration>({min_start_timeout * (1U << std::min(failed_start_count, max_doubling_count)),
                             milliseconds(known.lease_ms) * 3 / 2, milliseconds(*known.start_age_ms)});
}

void RunLiveness::observe_contacts(const std::optional<RunContacts>& contacts, Time read_time, Time now) {
  if (!change_time_ || contacts != contacts_) {
    min_refresh_time_ = change_time_ ? std::optional(last_read_time_) : std::nullopt;
    change_time_ = now;
    contacts_ = contacts;
  }
  last_read_time_ = read_time;
}

bool RunLiveness::is_dead(bool are_all_contacts_absent, std::optional<Time> last_answer_time,
                          Duration recovery_timeout) const {
  // If the writer crashes, the refreshes resume after its eviction, which takes a lease and a takeover.
  const Duration lease = std::chrono::milliseconds(contacts_ ? contacts_->lease_ms : 0);
  const Duration timeout =
      std::max({min_stale_timeout, lease * 5 / 2, are_all_contacts_absent ? Duration{} : recovery_timeout});
  return get_silence(last_answer_time) >= timeout;
}

bool RunLiveness::have_members_exited(std::optional<Time> last_answer_time) const {
  // A founder that is still loading lists no address.
  return contacts_ && !contacts_->addresses.empty() &&
         get_silence(last_answer_time) >= contact_refresh_interval * 3 / 2;
}

bool RunLiveness::has_start_failed(std::optional<Time> last_answer_time, unsigned failed_start_count) const {
  const std::optional<Duration> timeout = get_start_timeout(contacts_, failed_start_count);
  return timeout && get_silence(last_answer_time) >= *timeout;
}

Duration RunLiveness::get_silence(std::optional<Time> last_answer_time) const {
  return change_time_ ? last_read_time_ - std::max(*change_time_, last_answer_time.value_or(Time::min()))
                      : Duration{};
}

}  // namespace lifeline::detail
