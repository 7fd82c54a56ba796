// R1: The next voter takes over after 3/8 of a lease, and the result is part of the final view, or committed
// before it (R23). Without it, two crashes in a row delay the end by two leases; the only holder of the
// result crashes.
//
// R54: The voters shrink only to a set whose members have all answered since it was chosen. A replica set
// shrinks below the replica count only after a remaining replica has answered. Without it, the leavers pass
// the last votes or copies to a silent node.
//
// R60: After a lease of short epochs, all views but evictions wait for a quarter of a lease, or for the
// measured duration of two waves if that is longer. Without it, constant churn cancels every wave that needs
// a single epoch, so no phase ends and no bound is proven.
//
// R79: Once all members are leaving, clients wait and a final snapshot stays final, until every shard has a
// staying replica and the staying voters are a majority. Otherwise the leavers suspend the run, which the
// coordinator accepts only in such a view. Without it, a late replacement acknowledges updates, and its
// copies miss the notice.
//
// R95: While a node is suspected, a first voter that has stalled for a quarter of a lease lets the next voter
// coordinate. A new first voter keeps the role for a lease. Without it, each stall restarts the probes, and a
// silent node stays a member.
//
// R99: While a shard has no staying replica, the voters do not shrink to a set that tolerates fewer than two
// silent nodes and fewer than before. Beside a single staying node, the leavers also keep their replicas.
// Both end at three quarters of a notice, or at half of it while copies of 4 MiB or more delay the views.
// Without it, one paused node stops the views or the snapshot that the leavers need.
//
// R123: The view that ends the wait of R79 withdraws the leavers' suspension. An interrupt replaces that
// suspension, and is never withdrawn. Without it, the job stays paused after late replacements have taken
// over.
//
// R154: If the evidence against both endpoints of a broken link is equal, the only staying member is kept,
// provided that a majority of the voters remains. A leaver that is the only voter first gives votes to two
// other leavers. Without it, the leavers lose the only node that can take their shards.
//
// R160: While all staying members and all replicas of some shard are silent, leavers without a replica remain
// members, for up to three quarters of their notice. Without it, the only possible relay exits before the
// final snapshot needs it.
#include "membership/coordinator.hpp"

#include <fmt/format.h>

#include <bit>

namespace lifeline::detail {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

constexpr std::uint8_t max_forward_count = 2;

/// Every member processes every view, so a large cluster collects requests for longer.
constexpr Duration batch_time_per_member = microseconds(20);

/// These tolerate two silent nodes, so a set of this size needs no leavers.
constexpr std::size_t max_retained_voter_count = 5;

bool is_empty(const ViewDelta& delta, const View& view) {
  return delta.removed_members.empty() && delta.changed_members.empty() && delta.new_stragglers.empty() &&
         delta.changed_shards.empty() && delta.deleted_shards.empty() && delta.voters == view.voters &&
         !delta.completes_phase && !delta.finishes_round && !delta.phase && !delta.outcome &&
         !delta.recovery && !delta.table_generations;
}

bool changes_only_usages(ViewDelta delta, const View& view) {
  std::erase_if(delta.changed_shards, [&](const ShardConfig& shard) { return shard.version != delta.epoch; });
  return is_empty(delta, view);
}

bool differs_only_in_phase(const View& left, const View& right) {
  return left.phase.index + 1 == right.phase.index && left.members == right.members &&
         left.voters == right.voters && left.shards == right.shards && left.recovery == right.recovery;
}

/// R60: no wave passes a pending shard, which serves only after another view. So a pause that is due waits
/// briefly for a view without one, and no join adds one meanwhile.
bool awaits_pending_shards(const View& view, Duration churn_duration, Duration lease) {
  return churn_duration >= lease && churn_duration < lease * 9 / 8 &&
         std::ranges::any_of(view.shards, &ShardConfig::is_pending);
}

/// R79: whether `view` has outdated a leaver's request to end the run, after which clients may be answered.
bool is_outdated_leave_snapshot(RunState state, bool may_continue, const View& view) {
  return state == RunState::suspended && may_continue && !view.is_vacating;
}

/// Returns the recovery state of `view` with the changes in `requested` that `view` has not outdated.
RecoveryState rebase_recovery(const RecoveryState& requested, const View& view) {
  RecoveryState recovery = view.recovery;
  recovery.merge(requested);
  recovery.discard_late_save(view.recovery);
  if (!view.is_vacating) {
    recovery.withdraw_leaver_suspension();
  }
  return recovery;
}

/// An even set has the quorum of the next larger one, so even an unconfirmed candidate only adds tolerance.
/// The four voters that an eviction leaves of five would not survive two crashes before the next view.
void make_voter_count_odd(std::vector<NodeId>& voters, const std::vector<NodeId>& candidates) {
  const auto candidate =
      std::ranges::find_if(candidates, [&](NodeId id) { return std::ranges::count(voters, id) == 0; });
  if (voters.size() % 2 == 0 && candidate != candidates.end()) {
    voters.push_back(*candidate);
  }
}

}  // namespace

