#pragma once

#include "storage/disk_snapshot_store.hpp"
#include "succession/model_run.hpp"

namespace lifeline::detail::succession {

/// One member's share of the work of a run: it restores the state, runs tasks, answers clients by output
/// commit, and saves snapshots. All that goes through the real DiskSnapshotStore.
class ModelWorker {
 public:
  /// `store` is null in a member without the job directory, which leaves all storage to the others.
  ModelWorker(World& world, ModelRun& run, DiskSnapshotStore* store)
      : world_(&world), run_(&run), store_(store) {}

  /// For member `id`, while the run has a quorum.
  void perform_step(NodeId id);
  /// Needs no quorum, so only the fence keeps a superseded run from answering.
  void release_replies();

 private:
  void poll_restore();
  void replay_records(const std::vector<ClientLogRecord>& records);
  void execute_update();
  void log_records(NodeId id);
  void take_completions();
  void poll_snapshot(NodeId id);

  World* world_;
  ModelRun* run_;
  DiskSnapshotStore* store_;
  std::optional<JobState> loading_state_;
  std::map<std::uint64_t, std::uint64_t> record_numbers_;  ///< By their count in this process's log.
};

}  // namespace lifeline::detail::succession
