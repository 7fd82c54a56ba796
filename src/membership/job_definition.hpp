#pragma once

#include <string>
#include <vector>

#include "lifeline/detail/key_version.hpp"
#include "membership/invocation.hpp"
#include "wire/types.hpp"
#include "wire/value_handle.hpp"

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
  /// An object shard is split only if it has this size, or this many bytes of requests each second.
  std::uint64_t min_split_bytes = std::uint64_t{2} << 20U;
  LifelineGraph lifeline_graph = LifelineGraph::hypercube;
  /// With more members, reports travel up the tree instead of directly to the coordinator.
  std::uint32_t max_direct_reporter_count = 32;
  std::uint32_t initial_node_count = 0;         ///< 0 unless one launcher starts all the first nodes.
  KeyVersion key_version = latest_key_version;  ///< That of the snapshot from which the run starts.

  // The timeouts of failure detection. A silence of `lease` is an accusation.

  /// Of requests, reports and the coordinator's probes.
  [[nodiscard]] constexpr Duration get_retry_interval() const { return lease / 16; }
  [[nodiscard]] constexpr Duration get_max_report_interval() const { return get_retry_interval() * 3; }
  [[nodiscard]] constexpr Duration get_heartbeat_interval() const { return lease / 6; }
  /// How long voters must find a suspect silent, and an accuser must confirm a broken link.
  [[nodiscard]] constexpr Duration get_probe_duration() const { return lease / 4; }
  /// The silence after which a voter counts as unreachable, and the stall that voids a node's observations.
  [[nodiscard]] constexpr Duration get_takeover_timeout() const { return lease * 3 / 8; }
  /// The silence that starts the coordinator's probe.
  [[nodiscard]] constexpr Duration get_suspicion_timeout() const { return lease / 2; }
  /// Of the pings on a replication link without traffic.
  [[nodiscard]] constexpr Duration get_idle_ping_interval() const { return lease / 2; }
  /// How long a request to watch a node, and a reported suspicion, stay in force unless they are repeated.
  [[nodiscard]] constexpr Duration get_watch_duration() const { return lease / 2; }
  /// The gap in the quorum reports that a node counts as its own outage.
  [[nodiscard]] constexpr Duration get_outage_timeout() const { return lease / 2; }
  /// A connection without acknowledgements is replaced after this time.
  [[nodiscard]] constexpr Duration get_connection_stall_timeout() const { return lease / 2; }
  /// Added to the lease of a peer that has never answered, in a job of 64 members or more.
  [[nodiscard]] constexpr Duration get_max_first_contact_extension() const { return lease; }
  /// Replaces the lease at the only voter while none of its peers answers.
  [[nodiscard]] constexpr Duration get_isolated_accusation_timeout() const { return lease * 2; }
  /// How long after its admission a joiner can get new neighbors.
  [[nodiscard]] constexpr Duration get_integration_duration() const { return lease * 4; }
  /// How long an outage of a node, and a broken link, count when an endpoint of a broken link is chosen.
  [[nodiscard]] constexpr Duration get_outage_history_duration() const { return lease * 3; }
  [[nodiscard]] constexpr Duration get_link_history_duration() const { return lease * 30; }
  /// A membership that an eviction ends sooner than this has mostly stalled its neighbors.
  [[nodiscard]] constexpr Duration get_short_membership_duration() const { return lease * 5 / 2; }
  /// The range of the delay before a node that is evicted for a broken link joins again.
  [[nodiscard]] constexpr Duration get_min_rejoin_delay() const { return lease / 2; }
  [[nodiscard]] constexpr Duration get_max_rejoin_delay() const { return lease * 4; }
};

