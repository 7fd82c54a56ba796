#include "storage/solution_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "os/files.hpp"
#include "os/signals.hpp"
#include "storage/solution_takeover.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t sequential_write_size = std::size_t{8} << 20U;

/// A larger file could not be read within the time that a job has after its last task.
constexpr std::uint64_t max_size_read_at_publication = std::uint64_t{1} << 30U;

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

}  // namespace

SolutionDigest SolutionFile::write_blocks(const SolutionWrite& write) const {
  const std::filesystem::path path = parts_.get_part_path(parts_.get_run_number());
  SolutionDigest digest = write.written.run_number == parts_.get_run_number()
                              ? write.written.digest.value()
                              : take_over_solutions(parts_, write.written);
  std::uint64_t offset = digest.size;
  for (const SharedBytes& block : write.blocks) {
    digest.merge(compute_solution_digest(block.get_view()));
  }
  const WriteIntent intent(parts_, digest.size);
  check_file_size(path, offset);
  const FileDescriptor file(path, O_WRONLY);
  for (const SharedBytes& block : write.blocks) {
    file.write_range(std::exchange(offset, offset + block.size()), block.get_view());
  }
  file.sync_data();
  return digest;
}

/// A link keeps the partial file, from which the job resumes if it crashes before its result is stored.
void SolutionFile::publish_file(const SolutionDigest& digest) const {
  const std::filesystem::path part_path = parts_.get_part_path(parts_.get_run_number());
  check_file_size(part_path, digest.size, digest.size);
  if (digest.size <= max_size_read_at_publication) {
    if (const SolutionDigest actual = read_solution_digest(part_path); actual != digest) {
      throw_changed_solutions(part_path, describe_solution_digest(digest), describe_solution_digest(actual));
    }
  }
  if (!has_shared_file(part_path) || !replace_with_link(parts_.get_final_path(), part_path)) {
    throw_missing_solutions(part_path);
  }
  sync_path(part_path.parent_path());
}

void DiskSolutionStore::start_write(const JobDefinition& job, SolutionWrite write) {
  start_operation(job, [this, write = std::move(write)](const SolutionFile& file) {
    digest_ = file.write_blocks(write);
  });
}

void DiskSolutionStore::start_publication(const JobDefinition& job, const SolutionDigest& digest) {
  start_operation(job, [digest](const SolutionFile& file) { file.publish_file(digest); });
}

void DiskSolutionStore::start_operation(const JobDefinition& job,
                                        std::function<void(const SolutionFile&)> operation) {
  is_busy_ = true;
  disk_thread_.post_operation([this, file = SolutionFile(job), operation = std::move(operation)] {
    try {
      operation(file);
      error_.reset();
    } catch (const std::exception& error) {
      error_ = fmt::format("--solutions: {}", error.what());
    }
    is_busy_ = false;
    send_notification();
  });
}

SequentialOutcome run_sequential_with_solutions(const Program& program, const JobDefinition& job,
                                                SolutionDigest& digest) {
  if (job.solutions.path.empty()) {
    return run_sequential(program);
  }
  const SolutionFile file(job);
  SolutionWrite write;
  std::uint64_t unwritten_size = 0;
  SequentialOutcome outcome = run_sequential(program, nullptr, [&](Bytes lines) {
    unwritten_size += lines.size();
    write.blocks.emplace_back(std::move(lines));
    if (unwritten_size >= sequential_write_size) {
      digest = file.write_blocks(write);
      write = {.written = {.size = digest.size, .digest = digest, .run_number = job.run_number}};
      unwritten_size = 0;
    }
  });
  digest = file.write_blocks(write);
  file.publish_file(digest);
  file.remove_parts();
  return outcome;
}

}  // namespace lifeline::detail