Coordinator::Coordinator(MemberContext& context, Messenger& messenger, FailureDetector& detector,
                         Consensus& consensus, const ViewPlanner& planner)
    : context_(context),
      messenger_(messenger),
      detector_(detector),
      consensus_(consensus),
      planner_(planner),
      eviction_policy_(context, messenger, detector),
      recovery_timer_(context, detector),
      sampled_last_node_id_(context.get_self()) {}

bool Coordinator::is_active() const {
  const View& view = context_.get_view();
  return !view.has_ended() && view.is_voter(context_.get_self()) &&
         detector_.get_coordinator() == context_.get_self();
}

void Coordinator::on_view() {
  const View& view = context_.get_view();
  if (!requests_.joins.empty()) {
    for (const Member& member : view.members) {
      requests_.joins.erase(member.process.nonce);
    }
  }
  std::erase_if(requests_.leaves, [&](NodeId id) {
    const Member* member = view.find_member(id);
    return member == nullptr || member->has_stopped();
  });
  std::erase_if(requests_.finishing_leaves, [&](NodeId id) {
    const Member* member = view.find_member(id);
    return member == nullptr || member->is_leaving;
  });
  std::erase_if(requests_.pool_shares, [&](const auto& entry) {
    const Member* member = view.find_member(entry.first);
    return member == nullptr || member->pool_share == entry.second;
  });
  std::erase_if(requests_.object_homes, [&](NodeId id) { return view.find_member(id) == nullptr; });
  std::erase_if(requests_.promotions, [&](const Promotion& promotion) {
    const ShardConfig* shard = view.find_shard(promotion.shard);
    return shard == nullptr || shard->version != promotion.version;
  });
  std::erase_if(requests_.sealed_shards, [&](const SealedShard& sealed) {
    return view.get_shard(sealed.shard).range.depth != sealed.depth;
  });
  std::erase_if(requests_.loaded_shards, [&](const LoadedShard& loaded) {
    const ShardConfig* shard = view.find_shard(loaded.shard);
    return shard == nullptr || shard->loader != loaded.loader;
  });
  std::erase_if(requests_.rollbacks, [&](const auto& entry) {
    const ShardConfig* shard = view.find_shard(entry.first);
    return shard == nullptr || shard->term != entry.second;
  });
  std::erase_if(requests_.ready_shards, [&](ShardId id) {
    const ShardConfig* shard = view.find_shard(id);
    return shard == nullptr || !shard->is_pending;
  });
  std::erase_if(requests_.deletions, [&](const auto& entry) { return view.is_shard_deleted(entry.first); });
  completes_phase_ = false;
  next_phase_.reset();
  has_undecided_value_ = false;
  recovery_ = rebase_recovery(recovery_, view);
  if (outcome_ && (outcome_->state == RunState::finished || outcome_->state == RunState::lost ||
                   is_outdated_leave_snapshot(outcome_->state, outcome_->may_continue, view))) {
    outcome_.reset();
  }
  // A view that only begins a phase gives the planner nothing new, unless it has displaced a planned one.
  const ViewPointer previous_view = std::exchange(view_, context_.get_view_pointer());
  needs_plan_ |= std::exchange(has_proposed_plan_, false) || !previous_view ||
                 !differs_only_in_phase(*previous_view, view);

  const Time now = context_.get_time();
  notices_.on_view(view, now, context_.get_settings().lease);
  recovery_timer_.on_view();
  // R60: the spread of a view, the reports of idle nodes and two waves take three round trips through the
  // tree. No round trip to this node itself is measured, so its estimate is the median of the neighbors'.
  const Duration lease = context_.get_settings().lease;
  const Duration tree_round_trip =
      detector_.get_round_trip(context_.get_self()) * std::bit_width(view.members.size());
  // An overloaded cluster has long round trips, and its leavers need each view soon.
  const Duration long_epoch_duration = std::clamp(get_wave_allowance() + (3 * tree_round_trip), lease / 4,
                                                  lease / (notices_.has_overdue_leave(now) ? 4 : 2));
  if (now - std::exchange(last_view_time_, now) >= long_epoch_duration) {
    churn_start_time_ = now;
  }
  resume_views();
  if (now - churn_start_time_ >= lease && !awaits_pending_shards(view, now - churn_start_time_, lease)) {
    context_.trace_branch("views_deferred_for_waves");
    deferral_end_time_ = now + long_epoch_duration;
  }
}

