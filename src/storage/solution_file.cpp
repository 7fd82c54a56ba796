#include "storage/solution_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "os/console.hpp"
#include "os/files.hpp"
#include "os/signals.hpp"
#include "os/system.hpp"
#include "storage/job_directory.hpp"
#include "storage/link_or_copy.hpp"
#include "storage/solution_takeover.hpp"

namespace lifeline::detail {
namespace {

/// The part of the 5 s after the last task that the publication may spend on reading the file.
constexpr Duration publication_read_timeout = std::chrono::seconds(2);

/// SolutionService spreads them over 10 s.
constexpr unsigned max_retry_count = 40;

/// A pending file is removed once by each later run, and by each copy of the job that finishes.
constexpr unsigned max_publication_attempt_count = 8;

/// A lack of space to which the job's own files contribute, so that it is not expected to end.
class DuplicatePartError : public std::system_error {
 public:
  using std::system_error::system_error;
};

bool is_space_error(const std::system_error& error) {
  return error.code().value() == ENOSPC || error.code().value() == EDQUOT;
}

/// A takeover copies the partial file of a run that the job directory does not own, and never deletes it.
void check_no_duplicate_part(const SolutionParts& parts, const std::system_error& space_error) {
  for (const SolutionParts& location : parts.list_locations()) {
    for (std::uint32_t run_number = 1; run_number < parts.get_first_owned_run_number(); ++run_number) {
      if (const std::filesystem::path path = location.get_part_path(run_number); has_shared_file(path)) {
        throw DuplicatePartError(
            space_error.code(),
            fmt::format("the partial file has no space beside {}, from which it was copied", path.string()));
      }
    }
  }
}

/// Opens `path`, which revalidates its size on NFS, and checks that it holds `min_size` to `max_size` bytes.
void check_file_size(const std::filesystem::path& path, std::uint64_t min_size,
                     std::uint64_t max_size = UINT64_MAX) {
  if (!has_shared_file(path)) {
    throw_missing_solutions(path);
  }
  if (const std::uint64_t size = FileDescriptor(path, O_RDONLY).read_size();
      size < min_size || size > max_size) {
    throw_changed_solutions(path, fmt::format("{} bytes", min_size), std::to_string(size));
  }
}

/// Throws only SupersededError, since a run can finish while this node's job directory fails.
void check_no_later_run(const std::filesystem::path& job_directory, std::uint32_t run_number) {
  try {
    if (!job_directory.empty()) {
      JobDirectory(job_directory).check_run_is_latest(run_number);
    }
  } catch (const SupersededError&) {
    throw;
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch)
  }
}

SolutionParts locate_parts(JobDefinition job, const std::filesystem::path& job_directory) {
  if (!job_directory.empty()) {
    job.solutions.job_directory = job_directory;
  }
  return SolutionParts(job);
}

}  // namespace

SolutionFile::SolutionFile(JobDefinition job, const std::filesystem::path& job_directory)
    : is_private_run_(job.private_run_count > 0),
      job_directory_(job_directory),
      parts_(locate_parts(std::move(job), job_directory)) {}

SolutionDigest SolutionFile::open_file(const WrittenSolutions& written) const {
  if (written.run_number != parts_.get_run_number()) {
    return take_over_solutions(parts_, written);
  }
  check_file_size(parts_.get_part_path(written.run_number),
                  written.ranges.empty() ? 0 : written.ranges.back().get_end());
  return written.digest.value_or(SolutionDigest{});
}

SolutionDigest SolutionFile::write_blocks(const SolutionWrite& write) const {
  SolutionDigest digest;
  std::vector<BytesView> parts;
  for (const SharedBytes& block : write.blocks) {
    digest.merge(compute_solution_digest(parts.emplace_back(block.get_view())));
  }
  const std::filesystem::path path = parts_.get_part_path(parts_.get_run_number());
  try {
    const WriteIntent intent(parts_, write.offset + digest.size);
    check_file_size(path, write.min_file_size);
    FileDescriptor(path, range_write_flags).write_parts(write.offset, parts);
  } catch (const std::system_error& error) {
    if (is_space_error(error)) {
      check_no_duplicate_part(parts_, error);
    }
    throw;
  }
  return digest;
}

