#include "objects/majority_guard.hpp"

#include <algorithm>
#include <functional>
#include <vector>

namespace lifeline::detail {
namespace {

/// R58: the voters may have shortened a long lease to the default, and a minority does not learn of that.
JobSettings get_shortened_settings(const MemberContext& context) {
  return {.lease = std::min(context.get_settings().lease, JobSettings().lease)};
}

}  // namespace

MajorityGuard::MajorityGuard(MemberContext& context, Messenger& messenger)
    : context_(context), messenger_(messenger) {
  messenger.register_handler(this, &MajorityGuard::on_query);
  messenger.register_handler(this, &MajorityGuard::on_confirmation);
}

bool MajorityGuard::permits_reply(Time commit_time) {
  const Duration validity = get_shortened_settings(context_).get_suspicion_timeout();
  // The renewal is early, so that a busy client never waits for it.
  if (majority_time_ < commit_time - validity / 2) {
    send_queries();
  }
  return majority_time_ >= commit_time - validity;
}

void MajorityGuard::send_queries() {
  if (!context_.is_due(next_query_time_)) {
    return;
  }
  next_query_time_ = context_.schedule_after(get_shortened_settings(context_).get_retry_interval());
  const View& view = context_.get_view();
  const MembershipQuery query{context_.get_time()};
  for (const NodeId voter : view.voters) {
    messenger_.send(voter, query);
  }
}

// Membership has rejected the query if the view of this node lacks its sender.
void MajorityGuard::on_query(const Sender& sender, const MembershipQuery& query) {
  messenger_.send(sender.id, MembershipConfirmation{.query_time = query.send_time});
}

void MajorityGuard::on_confirmation(const Sender& sender, const MembershipConfirmation& confirmation) {
  const View& view = context_.get_view();
  Time& query_time = query_times_[sender.id];
  query_time = std::max(query_time, confirmation.query_time);
  std::erase_if(query_times_, [&](const auto& entry) { return !view.is_voter(entry.first); });
  const auto values = std::views::values(query_times_);
  std::vector<Time> times(values.begin(), values.end());
  if (const std::size_t index = view.voters.size() / 2; index < times.size()) {
    std::ranges::sort(times, std::greater());
    majority_time_ = std::max(majority_time_, times[index]);
  }
}

}  // namespace lifeline::detail