void Coordinator::on_report(Report report) {
  if (!is_active()) {
    const NodeId coordinator = detector_.get_coordinator();
    if (report.forward_count++ < max_forward_count && coordinator != context_.get_self()) {
      messenger_.send(coordinator, report);
    }
    return;
  }
  for (ProcessInfo& process : report.joins) {
    if (notices_.has_left_since_request(process)) {
      context_.trace_branch("join_of_leaver_ignored");
      continue;
    }
    needs_plan_ |= requests_.joins.emplace(process.nonce, std::move(process)).second;
  }
  const std::size_t leave_count = requests_.leaves.size() + requests_.finishing_leaves.size();
  requests_.leaves.insert(report.leaves.begin(), report.leaves.end());
  requests_.finishing_leaves.insert(report.finishing_leaves.begin(), report.finishing_leaves.end());
  if (requests_.leaves.size() + requests_.finishing_leaves.size() > leave_count) {
    needs_plan_ = true;
    discard_replica_probes();
  }
  for (const ShardId id : report.ready_shards) {
    needs_plan_ |= requests_.ready_shards.insert(id).second;
  }
  for (Straggler& straggler : report.stragglers) {
    if (context_.get_view().find_member(straggler.id) != nullptr) {
      requests_.leaves.insert(straggler.id);
      needs_plan_ |= eviction_policy_.record_straggler(std::move(straggler));
    }
  }
  for (const Promotion& promotion : report.promotions) {
    if (const ShardConfig* shard = context_.get_view().find_shard(promotion.shard);
        shard == nullptr || shard->version != promotion.version) {
      context_.trace_branch("outdated_promotion_ignored");
      continue;
    }
    needs_plan_ |= requests_.promotions.insert(promotion).second;
  }
  for (const LoadedShard& loaded : report.loaded_shards) {
    needs_plan_ |= requests_.loaded_shards.insert(loaded).second;
  }
  for (const SealedShard& sealed : report.sealed_shards) {
    needs_plan_ |= requests_.sealed_shards.insert(sealed).second;
  }
  for (const auto& [shard, usage] : report.shard_usages) {
    requests_.shard_usages[shard] = usage;
  }
  for (const auto& [shard, term] : report.rollbacks) {
    needs_plan_ |= term > requests_.rollbacks[shard];
    requests_.rollbacks[shard] = std::max(requests_.rollbacks[shard], term);
  }
  needs_plan_ |= report.finished_phase_count > requests_.finished_phase_count;
  requests_.finished_phase_count = std::max(requests_.finished_phase_count, report.finished_phase_count);
  needs_plan_ |= report.needs_object_pool && !std::exchange(requests_.needs_object_pool, true);
  needs_plan_ |= report.needs_key_pool && !std::exchange(requests_.needs_key_pool, true);
  for (const NodeId id : report.object_homes) {
    needs_plan_ |= requests_.object_homes.insert(id).second;
  }
  needs_plan_ |= table_generations_.merge(report.table_generations);
  for (const Suspicion& suspicion : report.suspicions) {
    eviction_policy_.record_suspicion(suspicion);
  }
  for (const NodeId node : report.awaited_nodes) {
    eviction_policy_.record_awaited_node(node);
  }
  if (report.undecided_epoch > context_.get_view().epoch) {
    needs_plan_ = has_undecided_value_ = true;
  }
  if (report.recovery) {
    recovery_.merge(*report.recovery);
    recovery_ = rebase_recovery(recovery_, context_.get_view());
    needs_plan_ |= recovery_ != context_.get_view().recovery;
  }
  if (report.end && !outcome_ &&
      !is_outdated_leave_snapshot(report.end->state, report.end->may_continue, context_.get_view())) {
    propose_outcome({.state = report.end->state,
                     .text = SharedBytes(report.end->cause),
                     .may_continue = report.end->may_continue});
  }
}

