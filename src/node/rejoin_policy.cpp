// R96: A node that is evicted four times in a row, with the same peer silent and no outage of its own, is a
// straggler. Without it, each return behind a broken link stalls its neighbors, without end.
//
// R124: An eviction that a node learns of within half a lease, and at most 1 s, of the previous one does not
// count toward a straggler verdict. Without it, delayed admissions and evictions arrive together, and make a
// healthy joiner a straggler.
#include "node/rejoin_policy.hpp"

#include <fmt/format.h>

namespace lifeline::detail {
namespace {

/// Each return of a straggler slows the job for about two leases, so it stays away much longer than that.
constexpr Duration min_straggler_delay = std::chrono::minutes(1);
constexpr Duration max_straggler_delay = std::chrono::minutes(16);

/// Fewer could be unrelated faults.
constexpr std::uint32_t max_short_membership_count = 3;
constexpr std::uint32_t max_link_eviction_count = 4;

}  // namespace

void RejoinPolicy::on_join(MemberStack& member) {
  if (suspects_broken_link_) {
    member.get_membership().get_detector().disable_first_contact_allowance();
  }
  join_time_ = get_time();
  const bool is_in_backoff = get_time() < straggler_return_time_;
  if (is_in_backoff) {
    environment_.trace_branch("straggler_admitted_in_backoff");
  }
  if (std::exchange(must_report_straggler_, false) || is_in_backoff) {
    member.declare_straggler(straggler_cause_);
  }
}

Duration RejoinPolicy::on_removal(MemberStack& member, bool is_evicted_replica) {
  const MemberContext& context = member.get_context();
  const StragglerDetector& straggler_detector = member.get_straggler_detector();
  const std::optional<std::string> eviction_cause = find_eviction_cause(member);
  must_report_straggler_ = eviction_cause && !context.get_view().is_straggler(context.get_self());
  straggler_cause_ = straggler_detector.get_cause().value_or(eviction_cause.value_or(straggler_cause_));
  suspects_broken_link_ =
      !member.get_membership().get_detector().has_recent_outage() && !member.is_straggler();
  if (is_evicted_replica) {
    // R56: the shard waits for this process. A leaver or a straggler hands it over under its next id.
    environment_.trace_branch("evicted_replica_rejoins");
    must_report_straggler_ |= member.is_straggler();
    return {};
  }
  if (must_report_straggler_) {
    return {};
  }
  return member.is_straggler() ? choose_straggler_delay() : choose_rejoin_delay(member);
}

/// Returns why the eviction that has just ended `member` makes this node a straggler, if it does. A link can
/// be so slow that each membership ends before any measurement.
std::optional<std::string> RejoinPolicy::find_eviction_cause(MemberStack& member) {
  const JobSettings& settings = member.get_context().get_settings();
  // R124: an eviction takes a lease, so one that follows another sooner was delayed with its admission.
  const Duration min_interval = std::min(settings.lease, JobSettings().lease) / 2;
  if (std::exchange(last_removal_time_, get_time()) > get_time() - min_interval && !member.is_straggler()) {
    environment_.trace_branch("delayed_eviction_not_counted");
    return std::nullopt;
  }
  const bool is_short = get_time() - join_time_ < settings.get_short_membership_duration();
  short_membership_count_ = is_short && !member.is_straggler() ? short_membership_count_ + 1 : 0;
  if (short_membership_count_ >= max_short_membership_count &&
      member.get_membership().get_detector().was_isolated(member.get_context().get_self())) {
    environment_.trace_branch("eviction_makes_straggler");
    return "it was evicted soon after each of its latest joins";
  }
  if (const std::optional<Address> peer = count_link_evictions(member)) {
    environment_.trace_branch("eviction_makes_straggler");
    return fmt::format("its link to {} stays broken", *peer);
  }
  return std::nullopt;
}

/// R96: counts the eviction that has just ended `member` for each silent peer, unless this node had an
/// outage. Returns the address of a peer that has reached `max_link_eviction_count`.
std::optional<Address> RejoinPolicy::count_link_evictions(MemberStack& member) {
  const FailureDetector& detector = member.get_membership().get_detector();
  if (get_time() - join_time_ >= member.get_context().get_settings().get_link_history_duration()) {
    link_eviction_counts_.clear();
  }
  if (member.is_straggler() || detector.has_recent_outage()) {
    return std::nullopt;
  }
  std::map<Address, std::uint32_t> counts;
  for (const Suspicion& suspicion : detector.get_suspicions()) {
    if (const Member* peer = member.get_context().get_view().find_member(suspicion.suspect)) {
      counts[peer->process.address] = link_eviction_counts_[peer->process.address];
    }
  }
  // Without a suspicion, only the other endpoint has watched the link. It is likely to be the previous one.
  if (!counts.empty()) {
    link_eviction_counts_ = std::move(counts);
  } else if (link_eviction_counts_.empty()) {
    link_eviction_counts_["another node"] = 0;
  }
  std::optional<Address> broken_peer;
  for (auto& [address, count] : link_eviction_counts_) {
    if (++count >= max_link_eviction_count) {
      broken_peer = address;
    }
  }
  return broken_peer;
}

Duration RejoinPolicy::choose_rejoin_delay(MemberStack& member) {
  // This node was paused or cut off from the majority, and no join succeeds before that has ended.
  if (!suspects_broken_link_) {
    environment_.trace_branch("rejoin_after_outage");
    return {};
  }
  // A node that is fenced again and again behind a broken link returns less and less often.
  const JobSettings& settings = member.get_context().get_settings();
  const bool is_repeated =
      last_fence_time_ != never && get_time() - last_fence_time_ < settings.get_link_history_duration();
  rejoin_delay_ = is_repeated ? std::clamp(rejoin_delay_ * 2, settings.get_min_rejoin_delay(),
                                           settings.get_max_rejoin_delay())
                              : Duration{};
  // A node that cannot reach a peer stalls the job again when it returns, so the job first gets time to
  // finish.
  if (std::ranges::any_of(member.get_membership().get_detector().get_suspicions(),
                          &Suspicion::is_accusation)) {
    rejoin_delay_ = std::max(rejoin_delay_, settings.get_min_rejoin_delay());
  }
  last_fence_time_ = get_time();
  return rejoin_delay_;
}

Duration RejoinPolicy::choose_straggler_delay() {
  if (get_time() < straggler_return_time_) {
    return straggler_return_time_ - get_time();
  }
  const bool is_repeated = get_time() - straggler_return_time_ < max_straggler_delay;
  straggler_delay_ =
      std::clamp(is_repeated ? straggler_delay_ * 4 : Duration{}, min_straggler_delay, max_straggler_delay);
  straggler_return_time_ = get_time() + straggler_delay_;
  environment_.log_event("rejoin_delayed", fmt::format("by {:.0f} s", to_seconds(straggler_delay_)));
  return straggler_delay_;
}

}  // namespace lifeline::detail
