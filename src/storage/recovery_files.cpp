#include "storage/recovery_files.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "os/files.hpp"
#include "storage/snapshot_files.hpp"

namespace lifeline::detail {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view marker_prefix = "marker-";
constexpr std::string_view crash_prefix = "crash-";
constexpr const char* waiver_name = "waiver";

std::string_view get_alert_prefix(MemoryConsumer consumer) {
  return consumer == MemoryConsumer::tasks ? "memory-alert-" : "replica-alert-";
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

void RecoveryFiles::publish_snapshot(std::uint32_t run_number, const SnapshotManifest& manifest,
                                     const std::string& problem_fingerprint) const {
  directory_->sync_job(problem_fingerprint);
  write_manifest_file(catalog_.get_snapshot_path({run_number, manifest.id}), manifest, problem_fingerprint);
  sync_path(directory_->get_run_path(run_number));
  catalog_.add_snapshot({run_number, manifest.id});
}

void RecoveryFiles::write_marker(std::uint32_t run_number, SnapshotId snapshot,
                                 const std::string& problem_fingerprint) const {
  const fs::path run_path = directory_->get_run_path(run_number);
  replace_file(get_marker_path(run_number, snapshot), "", {.is_durable = true});
  sync_path(run_path);
  directory_->sync_job(problem_fingerprint);
  if (const std::uint32_t latest_run_number = directory_->read_unchecked_state().run_number;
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
  const std::vector<SnapshotName> snapshots = catalog_.list_complete_snapshots(run_number);
  return !markers.empty() && (snapshots.empty() || snapshots.front().id <= markers.front());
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
    fs::remove(get_marker_path(run_number, id));
  }
}

void RecoveryFiles::write_waiver(std::uint32_t run_number) const {
  replace_file(directory_->get_run_path(run_number) / waiver_name, "");
}

RestartPoint RecoveryFiles::find_restart_point(const JobDescription& description,
                                               std::uint32_t last_run_number) const {
  RestartPoint point{catalog_.choose_snapshot(description, last_run_number)};
  const SnapshotName origin = point.snapshots.empty() ? SnapshotName{} : point.snapshots.front();
  if (!point.snapshots.empty()) {
    point.description = describe_snapshot(origin);
  }
  for (std::uint32_t run = last_run_number;
       run > 0 && !has_shared_file(directory_->get_run_path(run) / waiver_name); --run) {
    point.state.crashed_processes.merge(list_crashes(run));
    std::set<ProcessNonce> memory_crashes = list_memory_crashes(run, MemoryConsumer::tasks);
    point.has_memory_crash |= !memory_crashes.empty();
    point.state.crashed_processes.merge(memory_crashes);
    if (run >= origin.run_number && !list_memory_crashes(run, MemoryConsumer::replicas).empty()) {
      ++point.exhausted_run_count;
    }
    const std::vector<SnapshotId> markers = list_numbers(run, marker_prefix);
    point.loses_client_operations |= !markers.empty() && SnapshotName{run, markers.front()} >= origin;
  }
  return point;
}

}  // namespace lifeline::detail