std::string Coordinator::describe_eviction(NodeId node) const {
  const auto eviction = std::ranges::find(requests_.evictions, node, &Eviction::node);
  if (eviction == requests_.evictions.end()) {
    return "an earlier coordinator proposed it";
  }
  if (context_.get_view().is_straggler(node)) {
    return "it is slow";
  }
  if (eviction->broken_link_peer != NodeId::none) {
    return fmt::format("its link to node {} is broken", to_number(eviction->broken_link_peer));
  }
  return eviction->is_dead ? "its process has exited" : "it was silent for a lease";
}

Duration Coordinator::get_wave_allowance() const {
  return milliseconds(20) +
         microseconds(200) * std::min<std::size_t>(context_.get_view().members.size(), 2000);
}

void Coordinator::defer_views() {
  deferral_end_time_ = std::max(deferral_end_time_, context_.get_time() + get_wave_allowance());
}

void Coordinator::request_deletion(ShardId shard, const ShardTotals& totals) {
  requests_.deletions.emplace(shard, totals);
  needs_plan_ = true;
  context_.wake_at(context_.get_time());
}

void Coordinator::request_pool_share(NodeId node, std::uint32_t share) {
  requests_.pool_shares[node] = share;
  needs_plan_ = true;
  context_.wake_at(context_.get_time());
}

void Coordinator::propose_phase_completion() {
  completes_phase_ = true;
  needs_plan_ = true;
  context_.wake_at(context_.get_time());
}

void Coordinator::propose_phase(PhaseDescriptor phase) {
  next_phase_ = std::move(phase);
  context_.wake_at(context_.get_time());
}

void Coordinator::propose_outcome(RunOutcome outcome) {
  outcome_ = std::move(outcome);
  needs_plan_ = true;
  context_.wake_at(context_.get_time());
}

void Coordinator::poll() {
  const Time now = context_.get_time();
  if (now >= next_sample_time_) {
    requests_.last_established_id = std::exchange(sampled_last_node_id_, context_.get_view().last_node_id);
    next_sample_time_ = now + context_.get_settings().lease * 3 / 2;
  }
  recovery_timer_.poll();
  // R95: each stall restarts the probes that an eviction needs.
  if (is_active() && eviction_policy_.has_recent_suspicion()) {
    detector_.yield_role_after_stall();
  }
  if (!is_active()) {
    step_down();
    return;
  }
  if (!std::exchange(was_active_, true) && context_.get_view().voters.front() != context_.get_self()) {
    context_.trace_branch("coordinator_takeover");
  }
  check_unavailable_shards();
  eviction_policy_.poll();
  if (consensus_.is_proposing()) {
    consensus_.poll();
    return;
  }
  requests_.evictions = eviction_policy_.find_evictions();
  const std::set<NodeId> link_endpoints = eviction_policy_.find_link_endpoints();
  needs_plan_ |= std::exchange(requests_.link_endpoints, link_endpoints) != link_endpoints;
  update_silent_nodes();
  needs_plan_ = needs_plan_ || has_new_confirmation();
  needs_plan_ |= !requests_.standby_leavers.empty() && requests_.standby_leavers != find_standby_leavers();
  needs_plan_ |= context_.is_due(std::min(retention_end_time_, vote_end_time_));
  needs_plan_ |= are_usages_due();
  const Time batch_end_time = last_view_time_ + batch_time_per_member * context_.get_view().members.size();
  if (outcome_ || completes_phase_ || next_phase_ ||
      ((!requests_.evictions.empty() || (needs_plan_ && context_.is_due(deferral_end_time_))) &&
       context_.is_due(batch_end_time))) {
    propose_next_view();
  }
}

