#pragma once

#include <optional>
#include <string>
#include <vector>

#include "membership/mapped_file_info.hpp"
#include "wire/job_id.hpp"

namespace lifeline::detail {

/// How a user has stated a job's program and problem. It is only displayed: fingerprints decide equality.
struct Invocation {
  struct Argument {
    std::string name;                  ///< Starts with '-' unless the argument is positional.
    std::optional<std::string> value;  ///< Absent for a flag.

    friend bool operator==(const Argument&, const Argument&) = default;
  };

  using InputFile = MappedFileInfo;

  std::string program;                 ///< The executable's path. Empty if nothing is known.
  std::vector<Argument> arguments;     ///< Those of the problem that were given.
  std::vector<InputFile> input_files;  ///< Mapped or not.
};

/// What a process must have in common with a job to join it.
struct Fingerprints {
  std::string program;                       ///< Empty for a job that any build may resume.
  std::string problem;                       ///< Empty for a joiner that was given no problem.
  std::vector<MappedFileInfo> mapped_files;  ///< `problem` covers their contents.
  Invocation invocation;
  JobId job_id;  ///< Unknown for a job without a run, and for a process that has reached no job.
};

/// Returns "LINEAGE-INSTANCE", each in 16 hexadecimal digits.
std::string format_job_id(JobId job_id);

/// Returns what keeps `process` from joining `job`, if anything does.
std::optional<std::string> describe_mismatch(const Fingerprints& job, const Fingerprints& process);

/// R168: like describe_mismatch(), for Application::get_search_fingerprint(). A process without one matches,
/// because it has to fail the job with the exception of its `make_search`.
std::optional<std::string> describe_search_mismatch(std::optional<std::uint64_t> job_fingerprint,
                                                    std::optional<std::uint64_t> process_fingerprint);

}  // namespace lifeline::detail
