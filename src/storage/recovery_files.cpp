#include "storage/recovery_files.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "os/files.hpp"
#include "storage/run_fence.hpp"
#include "storage/snapshot_files.hpp"
#include "storage/stored_journals.hpp"
#include "storage/value_file.hpp"

namespace lifeline::detail {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view crash_prefix = "crash-";

std::string_view get_alert_prefix(MemoryConsumer consumer) {
  return consumer == MemoryConsumer::tasks ? "memory-alert-" : "replica-alert-";
}

/// A run that was claimed and never started has no index. Those that did start, and that job.json no longer
/// names, were checked by an earlier founder.
bool must_have_log_index(const JobDescription& description, std::uint32_t run_number) {
  return run_number >= description.first_log_index_run_number.value_or(UINT32_MAX) &&
         (run_number == description.run_number ||
          std::ranges::count(description.snapshots, run_number, &SnapshotName::run_number) > 0);
}

/// After any other end, members without the job directory may found a run of their own.
bool is_stopped_by_end(const std::optional<RunEnd>& end) {
  return end && end->kind != RunEndKind::restarting;
}

/// R211: returns the sizes that the founders up to `last_run_number` have found for the logs of `run_number`.
LogSizes read_earlier_log_sizes(const JobDirectory& directory, std::uint32_t run_number,
                                std::uint32_t last_run_number) {
  LogSizes sizes;
  for (std::uint32_t run = run_number + 1; run <= last_run_number; ++run) {
    if (const auto plan = read_value_file<ReplayPlan>(directory.get_run_path(run) / replay_plan_name);
        plan && plan->log_run_number == run_number) {
      for (const auto& [name, size] : plan->confirmed_sizes) {
        sizes[name] = std::max(sizes[name], size);
      }
    }
  }
  return sizes;
}

/// R67, R211: throws UnreadableJobError if the start from `point` needs more than `approval`.
void check_approval(const RestartPoint& point, const RestartApproval& approval,
                    const JobDescription& description, bool is_copy) {
  const bool is_approved = approval.covers_snapshot(point.get_origin());
  if (!point.warnings.empty() && (point.lacks_listed_snapshot || is_copy) &&
      !(is_approved && approval.run_number >= description.run_number)) {
    throw UnreadableJobError(fmt::format(
        "the job directory may be an incomplete copy, and nothing was deleted: {}. Complete the "
        "copy or restore the files, and start the job again. To resume from {}, run `lifeline restart`",
        fmt::join(point.warnings, "; "), point.description));
  }
  if (!point.log_losses.empty() &&
      !(is_approved && std::ranges::includes(approval.log_losses, point.log_losses))) {
    std::vector<std::string> causes = point.warnings;
    causes.insert(causes.end(), point.log_losses.begin(), point.log_losses.end());
    throw UnreadableJobError(
        fmt::format("a restart from {} could take back values that external clients wrote or read, and "
                    "nothing was deleted: {}. "
                    "Complete the copy or restore the files, and start the job again. `lifeline restart` "
                    "accepts the loss",
                    point.description, fmt::join(causes, "; ")));
  }
}

}  // namespace

fs::path RecoveryFiles::get_crash_path(std::uint32_t run_number, ProcessNonce nonce) const {
  return directory_->get_run_path(run_number) / fmt::format("{}{}", crash_prefix, to_number(nonce));
}

fs::path RecoveryFiles::get_memory_alert_path(std::uint32_t run_number, ProcessNonce nonce,
                                              MemoryConsumer consumer) const {
  return directory_->get_run_path(run_number) /
         fmt::format("{}{}", get_alert_prefix(consumer), to_number(nonce));
}

fs::path RecoveryFiles::get_memory_limit_path(std::uint32_t run_number, ProcessNonce nonce) const {
  return directory_->get_run_path(run_number) / fmt::format("memory-limit-{}", to_number(nonce));
}

