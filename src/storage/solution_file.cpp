#include "storage/solution_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <system_error>

#include "os/files.hpp"
#include "os/signals.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t sequential_write_size = std::size_t{8} << 20U;

void check_call(bool has_succeeded, const std::filesystem::path& path) {
  if (!has_succeeded) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
  }
}

[[noreturn]] void throw_missing_file(const std::filesystem::path& path) {
  throw std::runtime_error(fmt::format("{} was deleted, or is on a file system that {} does not share",
                                       path.string(), get_host_name()));
}

/// Opens `path`, which revalidates its size on NFS, and checks that it holds `min_size` to `max_size` bytes.
void check_file_size(const std::filesystem::path& path, std::uint64_t min_size,
                     std::uint64_t max_size = UINT64_MAX) {
  if (!has_shared_file(path)) {
    throw_missing_file(path);
  }
  const off_t size = ::lseek(FileDescriptor(path, O_RDONLY).get_number(), 0, SEEK_END);
  if (std::cmp_less(size, min_size) || std::cmp_greater(size, max_size)) {
    throw std::runtime_error(fmt::format("{} was changed: {} bytes were written to it, and on {} it has {}",
                                         path.string(), min_size, get_host_name(), size));
  }
}

}  // namespace

std::filesystem::path SolutionFile::get_part_path(std::uint32_t run_number) const {
  return fmt::format("{}.part-{:x}-{}", path_.string(),
                     job_.start_unix_time_ns ^ job_.get_run_nonce(run_number), run_number);
}

void SolutionFile::write_blocks(const SolutionWrite& write) const {
  const std::filesystem::path path = get_part_path(job_.run_number);
  const std::filesystem::path source_path = get_part_path(write.source_run_number);
  const bool is_first_write = write.source_run_number != job_.run_number;
  if (write.offset > 0) {
    check_file_size(source_path, write.offset);
  }
  // A deposed writer must not create the file again after remove_parts().
  const FileDescriptor file(path, is_first_write || write.offset == 0 ? O_WRONLY | O_CREAT : O_WRONLY);
  if (is_first_write && write.offset > 0) {
    const FileDescriptor source(source_path, O_RDONLY);
    for (std::uint64_t remaining_size = write.offset; remaining_size > 0;) {
      const ssize_t size =
          ::copy_file_range(source.get_number(), nullptr, file.get_number(), nullptr, remaining_size, 0);
      check_call(size > 0, path);
      remaining_size -= static_cast<std::uint64_t>(size);
    }
  }
  check_call(::lseek(file.get_number(), static_cast<off_t>(write.offset), SEEK_SET) >= 0, path);
  for (const SharedBytes& block : write.blocks) {
    check_call(write_fully(file.get_number(), block.get_view()), path);
  }
  check_call(::fdatasync(file.get_number()) == 0, path);
  if (is_first_write) {
    sync_path(path.parent_path());
  }
}

/// A link keeps the partial file, from which the job resumes if it crashes before its result is stored.
void SolutionFile::publish_file(std::uint64_t size) const {
  const std::filesystem::path part_path = get_part_path(job_.run_number);
  check_file_size(part_path, size, size);
  if (!replace_with_link(path_, part_path)) {
    throw_missing_file(part_path);
  }
  sync_path(path_.parent_path());
}

void SolutionFile::remove_parts() const {
  for (std::uint32_t run_number = 1; run_number <= job_.run_number; ++run_number) {
    ::unlink(get_part_path(run_number).c_str());
  }
}

void DiskSolutionStore::start_write(const JobDefinition& job, SolutionWrite write) {
  start_operation(job, [write = std::move(write)](const SolutionFile& file) { file.write_blocks(write); });
}

void DiskSolutionStore::start_publication(const JobDefinition& job, std::uint64_t size) {
  start_operation(job, [size](const SolutionFile& file) { file.publish_file(size); });
}

void DiskSolutionStore::start_operation(const JobDefinition& job,
                                        std::function<void(const SolutionFile&)> operation) {
  is_busy_ = true;
  disk_thread_.post_operation(
      [this, file = SolutionFile(program_->get_solution_path(), job), operation = std::move(operation)] {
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
                                                WorkerService* service) {
  if (program.get_solution_path().empty()) {
    return run_sequential(program, service);
  }
  const SolutionFile file(program.get_solution_path(), job);
  SolutionWrite write;
  std::uint64_t end_offset = 0;
  SequentialOutcome outcome = run_sequential(program, service, [&](Bytes lines) {
    end_offset += lines.size();
    write.blocks.emplace_back(std::move(lines));
    if (end_offset - write.offset >= sequential_write_size) {
      file.write_blocks(std::exchange(write, {.offset = end_offset, .source_run_number = job.run_number}));
    }
  });
  file.write_blocks(write);
  file.publish_file(end_offset);
  file.remove_parts();
  return outcome;
}

}  // namespace lifeline::detail
