#include "storage/progress_file.hpp"

#include <fmt/format.h>

#include "lifeline/arguments.hpp"
#include "os/files.hpp"
#include "storage/job_stamp.hpp"
#include "storage/json_members.hpp"

namespace lifeline::detail {
namespace {

std::filesystem::path get_progress_path(const JobDirectory& directory) {
  return directory.get_path() / "progress.json";
}

/// Returns an empty string if `object_text` is no object, or lacks the member.
std::string find_member_text(std::string_view object_text, std::string_view name) {
  for (const JsonMember& member : split_json_object(object_text).value_or(std::vector<JsonMember>())) {
    if (decode_json_string(member.name) == name) {
      return std::string(member.value);
    }
  }
  return {};
}

/// Visits the fields that are members of the document itself, and not of its `incumbent`.
void visit_outer_fields(auto& progress, const auto& visit) {
  visit("proven_bound", progress.proven_bound);
  visit("gap", progress.gap);
  visit("solutions", progress.solutions);
  visit("is_truncated", progress.is_truncated);
  visit("instances", progress.instances);
  visit("ended_instances", progress.ended_instances);
}

std::optional<ProgressReport> read_report(const JobDirectory& directory, JobId job_id) {
  const std::string text = read_shared_file(get_progress_path(directory)).value_or("");
  if (const std::optional<JobId> stamp = read_job_stamp(text);
      !stamp || are_different_lineages(*stamp, job_id)) {
    return std::nullopt;
  }
  try {
    ProgressReport report{.run_number = parse_number<std::uint32_t>(find_member_text(text, "run_number")),
                          .epoch = Epoch(parse_number<std::uint64_t>(find_member_text(text, "epoch"))),
                          .sequence = parse_number<std::uint64_t>(find_member_text(text, "sequence")),
                          .task_count = parse_number<std::uint64_t>(find_member_text(text, "task_count"))};
    const std::string incumbent = find_member_text(text, "incumbent");
    report.progress.value = find_member_text(incumbent, "value");
    report.progress.witness = find_member_text(incumbent, "witness");
    visit_outer_fields(report.progress, [&](std::string_view name, std::string& field) {
      field = find_member_text(text, name);
    });
    return report;
  } catch (const InputError&) {
    return std::nullopt;
  }
}

}  // namespace

std::string add_progress_members(std::string object_text, const SearchProgress& progress) {
  std::string members;
  if (!progress.value.empty()) {
    members = fmt::format(R"(,"incumbent":{{"value":{},"witness":{}}})", progress.value,
                          progress.witness.empty() ? "null" : progress.witness);
  }
  visit_outer_fields(progress, [&](std::string_view name, std::string_view text) {
    members += text.empty() ? "" : fmt::format(R"(,"{}":{})", name, text);
  });
  return object_text.insert(object_text.rfind('}'), members);
}

std::string format_progress_fields(const SearchProgress& progress) {
  std::string lines;
  const auto add_line = [&](std::string_view name, std::string_view text) {
    lines += text.empty() ? "" : fmt::format("{}: {}\n", name, text);
  };
  add_line("value", progress.value);
  add_line("witness", progress.witness);
  visit_outer_fields(progress, add_line);
  return lines;
}

std::optional<ProgressReport> read_progress_file(const JobDirectory& directory) {
  return read_report(directory, read_job_id(directory));
}

void store_progress_report(const JobDirectory& directory, JobId job_id, const ProgressReport& report) {
  if (const std::optional<ProgressReport> stored = read_report(directory, job_id);
      stored && stored->run_number == report.run_number && stored->get_version() >= report.get_version()) {
    return;
  }
  const std::string text =
      fmt::format(R"({{"run_number":{},"epoch":{},"sequence":{},"task_count":{}}})", report.run_number,
                  to_number(report.epoch), report.sequence, report.task_count);
  directory.restrict_to_run(report.run_number)
      .replace_job_file(get_progress_path(directory),
                        add_job_stamp(add_progress_members(text, report.progress), job_id) + '\n', {});
}

void delete_progress_file(const JobDirectory& directory) {
  remove_files(get_progress_path(directory));
}

}  // namespace lifeline::detail