void RecoveryFiles::check_directory(const DirectoryState& state) const {
  catalog_.check_directory(state);
  const RestartApproval approval = read_restart_approval(*directory_, state.run_number);
  for (std::uint32_t run = state.run_number; run > approval.run_number; --run) {
    directory_->check_run_is_unmixed(run);
    if (state.description && run > state.description->run_number) {
      check_run_lineage(run, state.description->fingerprints.job_id);
    }
  }
}

/// R67: a node that starts during a transfer may found a job of its own, whose job.json the transfer
/// replaces.
void RecoveryFiles::check_run_lineage(std::uint32_t run_number, JobId job_id) const {
  const std::optional<RunContacts> contacts = directory_->read_contacts(run_number);
  if (contacts && are_different_lineages(contacts->job_id, job_id) &&
      !catalog_.list_complete_snapshots(run_number).empty()) {
    throw UnreadableJobError(fmt::format(
        "{} holds the saved work of another job than {}: one was copied into the directory of the other. "
        "Nothing was deleted. Copy the job again into an empty directory, and start nodes once the copy is "
        "complete. To discard the saved work of both, run `lifeline restart --from-root`",
        directory_->get_run_path(run_number).string(), directory_->get_description_path().string()));
  }
}

void RecoveryFiles::record_start(JobDescription description, std::uint32_t run_number,
                                 const RestartPoint& point) const {
  const fs::path run_path = directory_->get_run_path(run_number);
  if (!point.state.shards.empty()) {
    replace_file(run_path / replay_plan_name, encode_record_file({encode(point.replay_plan)}));
  }
  create_log_index(run_path);
  if (!directory_->is_temporary()) {  // The description may reach the disk at any time.
    sync_log_index(run_path);
  }
  description.first_log_index_run_number = description.first_log_index_run_number.value_or(run_number);
  if (!description.first_marker_record_run_number) {
    description.first_marker_record_run_number = point.journal_run_number;
  }
  catalog_.record_choice(std::move(description), run_number, point);
}

void RecoveryFiles::sync_run(std::uint32_t run_number, const std::string& problem_fingerprint) const {
  sync_log_index(directory_->get_run_path(run_number));
  directory_->sync_job(problem_fingerprint);
}

void RecoveryFiles::publish_snapshot(std::uint32_t run_number, const SnapshotManifest& manifest,
                                     const std::string& problem_fingerprint) const {
  directory_->check_run_is_unmixed(run_number);
  sync_path(directory_->get_run_path(run_number));  // The name of the snapshot's directory.
  write_manifest_file(catalog_.get_snapshot_path({run_number, manifest.id}), manifest, problem_fingerprint);
  catalog_.add_snapshot({run_number, manifest.id});
  directory_->check_run_is_latest(run_number);
}

std::uint32_t RecoveryFiles::delete_covered_logs(std::uint32_t run_number,
                                                 std::uint32_t first_run_number) const {
  const std::optional<JobDescription> description = directory_->read_description();
  if (!description || description->run_number != run_number || description->snapshots.empty()) {
    return first_run_number;
  }
  const SnapshotName oldest_snapshot = description->snapshots.back();
  for (std::uint32_t run = first_run_number; run <= oldest_snapshot.run_number; ++run) {
    const fs::path run_path = directory_->get_run_path(run);
    for (const LogFileName& name : list_log_files(run_path)) {
      if (SnapshotName{run, name.covering_snapshot} <= oldest_snapshot) {
        remove_files(run_path / format_log_file_name(name));
      }
    }
    if (run < oldest_snapshot.run_number) {
      remove_files(run_path / replay_plan_name);
      delete_stored_journals(*directory_, run);
    }
  }
  return oldest_snapshot.run_number;
}

bool RecoveryFiles::has_snapshot(std::uint32_t last_run_number) const {
  for (std::uint32_t run = last_run_number; run > 0; --run) {
    if (!catalog_.list_complete_snapshots(run).empty()) {
      return true;
    }
  }
  return false;
}

