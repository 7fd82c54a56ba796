#include "storage/solution_location.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "lifeline/detail/codec.hpp"
#include "os/console.hpp"
#include "os/private_entries.hpp"
#include "os/quantities.hpp"
#include "os/signals.hpp"
#include "storage/directory_access.hpp"
#include "storage/solution_parts.hpp"
#include "storage/solution_snapshot.hpp"
#include "storage/solution_takeover.hpp"

namespace lifeline::detail {
namespace {

namespace fs = std::filesystem;

std::pair<std::string, BytesView> split_problem(const Program& program, BytesView problem) {
  Decoder decoder(problem);
  std::string path = program.can_emit_solutions() ? decoder.read<std::string>() : "";
  return {std::move(path), decoder.get_remainder()};
}

/// Returns the path that is related to the job directory as the recorded one was.
fs::path relocate_path(const JobDirectory& directory, const SolutionLocation& location) {
  return (fs::canonical(directory.get_path()) /
          fs::path(location.path).lexically_relative(location.job_directory))
      .lexically_normal();
}

/// Returns the path that satisfies `is_match` and is closest to the job directory, among those that end like
/// `original_path`, or else an empty one.
fs::path find_closest_path(const JobDirectory& directory, const fs::path& original_path,
                           const std::function<bool(const fs::path&)>& is_match) {
  for (fs::path ancestor = fs::canonical(directory.get_path());; ancestor = ancestor.parent_path()) {
    fs::path suffix;
    for (fs::path rest = original_path; rest.has_filename(); rest = rest.parent_path()) {
      suffix = suffix.empty() ? rest.filename() : rest.filename() / suffix;
      if (const fs::path path = ancestor / suffix;
          ::access(path.parent_path().c_str(), R_OK | W_OK) == 0 && is_match(path)) {
        return path;
      }
    }
    if (!ancestor.has_filename()) {
      return {};
    }
  }
}

/// The files of runs 1 to `last_run_number`, which their names identify among those of other jobs.
class EarlierRuns {
 public:
  EarlierRuns(const JobDirectory& directory, const JobDescription& description, std::uint32_t last_run_number)
      : directory_(directory),
        record_(description.solutions),
        job_{.start_unix_time_ns = description.start_unix_time_ns, .run_number = last_run_number} {
    for (std::uint32_t run_number = 1; run_number <= last_run_number; ++run_number) {
      job_.run_nonces.push_back(directory.read_run_nonce(run_number));
    }
  }

  /// The result names the files beside `path`, and lists those in the job directory as its other location.
  [[nodiscard]] SolutionParts locate_parts(const fs::path& path) const {
    JobDefinition job = job_;
    job.solutions = {.path = path, .job_directory = fs::canonical(directory_.get_path())};
    return SolutionParts(job);
  }

  /// Returns the path beside which a marker or a partial file lies, or an empty one. A complete copy of the
  /// job does not access the file system of the original, which may not answer.
  [[nodiscard]] fs::path find_marked_path(const fs::path& original_path,
                                          const fs::path& requested_path) const {
    const auto is_marked = [this](const fs::path& path) {
      const SolutionParts parts = locate_parts(path);
      return job_.run_number > 0 && !path.empty() &&
             (parts.has_files() || has_shared_file(parts.get_marker_path()));
    };
    std::vector<fs::path> paths{requested_path};
    if (record_) {
      paths.insert(paths.end(), {relocate_path(directory_, record_->location), record_->location.path});
    }
    const auto path = std::ranges::find_if(paths, is_marked);
    if (path != paths.end()) {
      return *path;
    }
    // Release 0.1 recorded no path, and release 0.2 replaced the bytes of a path that are not UTF-8.
    const bool is_path_known = record_ && record_->location.path.find("\uFFFD") == std::string::npos;
    return is_path_known ? fs::path() : find_closest_path(directory_, original_path, is_marked);
  }