/// Sizes change all the time, so they mostly wait for a view with another cause.
bool Coordinator::are_usages_due() {
  return !requests_.shard_usages.empty() &&
         context_.is_due(last_view_time_ + context_.get_settings().lease / 4);
}

/// Each new size can move replicas, whose promotions cause the next view. So the sizes are applied in
/// batches, and otherwise only to plans that place shards anyway.
bool Coordinator::may_apply_usages() const {
  return context_.get_time() >= next_usage_time_ || !requests_.joins.empty() || !requests_.leaves.empty() ||
         !requests_.finishing_leaves.empty() || !requests_.evictions.empty() ||
         !requests_.sealed_shards.empty();
}

/// Passes the joins on, because only the joiners themselves would repeat them.
void Coordinator::step_down() {
  if (!std::exchange(was_active_, false)) {
    return;
  }
  consensus_.abandon_proposal();
  Report report;
  for (auto& [nonce, process] : std::exchange(requests_.joins, {})) {
    report.joins.push_back(std::move(process));
  }
  if (!report.joins.empty()) {
    messenger_.send(detector_.get_coordinator(), report);
  }
  requests_.pool_shares.clear();
  voter_candidates_.clear();
  nomination_times_.clear();
  discard_replica_probes();
  outcome_.reset();
  needs_plan_ = true;
}

void Coordinator::check_unavailable_shards() {
  const View& view = context_.get_view();
  if (const std::optional<ShardId> id = recovery_timer_.find_lost_shard(); id && !outcome_) {
    const bool can_return = !view.get_shard(*id).evicted_replicas.empty();
    propose_outcome({.state = RunState::lost,
                     .text = SharedBytes(fmt::format(
                         "shard_lost: every replica of shard {} {}", to_number(*id),
                         can_return ? "was unreachable for the recovery timeout" : "has crashed")),
                     .may_continue = !view.recovery.suspension || view.recovery.suspension->may_continue()});
  }
}

void Coordinator::update_silent_nodes() {
  const bool has_recent_joiner =
      !requests_.joins.empty() || context_.get_view().last_node_id > requests_.last_established_id;
  const std::set<NodeId> suspects = eviction_policy_.find_silent_suspects();
  const std::set<NodeId> silent_nodes = has_recent_joiner ? suspects : std::set<NodeId>();
  std::set<NodeId> awaited_nodes = suspects;
  std::erase_if(awaited_nodes, [this](NodeId id) { return !eviction_policy_.is_awaited(id); });
  needs_plan_ |= std::exchange(requests_.silent_nodes, silent_nodes) != silent_nodes;
  needs_plan_ |= std::exchange(requests_.awaited_nodes, awaited_nodes) != awaited_nodes;
}

bool Coordinator::is_leaving(const Member& member) const {
  return member.is_leaving || requests_.leaves.contains(member.id) ||
         requests_.finishing_leaves.contains(member.id);
}

void Coordinator::update_retained_leavers() {
  const View& view = context_.get_view();
  const std::vector<Straggler> new_stragglers = eviction_policy_.get_new_stragglers();
  // R99: if the only staying node falls silent, the leavers need every shard for their final snapshot.
  const bool keeps_replicas =
      vote_end_time_ != never &&
      std::ranges::count_if(view.members, [this](const Member& member) { return !is_leaving(member); }) == 1;
  requests_.retained_leavers.clear();
  retention_end_time_ = never;
  for (const Member& member : view.members) {
    if (!is_leaving(member)) {
      continue;
    }
    const Time end_time = keeps_replicas ? notices_.get_vote_end_time(member, context_.get_time())
                                         : notices_.get_retention_end_time(member, context_.get_time());
    if (!view.is_straggler(member.id) && std::ranges::count(new_stragglers, member.id, &Straggler::id) == 0 &&
        !context_.is_due(end_time)) {
      requests_.retained_leavers.insert(member.id);
      retention_end_time_ = std::min(retention_end_time_, end_time);
    }
  }
}

