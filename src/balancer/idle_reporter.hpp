#pragma once

#include <map>
#include <optional>

#include "membership/failure_detector.hpp"
#include "membership/messenger.hpp"
#include "replication/replication.hpp"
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
  std::uint64_t parent_transfer_count =
      0;  ///< Those in `sum` from the recipient's task shard to the sender's.
};

/// Sums the counters of idle nodes along the tree without being asked, which replaces the first of the two
/// waves that end a phase (R290). An idle node reports whenever the sum of its subtree has changed. A lost
/// report costs only time, since the coordinator then starts that wave.
///
/// A sum that lacks the receipt of a transfer to a child cannot be the last, so a node waits for that child's
/// next report. A phase's first tasks spread along the tree, so the root would otherwise hear from every
/// node.
class IdleReporter {
 public:
  IdleReporter(MemberContext& context, Messenger& messenger, FailureDetector& detector,
               Replication& replication);

  void on_view(const TreePosition& position);

  /// `own_counters` are those of this node's shards, which are all idle.
  void report_idle_node(IdleCounters own_counters);

  /// On the coordinator: returns each balanced sum over the whole job once.
  std::optional<TransferCounters> take_balanced_counters() { return std::exchange(balanced_counters_, {}); }

 private:
  void on_report(const Sender& sender, const IdleReport& report);
  /// Returns the channels of this node's task shard, or null if it serves none.
  [[nodiscard]] const ChannelState* find_own_channels() const;
  [[nodiscard]] bool has_current_reports() const;

  MemberContext& context_;
  Messenger& messenger_;
  FailureDetector& detector_;
  Replication& replication_;
  TreePosition position_;
  ViewPointer view_;
  Epoch first_valid_epoch_ = 0;  ///< Of a report from a child.
  std::map<NodeId, IdleReport> child_reports_;
  std::optional<IdleCounters> reported_sum_;
  std::optional<TransferCounters> balanced_counters_;
};

}  // namespace lifeline::detail
