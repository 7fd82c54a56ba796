#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "membership/failure_detector.hpp"
#include "membership/suspect_prober.hpp"
#include "membership/view_planner.hpp"

namespace lifeline::detail {

/// The coordinator's evaluation of suspicions. It evicts an accused node that a majority of the voters finds
/// silent too (R3), and one endpoint of a link that stays broken while both endpoints answer (R4). That
/// endpoint can be the coordinator itself. It also evicts a straggler that no shard depends on (R29).
class EvictionPolicy {
 public:
  EvictionPolicy(MemberContext& context, Messenger& messenger, FailureDetector& detector);

  void record_suspicion(const Suspicion& suspicion);

  /// Probes `node` like a suspect, long before its silence would make it one.
  void record_awaited_node(NodeId node);
  [[nodiscard]] bool is_awaited(NodeId node) const { return awaited_nodes_.contains(node); }

  /// Returns false if it was known.
  bool record_straggler(Straggler straggler);

  /// Returns the recorded stragglers that the view does not list yet.
  [[nodiscard]] std::vector<Straggler> get_new_stragglers() const;

  /// Must run in every poll of the coordinator, also while a proposal is pending.
  void poll();

  [[nodiscard]] bool has_recent_suspicion() const { return !suspicion_times_.empty(); }

  std::vector<Eviction> find_evictions();

  /// Returns the suspects that do not answer this node, nor the voters that have reported on them. An outage
  /// of this node can put a healthy one among them.
  [[nodiscard]] std::set<NodeId> find_silent_suspects() const;

  [[nodiscard]] bool has_missed_probe(NodeId suspect) const;

  /// Returns both endpoints of each link that is confirmed as broken, or whose silence would have caused an
  /// eviction that awaits a relay (R149).
  [[nodiscard]] std::set<NodeId> find_link_endpoints() const;

 private:
  using Link = std::pair<NodeId, NodeId>;  ///< Observer and suspect.

  /// A confirmation is a reply in which the observer repeats the accusation, although the suspect has
  /// answered another node since the previous confirmation.
  struct Accusation {
    Time last_report_time{};
    Time first_confirmation_time{};
    Time last_confirmation_time{};
    /// At the latest confirmation, for which both endpoints have answered. In between, the samples of an
    /// endpoint that loses packets can expire.
    Duration round_trip{};
    std::uint32_t confirmation_count = 0;
    bool has_exited = false;
  };

  [[nodiscard]] bool has_exited(NodeId suspect) const;
  [[nodiscard]] bool has_recent_answer(NodeId node) const;
  [[nodiscard]] bool is_known_alive(NodeId node) const;
  bool must_await_other_replicas(const std::vector<Eviction>& evictions);
  void defer_last_replicas(std::vector<Eviction>& evictions);
  void add_non_voter_probes(std::map<NodeId, std::vector<NodeId>>& suspects_by_witness) const;
  void request_probes();
  void on_probe_reply(NodeId observer, const ProbeReply& reply);
  void remove_obsolete_entries();
  [[nodiscard]] bool keeps_voter_majority(const std::vector<Eviction>& evictions) const;
  std::optional<Eviction> choose_endpoint();
  [[nodiscard]] bool keeps_only_staying_member(const Eviction& eviction) const;
  [[nodiscard]] bool can_remove_node(NodeId node) const;
  [[nodiscard]] bool leaves_single_replica(NodeId node) const;

  MemberContext& context_;
  FailureDetector& detector_;
  SuspectProber prober_;
  std::map<NodeId, Time> suspicion_times_;  ///< When each suspect was last reported.
  std::map<NodeId, Time> observer_times_;   ///< When each observer last reported a suspicion.
  std::set<NodeId> awaited_nodes_;          ///< A subset of the suspects.
  std::map<Link, Accusation> accusations_;
  std::map<Link, Time> suspected_link_times_;  ///< The lower id comes first.
  std::map<NodeId, Straggler> stragglers_;     ///< Those that are members.
  Time next_probe_time_{};
  Time deferral_end_time_ = never;          ///< Of the evictions that wait for other replicas (R55).
  std::map<NodeId, Time> relay_deadlines_;  ///< Of the evictions that wait for a relay (R149).
  /// When each link last led to an eviction, in both directions. A process keeps its nonce when it joins
  /// again.
  std::map<std::pair<ProcessNonce, ProcessNonce>, Time> broken_link_times_;
};

}  // namespace lifeline::detail
