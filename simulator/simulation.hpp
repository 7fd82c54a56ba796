#pragma once

#include "checkers/bound_checker.hpp"
#include "checkers/idleness_checker.hpp"
#include "checkers/liveness_checker.hpp"
#include "checkers/loss_checker.hpp"
#include "checkers/membership_checker.hpp"
#include "checkers/object_checker.hpp"
#include "checkers/shard_checker.hpp"
#include "core/cluster.hpp"
#include "faults/brief_stalls.hpp"
#include "faults/fault_injector.hpp"

namespace lifeline::detail::simulator {

/// How a run that passed all checks ended.
enum class RunStatus : std::uint8_t {
  finished,   ///< With the exact result.
  suspended,  ///< On request, or because all nodes left.
  // These are accepted only if the faults exceeded the budget.
  lost,
  abandoned,  ///< Every process crashed or exited with an error, such as quorum_lost.
};

std::string get_name(RunStatus status);

struct SimulationOptions {
  bool respects_budget = false;  ///< See FaultInjector.
  /// ShardChecker costs time in proportion to the shard count at every commit. Turn it off for hundreds of
  /// nodes.
  bool checks_shards = true;
  /// The deadlines of LivenessChecker assume that messages cost no CPU time.
  bool checks_deadlines = true;
  /// LossChecker assumes that a handover takes far less than a lease.
  bool checks_losses = false;
  /// IdlenessChecker assumes that FaultInjector causes all faults.
  bool checks_idleness = false;
  std::optional<Duration> stall_interval;  ///< See BriefStalls.
  /// Pass the same ones to all runs of a job.
  std::shared_ptr<JobClients> clients = std::make_shared<JobClients>();
};

/// One run: a cluster with its fault injector and all checkers. Whatever advances the time throws
/// CheckFailure when a property is violated, and InvariantViolation when one of the protocol's own assertions
/// fails.
class Simulation {
 public:
  Simulation(ClusterSettings settings, JobDirectory& directory, SimulationOptions options = {});

  Cluster& get_cluster() { return cluster_; }
  FaultInjector& get_faults() { return faults_; }
  [[nodiscard]] const ShardChecker& get_shards() const { return shard_checker_; }

  /// Requires a workload that uses objects.
  ObjectChecker& get_objects() { return object_checker_.value(); }

  /// The liveness phase: waits for the injected faults to end, and then for all processes to exit.
  RunStatus finish_run();

  /// Requires a finished run. finish_run() calls it; call it again once a superseded run has ended.
  void check_solution_file() const;

 private:
  void supply_worker();
  void supply_storage();

  /// Declared first, because the nodes complete its calls when they are destroyed.
  std::optional<ObjectChecker> object_checker_;
  Cluster cluster_;
  FaultInjector faults_;
  ShardChecker shard_checker_;
  MembershipChecker membership_checker_;
  BoundChecker bound_checker_{cluster_};
  std::optional<LivenessChecker> liveness_checker_;
  std::optional<LossChecker> loss_checker_;
  std::optional<IdlenessChecker> idleness_checker_;
  std::optional<BriefStalls> stalls_;
};

}  // namespace lifeline::detail::simulator
