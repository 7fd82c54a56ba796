#include "runtime/job_reopening.hpp"

#include <fmt/format.h>

#include "instances/instance_file.hpp"
#include "os/system.hpp"
#include "runtime/run_storage.hpp"
#include "storage/progress_file.hpp"
#include "storage/recovery_files.hpp"

namespace lifeline::detail {
namespace {

/// Returns the number of a run that has ended or has no member. A run that no view has ended may have paused
/// members, and a later run makes them give up theirs (R13).
std::uint32_t claim_ended_run(const JobDirectory& directory, const DirectoryState& state,
                              const RestartOptions& options, const RunProbe& is_run_alive) {
  const bool has_ended = state.run_end && state.run_end->kind != RunEndKind::restarting;
  // R132: a refused run does not fence the results of its predecessor.
  if (has_ended && !options.starts_from_root && !state.run_end->is_refusal()) {
    return state.run_number;
  }
  const std::uint32_t run_number =
      std::max(state.run_number, state.description ? state.description->run_number : 0) + 1;
  const bool may_be_running =
      state.run_number > 0 && !has_ended && !state.result && !state.has_damaged_result;
  if (may_be_running) {
    check_write_access(directory.get_run_path(state.run_number));  // R64
  }
  if ((may_be_running && is_run_alive(state)) || !directory.claim_run(run_number)) {
    throw std::runtime_error("the job is running");
  }
  return run_number;
}

/// Returns the earliest start whose loss the user accepts. That precedes the latest snapshot only after a
/// founder has reported it.
SnapshotName find_accepted_point(const JobDirectory& directory, const DirectoryState& state) {
  const SnapshotCatalog catalog(directory);
  if (state.description && state.run_end && state.run_end->is_refusal()) {
    try {
      const SnapshotChoice choice = catalog.choose_snapshot(*state.description, state.run_number);
      return choice.snapshots.empty() ? SnapshotName{} : choice.snapshots.front();
    } catch (const UnreadableJobError&) {  // NOLINT(bugprone-empty-catch): the next founder reports it.
    }
  }
  return catalog.find_latest_snapshot().value_or(SnapshotName{});
}

void check_job_can_reopen(const JobDirectory& directory, const DirectoryState& state) {
  if (state.result && state.result->state == RunState::finished) {
    throw std::runtime_error(
        fmt::format("the job has already ended with state finished; to resume a backup that was extracted "
                    "over it, move {} out of the job directory",
                    directory.get_result_path().string()));
  }
}

JobDescription make_reopened_description(const JobDirectory& directory, const DirectoryState& state,
                                         std::uint32_t run_number, const RestartOptions& options) {
  JobDescription description = directory.read_description().value_or(
      JobDescription{.fingerprints = {.problem = directory.find_problem_fingerprint(state)},
                     .start_unix_time_ns = get_unix_time_ns(),
                     .run_number = 0});
  if (options.accepts_build) {
    description.fingerprints.program.clear();
  }
  if (options.accepts_derived_data) {
    description.first_compared_run_number = run_number + 1;
  }
  if (options.starts_from_root) {
    description.run_number = run_number;
    description.snapshots.clear();
    description.first_log_index_run_number.reset();
    description.first_marker_record_run_number.reset();
  }
  return description;
}

}  // namespace

std::vector<std::string> reopen_job(const JobDirectory& directory, const RestartOptions& options,
                                    const RunProbe& is_run_alive) {
  directory.check_ownership();
  const DirectoryState state = directory.read_unchecked_state();
  if (state.run_number == 0 && state.result && state.result->run_number == 0) {
    directory.restrict_to_run(0).delete_result();  // `lifeline cancel` has preceded the first run.
    return {};
  }
  // The launcher of a machine that joins by seeds records the job, but no run of it.
  if (state.run_number == 0 && options.accepts_build && state.description &&
      !state.description->first_log_index_run_number && state.description->snapshots.empty()) {
    check_job_can_reopen(directory, state);
    JobDescription description = *state.description;
    description.fingerprints.program.clear();
    directory.restrict_to_run(0).write_description(description);
    directory.restrict_to_run(0).delete_result();
    return {};
  }
  if (state.run_number == 0 && !(options.starts_from_root && state.description)) {
    throw std::runtime_error(fmt::format("no job has started in {}", directory.get_path().string()));
  }
  check_job_can_reopen(directory, state);
  if (!options.starts_from_root && (state.description || !options.accepts_build)) {
    RecoveryFiles(directory).check_directory(state);
  }
  const SnapshotName restart_point =
      options.starts_from_root ? SnapshotName{} : find_accepted_point(directory, state);
  const std::uint32_t run_number = claim_ended_run(directory, state, options, is_run_alive);
  std::optional<FounderHeartbeat> heartbeat;
  if (run_number > state.run_number) {
    heartbeat.emplace(directory, run_number);
  }
  // R65: an earlier run may have stored its result until the claim.
  const DirectoryState claimed_state = directory.read_unchecked_state();
  check_job_can_reopen(directory, claimed_state);
  const JobDescription description = make_reopened_description(directory, state, run_number, options);
  std::vector<std::string> warnings = RecoveryFiles(directory).approve_restart(
      description, {.run_number = run_number,
                    .snapshot = restart_point,
                    .accepts_replay_mismatch =
                        state.result && state.result->error.find("(replay_mismatch)") != std::string::npos});
  if (options.starts_from_root) {
    SnapshotCatalog(directory).discard_earlier_runs(run_number);
  }
  if (options.accepts_build || options.accepts_derived_data || options.starts_from_root) {
    directory.restrict_to_run(run_number).write_description(description);
  }
  if (options.starts_from_root) {
    InstanceFile(directory).delete_lines();
    delete_progress_file(directory);
  }
  directory.write_run_end(run_number,
                          {.kind = RunEndKind::vacated, .cause = "reopened by `lifeline restart`"});
  if (claimed_state.has_damaged_result) {
    directory.keep_damaged_result(run_number);
  }
  if (claimed_state.has_damaged_result || claimed_state.result) {
    directory.restrict_to_run(run_number).delete_result();
  }
  return warnings;
}

}  // namespace lifeline::detail
