#include "membership/quorum_tracker.hpp"

#include <algorithm>
#include <bit>

namespace lifeline::detail {

QuorumTracker::QuorumTracker(const MemberContext& context)
    : context_(context),
      start_time_(context.get_time()),
      last_quorum_time_(start_time_),
      last_update_{.quorum_time = start_time_, .arrival_time = start_time_} {}

void QuorumTracker::record_quorum(Time quorum_time) {
  last_quorum_time_ = std::max(last_quorum_time_, quorum_time);
  // Neighbors that are cut off together advance each other's value by the network delay, which is no update.
  if (quorum_time - last_update_.quorum_time < context_.get_settings().get_retry_interval()) {
    return;
  }
  const Time now = context_.get_time();
  if (is_in_outage()) {
    outage_end_time_ = now;
  }
  last_update_ = {.quorum_time = quorum_time, .arrival_time = now};
}

void QuorumTracker::discount_stall(Duration stall_duration) {
  last_quorum_time_ = std::min(context_.get_time(), last_quorum_time_ + stall_duration);
}

Duration QuorumTracker::get_overdue_age() const {
  const JobSettings& settings = context_.get_settings();
  return settings.lease +
         settings.get_heartbeat_interval() * 2 * std::bit_width(context_.get_view().members.size());
}

bool QuorumTracker::is_expired() const {
  const JobSettings& settings = context_.get_settings();
  return get_quorum_age() >= std::max(settings.recovery_timeout, get_overdue_age() + settings.lease);
}

/// A node that has had no quorum update since its admission was admitted in spite of its fault, as behind
/// broken links to all its neighbors. That is no outage.
bool QuorumTracker::is_in_outage() const {
  return last_update_.arrival_time > start_time_ &&
         context_.get_time() - last_update_.arrival_time >= context_.get_settings().get_outage_timeout();
}

bool QuorumTracker::has_recent_outage() const {
  return is_in_outage() || (outage_end_time_ != never && context_.get_time() - outage_end_time_ <
                                                             context_.get_settings().get_outage_timeout());
}

}  // namespace lifeline::detail