// All timeouts are proportional to the lease, so the default stands for every lease.
namespace timeout_relations {
inline constexpr JobSettings settings;
static_assert(2 * settings.get_heartbeat_interval() < settings.get_takeover_timeout(),
              "one lost ping causes no takeover, and the gap between two heartbeats is no stall");
static_assert(settings.get_takeover_timeout() < settings.get_suspicion_timeout(),
              "a silent coordinator has a successor before it is suspected");
static_assert(settings.get_heartbeat_interval() < settings.get_probe_duration(), "a probe repeats its ping");
static_assert(settings.get_suspicion_timeout() + 3 * settings.get_retry_interval() +
                      settings.get_probe_duration() <
                  settings.lease,
              "the voters' probes are complete before the accusation");
static_assert(2 * settings.get_max_report_interval() < settings.get_watch_duration(),
              "a suspicion stays in force when every second report goes to a silent voter");
static_assert(2 * settings.get_heartbeat_interval() < settings.get_outage_timeout(),
              "one lost ping is no outage");
static_assert(settings.get_connection_stall_timeout() + 2 * settings.get_heartbeat_interval() <
                  settings.lease,
              "a ping on a new connection is answered before the accusation");
static_assert(settings.get_idle_ping_interval() + settings.lease < 2 * settings.lease,
              "a node that only replication links watch is accused within two leases");
static_assert(settings.get_heartbeat_interval() + settings.get_outage_timeout() < settings.lease,
              "the only voter notices its isolation before it would accuse a peer");
static_assert(settings.lease + settings.get_max_first_contact_extension() + settings.get_suspicion_timeout() <
                  settings.get_outage_history_duration(),
              "an outage is remembered until its last link is confirmed as broken");
static_assert(settings.get_max_rejoin_delay() + settings.get_integration_duration() +
                      settings.get_outage_history_duration() <
                  settings.get_link_history_duration(),
              "a node that returns with a broken link is recognized");
}  // namespace timeout_relations

/// Where a run writes its solutions. It differs from the problem's path once the files have been moved.
struct SolutionLocation {
  std::string path;                  ///< Absolute. Empty if the job has no solution file.
  std::string job_directory;         ///< Canonical. Empty for a sequential search.
  bool is_in_job_directory = false;  ///< Of the partial file, which otherwise lies beside `path`.
  /// The partial files of earlier runs are only read, since another job directory or run may need them.
  std::uint32_t first_owned_run_number = 1;
};

/// R130: orders the runs of a job. Members without the job directory number their runs without a claim, so
/// the next claimed run supersedes all of those, whatever their numbers.
struct RunRank {
  std::uint32_t claimed_run_number = 0;  ///< Of the run, or of the latest claimed one that it descends from.
  std::uint32_t private_run_count = 0;   ///< The runs since that one.

  friend auto operator<=>(const RunRank&, const RunRank&) = default;
};

/// The constant part of a job. A joiner receives it with its first view.
struct JobDefinition {
  Fingerprints fingerprints;
  SharedBytes problem;
  std::optional<ValueId> problem_id;  ///< Of a large problem. A JoinAcceptance then has no `problem`.
  JobSettings settings;
  std::uint64_t start_unix_time_ns = 0;
  std::uint32_t run_number = 1;
  std::uint32_t private_run_count = 0;  ///< Of the last runs up to this one. See RunRank.
  /// A random number for each of runs 1 to `run_number`. Copies of a job directory repeat run numbers, but
  /// not nonces.
  std::vector<std::uint64_t> run_nonces;
  SolutionLocation solutions;
  /// R168: Application::get_search_fingerprint() of the founder. A process with another is never admitted.
  std::optional<std::uint64_t> search_fingerprint;

  [[nodiscard]] RunRank get_run_rank() const {
    return {.claimed_run_number = run_number - private_run_count, .private_run_count = private_run_count};
  }

  /// Returns 0 if the nonce of run `number` is unknown.
  [[nodiscard]] std::uint64_t get_run_nonce(std::uint32_t number) const {
    return number > 0 && number <= run_nonces.size() ? run_nonces[number - 1] : 0;
  }
};

}  // namespace lifeline::detail
