#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "membership/connection_evidence.hpp"
#include "membership/messages.hpp"
#include "membership/messenger.hpp"
#include "membership/quorum_tracker.hpp"
#include "membership/round_trip_tracker.hpp"

namespace lifeline::detail {

/// The members that a node always watches. Each list may hold duplicates, the node itself and `none`.
struct WatchedNodes {
  /// Pinged at every heartbeat. Every member has at least one such link.
  std::vector<NodeId> frequent;
  /// Pinged after half a lease without a round trip, which other traffic normally provides.
  std::vector<NodeId> infrequent;
};

/// Pings the watched members and measures how long each has left a ping unanswered. A round trip is the only
/// evidence of life, so both endpoints of a link notice one-way loss. The pongs also spread the time at which
/// a voter last reached a majority.
///
/// R250: while a lease holds fewer than 32 round trips of a link, its silence accrues more slowly by that
/// ratio, and its pings back off.
class FailureDetector {
 public:
  FailureDetector(MemberContext& context, Messenger& messenger);

  /// Replaces the permanently watched members, and removes those that the view no longer contains.
  void set_neighbors(const WatchedNodes& neighbors);

  /// Pings `node` at every heartbeat for half a lease from now.
  void watch_node(NodeId node);

  /// R4: watches a link with overdue traffic like an infrequent neighbor, for half a lease from now. Any
  /// layer may call it in every poll: `node` gets a ping only after half a lease without a round trip.
  void watch_link(NodeId node);

  /// Watches `node`, and returns whether it is this node, or is reachable and has answered a ping that was
  /// sent at or after `since` and after this node's latest discounted stall. The caller repeats the call in
  /// every poll until then.
  bool confirm_node(NodeId node, Time since);

  /// R58: from now on, this node, its neighbors and the voters detect failures with at most `lease`.
  void announce_overdue_leave(Duration lease);

  /// Records that a higher layer has seen messages pass both ways between this node and `node`, after
  /// `start_time`. That does not answer a later ping.
  void record_round_trip(NodeId node, Time start_time = never);

  void ping_all_nodes();
  void on_connection_closed(const Address& address);
  void on_connection_lost(const Address& address);
  void on_connection_refused(const Address& address);
  void on_wrong_recipient(NodeId node, ProcessNonce nonce);

  /// Ends the silence of `node`, if it is process `nonce`. It stays unresponsive, since it cannot vote yet.
  void on_joiner_answer(NodeId node, ProcessNonce nonce);

  void record_epoch(NodeId node, Epoch epoch);
  void poll();

  /// Logs a long gap since the previous call, and forgets the silence that was observed. Every poll calls it.
  void discount_own_stall();

  /// Zero for a node that is not watched. A refused connection counts as the takeover timeout at least, and
  /// an exit as `Duration::max()`.
  [[nodiscard]] Duration get_silence(NodeId node) const;

  /// Zero without a recent answer of `node`, unless this node is congested.
  [[nodiscard]] Duration get_round_trip(NodeId node) const { return round_trips_.get_estimate(node); }

  /// R250: the factor by which congestion extends the timeouts for `node`; at least 1.
  [[nodiscard]] double get_slowdown(NodeId node) const { return round_trips_.get_slowdown(node); }

  /// Whether a dial to `node` was refused since its last answer. A firewall can cause that too.
  [[nodiscard]] bool is_refusing(NodeId node) const;

  /// Whether `node` is this node, or is watched and has answered a recent ping.
  [[nodiscard]] bool is_responsive(NodeId node) const;

  /// The time since the latest answer of `node`; nothing if it is not responsive.
  [[nodiscard]] std::optional<Duration> find_answer_age(NodeId node) const;

  /// Whether `node`, which is this node or a watched one, has recently had no answer from any peer for the
  /// outage timeout.
  [[nodiscard]] bool was_isolated(NodeId node) const;

  /// The first voter that this voter reaches and that reaches a majority; `none` if there is no such voter.
  [[nodiscard]] NodeId get_coordinator() const;

  /// R95: if this node is the first voter and has stalled within a lease, it lets the next one coordinate
  /// until it has run for a lease without a stall.
  void yield_role_after_stall();

  /// Whether no majority of the voters has been reachable for longer than a quorum report takes to spread.
  [[nodiscard]] bool is_quorum_overdue() const;

  /// Whether at least half of the voters are known to have exited.
  [[nodiscard]] bool are_exits_blocking_quorum() const;

