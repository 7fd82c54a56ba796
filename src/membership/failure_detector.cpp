// R58: After a fifth of its notice, a leaver shortens the lease of its neighbors and of the voters to a third
// of the notice, but not below 2 s. Without it, with a long lease, the notice ends before the eviction of a
// silent replica.
//
// R122: An answer confirms a node for R2, R52 and R54 only if its ping followed the confirming node's latest
// stall. Without it, a coordinator that resumes from a pause passes the votes to nodes that have crashed
// meanwhile.
//
// R250: A lease lasts for at least 32 recent round trips, and the confirmation of a broken link for 64.
// Without it, the job's own traffic gets nodes evicted, whose copies add more traffic.
#include "membership/failure_detector.hpp"

#include <fmt/format.h>

#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

FailureDetector::FailureDetector(MemberContext& context, Messenger& messenger)
    : context_(context),
      messenger_(messenger),
      next_check_time_(context.get_time()),
      last_check_time_(context.get_time()),
      last_poll_time_(context.get_time()),
      last_answer_time_(context.get_time()),
      quorum_tracker_(context),
      round_trips_(context),
      last_node_id_(context.get_view().last_node_id) {
  messenger.register_handler(this, &FailureDetector::on_ping);
  messenger.register_handler(this, &FailureDetector::on_pong);
}

void FailureDetector::set_neighbors(const WatchedNodes& neighbors) {
  const Time now = context_.get_time();
  if (const NodeId last_id = context_.get_view().last_node_id; last_id != last_node_id_) {
    last_earlier_id_ = now >= admission_expiry_time_ ? last_node_id_ : last_earlier_id_;
    last_node_id_ = last_id;
    admission_expiry_time_ = now + context_.get_detection_settings().get_retry_interval();
  }
  const bool is_first_voter = context_.get_view().voters.front() == context_.get_self();
  first_voter_time_ = is_first_voter ? std::min(first_voter_time_, now) : never;
  for (auto& [node, peer] : peers_) {
    peer.is_neighbor = false;
    if (peer.frequent_end_time == never) {
      peer.frequent_end_time = now;
    }
  }
  for (const NodeId node : neighbors.infrequent) {
    peers_[node].is_neighbor = true;
  }
  for (const NodeId node : neighbors.frequent) {
    peers_[node].is_neighbor = true;
    increase_frequency(peers_[node], never);
  }
  std::erase_if(peers_, [&](const auto& entry) {
    return entry.first == context_.get_self() || context_.get_view().find_member(entry.first) == nullptr;
  });
  std::erase_if(exited_voters_, [this](NodeId id) { return !context_.get_view().is_voter(id); });
  schedule_check(now);
}

void FailureDetector::watch_node(NodeId node) {
  if (node != context_.get_self() && context_.get_view().find_member(node) != nullptr) {
    increase_frequency(peers_[node],
                       context_.get_time() + context_.get_detection_settings().get_watch_duration());
  }
}

void FailureDetector::watch_link(NodeId node) {
  if (node == context_.get_self() || context_.get_view().find_member(node) == nullptr) {
    return;
  }
  const auto [entry, is_new] = peers_.try_emplace(node);
  entry->second.link_watch_end_time =
      context_.get_time() +
      scale_duration(context_.get_detection_settings().get_watch_duration(), entry->second.slowdown);
  if (is_new) {
    schedule_check(context_.get_time());
    context_.wake_at(context_.get_time());
  }
}

bool FailureDetector::confirm_node(NodeId node, Time since) {
  watch_node(node);
  const auto entry = peers_.find(node);
  if (entry == peers_.end()) {
    return node == context_.get_self();
  }
  Peer& peer = entry->second;
  // R122: the peer may have failed unobserved while this node was stalled.
  since = std::max(since, discounted_stall_end_time_);
  if (peer.answer && peer.answer->ping_time >= since) {
    return is_reachable(node);
  }
  // The peer's own pings postpone those of this node, so they cannot be relied on to repeat a lost one.
  if (peer.last_ping_time < since || context_.is_due(peer.last_ping_time + get_ping_interval(peer))) {
    peer.next_ping_time = {};
    schedule_check(context_.get_time());
    context_.wake_at(context_.get_time());
  }
  return false;
}

void FailureDetector::announce_overdue_leave(Duration lease) {
  if (lease < context_.get_settings().lease && !announced_lease_) {
    announced_lease_ = lease;
    shorten_lease(lease);
  }
}

