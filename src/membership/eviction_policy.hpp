#pragma once

#include <map>
#include <set>
#include <vector>

#include "membership/failure_detector.hpp"
#include "membership/view_planner.hpp"

namespace lifeline::detail {

/// The coordinator's judgment of suspicions. It evicts an accused node whose own probe fails too (R3), and
/// one endpoint of a link that stays broken while both endpoints answer (R4).
class EvictionPolicy {
 public:
  EvictionPolicy(MemberContext& context, FailureDetector& detector)
      : context_(context), detector_(detector) {}

  void record_suspicion(const Suspicion& suspicion);
  std::vector<Eviction> find_evictions();

 private:
  using Link = std::pair<NodeId, NodeId>;  ///< Observer and suspect.

  struct Accusation {
    Time last_report_time{};
    Time confirmed_since = never;  ///< Start of the reports during which both endpoints answered.
  };

  void remove_obsolete_entries();
  [[nodiscard]] std::vector<Link> find_broken_links() const;
  NodeId choose_endpoint(const std::vector<Link>& broken_links);
  [[nodiscard]] bool leaves_single_replica(NodeId node) const;

  MemberContext& context_;
  FailureDetector& detector_;
  std::map<Link, Accusation> accusations_;
  /// For each member, the peers that were evicted because their link to it was broken.
  std::map<NodeId, std::set<NodeId>> evicted_peers_;
};

}  // namespace lifeline::detail
