#include "client/snapshot_health.hpp"

#include <fmt/format.h>

#include "os/quantities.hpp"
#include "topology/shard_loading.hpp"

namespace lifeline::detail {

Duration get_stale_snapshot_age(const JobSettings& settings) {
  return settings.snapshot_interval +
         std::max<Duration>(settings.snapshot_interval, std::chrono::seconds(10));
}

std::optional<SnapshotProblem> find_snapshot_problem(const View& view, const JobSettings& settings,
                                                     Duration snapshot_age) {
  using Kind = SnapshotProblem::Kind;
  const RecoveryState& recovery = view.recovery;
  if (const std::optional<MemoryDemand> demand = find_memory_shortage(view, settings.replica_count)) {
    return SnapshotProblem{
        Kind::lacks_memory,
        fmt::format(
            "waiting for more nodes: {} of the {} shards of snapshot {} of run {} are not loaded, because "
            "the members have {}B of memory, and {} replicas of all shards need about {}B",
            view.count_unloaded_shards(), view.restored_snapshot.shard_count,
            to_number(view.restored_snapshot.id), view.restored_snapshot.run_number,
            format_quantity(static_cast<double>(demand->available_bytes)), settings.replica_count,
            format_quantity(static_cast<double>(demand->required_bytes)))};
  }
  if (const char* blocker = view.find_snapshot_blocker()) {
    return SnapshotProblem{Kind::blocked, fmt::format("no snapshots are taken, because {}", blocker)};
  }
  if (recovery.is_snapshot_failing()) {
    return SnapshotProblem{
        Kind::failing,
        fmt::format("snapshot {} failed: {}", to_number(recovery.failure.snapshot), recovery.failure.cause)};
  }
  if (snapshot_age >= get_stale_snapshot_age(settings)) {
    return SnapshotProblem{
        Kind::stale, fmt::format("the snapshot is stale, because writing one is slow for the interval of {}",
                                 format_duration(to_seconds(settings.snapshot_interval)))};
  }
  return std::nullopt;
}

}  // namespace lifeline::detail