/// A link keeps the partial file, from which the job resumes if it crashes before its result is stored.
std::optional<SolutionDigest> SolutionFile::publish_file(const SolutionDigest& digest,
                                                         Duration read_timeout) const {
  const std::filesystem::path part_path = parts_.get_part_path(parts_.get_run_number());
  check_file_size(part_path, digest.size, digest.size);
  // A read that is far too slow stops after a tenth of the timeout.
  const auto is_too_slow = [&, start_time = get_monotonic_time()](std::uint64_t read_size) {
    const double read_fraction = static_cast<double>(read_size) / static_cast<double>(digest.size);
    return to_seconds(get_monotonic_time() - start_time) >=
           to_seconds(read_timeout) * std::min(0.1 + (2 * read_fraction), 1.0);
  };
  const std::optional<SolutionDigest> actual =
      read_solution_digest(FileDescriptor(part_path, O_RDONLY), {{.size = digest.size}}, is_too_slow);
  if (actual && *actual != digest) {
    throw_changed_solutions(part_path, describe_solution_digest(digest), describe_solution_digest(*actual));
  }
  // A run that has opened its partial file only after the publication of a later one has no mark.
  check_no_later_run(job_directory_, parts_.get_run_number());
  if (!is_private_run_) {  // R214.
    parts_.fence_earlier_publications();
  }
  const std::filesystem::path output_directory = parts_.get_final_path().parent_path();
  for (unsigned attempt_count = 0; attempt_count < max_publication_attempt_count; ++attempt_count) {
    if (try_publication(digest)) {
      sync_path(output_directory);
      return actual;
    }
  }
  throw_missing_solutions(has_shared_file(part_path) ? output_directory : part_path);
}

/// R134: the pending file exists before the checks, so a later run is either seen, or removes that file.
bool SolutionFile::try_publication(const SolutionDigest& digest) const {
  const std::uint32_t run_number = parts_.get_run_number();
  const std::filesystem::path part_path = parts_.get_part_path(run_number);
  const std::filesystem::path& path = parts_.get_final_path();
  const TemporaryFile pending_file(parts_.get_pending_stem(run_number), "");
  try {
    link_or_copy_unless_present(part_path, pending_file.get_path());
    sync_path(path.parent_path());
    if (!parts_.is_marked_as_replaced()) {
      if (!has_shared_file(part_path)) {  // The mark is removed after that file.
        return false;
      }
      rename_file(pending_file.get_path(), path);
      return true;
    }
  } catch (const std::system_error& error) {
    if (error.code().value() != ENOENT) {
      throw;
    }
    return false;
  }
  if (!has_shared_file(path) || read_solution_digest(path) != digest) {
    throw std::runtime_error(
        fmt::format("run {} does not publish its solutions, since a later run of the job or of a copy has "
                    "published others as {}; the job directory of that run has its result",
                    run_number, path.string()));
  }
  return true;
}

void SolutionFile::remove_parts() const {
  parts_.remove_files(parts_.get_run_number() + 1);
  if (!is_private_run_) {  // The job directory may still resume the job.
    discard_files(parts_.get_marker_path());
  }
}

void DiskSolutionStore::start_opening(const JobDefinition& job, WrittenSolutions written) {
  // A takeover may copy the file, so each attempt would fill a disk that is too small for that.
  start_operation(
      job, [written = std::move(written)](const SolutionFile& file) { return file.open_file(written); },
      false);
}

void DiskSolutionStore::start_write(const JobDefinition& job, SolutionWrite write) {
  start_operation(job,
                  [write = std::move(write)](const SolutionFile& file) { return file.write_blocks(write); });
}

void DiskSolutionStore::start_publication(const JobDefinition& job, const SolutionDigest& digest) {
  start_operation(job, [digest](const SolutionFile& file) {
    return file.publish_file(digest, publication_read_timeout);
  });
}

void DiskSolutionStore::start_operation(const JobDefinition& job, Operation operation, bool waits_for_space) {
  is_busy_ = true;
  disk_thread_.post_operation(
      [this, file = SolutionFile(job, job_directory_), operation = std::move(operation), waits_for_space] {
        completion_ = run_operation(file, operation, waits_for_space);
        is_busy_ = false;
        send_notification();
      });
}

SolutionStore::Completion DiskSolutionStore::run_operation(const SolutionFile& file,
                                                           const Operation& operation, bool waits_for_space) {
  const unsigned failure_count = std::exchange(failure_count_, 0);
  try {
    return {.digest = operation(file)};
  } catch (const SupersededError&) {
    return {.needs_retry = true};  // This node leaves the run at its next read of the job directory.
  } catch (const std::system_error& error) {
    const int number = error.code().value();
    const bool is_full = is_space_error(error);
    const bool may_recover = is_full || number == EIO || number == ESTALE;
    const bool has_no_retry_limit =
        is_full && waits_for_space && dynamic_cast<const DuplicatePartError*>(&error) == nullptr;
    if (!has_no_retry_limit && (!may_recover || failure_count >= max_retry_count)) {
      return {.error = fmt::format("--solutions: {}", error.what())};
    }
    if (failure_count == 0) {
      print_diagnostic(
          fmt::format("warning: the solutions wait, and the search may pause: {}", error.what()));
    }
    failure_count_ = failure_count + 1;
    return {.needs_retry = true};
  } catch (const std::exception& error) {
    return {.error = fmt::format("--solutions: {}", error.what())};
  }
}

}  // namespace lifeline::detail
