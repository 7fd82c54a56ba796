#include "storage/solution_location.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "lifeline/detail/codec.hpp"
#include "os/console.hpp"
#include "os/quantities.hpp"
#include "os/signals.hpp"
#include "storage/path_json.hpp"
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

bool is_same_file_name(const fs::path& first, const fs::path& second) {
  std::error_code ignored;
  return first == second || (first.filename() == second.filename() &&
                             fs::equivalent(first.parent_path(), second.parent_path(), ignored));
}

/// Returns the path that is related to the job directory as the recorded one was.
fs::path relocate_path(const JobDirectory& directory, const SolutionRecord& record) {
  const fs::path& path = record.location.path;
  const fs::path relocated_path =
      (fs::canonical(directory.get_path()) / path.lexically_relative(record.job_directory))
          .lexically_normal();
  // The inode number spares a copy the access to the original's file system, which may not answer.
  const bool may_be_alias = relocated_path != path && (record.output_directory_inode == 0 ||
                                                       read_inode_number(relocated_path.parent_path()) ==
                                                           record.output_directory_inode);
  return may_be_alias && is_same_file_name(relocated_path, path) ? path : relocated_path;
}

/// The partial files of a job, which their names identify among those of other jobs.
class PartialFiles {
 public:
  PartialFiles(const JobDirectory& directory, std::uint64_t start_unix_time_ns, std::uint32_t last_run_number)
      : job_{.start_unix_time_ns = start_unix_time_ns, .run_number = last_run_number} {
    for (std::uint32_t run_number = 1; run_number <= last_run_number; ++run_number) {
      job_.run_nonces.push_back(directory.read_run_nonce(run_number));
    }
  }

  [[nodiscard]] SolutionParts locate_parts(const fs::path& final_path) const {
    JobDefinition job = job_;
    job.solutions.path = final_path;
    return SolutionParts(job);
  }

  [[nodiscard]] bool has_files(const fs::path& final_path, std::uint32_t first_run_number = 1) const {
    return job_.run_number > 0 && locate_parts(final_path).has_files(first_run_number);
  }

 private:
  JobDefinition job_;
};

/// For a job without a SolutionRecord. Returns the path that satisfies `has_files` and is closest to the job
/// directory, among those that end like `original_path`.
fs::path find_closest_path(const JobDirectory& directory, const fs::path& original_path,
                           const std::function<bool(const fs::path&)>& has_files) {
  const fs::path canonical_path = fs::weakly_canonical(original_path);
  for (fs::path ancestor = fs::canonical(directory.get_path());
       *canonical_path.lexically_relative(ancestor).begin() == ".."; ancestor = ancestor.parent_path()) {
    fs::path suffix;
    for (fs::path rest = original_path; rest.has_filename(); rest = rest.parent_path()) {
      suffix = suffix.empty() ? rest.filename() : rest.filename() / suffix;
      if (const fs::path path = ancestor / suffix;
          ::access(path.parent_path().c_str(), R_OK | W_OK) == 0 && has_files(path)) {
        return path;
      }
    }
  }
  return original_path;
}

/// Release 0.2 did not record the bytes of a path that are not UTF-8, but the problem has them.
std::optional<SolutionRecord> restore_path_bytes(std::optional<SolutionRecord> record,
                                                 const fs::path& original_path) {
  const auto restore_components = [&](const fs::path& path) {
    fs::path restored_path;
    for (const fs::path& component : path) {
      const auto original =
          std::find_if(original_path.begin(), original_path.end(),
                       [&](const fs::path& other) { return replace_invalid_utf8(other) == component; });
      restored_path /= original != original_path.end() ? *original : component;
    }
    return restored_path;
  };
  if (record) {
    record->location.path = restore_components(record->location.path);
    record->job_directory = restore_components(record->job_directory);
  }
  return record;
}

/// `relocated_path` must not be another name of `recorded_path`.
fs::path choose_path(const PartialFiles& files, const fs::path& original_path, const fs::path& recorded_path,
                     const fs::path& relocated_path, const fs::path& requested_path) {
  for (const fs::path& path : {requested_path, relocated_path, recorded_path, original_path}) {
    if (path.empty() || !files.has_files(path)) {
      continue;
    }
    if (!requested_path.empty() && path != requested_path) {
      throw std::runtime_error(
          fmt::format("--solutions: the job writes to {0}, not to {1}; to change that, move {0}.part-* to "
                      "{1}.part-* while "
                      "the job is suspended",
                      path.string(), requested_path.string()));
    }
    return path != relocated_path && is_same_file_name(path, recorded_path) ? recorded_path : path;
  }
  if (!requested_path.empty()) {
    return requested_path;
  }
  return fs::exists(recorded_path.parent_path()) ? recorded_path : relocated_path;
}

