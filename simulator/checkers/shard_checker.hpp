#pragma once

#include <deque>
#include <map>
#include <vector>

#include "checkers/shard_state.hpp"
#include "core/cluster.hpp"

namespace lifeline::detail::simulator {

/// Follows every replica, and derives each shard's committed state from the highest commit index that any
/// node has claimed. After each step it checks that
/// - the in-sync replicas of a shard have equal states at equal log indices,
/// - every in-sync replica holds all that is committed,
/// - the committed states conserve the tasks, also when a view deletes shards, and
/// - a phase ends only when all its tasks are completed in committed state.
class ShardChecker final : public Observer {
 public:
  explicit ShardChecker(Cluster& cluster) : cluster_(&cluster) {}

  void on_step(const Process& process) override;
  void on_view(const View& view) override;

  [[nodiscard]] const ShardState& get_committed_state(ShardId shard) const {
    return committed_states_.at(shard);
  }

  /// The completed tasks of the current phase, in committed state.
  [[nodiscard]] TaskSum sum_completed_tasks() const { return check_committed_states("conservation"); }

 private:
  /// The states in which one replica was seen, from about the commit index on.
  struct ReplicaHistory {
    const Replica* replica = nullptr;
    Epoch learner_since =
        0;            ///< Identifies the copy from which the replica was created, if that was observed.
    Epoch epoch = 0;  ///< Of the latest state. A view can replace a replica by one at the same address.
    std::deque<ShardState> states;

    [[nodiscard]] const ShardState* find_state(LogIndex index) const;
  };
  using ProcessReplicas = std::map<ShardId, ReplicaHistory>;

  void record_state(const Process& process, ShardId shard, const Replica& replica, ReplicaHistory& history);
  void advance_committed_state(const ShardConfig& config, const ReplicaHistory& history,
                               LogIndex commit_index);
  TaskSum check_committed_states(std::string_view property) const;
  void remove_deleted_shards(const View& view);
  void check_durability(const ShardConfig& config);
  [[nodiscard]] const ReplicaHistory* find_history(NodeId node, ShardId shard) const;

  Cluster* cluster_;
  std::vector<ProcessReplicas> replicas_;       ///< By process index.
  std::map<ShardId, LogIndex> commit_indices_;  ///< The highest that any node has claimed.
  ShardStates committed_states_;                ///< The earliest known from the commit index on.
  std::uint64_t phase_index_ = 0;
  bool is_round_finished_ = false;  ///< In the previous view.
  ShardId starting_shard_ = root_shard;
};

}  // namespace lifeline::detail::simulator
