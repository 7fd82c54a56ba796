#pragma once

#include <string>
#include <vector>

#include "membership/mapped_file_info.hpp"
#include "wire/types.hpp"

namespace lifeline::detail {

enum class LifelineGraph : std::uint8_t { hypercube, hashed_rings, none };

inline constexpr std::uint32_t default_object_shard_count = 64;

/// Protocol parameters. The founder's values hold for every node of the run.
struct JobSettings {
  std::uint32_t replica_count = 3;
  Duration lease = std::chrono::milliseconds(2000);
  Duration recovery_timeout = std::chrono::seconds(30);
  Duration snapshot_interval = std::chrono::seconds(60);
  Duration checkpoint_interval = std::chrono::milliseconds(800);
  std::uint32_t random_steal_count = 2;
  std::uint32_t object_shard_count = default_object_shard_count;  ///< The same in all runs of a job.
  LifelineGraph lifeline_graph = LifelineGraph::hypercube;
  /// With more members, reports travel up the tree instead of directly to the coordinator.
  std::uint32_t max_direct_reporter_count = 32;

  [[nodiscard]] Duration get_heartbeat_interval() const { return lease / 6; }
  [[nodiscard]] Duration get_retry_interval() const { return lease / 16; }
  [[nodiscard]] Duration get_takeover_timeout() const { return lease * 3 / 8; }
};

/// What a timeout adds for the transfer of a large value, such as the result of a phase: its time at 10 MB/s.
inline Duration get_transfer_allowance(std::size_t byte_count) {
  return std::chrono::nanoseconds(100) * byte_count;
}

/// What a process must have in common with a job to join it.
struct Fingerprints {
  std::string program;
  std::string problem;                       ///< Empty for a joiner that was given no problem.
  std::vector<MappedFileInfo> mapped_files;  ///< `problem` covers their contents.
};

/// The constant part of a job. A joiner receives it with its first view.
struct JobDefinition {
  Fingerprints fingerprints;
  SharedBytes problem;
  JobSettings settings;
  std::uint64_t start_unix_time_ns = 0;
  std::uint32_t run_number = 1;
  /// A random number for each of runs 1 to `run_number`. Copies of a job directory repeat run numbers, but
  /// not nonces.
  std::vector<std::uint64_t> run_nonces;

  /// Returns 0 if the nonce of run `number` is unknown.
  [[nodiscard]] std::uint64_t get_run_nonce(std::uint32_t number) const {
    return number > 0 && number <= run_nonces.size() ? run_nonces[number - 1] : 0;
  }
};

}  // namespace lifeline::detail
