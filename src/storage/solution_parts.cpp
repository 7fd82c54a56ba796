#include "storage/solution_parts.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <charconv>

#include "lifeline/detail/parallel_loop.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t read_size = std::size_t{256} << 10U;

constexpr std::string_view pending_prefix = ".pending-solutions-";
constexpr std::string_view replaced_name = "replaced";

/// What one thread reads at a time.
constexpr std::uint64_t segment_size = std::uint64_t{4} << 20U;

std::string get_part_prefix(const fs::path& stem) {
  return stem.filename().string() + ".part-";
}

std::string get_side_prefix(const fs::path& stem) {
  return fmt::format(".{}.run-", stem.filename().string());
}

std::vector<fs::path> list_siblings(const fs::path& stem, std::string_view prefix) {
  std::vector<fs::path> paths;
  for (const std::string& name : list_directory(stem.parent_path())) {
    if (name.starts_with(prefix)) {
      paths.push_back(stem.parent_path() / name);
    }
  }
  return paths;
}

/// Returns the digest of the lines of `range` that start in the `segment_size` bytes from offset `begin`.
/// Stops if `record_read`, which gets the size of each read, returns false.
SolutionDigest read_segment_digest(const FileDescriptor& file, SolutionRange range, std::uint64_t begin,
                                   const std::function<bool(std::size_t)>& record_read) {
  const std::uint64_t last_offset = begin + segment_size - 1;
  bool is_in_earlier_line = begin > range.offset;
  const std::uint64_t start = is_in_earlier_line ? begin - 1 : begin;
  SolutionHasher hasher;
  read_file_range(file, {start, range.get_end() - start}, [&](std::uint64_t offset, BytesView text) {
    if (!record_read(text.size())) {
      return false;
    }
    // The line that holds the byte at `last_offset` is the last one.
    const std::size_t last_index = last_offset - std::min(last_offset, offset);
    std::size_t first_index = 0;
    if (is_in_earlier_line) {
      first_index = text.substr(0, last_index).find('\n');
      if (first_index++ == BytesView::npos) {
        return text.size() < last_index;
      }
      is_in_earlier_line = false;
    }
    const std::size_t end_index = text.find('\n', last_index);
    hasher.add_text(
        text.substr(0, end_index == BytesView::npos ? end_index : end_index + 1).substr(first_index));
    return end_index == BytesView::npos;
  });
  return hasher.get_digest();
}

}  // namespace

SolutionParts::SolutionParts(const JobDefinition& job)
    : final_path_(job.solutions.path),
      stem_(job.solutions.path),
      first_owned_run_number_(job.solutions.first_owned_run_number) {
  if (!job.solutions.job_directory.empty()) {
    other_stem_ = get_part_directory(job.solutions.job_directory) / "lines";
  }
  if (job.solutions.is_in_job_directory) {
    std::swap(stem_, other_stem_);
  }
  for (std::uint32_t run_number = 1; run_number <= job.run_number; ++run_number) {
    run_ids_.push_back(
        fmt::format("{:x}-{}", job.start_unix_time_ns ^ job.get_run_nonce(run_number), run_number));
  }
}

fs::path SolutionParts::get_marker_path() const {
  const std::string& run_id = run_ids_.at(0);
  return fmt::format("{}.part-{}.marker", final_path_.native(), run_id.substr(0, run_id.find('-')));
}

std::vector<SolutionParts> SolutionParts::list_locations() const {
  std::vector<SolutionParts> locations{*this};
  if (!other_stem_.empty()) {
    SolutionParts& other = locations.emplace_back(*this);
    std::swap(other.stem_, other.other_stem_);
  }
  return locations;
}

void SolutionParts::prepare_location() const {
  if (stem_ != final_path_) {
    create_directory_exclusively(stem_.parent_path());
    sync_path(stem_.parent_path().parent_path());
    const FileDescriptor marker(get_marker_path(), O_WRONLY | O_CREAT);
    sync_path(final_path_.parent_path());
  }
}

fs::path SolutionParts::get_part_path(std::uint32_t run_number) const {
  return stem_.parent_path() / (get_part_prefix(stem_) + run_ids_.at(run_number - 1));
}

fs::path SolutionParts::get_side_path(std::uint32_t run_number, std::string_view name) const {
  return stem_.parent_path() /
         fmt::format("{}{}.{}", get_side_prefix(stem_), run_ids_.at(run_number - 1), name);
}

fs::path SolutionParts::get_pending_stem(std::uint32_t run_number) const {
  return final_path_.parent_path() / (std::string(pending_prefix) + run_ids_.at(run_number - 1));
}

std::vector<SolutionParts::SideFile> SolutionParts::list_side_files(std::string_view prefix) const {
  std::vector<SideFile> files;
  for (const fs::path& path : list_siblings(stem_, get_side_prefix(stem_))) {
    for (std::uint32_t run_number = first_owned_run_number_; run_number <= get_run_number(); ++run_number) {
      const std::string& name = path.native();
      if (const std::string start = get_side_path(run_number, prefix); name.starts_with(start)) {
        SideFile& file = files.emplace_back(SideFile{.path = path, .run_number = run_number});
        std::from_chars(name.data() + start.size(), name.data() + name.size(), file.number);
      }
    }
  }
  return files;
}

bool SolutionParts::has_files() const {
  const std::vector<std::string> names = list_directory(stem_.parent_path());
  for (std::uint32_t run_number = 1; run_number <= get_run_number(); ++run_number) {
    const std::string part_name = get_part_path(run_number).filename();
    const std::string side_prefix = get_side_path(run_number, "").filename();
    if (std::ranges::any_of(names, [&](const std::string& name) {
          return name == part_name || name.starts_with(side_prefix);
        })) {
      return true;
    }
  }
  return false;
}