/// Release 0.1 wrote no SolutionRecord, and `lifeline restart` has none for a job.json that it replaces. In
/// the latter case the ids in the names of the partial files are unknown too.
fs::path choose_unrecorded_path(const JobDirectory& directory, const PartialFiles& files,
                                const fs::path& original_path, const fs::path& requested_path) {
  const auto has_own_files = [&](const fs::path& path) { return files.has_files(path); };
  const fs::path closest_path = find_closest_path(directory, original_path, has_own_files);
  fs::path path = choose_path(files, original_path, original_path,
                              is_same_file_name(closest_path, original_path) ? original_path : closest_path,
                              requested_path);
  if (requested_path.empty() && !files.has_files(path)) {
    const auto has_any_parts = [&](const fs::path& other) {
      return !files.locate_parts(other).list_all_parts().empty();
    };
    if (const fs::path copied_path = find_closest_path(directory, original_path, has_any_parts);
        !is_same_file_name(copied_path, path)) {
      throw UnreadableJobError(
          fmt::format("{} does not say whether the job writes its solutions to {} or to {}. Restore that "
                      "file, or give the "
                      "problem's arguments with --solutions",
                      directory.get_description_path().string(), copied_path.string(), path.string()));
    }
  }
  return path;
}

fs::path find_current_path(const JobDirectory& directory, const PartialFiles& files,
                           const SolutionRecord& record) {
  return choose_path(files, {}, record.location.path, relocate_path(directory, record), {});
}

bool is_other_job_directory(const fs::path& path, const SolutionRecord& record) {
  std::error_code ignored;
  return fs::exists(path / "job.json", ignored) && !fs::equivalent(path, record.job_directory, ignored);
}

/// Returns whether another job directory has the recorded position relative to the path of `record`, and so
/// resumes from the files there. Unlike an inode number, that position survives a transfer.
bool has_transferred_original(const SolutionRecord& previous, const SolutionRecord& record) {
  const fs::path previous_path = previous.location.path;
  const fs::path path = record.location.path;
  const fs::path original_directory =
      (path.parent_path() / fs::path(previous.job_directory).lexically_relative(previous_path.parent_path()))
          .lexically_normal();
  return is_other_job_directory(original_directory, record) &&
         is_same_file_name((original_directory / previous_path.lexically_relative(previous.job_directory))
                               .lexically_normal(),
                           path);
}

