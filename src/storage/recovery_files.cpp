#include "storage/recovery_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "os/files.hpp"
#include "os/json_text.hpp"
#include "storage/snapshot_files.hpp"

namespace lifeline::detail {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view marker_prefix = "marker-";
constexpr std::string_view crash_prefix = "crash-";
constexpr const char* no_marker_name = "no-marker";
constexpr const char* waiver_name = "waiver";
/// The contents of `no-marker` in a run that has a replay file.
constexpr std::string_view replay_notice = "replay\n";

std::string_view get_alert_prefix(MemoryConsumer consumer) {
  return consumer == MemoryConsumer::tasks ? "memory-alert-" : "replica-alert-";
}

/// A run that was claimed and never started has no record. Those that did start, and that job.json no longer
/// names, were checked by an earlier founder.
bool must_have_marker_record(const JobDescription& description, std::uint32_t run_number) {
  return run_number >= description.first_marker_record_run_number.value_or(UINT32_MAX) &&
         (run_number == description.run_number ||
          std::ranges::count(description.snapshots, run_number, &SnapshotName::run_number) > 0);
}

}  // namespace

fs::path RecoveryFiles::get_marker_path(std::uint32_t run_number, SnapshotId snapshot) const {
  return directory_->get_run_path(run_number) / fmt::format("{}{}", marker_prefix, snapshot);
}

fs::path RecoveryFiles::get_crash_path(std::uint32_t run_number, ProcessNonce nonce) const {
  return directory_->get_run_path(run_number) / fmt::format("{}{}", crash_prefix, to_number(nonce));
}

fs::path RecoveryFiles::get_memory_alert_path(std::uint32_t run_number, ProcessNonce nonce,
                                              MemoryConsumer consumer) const {
  return directory_->get_run_path(run_number) /
         fmt::format("{}{}", get_alert_prefix(consumer), to_number(nonce));
}

/// Returns the numbers that follow `prefix` in the names of the run's files, highest first.
std::vector<std::uint64_t> RecoveryFiles::list_numbers(std::uint32_t run_number,
                                                       std::string_view prefix) const {
  std::vector<std::uint64_t> numbers = list_numbered_entries(directory_->get_run_path(run_number), prefix);
  std::ranges::sort(numbers, std::greater());
  return numbers;
}

bool RecoveryFiles::has_waiver(std::uint32_t run_number) const {
  return has_shared_file(directory_->get_run_path(run_number) / waiver_name);
}

void RecoveryFiles::write_no_marker(std::uint32_t run_number, bool is_durable) const {
  const fs::path run_path = directory_->get_run_path(run_number);
  if (has_shared_file(get_replay_path(*directory_, run_number))) {
    replace_file(run_path / no_marker_name, replay_notice, {.is_durable = true});
  } else {
    const FileDescriptor file(run_path / no_marker_name, O_WRONLY | O_CREAT);
  }
  if (is_durable) {
    sync_path(run_path);
  }
}

std::optional<SnapshotId> RecoveryFiles::read_marker(std::uint32_t run_number, bool must_have_record) const {
  const fs::path run_path = directory_->get_run_path(run_number);
  const std::vector<std::string> names = list_directory(run_path);
  if (const std::vector<SnapshotId> markers = parse_numbered_names(names, marker_prefix); !markers.empty()) {
    return std::ranges::max(markers);
  }
  if (must_have_record && std::ranges::count(names, no_marker_name) == 0) {
    throw UnreadableJobError(fmt::format(
        "{} has neither a file {}K nor the file {}, so a restart could take back values that external "
        "clients wrote or read. Complete the copy or restore the file, and start the job again. `lifeline "
        "restart` accepts the loss",
        run_path.string(), marker_prefix, no_marker_name));
  }
  return std::nullopt;
}

void RecoveryFiles::check_directory(const DirectoryState& state) const {
  catalog_.check_directory(state);
  for (std::uint32_t run = state.run_number; run > 0 && !has_waiver(run); --run) {
    directory_->check_run_is_unmixed(run);
  }
}

void RecoveryFiles::record_start(JobDescription description, std::uint32_t run_number,
                                 const RestartPoint& point) const {
  if (point.state.snapshot.first_empty_shard) {
    write_replay_file(get_replay_path(*directory_, run_number), point.client_operations);
  }
  write_no_marker(run_number, run_number > 1);  // As durable as the description.
  description.first_marker_record_run_number =
      description.first_marker_record_run_number.value_or(run_number);
  catalog_.record_choice(std::move(description), run_number, point);
}