/// R160: a silent node reports no notice. If no staying member answers, the run may need a final snapshot,
/// and any leaver may be the only possible relay (R149) for a shard whose replicas are all silent.
std::set<NodeId> Coordinator::find_standby_leavers() {
  const View& view = context_.get_view();
  const auto is_silent = [this](NodeId id) { return eviction_policy_.has_missed_probe(id); };
  if (std::ranges::any_of(
          view.members, [&](const Member& member) { return !is_leaving(member) && !is_silent(member.id); }) ||
      std::ranges::none_of(view.shards, [&](const ShardConfig& shard) {
        return !shard.is_pending && !shard.replicas.empty() && std::ranges::all_of(shard.replicas, is_silent);
      })) {
    return {};
  }
  std::set<NodeId> leavers;
  for (const Member& member : view.members) {
    if (member.is_leaving && !view.is_straggler(member.id) &&
        !context_.is_due(notices_.get_vote_end_time(member, context_.get_time()))) {
      leavers.insert(member.id);
    }
  }
  return leavers;
}

std::vector<NodeId> Coordinator::list_remaining_voters() const {
  std::vector<NodeId> voters = context_.get_view().voters;
  for (const Eviction& eviction : requests_.evictions) {
    std::erase(voters, eviction.node);
  }
  return voters;
}

/// R154: as the only voter, a leaver behind a broken link would evict the staying members. While one of them
/// is silent, returns that voter and two further leavers, whose probes then decide. Otherwise returns no
/// node.
std::vector<NodeId> Coordinator::choose_leaving_voters() const {
  constexpr std::size_t voter_count = 3;
  const View& view = context_.get_view();
  const auto is_silent_staying_member = [this](const Member& member) {
    return !is_leaving(member) && is_silent_non_voter(member.id);
  };
  if (view.voters.size() > 1 || std::ranges::none_of(view.members, is_silent_staying_member)) {
    return {};
  }
  std::vector<NodeId> voters = view.voters;
  for (const Member& member : view.members) {
    if (voters.size() < voter_count && !view.is_voter(member.id) && !is_silent_non_voter(member.id) &&
        std::ranges::count(requests_.evictions, member.id, &Eviction::node) == 0) {
      voters.push_back(member.id);
    }
  }
  return voters.size() == voter_count ? voters : std::vector<NodeId>();
}

/// R99: a shard without a staying replica needs further views before its leavers exit. Returns the time until
/// which the voters therefore do not shrink to `candidate_count`, which is in the past if they may do so now.
Time Coordinator::find_vote_end_time(std::size_t candidate_count) const {
  const View& view = context_.get_view();
  const std::vector<NodeId> voters = list_remaining_voters();
  const auto is_staying = [&](NodeId id) {
    return !is_leaving(*view.find_member(id)) &&
           std::ranges::count(requests_.evictions, id, &Eviction::node) == 0;
  };
  const auto is_leaver = [&](NodeId id) { return is_leaving(*view.find_member(id)); };
  // The candidates are odd in number, so two more voters tolerate one more silent node.
  if (candidate_count == 0 || candidate_count + 2 > std::min(voters.size(), max_retained_voter_count) ||
      std::ranges::none_of(view.shards, [&](const ShardConfig& shard) {
        return std::ranges::any_of(shard.replicas, is_leaver) &&
               std::ranges::none_of(shard.replicas, is_staying);
      })) {
    return Time::min();
  }
  Time end_time = never;
  for (const NodeId id : voters | std::views::filter(is_leaver)) {
    end_time = std::min(end_time, notices_.get_vote_end_time(*view.find_member(id), context_.get_time()));
  }
  return end_time;
}

void Coordinator::update_voter_candidates() {
  std::vector<NodeId> candidates =
      planner_.choose_voters(context_.get_view(), [this](NodeId id) { return is_eligible_voter(id); });
  vote_end_time_ = find_vote_end_time(candidates.size());
  if (context_.is_due(vote_end_time_)) {
    vote_end_time_ = never;
  } else {
    context_.trace_branch("leavers_keep_votes");
    candidates = list_remaining_voters();
  }
  if (candidates.empty()) {
    candidates = choose_leaving_voters();
  }
  if (!std::ranges::is_permutation(candidates, voter_candidates_)) {
    voter_selection_time_ = context_.get_time();
  }
  voter_candidates_ = std::move(candidates);
}