/// R68: sets the runs whose files `record`, of run `run_number`, may take over and may shorten.
void assign_ownership(const SolutionRecord& previous, SolutionRecord& record, std::uint32_t run_number) {
  const bool is_copy = record.job_directory_inode != previous.job_directory_inode ||
                       is_other_job_directory(previous.job_directory, record);
  const bool has_same_output = record.output_directory_inode == previous.output_directory_inode;
  record.location.first_owned_run_number =
      (is_copy && has_same_output) || has_transferred_original(previous, record)
          ? run_number
          : std::min(previous.location.first_owned_run_number, run_number);
  record.location.first_local_run_number =
      is_copy || !has_same_output ? run_number
                                  : std::min(previous.location.first_local_run_number, run_number);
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

std::optional<SolutionRecord> locate_solutions(const JobDirectory& directory,
                                               const std::optional<SolutionRecord>& previous_record,
                                               const std::string& original_path,
                                               const std::string& requested_path, std::uint32_t run_number) {
  if (original_path.empty()) {
    return std::nullopt;
  }
  const PartialFiles files(
      directory, directory.read_description().value_or(JobDescription{}).start_unix_time_ns, run_number - 1);
  const auto has_files = [&](const SolutionRecord& record) {
    return files.has_files(find_current_path(directory, files, record));
  };
  std::optional<SolutionRecord> previous = restore_path_bytes(previous_record, original_path);
  if (previous && previous->location.path != previous_record->location.path && !has_files(*previous) &&
      has_files(*previous_record)) {
    previous = previous_record;  // An earlier build has written under the recorded name.
  }
  fs::path path = requested_path.empty() ? original_path : requested_path;
  if (previous) {
    path = choose_path(files, original_path, previous->location.path, relocate_path(directory, *previous),
                       requested_path);
  } else if (run_number > 1) {
    path = choose_unrecorded_path(directory, files, original_path, requested_path);
  }
  SolutionRecord record;
  record.location.path = path;
  record.job_directory = fs::canonical(directory.get_path());
  record.job_directory_inode = read_inode_number(directory.get_path());
  record.output_directory_inode = read_inode_number(path.parent_path());
  if (previous) {
    assign_ownership(*previous, record, run_number);
  } else {
    // Nothing tells whether this directory is a copy, so a file at the original path stays as it is.
    record.location.first_owned_run_number = is_same_file_name(path, original_path) ? run_number : 1;
    record.location.first_local_run_number = run_number;
  }
  return record;
}

void check_solution_transfer(const JobDirectory& directory, const JobDescription& description,
                             const SolutionRecord& record, SnapshotName snapshot, std::uint32_t run_number) {
  const std::optional<SolutionRecord>& previous = description.solutions;
  if (previous && previous->job_directory == record.job_directory) {
    return;
  }
  const PartialFiles files(directory, description.start_unix_time_ns, run_number - 1);
  const SolutionParts parts = files.locate_parts(record.location.path);
  for (std::uint32_t run = snapshot.run_number; run < run_number; ++run) {
    if (has_shared_file(parts.get_part_path(run))) {
      return;  // The path is right, and the takeover checks the contents.
    }
  }
  WrittenSolutions saved;
  try {
    saved = read_saved_solutions(directory, snapshot);
  } catch (const DecodeError&) {
    return;  // The run marks the damaged shard, and the next founder chooses another snapshot.
  }
  if (may_have_saved_lines(parts, saved)) {
    return;
  }
  const fs::path part_path = parts.get_part_path(saved.run_number);
  const fs::path relocated_path =
      previous ? files.locate_parts(relocate_path(directory, *previous)).get_part_path(saved.run_number)
               : part_path;
  throw UnreadableJobError(fmt::format(
      "the job directory may be an incomplete copy, and nothing was deleted: {} is missing{}. Complete the "
      "copy or restore the file, and start the job again. If the file is in another directory, give the "
      "problem's arguments with that --solutions. To discard the saved work, run `lifeline restart "
      "--from-root`",
      relocated_path.string(), relocated_path == part_path ? "" : ", and so is " + part_path.string()));
}

bool has_damaged_partial_file(const JobDirectory& directory, const JobDescription& description,
                              SnapshotName snapshot, std::uint32_t last_run_number) {
  if (!description.solutions && description.run_number > 0) {
    return false;
  }
  const WrittenSolutions saved = read_saved_solutions(directory, snapshot);
  if (!saved.digest || saved.ranges.empty()) {
    return false;
  }
  const PartialFiles files(directory, description.start_unix_time_ns, last_run_number);
  fs::path path;
  if (description.solutions) {
    path = find_current_path(directory, files, *description.solutions);
  } else if (const std::optional<Bytes> problem = directory.read_problem(description.fingerprints.problem)) {
    // The job.json is of release 0.1. The problem of a job that has written lines starts with their path.
    path = find_closest_path(directory, Decoder(*problem).read<std::string>(),
                             [&files](const fs::path& other) { return files.has_files(other); });
  }
  return !path.empty() && files.has_files(path) && !may_have_saved_lines(files.locate_parts(path), saved);
}

bool has_lost_partial_file(const JobDirectory& directory, const JobDescription& description,
                           std::uint32_t run_number, std::uint32_t last_run_number) {
  if (!description.solutions) {
    return false;
  }
  const PartialFiles files(directory, description.start_unix_time_ns, last_run_number);
  const fs::path path = find_current_path(directory, files, *description.solutions);
  return files.has_files(path) && !files.has_files(path, run_number);
}

std::optional<std::uint64_t> read_partial_file_size(const JobDirectory& directory,
                                                    const JobDescription& description,
                                                    std::uint32_t run_number) {
  if (!description.solutions) {
    return std::nullopt;
  }
  const PartialFiles files(directory, description.start_unix_time_ns, run_number);
  std::error_code error;
  const std::uint64_t size =
      fs::file_size(files.locate_parts(find_current_path(directory, files, *description.solutions))
                        .get_part_path(run_number),
                    error);
  return error ? std::nullopt : std::optional(size);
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
    if (const fs::path relocated_path = relocate_path(directory, *description->solutions);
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