 private:
  const JobDirectory& directory_;
  std::optional<SolutionRecord> record_;
  JobDefinition job_;
};

/// Returns false if a file in the job directory cannot be linked to the solution file.
bool create_part_directory(const JobDirectory& directory, const SolutionLocation& location) {
  const fs::path part_directory = get_part_directory(location.job_directory);
  try {
    const TemporaryFile source(part_directory);
    source.write_contents("", {});
    const TemporaryFile target(location.path);
    link_unless_present(source.get_path(), target.get_path());
    if (!has_shared_file(part_directory)) {
      // Its files then inherit the group, the default ACL and the striping of the output directory.
      remove_files(target.get_path());
      create_directory_exclusively(
          target.get_path(), restrict_entry_mode(directory.get_path() / part_directory.filename(), 0755));
      rename_file(target.get_path(), part_directory);
    }
    return true;
  } catch (const std::system_error&) {
    return false;  // The opening of the partial file reports any other cause.
  }
}

void record_verification(const JobDirectory& directory, const ResultDocument& result) {
  try {
    if (const std::optional<std::string> text = format_verified_document(result)) {
      replace_file(directory.get_result_path(), *text, {.is_durable = true});
      print_diagnostic("the solution file is intact");
    }
  } catch (const std::system_error& error) {
    print_diagnostic(
        fmt::format("the solution file is intact, but the result document cannot say so: {}", error.what()));
  }
}

}  // namespace

std::string read_solution_path(const Program& program, BytesView problem) {
  return split_problem(program, problem).first;
}

bool differ_in_solution_path_only(const Program& program, BytesView first_problem, BytesView second_problem) {
  const auto [first_path, first_search] = split_problem(program, first_problem);
  const auto [second_path, second_search] = split_problem(program, second_problem);
  return !first_path.empty() && !second_path.empty() && first_search == second_search;
}

fs::path find_solution_path(const JobDirectory& directory, const JobDescription& description,
                            const fs::path& original_path, const fs::path& requested_path,
                            std::uint32_t run_number) {
  const EarlierRuns runs(directory, description, run_number - 1);
  fs::path path = runs.find_marked_path(original_path, requested_path);
  if (!path.empty() && !requested_path.empty() && path != requested_path) {
    // A copy that has its own partial file finds the marker of its original.
    if (const std::optional<SolutionRecord>& record = description.solutions;
        record && record->location.is_in_job_directory &&
        record->location.job_directory != fs::canonical(directory.get_path())) {
      return requested_path;
    }
    throw std::runtime_error(
        fmt::format("--solutions: the job writes to {0}, not to {1}; to change that, move {0}.part-* to "
                    "{1}.part-* while the job is suspended",
                    path.string(), requested_path.string()));
  }
  if (!path.empty() || !requested_path.empty()) {
    return path.empty() ? requested_path : path;
  }
  if (const std::optional<SolutionRecord>& record = description.solutions) {
    path = record->location.path;
    return fs::exists(path.parent_path()) ? path : relocate_path(directory, record->location);
  }
  // `lifeline restart` has replaced a lost job.json, so the ids in the names of the files are unknown.
  const auto has_any_parts = [&](const fs::path& other) {
    return !runs.locate_parts(other).list_all_parts().empty();
  };
  path = run_number > 1 ? find_closest_path(directory, original_path, has_any_parts) : fs::path();
  if (!path.empty() && path != original_path) {
    throw UnreadableJobError(
        fmt::format("{} does not say whether the job writes its solutions to {} or to {}. Restore that "
                    "file, or give the problem's arguments with --solutions",
                    directory.get_description_path().string(), path.string(), original_path.string()));
  }
  return original_path;
}

std::optional<SolutionRecord> locate_solutions(const JobDirectory& directory,
                                               const JobDescription& description,
                                               const std::string& original_path,
                                               const std::string& requested_path, std::uint32_t run_number,
                                               bool expects_seed_members) {
  if (original_path.empty()) {
    return std::nullopt;
  }
  SolutionRecord record{.location = {.path = find_solution_path(directory, description, original_path,
                                                                requested_path, run_number),
                                     .job_directory = fs::canonical(directory.get_path()),
                                     .first_owned_run_number = run_number},
                        .job_directory_inode = read_inode_number(directory.get_path())};
  SolutionLocation& location = record.location;
  if (const fs::path relative_path = fs::path(location.path).lexically_relative(location.job_directory);
      !relative_path.empty() && is_reserved_name(*relative_path.begin())) {
    throw ArgumentError(fmt::format("--solutions: the job directory needs {} for itself; give another path",
                                    relative_path.begin()->string()));
  }
  const SolutionRecord previous = description.solutions.value_or(SolutionRecord{});
  // Every copy of the job directory finds a file beside FILE, so only the unmoved original may change it.
  const bool owns_file_beside_path = !previous.location.is_in_job_directory &&
                                     previous.location.path == location.path &&
                                     previous.location.job_directory == location.job_directory &&
                                     previous.job_directory_inode == record.job_directory_inode;
  location.is_in_job_directory = !owns_file_beside_path && !directory.is_temporary() &&
                                 !expects_seed_members && create_part_directory(directory, location);
  if (owns_file_beside_path || (location.is_in_job_directory && previous.location.is_in_job_directory)) {
    location.first_owned_run_number = std::min(previous.location.first_owned_run_number, run_number);
  }
  return record;
}

void check_solution_transfer(const JobDirectory& directory, const JobDescription& description,
                             const SolutionRecord& record, SnapshotName snapshot, std::uint32_t run_number) {
  const std::optional<SolutionRecord>& previous = description.solutions;
  if (previous && previous->location.job_directory == record.location.job_directory &&
      previous->job_directory_inode == record.job_directory_inode) {
    return;
  }
  const EarlierRuns runs(directory, description, run_number - 1);
  const std::vector<SolutionParts> locations = runs.locate_parts(record.location.path).list_locations();
  const SolutionParts& parts =
      previous && previous->location.is_in_job_directory ? locations.back() : locations.front();
  WrittenSolutions saved;
  try {
    saved = read_saved_solutions(directory, snapshot);
  } catch (const DecodeError&) {
    return;  // The run marks the damaged shard, and the next founder chooses another snapshot.
  }
  // The size proves nothing, since a transfer may allocate the whole file in advance.
  if (may_have_saved_lines(parts, saved)) {
    return;
  }
  std::string damage;
  for (std::uint32_t run = snapshot.run_number; run < run_number; ++run) {
    if (const fs::path path = parts.get_part_path(run); has_shared_file(path)) {
      const bool is_short = FileDescriptor(path, O_RDONLY).read_size() < saved.ranges.back().get_end();
      damage = fmt::format("{} {}", path.string(), is_short ? "is truncated" : "was changed");
    }
  }
  const fs::path part_path = parts.get_part_path(saved.run_number);
  const fs::path relocated_path =
      previous && !previous->location.is_in_job_directory
          ? runs.locate_parts(relocate_path(directory, previous->location)).get_part_path(saved.run_number)
          : part_path;
  const std::string cause =
      !damage.empty() ? damage
                      : fmt::format("{} is missing{}", relocated_path.string(),
                                    relocated_path == part_path ? "" : ", and so is " + part_path.string());
  throw UnreadableJobError(fmt::format(
      "the job directory may be an incomplete copy, and nothing was deleted: {}. Complete the "
      "copy or restore the file, and start the job again. If the file is in another directory, give the "
      "problem's arguments with that --solutions. To discard the saved work, run `lifeline restart "
      "--from-root`",
      cause));
}

bool has_damaged_partial_file(const JobDirectory& directory, const JobDescription& description,
                              SnapshotName snapshot, std::uint32_t last_run_number) {
  if (!description.solutions && description.run_number > 0) {
    return false;
  }
  const WrittenSolutions saved = read_saved_solutions(directory, snapshot);
  const std::optional<Bytes> problem = directory.read_problem(description.fingerprints.problem);
  if (!saved.digest || saved.ranges.empty() || !problem) {
    return false;
  }
  // The problem of a job that has written lines starts with their path.
  const fs::path original_path = Decoder(*problem).read<std::string>();
  const EarlierRuns runs(directory, description, last_run_number);
  const fs::path path = runs.find_marked_path(original_path, {});
  const SolutionParts parts = runs.locate_parts(path.empty() ? original_path : path);
  return std::ranges::any_of(parts.list_locations(), &SolutionParts::has_files) &&
         !may_have_saved_lines(parts, saved);
}

void verify_solution_file(const JobDirectory& directory, const ResultDocument& result,
                          const std::string& requested_path) {
  if (!result.solutions) {
    return;
  }
  fs::path path = requested_path.empty() ? result.solutions->path : requested_path;
  const std::optional<JobDescription> description = directory.read_description();
  if (requested_path.empty() && description && description->solutions) {
    // A copy's own file is the one that its user will read, whatever the original holds.
    if (const fs::path relocated_path = relocate_path(directory, description->solutions->location);
        has_shared_file(relocated_path)) {
      path = relocated_path;
    }
  }
  const std::string advice = fmt::format(
      "; the job has finished with the result in {}, and wrote to {}; {}give another path of that file as "
      "--solutions",
      directory.get_result_path().string(), result.solutions->path,
      description && description->solutions ? "" : "without an intact job.json, ");
  if (!has_shared_file(path)) {
    throw_missing_solutions(path, advice);
  }
  const FileDescriptor file(path, O_RDONLY);
  const std::optional<SolutionDigest> digest = read_solution_digest(
      file, {{.size = file.read_size()}},
      [](std::uint64_t /*read_size*/) { return is_leave_requested() || get_interrupt_count() > 0; });
  if (!digest) {
    print_diagnostic(
        fmt::format("the check of {} was stopped; run the finished job again to repeat it", path.string()));
  } else if (*digest == result.solutions->digest) {
    record_verification(directory, result);
  } else {
    throw_changed_solutions(path, describe_solution_digest(result.solutions->digest),
                            describe_solution_digest(*digest), advice);
  }
}

void complete_solution_check(const JobDirectory& directory, const ResultDocument& result) {
  if (result.solutions && !result.solutions->is_verified) {
    print_diagnostic(fmt::format("the job has finished; checking the {}B of {}",
                                 format_quantity(static_cast<double>(result.solutions->digest.size)),
                                 result.solutions->path));
    verify_solution_file(directory, result, result.solutions->path);
  }
}

}  // namespace lifeline::detail