std::set<ProcessNonce> RecoveryFiles::list_crashes(std::uint32_t run_number) const {
  std::set<ProcessNonce> nonces;
  for (const std::uint64_t nonce :
       list_numbered_entries(directory_->get_run_path(run_number), crash_prefix)) {
    nonces.insert(ProcessNonce{nonce});
  }
  return nonces;
}

std::set<ProcessNonce> RecoveryFiles::list_memory_crashes(std::uint32_t run_number,
                                                          MemoryConsumer consumer) const {
  std::set<ProcessNonce> nonces;
  for (const std::uint64_t nonce :
       list_numbered_entries(directory_->get_run_path(run_number), get_alert_prefix(consumer))) {
    if (LivenessFile::is_abandoned(get_memory_alert_path(run_number, ProcessNonce{nonce}, consumer))) {
      nonces.insert(ProcessNonce{nonce});
    }
  }
  return nonces;
}

std::vector<std::string> RecoveryFiles::approve_restart(const JobDescription& description,
                                                        RestartApproval approval) const {
  // No run has started since an approval that job.json does not follow, so it still holds.
  if (const RestartApproval previous = read_restart_approval(*directory_, approval.run_number);
      previous.snapshot &&
      (previous.run_number >= description.run_number || previous.snapshot == approval.snapshot)) {
    approval.snapshot = std::min(approval.snapshot, previous.snapshot);
    approval.accepts_replay_mismatch |= previous.accepts_replay_mismatch;
  }
  std::vector<std::string> warnings;
  try {
    if (RestartPoint point = survey_saved_work(description, approval.run_number);
        approval.covers_snapshot(point.get_origin())) {
      approval.log_losses = std::move(point.log_losses);
      warnings = std::move(point.loss_warnings);
    }
  } catch (const UnreadableJobError&) {  // NOLINT(bugprone-empty-catch): the next founder reports it.
  }
  write_restart_approval(*directory_, approval);
  return warnings;
}

void RecoveryFiles::apply_last_member_memory(MemoryLimits& memory, std::uint32_t first_run_number,
                                             std::uint32_t last_run_number) const {
  for (std::uint32_t run = last_run_number; run >= first_run_number; --run) {
    if (const RunContacts contacts = directory_->read_contacts(run).value_or(RunContacts{});
        contacts.total_memory_bytes > 0) {
      memory.total_bytes = std::min(memory.total_bytes, contacts.total_memory_bytes);
      memory.max_bytes = std::min(memory.max_bytes, contacts.max_memory_bytes);
      return;
    }
  }
}

void RecoveryFiles::add_logs(RestartPoint& point, std::uint32_t run_number, const LogFileIndex& index,
                             std::uint32_t last_run_number) const {
  const SnapshotName origin = point.get_origin();
  const auto damaged_snapshot =
      std::ranges::find(point.damaged_snapshots, run_number, &SnapshotName::run_number);
  const bool has_damaged_snapshot = damaged_snapshot != point.damaged_snapshots.end();
  if (run_number != origin.run_number && !has_damaged_snapshot) {
    return;  // A run releases no logged reply before its first snapshot.
  }
  const SnapshotId loaded_snapshot = run_number == origin.run_number ? origin.id : 0;
  LogSurvey survey = survey_logs(directory_->get_run_path(run_number), index, loaded_snapshot,
                                 read_earlier_log_sizes(*directory_, run_number, last_run_number));
  point.log_losses.insert(survey.defects.begin(), survey.defects.end());
  if (const auto required = survey.required_snapshots.upper_bound(loaded_snapshot);
      has_damaged_snapshot && required != survey.required_snapshots.end() &&
      *required <= damaged_snapshot->id) {
    point.log_losses.insert(
        fmt::format("replies to clients depend on {}", describe_snapshot(*damaged_snapshot)));
  }
  if (run_number == origin.run_number) {
    point.replay_plan.log_sources = std::move(survey.sources);
    point.replay_plan.log_run_number = run_number;
    point.replay_plan.confirmed_sizes = std::move(survey.confirmed_sizes);
  }
}

