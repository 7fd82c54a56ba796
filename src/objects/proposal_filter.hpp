#pragma once

#include <set>
#include <vector>

#include "objects/bound_spreader.hpp"

namespace lifeline::detail {

/// When a phase begins, all nodes watch and improve the same records, which would overload their homes in a
/// large job. So there a node holds those messages back, for a few round trips for each level of the tree.
/// Meanwhile it announces the values of its *pending* updates, which its task shard has committed but not
/// sent. Only the best one then needs to reach the home (R109, journal/round-latency.md).
class ProposalFilter {
 public:
  ProposalFilter(MemberContext& context, BoundSpreader& bounds) : context_(context), bounds_(bounds) {}

  /// `round_trip` is that to a neighbor. Requires that no call is held.
  void begin_phase(Duration round_trip);

  /// Returns those of the held calls and of `calls` that are to be sent now. Completes the redundant ones.
  std::vector<CallPointer> filter_calls(std::vector<CallPointer> calls);
  std::vector<CallPointer> take_held_calls() { return std::exchange(held_calls_, {}); }

  /// Until this time, deferred updates of records should wait while this node has tasks.
  [[nodiscard]] Time get_hold_deadline() const { return hold_deadline_; }

  /// The deferred updates of the plain `batch` must be committed in a task shard.
  void announce_pending_updates(std::uint64_t phase_index, BytesView batch);

  /// Returns the deferred updates of the plain `batch` that are neither redundant nor superseded.
  [[nodiscard]] Bytes select_necessary_updates(BytesView batch) const;

 private:
  /// Whether the announcements of a home show that `operation`, a watch or a proposal, would change nothing.
  [[nodiscard]] bool is_redundant(const Operation& operation) const;
  /// Whether `operation` proposes a worse record than a pending one.
  [[nodiscard]] bool is_superseded(const Operation& operation) const;
  [[nodiscard]] bool is_necessary(const Operation& update) const;

  MemberContext& context_;
  BoundSpreader& bounds_;
  bool is_enabled_ = false;  ///< In this phase.
  Time hold_deadline_{};
  std::vector<CallPointer> held_calls_;
  std::set<ObjectAddress> marked_records_;  ///< This node has sent provisional updates of them in this phase.
};

}  // namespace lifeline::detail
