#pragma once

#include "membership/view_planner.hpp"

namespace lifeline::detail {

/// The shards of the snapshot from which a run starts.
struct RestoredShards {
  std::vector<ShardConfig> shards;  ///< In order of id. Only `id`, `kind` and `memory_bytes` are set.
  ShardId next_shard_id = root_shard;
  ShardTotals deleted_totals;
  RestoredSnapshot snapshot;
};

class Planner final : public ViewPlanner {
 public:
  explicit Planner(std::uint32_t replica_count, std::uint32_t object_shard_count = default_object_shard_count)
      : replica_count_(replica_count), object_shard_count_(object_shard_count) {}

  [[nodiscard]] std::vector<NodeId> choose_voters(
      const View& view, const std::function<bool(NodeId)>& is_eligible) const override;
  [[nodiscard]] ViewDelta plan_delta(const View& view, const ViewRequests& requests) const override;

  /// Returns view 1 of a run, whose only member is `founder`. The `restored` shards are unloaded.
  [[nodiscard]] View make_first_view(RunId run_id, const ProcessInfo& founder,
                                     const RestoredShards& restored = {}) const;

 private:
  std::uint32_t replica_count_;
  std::uint32_t object_shard_count_;
};

}  // namespace lifeline::detail