RestartPoint RecoveryFiles::survey_saved_work(const JobDescription& description,
                                              std::uint32_t last_run_number) const {
  if (last_run_number > 0) {
    fence_earlier_runs(*directory_);
  }
  RestartPoint point{catalog_.choose_snapshot(description, last_run_number)};
  const SnapshotName origin = point.get_origin();
  for (std::uint32_t run = std::max(origin.run_number, 1U); run <= last_run_number; ++run) {
    const fs::path run_path = directory_->get_run_path(run);
    const std::optional<LogFileIndex> index = read_log_index(run_path);
    if (!index && must_have_log_index(description, run)) {
      point.log_losses.insert(
          fmt::format("{} is missing or damaged", (run_path.filename() / log_index_name).string()));
    }
    add_logs(point, run, index.value_or(LogFileIndex{}), last_run_number);
  }
  for (const SnapshotName snapshot : point.unlisted_object_snapshots) {
    point.log_losses.insert(fmt::format("replies to clients may depend on {}", describe_snapshot(snapshot)));
  }
  for (const std::string& loss : point.log_losses) {
    point.loss_warnings.push_back(
        fmt::format("{}, so values that external clients wrote or read may be lost", loss));
  }
  StoredJournals stored =
      read_stored_journals(*directory_, description, last_run_number, origin, point.state);
  point.replay_plan.journals = std::move(stored.journals);
  point.journal_run_number = stored.run_number;
  if (stored.may_lack_updates) {
    point.loss_warnings.emplace_back(incomplete_journals_text);
  }
  return point;
}

void RecoveryFiles::add_crashes(RestartPoint& point, std::uint32_t run_number) const {
  std::set<ProcessNonce> crashes = list_crashes(run_number);
  point.has_certain_crash |= !crashes.empty();
  point.state.crashed_processes.merge(crashes);
  std::set<ProcessNonce> memory_crashes = list_memory_crashes(run_number, MemoryConsumer::tasks);
  point.has_memory_crash |= !memory_crashes.empty();
  point.has_certain_crash |= std::ranges::any_of(memory_crashes, [&](ProcessNonce nonce) {
    return LivenessFile::is_abandoned(get_memory_limit_path(run_number, nonce));
  });
  point.state.crashed_processes.merge(memory_crashes);
  if (run_number >= point.get_origin().run_number &&
      !list_memory_crashes(run_number, MemoryConsumer::replicas).empty()) {
    ++point.exhausted_run_count;
  }
}

RestartPoint RecoveryFiles::find_restart_point(const JobDescription& description,
                                               std::uint32_t last_run_number) const {
  const RestartApproval approval = read_restart_approval(*directory_, last_run_number);
  RestartPoint point = survey_saved_work(description, last_run_number);
  const SnapshotName origin = point.get_origin();
  if (!point.snapshots.empty()) {
    point.description = describe_snapshot(origin);
    apply_last_member_memory(point.state.snapshot.member_memory, origin.run_number, last_run_number);
  }
  check_approval(point, approval, description,
                 description.directory_inode != read_inode_number(directory_->get_path()));
  point.state.snapshot.is_loss_accepted =
      !point.log_losses.empty() || (approval.accepts_replay_mismatch && approval.snapshot == origin);
  if (RunContacts contacts = directory_->read_contacts(description.run_number).value_or(RunContacts{});
      contacts.has_seed_members && !is_stopped_by_end(directory_->read_run_end(description.run_number))) {
    point.detached_contacts = std::move(contacts.addresses);
  }
  for (std::uint32_t run = last_run_number; run > approval.run_number; --run) {
    add_crashes(point, run);
  }
  return point;
}

}  // namespace lifeline::detail
