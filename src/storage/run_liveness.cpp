#include "storage/run_liveness.hpp"

#include <algorithm>

namespace lifeline::detail {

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
  if (!change_time_) {
    return false;
  }
  // If the writer crashes, the refreshes resume after its eviction, which takes a lease and a takeover.
  const Duration lease = std::chrono::milliseconds(contacts_ ? contacts_->lease_ms : 0);
  const Duration timeout =
      std::max({min_stale_timeout, lease * 5 / 2, are_all_contacts_absent ? Duration{} : recovery_timeout});
  return last_read_time_ - std::max(*change_time_, last_answer_time.value_or(Time::min())) >= timeout;
}

}  // namespace lifeline::detail