void FailureDetector::shorten_lease(std::optional<Duration> lease) {
  if (!lease) {
    return;
  }
  const Time now = context_.get_time();
  lease_reset_time_ = now + *lease;
  if (*lease < context_.get_detection_settings().lease) {
    context_.trace_branch("lease_shortened");
    // The gaps between the earlier polls and answers are no stall and no outage by the new timeouts either.
    discount_own_stall();
    last_answer_time_ = now;
    context_.set_detection_lease(*lease);
    ping_all_nodes();
    context_.wake_at(now);
  }
}

void FailureDetector::poll_shortened_lease() {
  if (announced_lease_) {
    // Frequent pings carry the lease to the nodes that can observe and evict whichever delays the leave.
    std::vector<NodeId> nodes = context_.get_view().voters;
    for (const auto& [node, peer] : peers_) {
      if (peer.is_neighbor) {
        nodes.push_back(node);
      }
    }
    std::ranges::for_each(nodes, [this](NodeId node) { watch_node(node); });
  } else if (context_.get_time() >= lease_reset_time_) {
    lease_reset_time_ = never;
    context_.set_detection_lease(context_.get_settings().lease);
  }
}

void FailureDetector::record_exits(const std::set<NodeId>& nodes) {
  const View& view = context_.get_view();
  for (const NodeId node : nodes) {
    // This node may end the run before its next heartbeat, and its neighbors may have no other source.
    if (view.is_voter(node) && exited_voters_.insert(node).second &&
        exited_voters_.size() == (view.voters.size() + 1) / 2) {
      majority_exit_time_ = context_.get_time();
      ping_all_nodes();
    }
  }
}

void FailureDetector::increase_frequency(Peer& peer, Time end_time) {
  const Time now = context_.get_time();
  if (peer.frequent_end_time < now) {
    peer.next_ping_time = {};
    schedule_check(now);
    context_.wake_at(now);
  }
  peer.frequent_end_time = std::max(peer.frequent_end_time, end_time);
}

Duration FailureDetector::get_ping_interval(const Peer& peer) const {
  const JobSettings& settings = context_.get_detection_settings();
  // A silent peer is pinged at every heartbeat. An accusation that outlasts an outage looks like a broken
  // link.
  const bool is_frequent =
      peer.frequent_end_time > context_.get_time() || peer.first_unanswered_time != never;
  // The few permanent heartbeats do not back off: they carry the quorum reports, and show the recovery.
  const int backoff_factor = peer.frequent_end_time == never ? 1 : static_cast<int>(peer.slowdown);
  return backoff_factor *
         (is_frequent ? settings.get_heartbeat_interval() : settings.get_idle_ping_interval());
}

FailureDetector::Answer& FailureDetector::record_answer(Peer& peer) {
  discount_own_outage(peer);
  peer.first_unanswered_time = never;
  // The FIN of a sentinel can overtake the last messages on the other connection.
  peer.connection.on_answer(context_.get_time() - context_.get_settings().get_retry_interval());
  if (!suspicions_.empty()) {
    schedule_check(context_.get_time());
  }
  Answer& answer = peer.answer ? *peer.answer : peer.answer.emplace(Answer{});
  answer.time = context_.get_time();
  return answer;
}

void FailureDetector::record_round_trip(NodeId node, Time start_time) {
  const auto entry = peers_.find(node);
  if (entry != peers_.end() &&
      (entry->second.first_unanswered_time == never || entry->second.first_unanswered_time <= start_time)) {
    Peer& peer = entry->second;
    record_answer(peer);
    // Frequent pings continue, because they carry the quorum reports.
    if (peer.frequent_end_time <= context_.get_time() && !context_.get_view().has_ended()) {
      peer.next_ping_time = context_.get_time() + get_ping_interval(peer);
    }
  }
}

void FailureDetector::ping_all_nodes() {
  for (auto& [node, peer] : peers_) {
    peer.next_ping_time = {};
  }
  schedule_check(context_.get_time());
}

template <typename Function>
void FailureDetector::update_peers_at(const Address& address, Function update) {
  for (auto& [node, peer] : peers_) {
    const Member* member = context_.get_view().find_member(node);
    if (member != nullptr && member->process.address == address) {
      update(node, peer);
      schedule_check(context_.get_time());
    }
  }
}

