#include "membership/invocation.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>

namespace lifeline::detail {
namespace {

bool are_different(const std::string& first, const std::string& second) {
  return !first.empty() && !second.empty() && first != second;
}

std::string describe_build(const Fingerprints& fingerprints) {
  const std::string& path = fingerprints.invocation.program;
  return fmt::format("build {}{}", fingerprints.program, path.empty() ? "" : fmt::format(" of {:?}", path));
}

const Invocation::InputFile* find_input_file(const Invocation& invocation, const std::string& name) {
  const auto file = std::ranges::find(invocation.input_files, name, &Invocation::InputFile::argument);
  return file == invocation.input_files.end() ? nullptr : &*file;
}

std::string describe_argument(const Invocation& invocation, const std::string& name) {
  if (const Invocation::InputFile* file = find_input_file(invocation, name)) {
    return fmt::format("{:?} ({} bytes, fingerprint {})", file->path, file->size, file->fingerprint);
  }
  const auto argument = std::ranges::find(invocation.arguments, name, &Invocation::Argument::name);
  if (argument == invocation.arguments.end()) {
    return "not given";
  }
  return argument->value ? fmt::format("{:?}", *argument->value) : "given";
}

std::string describe_argument_differences(const Invocation& job, const Invocation& process) {
  if (job.program.empty() || process.program.empty()) {
    return "the arguments are not recorded";
  }
  std::set<std::string> names;
  for (const Invocation* invocation : {&job, &process}) {
    for (const Invocation::Argument& argument : invocation->arguments) {
      names.insert(argument.name);
    }
  }
  std::vector<std::string> differences;
  for (const std::string& name : names) {
    const Invocation::InputFile* job_file = find_input_file(job, name);
    const Invocation::InputFile* process_file = find_input_file(process, name);
    const bool is_same_file =
        job_file != nullptr && process_file != nullptr && job_file->fingerprint == process_file->fingerprint;
    const std::string job_text = describe_argument(job, name);
    const std::string process_text = describe_argument(process, name);
    if (!is_same_file && job_text != process_text) {
      differences.push_back(fmt::format("{} is {} in the job, and {} here", name, job_text, process_text));
    }
  }
  return differences.empty()
             ? "the arguments and input files are equal, so the problem depends on something else, such as "
               "the working directory, the environment or a file that a parser opens itself"
             : fmt::to_string(fmt::join(differences, "; "));
}

}  // namespace

std::string format_job_id(JobId job_id) {
  return fmt::format("{:016x}-{:016x}", job_id.lineage, job_id.instance);
}

std::optional<std::string> describe_mismatch(const Fingerprints& job, const Fingerprints& process) {
  if (are_different(job.program, process.program)) {
    return fmt::format("the program differs: the job runs {}, and this process is {}", describe_build(job),
                       describe_build(process));
  }
  if (are_different(job.problem, process.problem)) {
    return fmt::format("the problem differs: {} (fingerprints {} and {})",
                       describe_argument_differences(job.invocation, process.invocation), job.problem,
                       process.problem);
  }
  if (are_different_lineages(job.job_id, process.job_id)) {
    return fmt::format("the job id differs: it is {}, and this process belongs to job {}",
                       format_job_id(job.job_id), format_job_id(process.job_id));
  }
  return std::nullopt;
}

std::optional<std::string> describe_search_mismatch(std::optional<std::uint64_t> job_fingerprint,
                                                    std::optional<std::uint64_t> process_fingerprint) {
  if (!job_fingerprint || !process_fingerprint || job_fingerprint == process_fingerprint) {
    return std::nullopt;
  }
  return fmt::format(
      "refused: this node computes differently from the job: its derived data and mathematical functions "
      "have "
      "the fingerprint {:016x}, and those of the job have {:016x}. A file or an environment variable that "
      "`make_search` reads may differ, or it may leave a field or an element uninitialized. Functions such "
      "as "
      "`sin` and `exp` round differently on other processors and with other versions of libm. See "
      "\"Derived data\" in docs/api.md",
      *process_fingerprint, *job_fingerprint);
}

}  // namespace lifeline::detail
