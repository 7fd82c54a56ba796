// Finds a job's solution file after its directory, or one above it, was moved or copied.
#pragma once

#include <optional>
#include <string>

#include "lifeline/detail/program.hpp"
#include "storage/job_directory.hpp"

namespace lifeline::detail {

/// Returns the value of --solutions with which the encoded problem was made, or an empty string.
std::string read_solution_path(const Program& program, BytesView problem);

/// Returns whether the problems are equal except for the paths of their solution files.
bool differ_in_solution_path_only(const Program& program, BytesView first_problem, BytesView second_problem);

/// Returns the path of the solution file for run `run_number`. `original_path` is from read_solution_path,
/// and `requested_path` is the value of --solutions that this process was given, if any. Throws
/// std::runtime_error if the job's marker or partial file is beside another path.
std::filesystem::path find_solution_path(const JobDirectory& directory, const JobDescription& description,
                                         const std::filesystem::path& original_path,
                                         const std::filesystem::path& requested_path,
                                         std::uint32_t run_number);

/// For the founder: like find_solution_path, and chooses the directory of the partial file. Returns nothing
/// if `original_path` is empty. A member with --seed may reach the solution file, but not the job directory.
std::optional<SolutionRecord> locate_solutions(const JobDirectory& directory,
                                               const JobDescription& description,
                                               const std::string& original_path,
                                               const std::string& requested_path, std::uint32_t run_number,
                                               bool expects_seed_members);

/// Throws UnreadableJobError if the job directory was moved since `description` was written, and no file at
/// the path of `record`, from locate_solutions, has the lines of the snapshot. If run `run_number` stored
/// `record`, the position of the partial file relative to the job directory would be lost.
void check_solution_transfer(const JobDirectory& directory, const JobDescription& description,
                             const SolutionRecord& record, SnapshotName snapshot, std::uint32_t run_number);

/// Returns whether the job has partial files, and none has the lines of the snapshot. Reads those lines.
/// Throws like SnapshotReader.
bool has_damaged_partial_file(const JobDirectory& directory, const JobDescription& description,
                              SnapshotName snapshot, std::uint32_t last_run_number);

/// Reads the solution file of `result`, if it has one. Throws std::runtime_error unless the file is intact.
/// Records a success in a document that has `is_verified` false. A notice or an interrupt stops the reading
/// with a diagnostic.
void verify_solution_file(const JobDirectory& directory, const ResultDocument& result,
                          const std::string& requested_path);

/// For the process that has just reported `result`: verifies the file if there was no time for that before.
void complete_solution_check(const JobDirectory& directory, const ResultDocument& result);

}  // namespace lifeline::detail
