#include "storage/saved_work.hpp"

#include <fmt/format.h>

#include "os/quantities.hpp"
#include "os/system.hpp"
#include "storage/snapshot_catalog.hpp"
#include "storage/snapshot_files.hpp"

namespace lifeline::detail {
namespace {

std::uint64_t count_tasks(const SnapshotReader& reader) {
  std::uint64_t task_count = reader.get_manifest().deleted_totals.statistics.task_count;
  for (const SavedShard& shard : reader.get_manifest().shards) {
    task_count += shard.size.completed_task_count;
  }
  return task_count;
}

std::string describe_contents(const JobDirectory& directory, SnapshotName snapshot) {
  const auto reader = SnapshotReader::open_snapshot(SnapshotCatalog(directory).get_snapshot_path(snapshot));
  if (!reader) {
    return fmt::format("{} has no manifest", describe_snapshot(snapshot));
  }
  const std::optional<std::uint64_t> unix_time_ns = reader->get_unix_time_ns();
  if (!unix_time_ns) {
    return fmt::format("{}, from release 0.1, holds the saved work", describe_snapshot(snapshot));
  }
  const Duration age = std::max(Duration(get_unix_time_ns()) - Duration(*unix_time_ns), Duration{});
  return fmt::format("{}, written {} ago, holds {} completed tasks", describe_snapshot(snapshot),
                     format_duration(std::round(to_seconds(age))), count_tasks(*reader));
}

}  // namespace

std::uint64_t count_saved_tasks(const JobDirectory& directory) {
  try {
    const SnapshotCatalog catalog(directory);
    const std::optional<SnapshotName> snapshot = catalog.find_latest_snapshot();
    const auto reader =
        snapshot ? SnapshotReader::open_snapshot(catalog.get_snapshot_path(*snapshot)) : std::nullopt;
    return reader ? count_tasks(*reader) : 0;
  } catch (const std::exception&) {
    return 0;
  }
}

std::string describe_saved_work(const JobDirectory& directory) {
  try {
    const std::optional<SnapshotName> snapshot = SnapshotCatalog(directory).find_latest_snapshot();
    return snapshot ? describe_contents(directory, *snapshot) : "no snapshot exists, so no work is saved";
  } catch (const std::exception& error) {
    return fmt::format("the latest snapshot cannot be read ({})", error.what());
  }
}

}  // namespace lifeline::detail