bool Coordinator::is_eligible_voter(NodeId id) const {
  return std::ranges::count(requests_.evictions, id, &Eviction::node) == 0 &&
         !requests_.leaves.contains(id) && !requests_.finishing_leaves.contains(id) &&
         !is_silent_non_voter(id);
}

bool Coordinator::is_silent_non_voter(NodeId id) const {
  return !context_.get_view().is_voter(id) &&
         detector_.get_silence(id) >= context_.get_detection_settings().get_takeover_timeout();
}

/// Returns the voters that may be proposed now. R2: a new voter has answered a ping since its nomination.
/// R54: every voter of a smaller set has answered since the set was chosen, because a silent node reports no
/// notice, and looks like one that stays.
std::optional<std::vector<NodeId>> Coordinator::find_confirmed_voters() {
  const View& view = context_.get_view();
  const bool is_smaller_set = voter_candidates_.size() < view.voters.size();
  bool are_confirmed = !voter_candidates_.empty();
  for (const NodeId id : voter_candidates_) {
    if (is_smaller_set || !view.is_voter(id)) {
      are_confirmed &= detector_.confirm_node(id, voter_selection_time_);
    }
  }
  if (are_confirmed || is_smaller_set) {
    nomination_times_.clear();
    return are_confirmed ? std::optional(voter_candidates_) : std::nullopt;
  }
  // A late candidate delays the others only for a retry interval.
  const std::set<NodeId> nominees = confirm_nominees();
  const Time first_nomination_time = std::ranges::min(std::views::values(nomination_times_));
  if (nominees.empty() ||
      !context_.is_due(first_nomination_time + context_.get_detection_settings().get_retry_interval())) {
    return std::nullopt;
  }
  std::vector<NodeId> voters = planner_.choose_voters(
      view, [&](NodeId id) { return (view.is_voter(id) || nominees.contains(id)) && is_eligible_voter(id); });
  return voters.size() >= view.voters.size() ? std::optional(std::move(voters)) : std::nullopt;
}

/// Nominates the candidates, and returns the nominees that have answered. A nomination lasts until the set is
/// complete, so a join that changes the candidates voids no answer.
std::set<NodeId> Coordinator::confirm_nominees() {
  for (const NodeId id : voter_candidates_) {
    nomination_times_.try_emplace(id, context_.get_time());
  }
  std::set<NodeId> nominees;
  for (const auto& [id, time] : nomination_times_) {
    if (!context_.get_view().is_voter(id) && detector_.confirm_node(id, time)) {
      nominees.insert(id);
    }
  }
  return nominees;
}

/// R54: retains the holders that `delta` drops from a replica set below the replica count, unless a remaining
/// replica has answered. Returns whether it has retained any.
bool Coordinator::retain_needed_leavers(const ViewDelta& delta) {
  replica_probe_time_ = std::min(replica_probe_time_, context_.get_time());
  unconfirmed_replicas_.clear();
  for (const ShardConfig& shard : delta.changed_shards) {
    const ShardConfig* previous = context_.get_view().find_shard(shard.id);
    if (previous == nullptr || shard.replicas.size() >= context_.get_settings().replica_count) {
      continue;
    }
    std::vector<NodeId> dropped_replicas = previous->replicas;
    std::erase_if(dropped_replicas, [&](NodeId id) {
      return shard.has_replica(id) || std::ranges::count(requests_.evictions, id, &Eviction::node) > 0;
    });
    // A learner that `delta` promotes has just acknowledged its copy.
    if (!dropped_replicas.empty() && std::ranges::none_of(shard.replicas, [&](NodeId id) {
          return !previous->has_replica(id) || detector_.confirm_node(id, replica_probe_time_);
        })) {
      requests_.retained_leavers.insert(dropped_replicas.begin(), dropped_replicas.end());
      unconfirmed_replicas_.insert(shard.replicas.begin(), shard.replicas.end());
    }
  }
  if (unconfirmed_replicas_.empty()) {
    replica_probe_time_ = never;
  }
  return !unconfirmed_replicas_.empty();
}

