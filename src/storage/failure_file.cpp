#include "storage/failure_file.hpp"

#include <cerrno>

#include "lifeline/detail/codec.hpp"
#include "os/files.hpp"
#include "os/shell_quoting.hpp"
#include "storage/record_file.hpp"

namespace lifeline::detail {
namespace {

std::filesystem::path get_failure_path(const JobDirectory& directory) {
  return directory.get_path() / "failed-task";
}

}  // namespace

void write_failure_record(const JobDirectory& directory, const FailureRecord& record) {
  replace_file(get_failure_path(directory), encode_record_file({encode(record)}));
}

std::optional<FailureRecord> read_failure_record(const JobDirectory& directory) {
  try {
    const std::string contents = read_shared_file(get_failure_path(directory)).value_or("");
    const std::vector<BytesView> records = decode_record_file(contents).records;
    return records.empty() ? std::nullopt : std::optional(decode<FailureRecord>(records.front()));
  } catch (const DecodeError&) {
    return std::nullopt;
  }
}

std::string format_replay_command(const JobDirectory& directory) {
  return join_for_shell({program_invocation_name, "replay", "--job-dir", directory.get_path()});
}

}  // namespace lifeline::detail
