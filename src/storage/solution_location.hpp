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

/// Returns where run `run_number` writes, or nothing if `original_path`, from read_solution_path, is empty.
/// `requested_path` is the value of --solutions that this process was given, if any. Throws
/// std::runtime_error if the job's partial file is at another path.
std::optional<SolutionRecord> locate_solutions(const JobDirectory& directory,
                                               const std::optional<SolutionRecord>& previous_record,
                                               const std::string& original_path,
                                               const std::string& requested_path, std::uint32_t run_number);

/// Throws UnreadableJobError if the job directory was moved since `description` was written, and no file at
/// the path of `record`, from locate_solutions, has the lines of the snapshot. If run `run_number` stored
/// `record`, the position of the partial file relative to the job directory would be lost.
void check_solution_transfer(const JobDirectory& directory, const JobDescription& description,
                             const SolutionRecord& record, SnapshotName snapshot, std::uint32_t run_number);

/// Returns whether the job has partial files, and none has the lines of the snapshot. Reads those lines.
/// Throws like SnapshotReader.
bool has_damaged_partial_file(const JobDirectory& directory, const JobDescription& description,
                              SnapshotName snapshot, std::uint32_t last_run_number);

/// Returns whether the job has a partial file of a run before `run_number`, and of no later one.
bool has_lost_partial_file(const JobDirectory& directory, const JobDescription& description,
                           std::uint32_t run_number, std::uint32_t last_run_number);

/// Returns nothing if the run has no partial file.
std::optional<std::uint64_t> read_partial_file_size(const JobDirectory& directory,
                                                    const JobDescription& description,
                                                    std::uint32_t run_number);

/// Reads the solution file of `result`, if it has one. Throws std::runtime_error unless the file is intact.
/// Records a success in a document that has `is_verified` false. A notice or an interrupt stops the reading
/// with a diagnostic.
void verify_solution_file(const JobDirectory& directory, const ResultDocument& result,
                          const std::string& requested_path);

/// For the process that has just reported `result`: verifies the file if there was no time for that before.
void complete_solution_check(const JobDirectory& directory, const ResultDocument& result);

}  // namespace lifeline::detail
