#pragma once

#include <map>
#include <set>
#include <vector>

#include "membership/failure_detector.hpp"
#include "membership/view_planner.hpp"

namespace lifeline::detail {

/// The coordinator's evaluation of suspicions. It evicts an accused node whose own probe fails too (R3), and
/// one endpoint of a link that stays broken while both endpoints answer (R4). Other voters probe for it when
/// it is the accuser, so the endpoint can be the coordinator itself.
class EvictionPolicy {
 public:
  EvictionPolicy(MemberContext& context, Messenger& messenger, FailureDetector& detector);

  void record_suspicion(const Suspicion& suspicion);

  /// Must run in every poll of the coordinator, also while a proposal is pending.
  void check_own_links();

  /// `coordination_start_time` is when this node last became the coordinator.
  std::vector<Eviction> find_evictions(Time coordination_start_time);

 private:
  using Link = std::pair<NodeId, NodeId>;  ///< Observer and suspect.

  struct Accusation {
    Time last_report_time{};
    Time confirmed_since = never;  ///< Start of the reports during which both endpoints answered.
  };

  void request_probes(NodeId suspect);
  void on_probe_request(const Sender& sender, const ProbeRequest& request);
  void on_probe_reply(const Sender& sender, const ProbeReply& reply);
  [[nodiscard]] bool is_reached_by_others(const Link& link) const;
  void remove_obsolete_entries();
  [[nodiscard]] bool keeps_voter_majority(const std::vector<Eviction>& evictions) const;
  [[nodiscard]] std::vector<Link> find_broken_links() const;
  Eviction choose_endpoint(const std::vector<Link>& broken_links);
  [[nodiscard]] bool leaves_single_replica(NodeId node) const;

  MemberContext& context_;
  Messenger& messenger_;
  FailureDetector& detector_;
  Time last_minority_time_{};  ///< When no majority of the voters was last responsive.
  std::map<Link, Accusation> accusations_;
  std::map<NodeId, Time> probe_reply_times_;
  /// When each link last led to an eviction, in both directions. A process keeps its nonce when it joins
  /// again.
  std::map<std::pair<ProcessNonce, ProcessNonce>, Time> broken_link_times_;
};

}  // namespace lifeline::detail
