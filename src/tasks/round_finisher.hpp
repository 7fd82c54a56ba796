#pragma once

#include "replication/replication.hpp"

namespace lifeline::detail {

/// Ends a round in which a task has called `finish` (journal/long-tasks.md).
///
/// R243: a shard reports a finish only once that is committed. The next view marks the round as finished, and
/// rolls all workers back. From then on, each task shard drops its chunks, but keeps the results in them,
/// and each key partition drops its pending tasks. No shard is deleted until the next phase, so a snapshot
/// that lacks tasks has the shard with the finish. The waves then end the round as usual.
class RoundFinisher {
 public:
  RoundFinisher(MemberContext& context, Replication& replication)
      : context_(context), replication_(replication) {}

  void on_view() { has_seen_finish_ = false; }
  void poll(Report& report);

  /// Whether the shard and the view agree on the finish. Only such a shard is idle.
  [[nodiscard]] bool is_settled(const Primary& primary) const;

 private:
  MemberContext& context_;
  Replication& replication_;
  bool has_seen_finish_ = false;            ///< In this epoch.
  std::uint64_t finished_phase_count_ = 0;  ///< 1 + the latest phase whose finish this node has committed.
};

}  // namespace lifeline::detail