void FailureDetector::on_connection_closed(const Address& address) {
  // The next poll drops the entry of a member that is not watched, unless the close turns out to be a loss.
  for (const Member& member : context_.get_view().members) {
    if (member.process.address == address && member.id != context_.get_self()) {
      peers_[member.id].connection.on_close(context_.get_time());
      schedule_check(context_.get_time());
    }
  }
}

void FailureDetector::on_connection_lost(const Address& address) {
  // The ping opens a new connection, which is refused if the process has crashed.
  update_peers_at(address, [this](NodeId node, Peer& peer) {
    peer.next_ping_time = {};
    if (peer.connection.has_closed()) {
      watch_node(node);
    }
  });
}

void FailureDetector::on_connection_refused(const Address& address) {
  update_peers_at(address, [this](NodeId node, Peer& peer) {
    if (node > last_earlier_id_ && context_.get_time() < admission_expiry_time_) {
      // The refused dial may have been meant for an earlier process at the address of this new member.
      context_.trace_branch("early_refusal_ignored");
      peer.next_ping_time = std::min(peer.next_ping_time, admission_expiry_time_);
    } else {
      peer.connection.on_refusal();
    }
  });
}

void FailureDetector::on_wrong_recipient(NodeId node, ProcessNonce nonce) {
  const Member* member = context_.get_view().find_member(node);
  if (member != nullptr && member->process.nonce != nonce && peers_.contains(node)) {
    peers_[node].connection.on_replacement();
    schedule_check(context_.get_time());
  }
}

void FailureDetector::on_joiner_answer(NodeId node, ProcessNonce nonce) {
  on_wrong_recipient(node, nonce);
  if (const auto entry = peers_.find(node); entry != peers_.end()) {
    discount_own_outage(entry->second);
    entry->second.first_unanswered_time = never;
  }
}

void FailureDetector::record_epoch(NodeId node, Epoch epoch) {
  if (const auto entry = peers_.find(node); entry != peers_.end()) {
    entry->second.epoch = std::max(entry->second.epoch, epoch);
  }
}

void FailureDetector::on_ping(const Sender& sender, const Ping& ping) {
  shorten_lease(ping.shortened_lease);
  record_exits(ping.exited_voters);
  round_trips_.record_peer_estimate(sender.id, ping.round_trip);
  messenger_.reply(sender, Pong{.ping_send_time = ping.send_time,
                                .quorum = make_quorum_report(),
                                .was_isolated = was_isolated(context_.get_self()),
                                .shortened_lease = announced_lease_,
                                .exited_voters = exited_voters_,
                                .round_trip = round_trips_.get_own_estimate(sender.id)});
  const auto entry = peers_.find(sender.id);
  // A confirmation may have been delayed, so it does not outweigh this node's own unanswered pings.
  if (!ping.confirmation || entry == peers_.end() ||
      get_silence(sender.id) >= context_.get_detection_settings().get_heartbeat_interval()) {
    return;
  }
  // This overestimates the time by the network delay. Confirmations go to higher ids only, so no cycle
  // repeats it.
  quorum_tracker_.record_quorum(context_.get_time() - ping.confirmation->age);
  Peer& peer = entry->second;
  record_answer(peer).lacks_quorum = ping.confirmation->lacks_quorum;
  // Both endpoints of a congested link measure it.
  if (!context_.get_view().has_ended() && peer.slowdown == 1) {
    peer.next_ping_time = context_.get_time() + get_ping_interval(peer) * 5 / 4;
  }
}

void FailureDetector::on_pong(const Sender& sender, const Pong& pong) {
  shorten_lease(pong.shortened_lease);
  record_exits(pong.exited_voters);
  round_trips_.record_peer_estimate(sender.id, pong.round_trip);
  // A pause of this node is no congestion.
  discount_own_stall();
  if (pong.ping_send_time >= discounted_stall_end_time_) {
    round_trips_.record_measurement(sender.id, context_.get_time() - pong.ping_send_time);
  }
  // Counting from the ping's send time keeps a cycle of pongs from renewing its own evidence.
  quorum_tracker_.record_quorum(pong.ping_send_time - pong.quorum.age);
  if (const auto entry = peers_.find(sender.id); entry != peers_.end()) {
    Answer& answer = record_answer(entry->second);
    answer.ping_time = std::max(answer.ping_time, pong.ping_send_time);
    answer.lacks_quorum = pong.quorum.lacks_quorum;
    answer.was_isolated = pong.was_isolated;
    entry->second.connection.on_answer(pong.ping_send_time);
  }
}

