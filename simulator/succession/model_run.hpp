// Stands in for the protocol between the members of a run, which the main simulator covers.
#pragma once

#include "runtime/session.hpp"
#include "succession/succession_checker.hpp"

namespace lifeline::detail::succession {

struct ModelMember {
  NodeId id = NodeId::none;
  Address address;
  const SimulatedProcess* process = nullptr;
  bool has_shared_directory = true;
  Time last_quorum_time{};
  bool has_exited = false;  ///< Its session has ended, or has given up storing the result.
};

struct PendingRecord {
  ClientLogRecord record;
  NodeId writer = NodeId::none;  ///< The member that has appended it to its log.
  bool is_durable = false;
};

struct RunningSnapshot {
  SnapshotId id = 0;
  JobState state;
  NodeId writer = NodeId::none;  ///< The member whose store is busy with it.
  std::optional<FileExtent> extent;
};

/// The replicated state of a run. It is available while a majority of the members is.
struct ModelRun {
  JobDefinition job;
  std::uint32_t claimed_run_number = 1;  ///< Like that of RunRank, but independent of the code under test.
  std::string token;
  RestoredSnapshot restored_snapshot;
  bool has_objects = false;
  std::vector<ModelMember> members;
  ViewPointer view;
  RunOutcome outcome;

  std::optional<JobState> state;  ///< Nothing until the snapshot is loaded.
  std::map<std::uint64_t, PendingRecord> unacknowledged_records;
  std::optional<RunningSnapshot> running_snapshot;
  SnapshotId started_snapshot = 0;
  SnapshotId saved_snapshot = 0;
  Time next_snapshot_time{};

  ModelMember* find_member(NodeId id);
  NodeId add_member(const Address& address, const SimulatedProcess& process, bool has_shared_directory);
  [[nodiscard]] bool is_private() const { return claimed_run_number != job.run_number; }
  /// The text of the outcome is `claimed_run_number`.
  void end_run(RunState final_state, bool may_continue = false);
  /// Must follow each change of `members` and of `saved_snapshot`.
  void update_view();
};

/// Stands for World::seed_address in NodeSettings::seeds.
inline constexpr const char* fixed_seed = "seed:7000";

/// What the processes of one simulation share.
struct World {
  Random* random = nullptr;
  ThreadScheduler* scheduler = nullptr;
  SuccessionChecker* checker = nullptr;
  std::function<void(std::string_view)> trace_event;
  std::uint64_t total_task_count = 0;
  double update_probability = 0;  ///< For each step of a member.
  std::uint64_t update_count = 0;
  std::uint64_t acknowledgement_count = 0;
  std::vector<std::shared_ptr<ModelRun>> runs;
  std::map<Address, const SimulatedProcess*> processes;
  Address
      seed_address;  ///< Of the latest node with the directory, which stands for one with a fixed address.
  std::map<Address, std::shared_ptr<ModelRun>> announced_runs;  ///< R130. By the recipient.
  std::set<std::uint32_t> isolated_processes;  ///< By index. They reach only each other, and the disk.
  std::set<std::uint32_t> silent_processes;    ///< Dead ones whose machine refuses no connection.

  /// Returns the number of the latest claimed run that `job` descends from, by their nonces.
  [[nodiscard]] std::uint32_t find_claimed_run_number(const JobDefinition& job) const;

  /// Whether a packet of `sender` gets a reply from the process `recipient`, or from its machine.
  [[nodiscard]] bool can_reach(const SimulatedProcess& sender, const SimulatedProcess& recipient) const;
};

}  // namespace lifeline::detail::succession
