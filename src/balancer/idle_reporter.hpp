#pragma once

#include <map>
#include <optional>

#include "membership/failure_detector.hpp"
#include "membership/messenger.hpp"
#include "topology/topology.hpp"

namespace lifeline::detail {

/// The sum of the counters that the task shards of a subtree had when each was last seen idle.
struct IdleCounters {
  std::uint64_t shard_count = 0;
  TransferCounters counters;

  friend bool operator==(const IdleCounters&, const IdleCounters&) = default;
};

struct IdleReport {
  static constexpr MessageType type = MessageType::idle_report;
  static constexpr Lane lane = Lane::control;
  bool is_from_root = false;
  IdleCounters sum;
};

/// Sums the counters of idle nodes along the tree without being asked, which replaces the first of the two
/// waves that end a phase (R290). An idle node reports whenever the sum of its subtree has changed. A lost
/// report costs only time, since the coordinator then starts that wave.
class IdleReporter {
 public:
  IdleReporter(MemberContext& context, Messenger& messenger, FailureDetector& detector);

  void on_view(const TreePosition& position);

  /// `own_counters` are those of this node's shards, which are all idle.
  void report_idle_node(IdleCounters own_counters);

  /// On the coordinator: returns each balanced sum over the whole job once.
  std::optional<TransferCounters> take_balanced_counters() { return std::exchange(balanced_counters_, {}); }

 private:
  void on_report(const Sender& sender, const IdleReport& report);

  MemberContext& context_;
  Messenger& messenger_;
  FailureDetector& detector_;
  TreePosition position_;
  ViewPointer view_;
  Epoch first_valid_epoch_ = 0;  ///< Of a report from a child.
  std::map<NodeId, IdleCounters> child_sums_;
  std::optional<IdleCounters> reported_sum_;
  std::optional<TransferCounters> balanced_counters_;
};

}  // namespace lifeline::detail
