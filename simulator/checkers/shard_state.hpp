#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "model/model_store.hpp"
#include "model/workload.hpp"
#include "replication/replica.hpp"

namespace lifeline::detail::simulator {

/// What a replica holds at one log index, with every set of tasks reduced to its sum.
struct ShardState {
  struct OutboxEntry {
    ShardId target = ShardId::none;
    std::uint64_t sequence = 0;
    TaskSum tasks;
    std::optional<TaskSum> started_result;  ///< The first fragment of a result holds its whole sum.
    bool ends_result = false;

    friend bool operator==(const OutboxEntry&, const OutboxEntry&) = default;
  };
  using ChannelCounts = std::vector<std::pair<ShardId, std::uint64_t>>;  ///< In order of the peer's id.

  LogIndex index = 0;
  ChannelCounts sent_counts;
  ChannelCounts received_counts;
  std::vector<OutboxEntry> outbox;
  SplitState split;

  // These stay zero in an object shard.
  std::uint64_t started_phase_count = 0;
  std::uint64_t result_phase_index = 0;
  bool has_finished_round = false;  ///< That of `result_phase_index`.
  TaskSum completed_tasks;
  TaskSum pending_tasks;
  std::set<std::uint64_t> keys;  ///< Those that a partition has stored in phase `result_phase_index`.
  std::map<ShardId, TaskSum> started_results;  ///< Of the sources whose last fragment has not arrived.

  friend bool operator==(const ShardState&, const ShardState&) = default;
};

/// The states of all shards that are not deleted.
using ShardStates = std::map<ShardId, ShardState>;

/// Returns the in-sync replicas and the learners.
std::vector<NodeId> list_holders(const ShardConfig& config);

/// Only payloads for the shards that satisfy `is_task_shard` hold tasks.
ShardState read_shard_state(const Replica& replica, const Workload& workload,
                            const std::function<bool(ShardId)>& is_task_shard);

bool has_finished_round(const ShardStates& shards);

/// Checks invariants 1 to 3 on one state of each shard: no shard holds the effect of a message that
/// its sender has not recorded, and every task of the phase is completed, pending or in transit exactly once.
/// After a finish, tasks may be missing (R243). Returns the completed tasks. `property` names the check in a
/// failure.
TaskSum check_conservation(const ShardStates& shards, const Workload& workload, std::uint64_t phase_index,
                           ShardId starting_shard, std::string_view property);

ShardStates read_snapshot_states(const StoredSnapshot& snapshot, const Workload& workload);

/// Checks that `snapshot` can be restored and conserves the tasks (R14).
void check_snapshot(const StoredSnapshot& snapshot, const Workload& workload);

}  // namespace lifeline::detail::simulator
