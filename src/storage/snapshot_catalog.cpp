#include "storage/snapshot_catalog.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "lifeline/detail/codec.hpp"
#include "os/files.hpp"
#include "storage/log_index.hpp"
#include "storage/snapshot_files.hpp"
#include "storage/solution_location.hpp"

namespace lifeline::detail {
namespace {

namespace fs = std::filesystem;
using SnapshotSet = std::set<SnapshotName, std::greater<>>;

constexpr std::size_t kept_snapshot_count = 2;
constexpr const char* root_start_marker_name = "from-root";

[[noreturn]] void throw_unreadable_work(std::string_view cause) {
  throw UnreadableJobError(fmt::format(
      "the job's saved work cannot be read, and nothing was deleted: {}. Complete the copy or restore the "
      "files, and start the job again. To discard the saved work, run `lifeline restart --from-root`",
      cause));
}

/// Precedes the listing of `snapshots`: a writer may have died before it synced the name of its manifest.
void sync_manifests(const SnapshotCatalog& catalog, const std::vector<SnapshotName>& snapshots,
                    const std::vector<SnapshotName>& listed_snapshots) {
  for (const SnapshotName snapshot : snapshots) {
    if (std::ranges::count(listed_snapshots, snapshot) == 0) {
      sync_path(catalog.get_snapshot_path(snapshot));
    }
  }
}

}  // namespace

std::string describe_snapshot(SnapshotName snapshot) {
  return fmt::format("snapshot {} of run {}", to_number(snapshot.id), snapshot.run_number);
}

fs::path SnapshotCatalog::get_snapshot_path(SnapshotName snapshot) const {
  return detail::get_snapshot_path(directory_->get_run_path(snapshot.run_number), snapshot.id);
}

bool SnapshotCatalog::has_manifest(SnapshotName snapshot) const {
  return has_shared_file(get_snapshot_path(snapshot) / manifest_name);
}

std::vector<SnapshotName> SnapshotCatalog::list_snapshots(std::uint32_t run_number) const {
  std::vector<SnapshotName> snapshots;
  for (const std::uint64_t number :
       list_numbered_entries(directory_->get_run_path(run_number), snapshot_prefix)) {
    const SnapshotId id(number);
    snapshots.push_back({.run_number = run_number, .id = id});
  }
  std::ranges::sort(snapshots, std::greater());
  return snapshots;
}

std::vector<SnapshotName> SnapshotCatalog::list_complete_snapshots(std::uint32_t run_number) const {
  std::vector<SnapshotName> snapshots = list_snapshots(run_number);
  std::erase_if(snapshots, [this](SnapshotName snapshot) { return !has_manifest(snapshot); });
  return snapshots;
}

std::optional<SnapshotName> SnapshotCatalog::find_any_snapshot(std::uint32_t first_run_number) const {
  for (const std::uint32_t run_number : directory_->list_run_numbers()) {
    if (const std::vector<SnapshotName> snapshots = list_snapshots(run_number);
        run_number >= first_run_number && !snapshots.empty()) {
      return snapshots.front();
    }
  }
  return std::nullopt;
}

void SnapshotCatalog::discard_earlier_runs(std::uint32_t run_number) const {
  replace_file(directory_->get_run_path(run_number) / root_start_marker_name, "", {.is_durable = true});
  sync_path(directory_->get_run_path(run_number));
}

std::uint32_t SnapshotCatalog::find_first_unlisted_run(const JobDescription& description,
                                                       std::uint32_t last_run_number) const {
  if (description.run_number > 0) {
    return description.run_number;
  }
  std::uint32_t run = std::max(last_run_number, 1U);
  while (run > 1 && !has_shared_file(directory_->get_run_path(run) / root_start_marker_name)) {
    --run;
  }
  return run;
}

std::optional<SnapshotName> SnapshotCatalog::find_latest_snapshot() const {
  const DirectoryState state = directory_->read_unchecked_state();
  const JobDescription description = state.description.value_or(JobDescription{.run_number = 0});
  std::optional<SnapshotName> latest;
  if (!description.snapshots.empty()) {
    latest = description.snapshots.front();
  }
  for (std::uint32_t run = find_first_unlisted_run(description, state.run_number); run <= state.run_number;
       ++run) {
    for (const SnapshotName snapshot : list_complete_snapshots(run)) {
      latest = std::max(latest, std::optional(snapshot));
    }
  }
  return latest;
}

/// In a transfer, the snapshots may arrive after the files that show that there are some.
std::optional<fs::path> SnapshotCatalog::find_saved_work() const {
  if (const std::optional<SnapshotName> snapshot = find_any_snapshot()) {
    return get_snapshot_path(*snapshot);
  }
  for (const std::uint32_t run_number : directory_->list_run_numbers()) {
    fs::path run_path = directory_->get_run_path(run_number);
    const std::optional<RunEnd> end = directory_->read_run_end(run_number);
    if ((end && end->kind == RunEndKind::suspended) || !list_log_files(run_path).empty()) {
      return run_path;
    }
  }
  return std::nullopt;
}

void SnapshotCatalog::check_directory(const DirectoryState& state) const {
  if (state.description) {
    const bool has_started =
        !state.description->snapshots.empty() || state.description->first_marker_record_run_number;
    if (has_started && state.run_number < state.description->run_number) {
      throw_unreadable_work(fmt::format("{} is missing, although {} names it",
                                        directory_->get_run_path(state.description->run_number).string(),
                                        directory_->get_description_path().string()));
    }
  } else if (const std::optional<fs::path> path = find_saved_work();
             path && !directory_->read_description()) {
    throw UnreadableJobError(fmt::format(
        "{} is missing or damaged, so the build that saved {} is unknown. Complete the copy or restore the "
        "file, and start the job again. To resume with any build, run `lifeline restart --accept-build`",
        directory_->get_description_path().string(), path->string()));
  }
}

SnapshotChoice SnapshotCatalog::choose_snapshot(const JobDescription& description,
                                                std::uint32_t last_run_number) const {
  const bool has_list = description.run_number > 0;
  // Release 0.1 wrote no list. Any other description without one has replaced a lost job.json.
  const bool is_written_by_founder = has_list || description.has_version_1_names;
  SnapshotChoice choice;
  SnapshotSet candidates(description.snapshots.begin(), description.snapshots.end());
  // A run can end between the write of a manifest and that of the list.
  const std::uint32_t first_run_number = find_first_unlisted_run(description, last_run_number);
  for (std::uint32_t run = first_run_number; run <= last_run_number; ++run) {
    for (const SnapshotName snapshot : list_snapshots(run)) {
      if (!has_list || has_manifest(snapshot)) {
        candidates.insert(snapshot);
      } else if (!candidates.contains(snapshot)) {
        choice.failed_snapshots.push_back(snapshot);
      }
    }
  }
  for (auto candidate = candidates.begin(); candidate != candidates.end(); ++candidate) {
    const fs::path path = get_snapshot_path(*candidate);
    std::string cause = fmt::format("{}: the file is missing", manifest_name);
    const bool is_unlisted =
        is_written_by_founder && std::ranges::count(description.snapshots, *candidate) == 0;
    bool may_have_objects = true;
    try {
      if (auto state = read_snapshot(path, candidate->run_number, description.fingerprints.problem)) {
        may_have_objects = std::ranges::count(state->shards, ShardKind::objects, &ShardConfig::kind) > 0;
        if (state->snapshot.id != candidate->id) {
          throw DecodeError(
              fmt::format("{}: it belongs to snapshot {}", manifest_name, to_number(state->snapshot.id)));
        }
        // job.json is older than such a run, as in a backup, so nobody has accepted its snapshots.
        if (const std::string& program = state->search_fingerprint.program;
            is_written_by_founder && candidate->run_number > description.run_number && !program.empty() &&
            program != description.fingerprints.program) {
          throw DecodeError(fmt::format("{}: another build, {}, has saved it", manifest_name, program));
        }
        // The backup that brought an older job.json may also have the partial file of an older snapshot.
        if (is_unlisted && has_damaged_partial_file(*directory_, description, *candidate, last_run_number)) {
          throw DecodeError("its partial solution file is missing or was changed");
        }
        if (candidate->run_number < description.first_compared_run_number) {
          state->search_fingerprint.search.reset();
        }
        choice.state = std::move(*state);
        std::copy_if(candidate, candidates.end(), std::back_inserter(choice.snapshots),
                     [this](SnapshotName snapshot) { return has_manifest(snapshot); });
        return choice;
      }
    } catch (const DecodeError& error) {
      cause = error.what();
    }
    choice.damaged_snapshots.push_back(*candidate);
    if (has_list && is_unlisted && may_have_objects) {
      choice.unlisted_object_snapshots.push_back(*candidate);
    }
    choice.lacks_listed_snapshot |= !has_shared_file(path);
    choice.warnings.push_back(fmt::format("{} is damaged ({}) and stays in {}", describe_snapshot(*candidate),
                                          cause, path.string()));
  }
  if (!choice.warnings.empty()) {
    throw_unreadable_work(fmt::to_string(fmt::join(choice.warnings, "; ")));
  }
  if (const std::optional<SnapshotName> snapshot =
          has_list ? std::nullopt : find_any_snapshot(first_run_number)) {
    throw_unreadable_work(fmt::format("{} is missing before {}",
                                      directory_->get_run_path(last_run_number + 1).string(),
                                      get_snapshot_path(*snapshot).string()));
  }
  return choice;
}

void SnapshotCatalog::record_choice(JobDescription description, std::uint32_t run_number,
                                    const SnapshotChoice& choice) const {
  description.run_number = run_number;
  sync_manifests(*this, choice.snapshots, description.snapshots);
  description.snapshots = choice.snapshots;
  description.directory_inode = read_inode_number(directory_->get_path());
  directory_->restrict_to_run(run_number).write_description(description);
  delete_snapshots(choice.failed_snapshots);
}

/// A successor may be loading any snapshot that it has found.
bool SnapshotCatalog::may_delete_snapshots(std::uint32_t run_number) const {
  return !has_shared_file(directory_->get_run_path(run_number + 1));
}

void SnapshotCatalog::add_snapshot(SnapshotName snapshot) const {
  if (!may_delete_snapshots(snapshot.run_number)) {
    return;
  }
  const std::vector<SnapshotName> own_snapshots = list_complete_snapshots(snapshot.run_number);
  SnapshotSet snapshots(own_snapshots.begin(), own_snapshots.end());
  // A higher id is that of a stray copy, unless job.json lists it.
  std::erase_if(snapshots, [&](SnapshotName other) { return other.id > snapshot.id; });
  std::optional<JobDescription> description = directory_->read_description();
  const bool is_current = description && description->run_number == snapshot.run_number;
  if (is_current) {
    snapshots.insert(description->snapshots.begin(), description->snapshots.end());
  }
  const auto first_displaced = std::next(
      snapshots.begin(), static_cast<std::ptrdiff_t>(std::min(kept_snapshot_count, snapshots.size())));
  if (is_current) {
    const std::vector<SnapshotName> listed_snapshots =
        std::exchange(description->snapshots, {snapshots.begin(), first_displaced});
    try {
      sync_manifests(*this, description->snapshots, listed_snapshots);
      directory_->restrict_to_run(snapshot.run_number).write_description(*description);
    } catch (const SupersededError&) {
      return;
    } catch (const std::system_error&) {
      // Each further attempt would add a complete snapshot.
      std::vector<SnapshotName> unlisted_snapshots;
      std::copy_if(first_displaced, snapshots.end(), std::back_inserter(unlisted_snapshots),
                   [&](SnapshotName other) { return std::ranges::count(listed_snapshots, other) == 0; });
      delete_snapshots(unlisted_snapshots);
      throw;
    }
  }
  for (const SnapshotName displaced : std::ranges::subrange(first_displaced, snapshots.end())) {
    if (displaced.run_number == snapshot.run_number) {
      discard_files(get_snapshot_path(displaced) / manifest_name);
    } else {
      delete_snapshots({displaced});
    }
  }
}

void SnapshotCatalog::delete_failed_snapshots(SnapshotName snapshot) const {
  std::vector<SnapshotName> snapshots = list_snapshots(snapshot.run_number);
  std::erase_if(snapshots, [&](SnapshotName other) { return other >= snapshot || has_manifest(other); });
  if (snapshots.empty() || !may_delete_snapshots(snapshot.run_number)) {
    return;
  }
  for (const SnapshotName failed_snapshot : snapshots) {
    try {
      discard_unpublished_snapshot(get_snapshot_path(failed_snapshot));
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the next snapshot repeats it.
    }
  }
}

void SnapshotCatalog::delete_snapshots(const std::vector<SnapshotName>& snapshots) const {
  for (const SnapshotName snapshot : snapshots) {
    // The manifest goes first, so that an interrupted deletion does not look like a damaged snapshot.
    discard_files(get_snapshot_path(snapshot) / manifest_name);
    discard_files(get_snapshot_path(snapshot));
  }
}

}  // namespace lifeline::detail
