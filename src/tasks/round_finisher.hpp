#pragma once

#include <map>

#include "replication/replication.hpp"
#include "tasks/phase_values.hpp"
#include "tasks/workers.hpp"

namespace lifeline::detail {

/// Ends a round in which a task has called `finish` (journal/long-tasks.md).
///
/// R243: a shard reports a finish only once that is committed. The next view marks the round as finished, and
/// rolls all workers back. From then on, each task shard drops its chunks, but keeps the results in them,
/// and each key partition drops its pending tasks. No shard is deleted until the next phase, so a snapshot
/// that lacks tasks has the shard with the finish. The waves then end the round as usual.
class RoundFinisher {
 public:
  RoundFinisher(MemberContext& context, Replication& replication, Workers& workers, PhaseValues& phase_values)
      : context_(context), replication_(replication), workers_(workers), phase_values_(phase_values) {}

  void on_view() { has_seen_finish_ = false; }
  void poll(Report& report);

  /// Whether the shard and the view agree on the finish. Only such a shard is idle.
  [[nodiscard]] bool is_settled(const Primary& primary) const;

 private:
  struct Extraction {
    std::vector<ChunkId> chunk_ids;
    PendingValue<PhaseOutcome> result;
  };

  /// Returns the combined result of the shard's chunks of release 0.4 once it is known. It is empty without
  /// any.
  std::optional<SharedBytes> poll_old_results(Primary& primary);

  MemberContext& context_;
  Replication& replication_;
  Workers& workers_;
  PhaseValues& phase_values_;
  std::map<ShardId, Extraction> extractions_;
  bool has_seen_finish_ = false;            ///< In this epoch.
  std::uint64_t finished_phase_count_ = 0;  ///< 1 + the latest phase whose finish this node has committed.
};

}  // namespace lifeline::detail
