#include "storage/solution_location.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "lifeline/detail/codec.hpp"
#include "os/console.hpp"
#include "os/quantities.hpp"
#include "os/signals.hpp"
#include "storage/solution_parts.hpp"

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
  return is_same_file_name(relocated_path, path) ? path : relocated_path;
}

/// `recorded_path` has passed through JSON, so only `original_path` keeps bytes that are not UTF-8.
fs::path choose_path(const fs::path& original_path, const fs::path& recorded_path,
                     const fs::path& relocated_path, const fs::path& requested_path) {
  for (const fs::path& path : {requested_path, relocated_path, recorded_path, original_path}) {
    if (path.empty() || !has_partial_solutions(path)) {
      continue;
    }
    if (!requested_path.empty() && path != requested_path) {
      throw std::runtime_error(
          fmt::format("--solutions: the job writes to {0}, not to {1}; to change that, move {0}.part-* to "
                      "{1}.part-* while "
                      "the job is suspended",
                      path.string(), requested_path.string()));
    }
    return is_same_file_name(path, recorded_path) ? recorded_path : path;
  }
  if (!requested_path.empty()) {
    return requested_path;
  }
  return fs::exists(recorded_path.parent_path()) ? recorded_path : relocated_path;
}

/// Whether `record` is of a copy of the job directory that still uses the original's output directory.
bool shares_partial_files(const SolutionRecord& previous, const SolutionRecord& record) {
  std::error_code ignored;
  const bool has_original = fs::exists(fs::path(previous.job_directory) / "job.json", ignored) &&
                            !fs::equivalent(previous.job_directory, record.job_directory, ignored);
  return record.output_directory_inode == previous.output_directory_inode &&
         (record.job_directory_inode != previous.job_directory_inode || has_original);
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
                                               const std::optional<SolutionRecord>& previous,
                                               const std::string& original_path,
                                               const std::string& requested_path, std::uint32_t run_number) {
  if (original_path.empty()) {
    return std::nullopt;
  }
  const fs::path path = previous ? choose_path(original_path, previous->location.path,
                                               relocate_path(directory, *previous), requested_path)
                                 : choose_path(original_path, original_path, original_path, requested_path);
  SolutionRecord record;
  record.location.path = path;
  record.job_directory = fs::canonical(directory.get_path());
  record.job_directory_inode = read_inode_number(directory.get_path());
  record.output_directory_inode = read_inode_number(path.parent_path());
  if (previous) {
    record.location.first_owned_run_number =
        shares_partial_files(*previous, record)
            ? run_number
            : std::min(previous->location.first_owned_run_number, run_number);
  }
  return record;
}

void verify_solution_file(const JobDirectory& directory, const ResultDocument& result,
                          const std::string& requested_path) {
  if (!result.solutions) {
    return;
  }
  std::vector<fs::path> paths{requested_path.empty() ? result.solutions->path : requested_path};
  const std::optional<JobDescription> description = directory.read_description();
  if (requested_path.empty() && description && description->solutions) {
    if (const fs::path path = relocate_path(directory, *description->solutions);
        path != paths.front() && has_shared_file(path)) {
      paths.insert(paths.begin(), path);
    }
  }
  std::optional<SolutionDigest> first_digest;
  for (const fs::path& path : paths) {
    if (has_shared_file(path)) {
      const FileDescriptor file(path, O_RDONLY);
      const std::optional<SolutionDigest> digest = read_solution_digest(
          file, {{.size = file.read_size()}},
          [](std::uint64_t /*read_size*/) { return is_leave_requested() || get_interrupt_count() > 0; });
      if (!digest) {
        print_diagnostic(fmt::format("the check of {} was stopped; run the finished job again to repeat it",
                                     path.string()));
        return;
      }
      if (*digest == result.solutions->digest) {
        record_verification(directory, result);
        return;
      }
      first_digest = first_digest.value_or(*digest);
    }
  }
  const std::string advice =
      fmt::format("; the job has finished with the result in {}, and wrote to {}{}",
                  directory.get_result_path().string(), result.solutions->path,
                  description && description->solutions
                      ? ""
                      : "; without an intact job.json, give its new path as --solutions");
  if (!first_digest) {
    throw_missing_solutions(paths.front(), advice);
  }
  throw_changed_solutions(paths.front(), describe_solution_digest(result.solutions->digest),
                          describe_solution_digest(*first_digest), advice);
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