void Coordinator::discard_replica_probes() {
  unconfirmed_replicas_.clear();
  replica_probe_time_ = never;
}

/// Whether the voters or replicas for which the latest plan has waited have answered, or must be replaced.
bool Coordinator::has_new_confirmation() {
  const std::vector<NodeId>& voters = context_.get_view().voters;
  return std::ranges::any_of(unconfirmed_replicas_,
                             [this](NodeId id) { return detector_.confirm_node(id, replica_probe_time_); }) ||
         (voter_candidates_ != voters &&
          (find_confirmed_voters().value_or(voters) != voters ||
           std::ranges::any_of(voter_candidates_, [this](NodeId id) { return is_silent_non_voter(id); })));
}

std::vector<NodeId> Coordinator::select_voters() {
  update_voter_candidates();
  return find_confirmed_voters().value_or(list_remaining_voters());
}

void Coordinator::propose_next_view() {
  const View& view = context_.get_view();
  ViewDelta delta{.epoch = view.epoch + 1, .voters = view.voters, .outcome = outcome_};
  has_proposed_plan_ = !next_phase_ || needs_plan_ || !requests_.evictions.empty() ||
                       (!requests_.shard_usages.empty() && may_apply_usages());
  std::map<ProcessNonce, ProcessInfo> deferred_joins;
  if (!outcome_ && !has_proposed_plan_) {
    delta.phase = next_phase_;
  } else if (!outcome_) {
    requests_.voters = select_voters();
    if (!requests_.evictions.empty()) {
      make_voter_count_odd(requests_.voters, voter_candidates_);
    }
    update_retained_leavers();
    requests_.standby_leavers = find_standby_leavers();
    const Duration lease = context_.get_settings().lease;
    if (last_view_time_ - churn_start_time_ >= lease &&
        awaits_pending_shards(view, context_.get_time() - churn_start_time_, lease)) {
      deferred_joins.swap(requests_.joins);
    }
    std::map<ShardId, ShardUsage> deferred_usages;
    if (!may_apply_usages()) {
      deferred_usages.swap(requests_.shard_usages);
    }
    delta = planner_.plan_delta(view, requests_);
    if (retain_needed_leavers(delta)) {
      context_.trace_branch("leaver_awaits_remaining_replica");
      delta = planner_.plan_delta(view, requests_);
    }
    delta.new_stragglers = eviction_policy_.get_new_stragglers();
    delta.completes_phase = completes_phase_;
    delta.phase = next_phase_;
    if (recovery_ != view.recovery) {
      delta.recovery = recovery_;
    }
    if (TableGenerations generations = view.table_generations; generations.merge(table_generations_)) {
      delta.table_generations = std::move(generations);
    }
    // Each view causes a plan, by which time further sizes have arrived.
    if (changes_only_usages(delta, view) && !are_usages_due()) {
      delta.changed_shards.clear();
    } else if (!std::exchange(requests_.shard_usages, {}).empty()) {
      next_usage_time_ = context_.get_time() + context_.get_settings().lease / 4;
    }
    requests_.shard_usages.merge(deferred_usages);
  }
  needs_plan_ = !deferred_joins.empty();
  if (needs_plan_) {
    requests_.joins.merge(deferred_joins);
    deferral_end_time_ = context_.schedule_after(context_.get_settings().lease / 128);
  }
  if (!is_empty(delta, view)) {
    // Members report to the first voter, and would need a heartbeat to notice each silent one. The order
    // alone causes no view, because two coordinators behind a broken link would alternate it.
    std::ranges::stable_partition(delta.voters, [this](NodeId id) { return id == context_.get_self(); });
    consensus_.propose_delta(SharedBytes(encode(delta)));
  } else if (!consensus_.get_accepted_delta().empty()) {
    // An earlier coordinator may have decided this value without telling anyone.
    consensus_.propose_delta(consensus_.get_accepted_delta());
  } else if (has_undecided_value_) {
    context_.trace_branch("undecided_value_resolved");
    consensus_.propose_delta(SharedBytes(encode(delta)));
  } else {
    has_proposed_plan_ = false;
  }
}

}  // namespace lifeline::detail