std::vector<fs::path> SolutionParts::list_all_parts() const {
  return list_siblings(stem_, get_part_prefix(stem_));
}

std::vector<SolutionParts::SideFile> SolutionParts::list_all_side_files(std::string_view prefix) const {
  std::vector<SideFile> files;
  for (const fs::path& path : list_siblings(stem_, get_side_prefix(stem_))) {
    if (const std::string name = path.extension().string().erase(0, 1); name.starts_with(prefix)) {
      SideFile& file = files.emplace_back(SideFile{.path = path});
      std::from_chars(name.data() + prefix.size(), name.data() + name.size(), file.number);
      for (std::uint32_t run_number = 1; run_number <= get_run_number(); ++run_number) {
        if (path == get_side_path(run_number, name)) {
          file.run_number = run_number;
        }
      }
    }
  }
  return files;
}

void SolutionParts::fence_earlier_publications() const {
  if (get_run_number() == 1) {
    return;
  }
  for (const SolutionParts& location : list_locations()) {
    // A member with --seed may lack access to the job directory.
    if (::access(location.stem_.parent_path().c_str(), R_OK | W_OK) != 0 && errno == EACCES) {
      continue;
    }
    for (const fs::path& part_path : location.list_all_parts()) {
      for (std::uint32_t run_number = 1; run_number < get_run_number(); ++run_number) {
        if (part_path == location.get_part_path(run_number)) {
          create_file_exclusively(location.get_side_path(run_number, replaced_name), "");
        }
      }
    }
  }
  for (const fs::path& path : list_siblings(final_path_, pending_prefix)) {
    for (std::uint32_t run_number = 1; run_number < get_run_number(); ++run_number) {
      if (path.stem() == get_pending_stem(run_number).filename()) {
        detail::remove_files(path);
      }
    }
  }
}

bool SolutionParts::is_marked_as_replaced() const {
  return has_shared_file(get_side_path(get_run_number(), replaced_name));
}

void SolutionParts::remove_files(std::uint32_t end_run_number) const {
  for (std::uint32_t run_number = first_owned_run_number_; run_number < end_run_number; ++run_number) {
    ::unlink(get_part_path(run_number).c_str());
  }
  try {
    for (const SideFile& file : list_side_files("")) {
      if (file.run_number < end_run_number) {
        ::unlink(file.path.c_str());
      }
    }
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): leftovers only take disk space.
  }
}

WriteIntent::WriteIntent(const SolutionParts& parts, std::uint64_t end_offset)
    : path_(parts.get_side_path(parts.get_run_number(),
                                fmt::format("{}{}-{:x}", prefix, end_offset, generate_random_number()))) {
  const FileDescriptor file(path_, O_WRONLY | O_CREAT);
}

WriteIntent::~WriteIntent() {
  ::unlink(path_.c_str());
}

void read_file_range(const FileDescriptor& file, SolutionRange range,
                     const std::function<bool(std::uint64_t, BytesView)>& consume) {
  Bytes buffer;
  for (std::uint64_t offset = range.offset; offset < range.get_end(); offset += buffer.size()) {
    buffer.resize(std::min<std::uint64_t>(read_size, range.get_end() - offset));
    file.read_range(offset, buffer);
    if (buffer.empty() || !consume(offset, buffer)) {
      return;
    }
  }
}

std::optional<SolutionDigest> read_solution_digest(const FileDescriptor& file,
                                                   const std::vector<SolutionRange>& ranges,
                                                   const std::function<bool(std::uint64_t)>& should_stop) {
  file.drop_cached_pages();
  std::vector<std::pair<SolutionRange, std::uint64_t>> segments;
  for (const SolutionRange& range : ranges) {
    for (std::uint64_t begin = range.offset; begin < range.get_end(); begin += segment_size) {
      segments.emplace_back(range, begin);
    }
  }
  std::vector<SolutionDigest> digests(segments.size());
  std::atomic<std::uint64_t> total_size = 0;
  std::atomic<bool> is_stopped = false;
  const auto record_read = [&](std::size_t size) {
    total_size += size;
    if (should_stop && should_stop(total_size)) {
      is_stopped = true;
    }
    return !is_stopped;
  };
  run_parallel_loop(segments.size(), [&](std::size_t index) {
    if (!is_stopped) {
      digests[index] = read_segment_digest(file, segments[index].first, segments[index].second, record_read);
    }
  });
  SolutionDigest total;
  for (const SolutionDigest& digest : digests) {
    total.merge(digest);
  }
  return is_stopped ? std::nullopt : std::optional(total);
}

SolutionDigest read_solution_digest(const fs::path& path) {
  const FileDescriptor file(path, O_RDONLY);
  return read_solution_digest(file, {{.size = file.read_size()}}).value_or(SolutionDigest{});
}

std::string describe_solution_digest(const SolutionDigest& digest) {
  return fmt::format("{} lines in {} bytes with checksum {:016x}", digest.line_count, digest.size,
                     digest.checksum);
}

void throw_missing_solutions(const fs::path& path, std::string_view advice) {
  throw std::runtime_error(fmt::format("{} was deleted, or is on a file system that {} does not share{}",
                                       path.string(), get_host_name(), advice));
}

void throw_changed_solutions(const fs::path& path, std::string_view expected, std::string_view actual,
                             std::string_view advice) {
  throw std::runtime_error(fmt::format("{} was changed: the job wrote {}, and on {} it has {}{}",
                                       path.string(), expected, get_host_name(), actual, advice));
}

}  // namespace lifeline::detail
