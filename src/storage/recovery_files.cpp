#include "storage/recovery_files.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "lifeline/detail/codec.hpp"
#include "os/files.hpp"
#include "storage/snapshot_files.hpp"

namespace lifeline::detail {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view snapshot_prefix = "snapshot-";
constexpr std::string_view marker_prefix = "marker-";
constexpr std::string_view crash_prefix = "crash-";
constexpr std::string_view memory_alert_prefix = "memory-alert-";
constexpr const char* waiver_name = "waiver";

/// Deletes the manifest first, so that an interrupted deletion does not look like a damaged snapshot.
void delete_snapshot(const fs::path& path) {
  std::error_code ignored;
  fs::remove(path / manifest_name, ignored);
  fs::remove_all(path, ignored);
}

}  // namespace

fs::path RecoveryFiles::get_snapshot_path(std::uint32_t run_number, SnapshotId snapshot) const {
  return directory_->get_run_path(run_number) / fmt::format("{}{}", snapshot_prefix, snapshot);
}

fs::path RecoveryFiles::get_marker_path(std::uint32_t run_number, SnapshotId snapshot) const {
  return directory_->get_run_path(run_number) / fmt::format("{}{}", marker_prefix, snapshot);
}

fs::path RecoveryFiles::get_crash_path(std::uint32_t run_number, ProcessNonce nonce) const {
  return directory_->get_run_path(run_number) / fmt::format("{}{}", crash_prefix, to_number(nonce));
}

fs::path RecoveryFiles::get_memory_alert_path(std::uint32_t run_number, ProcessNonce nonce) const {
  return directory_->get_run_path(run_number) / fmt::format("{}{}", memory_alert_prefix, to_number(nonce));
}

/// Returns the numbers that follow `prefix` in the names of the run's files, highest first.
std::vector<std::uint64_t> RecoveryFiles::list_numbers(std::uint32_t run_number,
                                                       std::string_view prefix) const {
  std::vector<std::uint64_t> numbers = list_numbered_entries(directory_->get_run_path(run_number), prefix);
  std::ranges::sort(numbers, std::greater());
  return numbers;
}

void RecoveryFiles::publish_snapshot(std::uint32_t run_number, const SnapshotManifest& manifest,
                                     const std::string& problem_fingerprint) const {
  directory_->sync_job(problem_fingerprint);
  write_manifest_file(get_snapshot_path(run_number, manifest.id), manifest, problem_fingerprint);
  sync_path(directory_->get_run_path(run_number));
  delete_old_snapshots(run_number, manifest.id);
}

void RecoveryFiles::delete_old_snapshots(std::uint32_t run_number, SnapshotId snapshot) const {
  bool has_previous = false;
  for (std::uint32_t run = run_number; run > 0; --run) {
    for (const SnapshotId id : list_numbers(run, snapshot_prefix)) {
      if (run == run_number && id >= snapshot) {
        continue;
      }
      const fs::path path = get_snapshot_path(run, id);
      if (!has_previous && has_shared_file(path / manifest_name)) {
        has_previous = true;
      } else {
        delete_snapshot(path);
      }
    }
  }
}

void RecoveryFiles::delete_failed_snapshots(std::uint32_t run_number, SnapshotId snapshot) const {
  for (const SnapshotId id : list_numbers(run_number, snapshot_prefix)) {
    const fs::path path = get_snapshot_path(run_number, id);
    if (id < snapshot && !has_shared_file(path / manifest_name)) {
      delete_snapshot(path);
    }
  }
}

void RecoveryFiles::write_marker(std::uint32_t run_number, SnapshotId snapshot,
                                 const std::string& problem_fingerprint) const {
  const fs::path run_path = directory_->get_run_path(run_number);
  replace_file(get_marker_path(run_number, snapshot), "", {.is_durable = true});
  sync_path(run_path);
  directory_->sync_job(problem_fingerprint);
  if (const std::uint32_t latest_run_number = directory_->read_state().run_number;
      latest_run_number > run_number) {
    throw std::runtime_error(fmt::format("run {} supersedes this run", latest_run_number));
  }
  // Only the highest marker of a run matters.
  for (const SnapshotId id : list_numbers(run_number, marker_prefix)) {
    if (id < snapshot) {
      std::error_code ignored;
      fs::remove(get_marker_path(run_number, id), ignored);
    }
  }
}

bool RecoveryFiles::has_unsaved_client_operations(std::uint32_t run_number) const {
  const std::vector<SnapshotId> markers = list_numbers(run_number, marker_prefix);
  return !markers.empty() &&
         std::ranges::none_of(list_numbers(run_number, snapshot_prefix), [&](SnapshotId id) {
           return id > markers.front() && has_shared_file(get_snapshot_path(run_number, id) / manifest_name);
         });
}

bool RecoveryFiles::has_snapshot(std::uint32_t last_run_number) const {
  for (std::uint32_t run = last_run_number; run > 0; --run) {
    for (const SnapshotId id : list_numbers(run, snapshot_prefix)) {
      if (has_shared_file(get_snapshot_path(run, id) / manifest_name)) {
        return true;
      }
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

void RecoveryFiles::delete_markers(std::uint32_t run_number) const {
  for (const SnapshotId id : list_numbers(run_number, marker_prefix)) {
    fs::remove(get_marker_path(run_number, id));
  }
}

void RecoveryFiles::write_waiver(std::uint32_t run_number) const {
  replace_file(directory_->get_run_path(run_number) / waiver_name, "");
}

RestartPoint RecoveryFiles::find_restart_point(std::uint32_t last_run_number,
                                               const std::string& problem_fingerprint) const {
  RestartPoint point;
  std::set<ProcessNonce> crashed_processes;
  bool is_waived = false;
  bool is_restored = false;
  for (std::uint32_t run = last_run_number; run > 0; --run) {
    is_waived = is_waived || has_shared_file(directory_->get_run_path(run) / waiver_name);
    if (!is_waived) {
      crashed_processes.merge(list_crashes(run));
      for (const std::uint64_t nonce : list_numbers(run, memory_alert_prefix)) {
        if (LivenessFile::is_abandoned(get_memory_alert_path(run, ProcessNonce{nonce}))) {
          crashed_processes.insert(ProcessNonce{nonce});
          point.has_memory_crash = true;
        }
      }
    }
    if (is_restored) {
      continue;
    }
    SnapshotId restored_id = 0;
    for (const SnapshotId id : list_numbers(run, snapshot_prefix)) {
      try {
        if (std::optional<RestoredState> state =
                read_snapshot(get_snapshot_path(run, id), run, problem_fingerprint)) {
          point.state = std::move(*state);
          point.description = fmt::format("snapshot {} of run {}", id, run);
          is_restored = true;
          restored_id = id;
          break;
        }
      } catch (const DecodeError& error) {
        point.warnings.push_back(fmt::format("snapshot {} of run {} is damaged ({})", id, run, error.what()));
      }
    }
    const std::vector<SnapshotId> markers = list_numbers(run, marker_prefix);
    point.loses_client_operations |= !is_waived && !markers.empty() && markers.front() >= restored_id;
  }
  point.state.crashed_processes = std::move(crashed_processes);
  return point;
}

}  // namespace lifeline::detail
