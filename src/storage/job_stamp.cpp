#include "storage/job_stamp.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "os/system.hpp"
#include "storage/invocation_json.hpp"
#include "storage/json_members.hpp"

namespace lifeline::detail {
namespace {

constexpr std::string_view job_id_name = R"("job_id")";
constexpr std::string_view checksum_name = R"("checksum")";

}  // namespace

std::string add_job_stamp(std::string object_text, JobId job_id) {
  object_text.resize(object_text.rfind('}'));
  object_text += fmt::format(R"(,{}:"{}",)", job_id_name, format_job_id(job_id));
  return object_text + fmt::format(R"({}:"{}"}})", checksum_name, compute_fingerprint(object_text));
}

std::optional<JobId> read_job_stamp(std::string_view object_text) {
  const std::optional<std::vector<JsonMember>> members = split_json_object(object_text);
  if (!members) {
    return std::nullopt;
  }
  const auto job_id = std::ranges::find(*members, job_id_name, &JsonMember::name);
  const auto checksum = std::ranges::find(*members, checksum_name, &JsonMember::name);
  if (job_id == members->end() && checksum == members->end()) {
    return JobId{};
  }
  if (job_id == members->end() || checksum == members->end() || !job_id->value.starts_with('"')) {
    return std::nullopt;
  }
  const std::string_view covered_text(object_text.data(), checksum->name.data());
  return checksum->value == fmt::format(R"("{}")", compute_fingerprint(covered_text))
             ? std::optional(parse_job_id(decode_json_string(job_id->value)))
             : std::nullopt;
}

JobId read_job_id(const JobDirectory& directory) {
  return directory.read_description().value_or(JobDescription{}).fingerprints.job_id;
}

bool holds_other_job(const JobDirectory& directory, JobId job_id) {
  return are_different_lineages(read_job_id(directory), job_id);
}

}  // namespace lifeline::detail
