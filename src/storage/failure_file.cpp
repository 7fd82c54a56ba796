#include "storage/failure_file.hpp"

#include <cerrno>

#include "lifeline/detail/codec.hpp"
#include "os/files.hpp"
#include "os/shell_quoting.hpp"
#include "storage/record_file.hpp"

namespace lifeline::detail {
namespace {

/// The layout of the file, which every release reads. It has no job id.
struct StoredFailure {
  TaskFailure failure;
  std::string program_fingerprint;
  std::string problem_fingerprint;
  std::vector<MappedFileInfo> mapped_files;
  Invocation invocation;
  std::optional<SharedBytes> problem;
};

std::filesystem::path get_failure_path(const JobDirectory& directory) {
  return directory.get_path() / "failed-task";
}

}  // namespace

void write_failure_record(const JobDirectory& directory, const FailureRecord& record) {
  const StoredFailure stored{.failure = record.failure,
                             .program_fingerprint = record.fingerprints.program,
                             .problem_fingerprint = record.fingerprints.problem,
                             .mapped_files = record.fingerprints.mapped_files,
                             .invocation = record.fingerprints.invocation,
                             .problem = record.problem};
  replace_file(get_failure_path(directory), encode_record_file({encode(stored)}));
}

std::optional<FailureRecord> read_failure_record(const JobDirectory& directory) {
  try {
    const std::string contents = read_shared_file(get_failure_path(directory)).value_or("");
    const std::vector<BytesView> records = decode_record_file(contents).records;
    if (records.empty()) {
      return std::nullopt;
    }
    auto stored = decode<StoredFailure>(records.front());
    return FailureRecord{.failure = std::move(stored.failure),
                         .fingerprints = {.program = std::move(stored.program_fingerprint),
                                          .problem = std::move(stored.problem_fingerprint),
                                          .mapped_files = std::move(stored.mapped_files),
                                          .invocation = std::move(stored.invocation)},
                         .problem = std::move(stored.problem)};
  } catch (const DecodeError&) {
    return std::nullopt;
  }
}

std::string format_replay_command(const JobDirectory& directory) {
  return join_for_shell({program_invocation_name, "replay", "--job-dir", directory.get_path()});
}

}  // namespace lifeline::detail