void FailureDetector::poll() {
  discount_own_stall();
  if (!context_.is_due(next_check_time_)) {
    return;
  }
  discount_congestion();
  poll_shortened_lease();
  for (const auto& [node, peer] : peers_) {
    if (peer.connection.has_exited()) {
      record_exits({node});
    }
  }
  const Time now = context_.get_time();
  if (has_quorum()) {
    quorum_tracker_.record_quorum(now);
  } else if (!suspicions_.empty() && quorum_tracker_.is_overdue()) {
    // The other nodes wait for their neighbors' reports, since pings from all would overload slow voters.
    for (const NodeId voter : context_.get_view().voters) {
      watch_node(voter);
    }
  }
  last_answer_time_ = peers_.empty() ? now : last_answer_time_;
  replace_dead_neighbors();
  std::erase_if(peers_, [now](const auto& entry) {
    const Peer& peer = entry.second;
    return !peer.is_neighbor && std::max(peer.frequent_end_time, peer.link_watch_end_time) <= now;
  });
  next_check_time_ = now + context_.get_detection_settings().get_heartbeat_interval();
  suspicions_.clear();
  for (auto& [node, peer] : peers_) {
    poll_peer(node, peer);
  }
  context_.wake_at(next_check_time_);
}

// R250
void FailureDetector::discount_congestion() {
  round_trips_.update_median();
  for (auto& [node, peer] : peers_) {
    if (peer.first_unanswered_time != never) {
      peer.first_unanswered_time = context_.get_time() - get_unanswered_duration(peer);
    }
    peer.slowdown = round_trips_.get_slowdown(node);
  }
  last_check_time_ = context_.get_time();
}

Duration FailureDetector::get_unanswered_duration(const Peer& peer) const {
  if (peer.first_unanswered_time == never) {
    return {};
  }
  const Time slowdown_start_time = std::max(peer.first_unanswered_time, last_check_time_);
  return slowdown_start_time - peer.first_unanswered_time +
         scale_duration(context_.get_time() - slowdown_start_time, 1 / peer.slowdown);
}

/// All neighbors may have left before they passed on the view that removes this node.
void FailureDetector::replace_dead_neighbors() {
  const View& view = context_.get_view();
  if (view.has_ended() || peers_.empty() ||
      !std::ranges::all_of(std::views::values(peers_), &ConnectionEvidence::is_refusing, &Peer::connection)) {
    return;
  }
  std::vector<NodeId> candidates = view.slots;
  std::erase_if(candidates, [this](NodeId id) { return id == context_.get_self() || is_refusing(id); });
  if (!candidates.empty()) {
    context_.trace_branch("dead_neighbors_replaced");
    watch_node(candidates[context_.draw_index(candidates.size())]);
  }
}

// R3: the silence that a stalled node observes says nothing about its peers.
void FailureDetector::discount_own_stall() {
  const Time now = context_.get_time();
  const Duration poll_gap = now - std::exchange(last_poll_time_, now);
  // An idle node polls at every heartbeat, which is more often.
  if (poll_gap >= context_.get_detection_settings().get_probe_duration()) {
    has_yielded_role_ = is_yielding_role();
    stall_end_time_ = now;
  }
  if (poll_gap < context_.get_detection_settings().get_takeover_timeout()) {
    return;
  }
  context_.trace_branch("own_stall_discounted");
  context_.get_environment().log_event("stalled", fmt::format("for up to {:.3f} s", to_seconds(poll_gap)));
  quorum_tracker_.discount_stall(poll_gap);
  discounted_stall_end_time_ = now;
  for (auto& [node, peer] : peers_) {
    peer.first_unanswered_time = never;
  }
}

// R3: if all peers were silent, the outage was this node's own. Each connection then needs time to recover.
void FailureDetector::discount_own_outage(const Peer& answering_peer) {
  const Time now = context_.get_time();
  const bool ends_isolation = is_isolated();
  last_answer_time_ = now;
  if (!ends_isolation) {
    return;
  }
  last_isolation_time_ = now;
  if (answering_peer.first_unanswered_time > now - context_.get_detection_settings().get_outage_timeout()) {
    return;
  }
  context_.trace_branch("own_outage_discounted");
  for (Peer& peer : std::views::values(peers_)) {
    peer.first_unanswered_time =
        peer.first_unanswered_time == never
            ? never
            : std::max(peer.first_unanswered_time,
                       now - context_.get_detection_settings().get_takeover_timeout());
    peer.next_ping_time = {};
  }
  schedule_check(now);
}

