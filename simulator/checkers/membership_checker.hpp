#pragma once

#include <optional>
#include <set>
#include <utility>

#include "checkers/shard_checker.hpp"
#include "faults/fault_injector.hpp"

namespace lifeline::detail::simulator {

/// Checks that each view is well formed and follows from the previous one, and that the injected faults
/// justify every eviction, every error exit and every outcome other than the exact result.
class MembershipChecker final : public Observer {
 public:
  /// `shards` may be null unless a task finishes a round.
  MembershipChecker(Cluster& cluster, const FaultInjector& faults, const ShardChecker* shards)
      : cluster_(&cluster), faults_(&faults), shards_(shards) {}

  void on_view(const View& view) override;
  void on_branch(const Process& process, std::string_view branch) override;
  void on_end(const Process& process) override;

 private:
  static void check_shard(const View& view, const ShardConfig& shard);
  void check_redundancy(const View& view, const ShardConfig& shard) const;
  void check_evictions(const View& view);
  void check_large_value(const View& view, const std::optional<ValueId>& id) const;
  void check_result(const View& view) const;
  void check_outcome(const View& view) const;

  /// True if at least half of the voters of `view` have ended or are impaired.
  [[nodiscard]] bool is_quorum_impaired(const View& view) const;

  Cluster* cluster_;
  const FaultInjector* faults_;
  const ShardChecker* shards_;
  View previous_view_;
  std::set<std::uint32_t> unannounced_stragglers_;  ///< Process indices.
  std::set<std::uint32_t> checked_stragglers_;      ///< Indices of the processes that have had a verdict.
  /// The process index and the time of the latest admission during a backoff.
  std::optional<std::pair<std::uint32_t, Time>> readmission_step_;
  Time quorum_repair_time_ = Time::min();
};

}  // namespace lifeline::detail::simulator