void RecoveryFiles::publish_snapshot(std::uint32_t run_number, const SnapshotManifest& manifest,
                                     const std::string& problem_fingerprint) const {
  directory_->check_run_is_unmixed(run_number);
  directory_->sync_job(problem_fingerprint);
  write_manifest_file(catalog_.get_snapshot_path({run_number, manifest.id}), manifest, problem_fingerprint);
  sync_path(directory_->get_run_path(run_number));
  catalog_.add_snapshot({run_number, manifest.id});
  if (const std::vector<SnapshotName> kept = catalog_.list_complete_snapshots(run_number); kept.size() > 1) {
    delete_client_files(*directory_, kept.back());
  }
}

void RecoveryFiles::write_marker(std::uint32_t run_number, SnapshotId snapshot,
                                 const std::string& problem_fingerprint) const {
  const fs::path run_path = directory_->get_run_path(run_number);
  replace_file(get_marker_path(run_number, snapshot), "", {.is_durable = true});
  sync_path(run_path);
  directory_->sync_job(problem_fingerprint);
  directory_->check_run_is_latest(run_number);
  // R66: only the highest marker of a run matters, and any other record would hide its absence.
  const std::vector<SnapshotId> markers = list_numbers(run_number, marker_prefix);
  for (std::size_t index = 1; index < markers.size(); ++index) {
    fs::remove(get_marker_path(run_number, markers[index]));
  }
  fs::remove(run_path / no_marker_name);
  sync_path(run_path);
}

bool RecoveryFiles::has_unsaved_client_operations(std::uint32_t run_number) const {
  const std::optional<JobDescription> description = directory_->read_description();
  try {
    const std::optional<SnapshotId> marker =
        read_marker(run_number, description && must_have_marker_record(*description, run_number));
    const std::vector<SnapshotName> snapshots = catalog_.list_complete_snapshots(run_number);
    return marker && (snapshots.empty() || snapshots.front().id <= *marker);
  } catch (const UnreadableJobError&) {
    return true;
  }
}

bool RecoveryFiles::may_answer_clients(std::uint32_t last_run_number) const {
  for (std::uint32_t run = last_run_number; run > 0 && !has_waiver(run); --run) {
    if (!directory_->has_run_end(run) && has_unsaved_client_operations(run)) {
      return true;
    }
  }
  return false;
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
  for (const std::uint64_t nonce : list_numbers(run_number, crash_prefix)) {
    nonces.insert(ProcessNonce{nonce});
  }
  return nonces;
}

std::set<ProcessNonce> RecoveryFiles::list_memory_crashes(std::uint32_t run_number,
                                                          MemoryConsumer consumer) const {
  std::set<ProcessNonce> nonces;
  for (const std::uint64_t nonce : list_numbers(run_number, get_alert_prefix(consumer))) {
    if (LivenessFile::is_abandoned(get_memory_alert_path(run_number, ProcessNonce{nonce}, consumer))) {
      nonces.insert(ProcessNonce{nonce});
    }
  }
  return nonces;
}

void RecoveryFiles::delete_markers(std::uint32_t run_number) const {
  for (const SnapshotId id : list_numbers(run_number, marker_prefix)) {
    write_no_marker(run_number, true);
    fs::remove(get_marker_path(run_number, id));
  }
}