bool FailureDetector::is_isolated() const {
  return context_.get_time() - last_answer_time_ >= context_.get_detection_settings().get_outage_timeout();
}

bool FailureDetector::was_isolated(NodeId node) const {
  if (node == context_.get_self()) {
    return is_isolated() ||
           last_isolation_time_ >
               context_.get_time() - context_.get_detection_settings().get_outage_history_duration();
  }
  const auto entry = peers_.find(node);
  return entry != peers_.end() && entry->second.answer.value_or(Answer{}).was_isolated;
}

// R50: no other voter can tell the only one that the outage is its own. With one peer, nothing can.
Duration FailureDetector::get_accusation_timeout() const {
  const View& view = context_.get_view();
  const bool is_only_voter = view.voters.size() == 1 && view.is_voter(context_.get_self());
  return is_only_voter && view.members.size() > 2 && is_isolated()
             ? context_.get_detection_settings().get_isolated_accusation_timeout()
             : context_.get_detection_settings().lease;
}

void FailureDetector::poll_peer(NodeId node, Peer& peer) {
  const Time now = context_.get_time();
  const JobSettings& settings = context_.get_detection_settings();
  check_invariant(node != context_.get_self(), "a node does not watch itself");
  check_invariant(peer.first_unanswered_time == never ||
                      (peer.first_unanswered_time <= now && peer.last_ping_time != Time::min()),
                  "a silence began with a ping, in the past");
  if (now >= peer.next_ping_time) {
    // A confirmation would delay the takeover from a coordinator that can only send, so voters get none.
    const bool is_confirmed = peer.answer && peer.first_unanswered_time == never &&
                              context_.get_self() < node && !context_.get_view().is_voter(node);
    messenger_.send(node,
                    Ping{.send_time = now,
                         .confirmation = is_confirmed ? std::optional(make_quorum_report()) : std::nullopt,
                         .shortened_lease = announced_lease_,
                         .exited_voters = exited_voters_,
                         .round_trip = round_trips_.get_own_estimate(node)});
    peer.last_ping_time = now;
    const Duration interval = get_ping_interval(peer);
    peer.first_unanswered_time = std::min(peer.first_unanswered_time, now);
    // All pings of this node share one tick, so that its network thread wakes less often.
    peer.next_ping_time = now - now % interval + interval;
  }
  schedule_check(peer.next_ping_time);
  const bool has_allowance =
      !peer.answer && !peer.connection.is_refusing() && peer.first_unanswered_time >= allowance_start_time_;
  const Duration silence = get_silence(node) - (has_allowance ? get_first_contact_allowance() : Duration{});
  if (silence >= settings.get_suspicion_timeout()) {
    suspicions_.push_back({.observer = context_.get_self(),
                           .suspect = node,
                           .is_accusation = silence >= get_accusation_timeout(),
                           .has_exited = peer.connection.has_exited()});
  }
  for (const Duration threshold :
       {settings.get_takeover_timeout(), settings.get_suspicion_timeout(), get_accusation_timeout()}) {
    if (silence < threshold) {
      schedule_check(now + scale_duration(threshold - silence + Duration(1), peer.slowdown));
    }
  }
}

/// The first contact with a peer can take seconds on a large network, so it gets up to a second lease. A
/// small job would only pay for that: a broken link to a new neighbor stalls it until the accusation.
Duration FailureDetector::get_first_contact_allowance() const {
  constexpr std::ptrdiff_t large_member_count = 64;
  const std::ptrdiff_t member_count = std::ssize(context_.get_view().members);
  return context_.get_detection_settings().get_max_first_contact_extension() *
         std::min(member_count, large_member_count) / large_member_count;
}

void FailureDetector::disable_first_contact_allowance() {
  allowance_start_time_ = context_.get_time() + context_.get_detection_settings().get_integration_duration();
}

Duration FailureDetector::get_silence(NodeId node) const {
  const auto entry = peers_.find(node);
  if (entry == peers_.end()) {
    return {};
  }
  const Peer& peer = entry->second;
  if (peer.connection.has_exited()) {
    return Duration::max();
  }
  const Duration silence = get_unanswered_duration(peer);
  return peer.connection.is_refusing()
             ? std::max(silence, context_.get_detection_settings().get_takeover_timeout())
             : silence;
}