  /// Whether no majority of the voters has been reachable for the recovery timeout, or a majority has exited.
  [[nodiscard]] bool is_quorum_lost() const;

  [[nodiscard]] bool has_recent_outage() const { return quorum_tracker_.has_recent_outage(); }
  [[nodiscard]] bool have_neighbors_reached(Epoch epoch) const;
  [[nodiscard]] std::vector<NodeId> get_watched_nodes() const;
  [[nodiscard]] const std::vector<Suspicion>& get_suspicions() const { return suspicions_; }

  /// For a process that was evicted because of a broken link, which is the likely cause of a new silence.
  /// It applies to the peers that are first pinged in the next four leases.
  void disable_first_contact_allowance();

 private:
  /// The sum of a peer's answers.
  struct Answer {
    Time time{};                   ///< Of the latest one.
    Time ping_time = Time::min();  ///< The send time of the latest ping that it has answered.
    bool was_isolated = false;     ///< By its latest pong.
    bool lacks_quorum = false;     ///< By its latest pong or confirmation.
  };

  struct Peer {
    // Why it is watched:
    bool is_neighbor = false;
    Time frequent_end_time{};  ///< Until then it is pinged at every heartbeat.
    Time link_watch_end_time{};
    // What this node has sent:
    Time next_ping_time{};
    Time last_ping_time = Time::min();
    /// `never` while no ping is unanswered. Congestion advances it (R250).
    Time first_unanswered_time = never;
    double slowdown = 1;  ///< Since the latest check.
    // What it has observed:
    std::optional<Answer> answer;  ///< Empty before the first contact.
    ConnectionEvidence connection;
    Epoch epoch = 0;
  };

  void on_ping(const Sender& sender, const Ping& ping);
  void on_pong(const Sender& sender, const Pong& pong);
  Answer& record_answer(Peer& peer);
  void shorten_lease(std::optional<Duration> lease);
  void poll_shortened_lease();
  void record_exits(const std::set<NodeId>& nodes);
  [[nodiscard]] Duration get_ping_interval(const Peer& peer) const;
  void increase_frequency(Peer& peer, Time end_time);
  void discount_own_outage(const Peer& answering_peer);
  void discount_congestion();
  void replace_dead_neighbors();
  void poll_peer(NodeId node, Peer& peer);
  void schedule_check(Time time) { next_check_time_ = std::min(next_check_time_, time); }
  template <typename Function>
  void update_peers_at(const Address& address, Function update);
  [[nodiscard]] Duration get_unanswered_duration(const Peer& peer) const;
  [[nodiscard]] bool is_reachable(NodeId node) const;
  [[nodiscard]] bool has_quorum() const;
  [[nodiscard]] bool has_stalled_recently() const;
  [[nodiscard]] bool is_yielding_role() const;
  [[nodiscard]] bool is_isolated() const;
  [[nodiscard]] Duration get_accusation_timeout() const;
  [[nodiscard]] QuorumReport make_quorum_report() const;
  [[nodiscard]] Duration get_first_contact_allowance() const;

  MemberContext& context_;
  Messenger& messenger_;
  std::map<NodeId, Peer> peers_;
  std::vector<Suspicion> suspicions_;
  std::set<NodeId> exited_voters_;
  Time majority_exit_time_ = Time::min();         ///< When the exits reached half of the voters.
  Time stall_end_time_ = Time::min();             ///< Of this node's latest stall.
  bool has_yielded_role_ = false;                 ///< Since its latest lease without a stall.
  Time first_voter_time_ = never;                 ///< Since then, this node has been the first voter.
  Time discounted_stall_end_time_ = Time::min();  ///< Of the latest one that lasted for the takeover timeout.
  Time next_check_time_;
  Time last_check_time_;
  Time last_poll_time_;
  Time last_answer_time_;  ///< Of any peer, or the latest check without peers.
  Time last_isolation_time_ = Time::min();
  Time allowance_start_time_{};              ///< A first contact that began earlier gets no allowance.
  std::optional<Duration> announced_lease_;  ///< Present once this node's own leave is overdue.
  Time lease_reset_time_ = never;            ///< When the job's lease applies again.
  QuorumTracker quorum_tracker_;
  RoundTripTracker round_trips_;
  NodeId last_node_id_;
  /// Until `admission_expiry_time_`, the members with ids above `last_earlier_id_` count as new.
  NodeId last_earlier_id_ = NodeId::none;
  Time admission_expiry_time_{};
};

}  // namespace lifeline::detail