std::optional<SnapshotName> RecoveryFiles::read_waiver(std::uint32_t run_number) const {
  try {
    const auto json = nlohmann::json::parse(
        read_shared_file(directory_->get_run_path(run_number) / waiver_name).value_or(""));
    return SnapshotName{.run_number = json.at("run"), .id = json.at("snapshot")};
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

void RecoveryFiles::write_waiver(std::uint32_t run_number, SnapshotName restart_point) const {
  restart_point = std::min(restart_point, read_waiver(run_number).value_or(restart_point));
  replace_file(
      directory_->get_run_path(run_number) / waiver_name,
      dump_json(nlohmann::json{{"run", restart_point.run_number}, {"snapshot", restart_point.id}}) + '\n');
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

RestartPoint RecoveryFiles::find_restart_point(const JobDescription& description,
                                               std::uint32_t last_run_number) const {
  RestartPoint point{catalog_.choose_snapshot(description, last_run_number)};
  const SnapshotName origin = point.snapshots.empty() ? SnapshotName{} : point.snapshots.front();
  if (!point.snapshots.empty()) {
    point.description = describe_snapshot(origin);
    apply_last_member_memory(point.state.snapshot.member_memory, origin.run_number, last_run_number);
  }
  // Members with this directory delete those markers when they see the run end.
  point.has_detached_predecessor =
      directory_->read_contacts(description.run_number).value_or(RunContacts{}).has_seed_members &&
      has_unsaved_client_operations(description.run_number);
  for (std::uint32_t run = last_run_number; run > 0 && !has_waiver(run); --run) {
    point.state.crashed_processes.merge(list_crashes(run));
    std::set<ProcessNonce> memory_crashes = list_memory_crashes(run, MemoryConsumer::tasks);
    point.has_memory_crash |= !memory_crashes.empty();
    point.state.crashed_processes.merge(memory_crashes);
    if (run >= origin.run_number && !list_memory_crashes(run, MemoryConsumer::replicas).empty()) {
      ++point.exhausted_run_count;
    }
  }
  std::optional<std::uint32_t> waiver_run_number;
  bool is_marked = false;
  for (std::uint32_t run = last_run_number; run >= std::max(origin.run_number, 1U); --run) {
    if (const std::optional<SnapshotName> accepted_point = read_waiver(run);
        accepted_point && *accepted_point <= origin) {
      waiver_run_number = run;
      break;
    }
    const std::optional<SnapshotId> marker = read_marker(run, must_have_marker_record(description, run));
    is_marked |= marker && SnapshotName{run, *marker} >= origin;
  }
  const bool is_waived = waiver_run_number >= description.run_number;
  if (!point.warnings.empty() && !is_waived &&
      (point.lacks_listed_snapshot ||
       description.directory_inode != read_inode_number(directory_->get_path()))) {
    throw UnreadableJobError(
        fmt::format("the job directory may be an incomplete copy, and nothing was deleted: {}. Complete the "
                    "copy or restore "
                    "the files, and start the job again. To resume from {}, run `lifeline restart`",
                    fmt::join(point.warnings, "; "), point.description));
  }
  point.loses_client_operations = is_marked;
  point.client_operations.origin = origin;
  add_client_operations(point, find_last_started_run(description, last_run_number),
                        waiver_run_number.value_or(0));
  return point;
}

std::uint32_t RecoveryFiles::find_last_started_run(const JobDescription& description,
                                                   std::uint32_t last_run_number) const {
  for (std::uint32_t run = last_run_number; run > description.run_number; --run) {
    if (read_marker(run, false) || has_shared_file(directory_->get_run_path(run) / no_marker_name)) {
      return run;
    }
  }
  return description.run_number;
}

void RecoveryFiles::add_last_replay(RestartPoint& point, std::uint32_t last_run_number,
                                    std::uint32_t waiver_run_number) const {
  const SnapshotName origin = point.client_operations.origin;
  // The runs in between may have started from a snapshot that is now damaged. No run falls back to the root
  // tasks, and an earlier replay over them may precede `lifeline restart --from-root`.
  const std::uint32_t first_run_number =
      origin.run_number > 0 ? origin.run_number + 1 : std::max(last_run_number, 1U);
  for (std::uint32_t run = last_run_number; run >= first_run_number; --run) {
    const fs::path path = get_replay_path(*directory_, run);
    std::optional<StoredReplay> stored = read_replay_file(path);
    if (stored && stored->origin == origin) {
      point.client_operations = std::move(*stored);
      return;
    }
    if (stored || read_shared_file(directory_->get_run_path(run) / no_marker_name) != replay_notice) {
      continue;
    }
    point.may_lack_client_updates = true;
    if (run > waiver_run_number) {
      throw UnreadableJobError(fmt::format(
          "{} is missing or damaged, so a restart would take back values that external clients wrote. "
          "Complete the copy or restore the file, and start the job again. `lifeline restart` accepts the "
          "loss",
          path.string()));
    }
  }
  // Only a replay file could hold the updates of the runs before the last one.
  for (std::uint32_t run = std::max(origin.run_number, 1U); run < last_run_number; ++run) {
    point.may_lack_client_updates |= last_run_number <= waiver_run_number &&
                                     read_marker(run, false) >= (run == origin.run_number ? origin.id : 0);
  }
}

bool RecoveryFiles::add_journals(RestartPoint& point, std::uint32_t run) const {
  auto& [origin, replay] = point.client_operations;
  if (run == 0 || run < origin.run_number) {
    return true;
  }
  const SnapshotId first_snapshot = run == origin.run_number ? origin.id : 0;
  return append_journals(replay, read_client_records(*directory_, {run, first_snapshot}), first_snapshot,
                         point.state) ||
         read_marker(run, false) < first_snapshot;
}

std::optional<std::uint32_t> RecoveryFiles::find_run_with_incomplete_journals(
    const JobDescription& description, std::uint32_t last_run_number, SnapshotName origin) const {
  RestartPoint point;
  point.client_operations.origin = origin;
  const std::uint32_t run = find_last_started_run(description, last_run_number);
  return add_journals(point, run) ? std::nullopt : std::optional(run);
}

void RecoveryFiles::add_client_operations(RestartPoint& point, std::uint32_t run,
                                          std::uint32_t waiver_run_number) const {
  add_last_replay(point, run, waiver_run_number);
  point.may_lack_client_updates |= run <= waiver_run_number && !add_journals(point, run);
  const JournalReplay& replay = point.client_operations.replay;
  if (replay.base_shard_count > 0) {
    enable_replay(point.state, replay.base_shard_count);
  }
}

}  // namespace lifeline::detail