bool FailureDetector::is_refusing(NodeId node) const {
  const auto entry = peers_.find(node);
  return entry != peers_.end() && entry->second.connection.is_refusing();
}

bool FailureDetector::is_responsive(NodeId node) const {
  const auto entry = peers_.find(node);
  return node == context_.get_self() ||
         (entry != peers_.end() && entry->second.answer &&
          get_silence(node) < context_.get_detection_settings().get_heartbeat_interval());
}

std::optional<Duration> FailureDetector::find_answer_age(NodeId node) const {
  if (node == context_.get_self()) {
    return Duration{};
  }
  return is_responsive(node)
             ? std::optional(context_.get_time() - peers_.at(node).answer.value_or(Answer{}).time)
             : std::nullopt;
}

bool FailureDetector::is_reachable(NodeId node) const {
  return get_silence(node) < context_.get_detection_settings().get_takeover_timeout();
}

bool FailureDetector::has_quorum() const {
  const View& view = context_.get_view();
  if (!view.is_voter(context_.get_self())) {
    return false;
  }
  const auto reachable_count =
      std::ranges::count_if(view.voters, [this](NodeId id) { return is_reachable(id); });
  return reachable_count * 2 > std::ssize(view.voters);
}

bool FailureDetector::has_stalled_recently() const {
  return stall_end_time_ > context_.get_time() - context_.get_detection_settings().lease;
}

/// A new first voter keeps the role for a lease. If all voters stall, each view could otherwise pass it on.
void FailureDetector::yield_role_after_stall() {
  if (has_stalled_recently() &&
      first_voter_time_ <= context_.get_time() - context_.get_detection_settings().lease) {
    context_.trace_branch("stalled_coordinator_yields");
    has_yielded_role_ = true;
  }
}

/// Only the first voter yields, and its majority includes another. So some voter coordinates even if all
/// stall.
bool FailureDetector::is_yielding_role() const {
  const std::vector<NodeId>& voters = context_.get_view().voters;
  return has_yielded_role_ && has_stalled_recently() && voters.size() > 1 &&
         voters.front() == context_.get_self();
}

NodeId FailureDetector::get_coordinator() const {
  for (const NodeId voter : context_.get_view().voters) {
    const auto entry = peers_.find(voter);
    const bool is_eligible =
        voter == context_.get_self()
            ? has_quorum() && !is_yielding_role()
            : entry == peers_.end() ||
                  (is_reachable(voter) && !entry->second.answer.value_or(Answer{}).lacks_quorum);
    if (is_eligible) {
      return voter;
    }
  }
  return NodeId::none;
}

QuorumReport FailureDetector::make_quorum_report() const {
  if (has_quorum()) {
    return {.lacks_quorum = is_yielding_role()};  // Either way, the others pass over this voter.
  }
  return {.age = quorum_tracker_.get_quorum_age(),
          .lacks_quorum = context_.get_view().is_voter(context_.get_self())};
}

bool FailureDetector::is_quorum_overdue() const {
  return quorum_tracker_.is_overdue() && !has_quorum();
}

bool FailureDetector::are_exits_blocking_quorum() const {
  // R30: a voter that only refuses connections may be behind a firewall, whichever others have exited.
  const auto exit_count =
      std::ranges::count_if(exited_voters_, [this](NodeId id) { return is_refusing(id); });
  return exit_count * 2 >= std::ssize(context_.get_view().voters);
}

bool FailureDetector::is_quorum_lost() const {
  if (!is_quorum_overdue()) {
    return false;
  }
  // They may have left in order, after evicting this node. The run's contacts must have time to say so (R56).
  const JobSettings& settings = context_.get_settings();
  const bool has_asked_contacts =
      context_.get_time() - settings.lease - settings.get_heartbeat_interval() >= majority_exit_time_;
  return (are_exits_blocking_quorum() && has_asked_contacts) || quorum_tracker_.is_expired();
}

bool FailureDetector::have_neighbors_reached(Epoch epoch) const {
  return std::ranges::all_of(peers_, [epoch](const auto& entry) {
    const Peer& peer = entry.second;
    return peer.epoch >= epoch || peer.connection.is_refusing() || !peer.is_neighbor;
  });
}

std::vector<NodeId> FailureDetector::get_watched_nodes() const {
  const auto nodes = std::views::keys(peers_);
  return {nodes.begin(), nodes.end()};
}

}  // namespace lifeline::detail
