#include "storage/result_document.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "os/console.hpp"
#include "os/failure_description.hpp"
#include "os/json_text.hpp"
#include "storage/invocation_json.hpp"
#include "storage/json_members.hpp"
#include "storage/path_json.hpp"
#include "storage/statistics_json.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

constexpr std::string_view result_name = R"("result")";

/// Appends a string without its quotes and escapes, and any other value unchanged. A string keeps them if it
/// would otherwise read as "no value", or as a string that has kept them.
void append_readable_value(std::string& output, std::string_view json_text) {
  if (json_text.starts_with('"') && json_text != R"("null")" && !json_text.starts_with(R"("\")")) {
    output += decode_json_string(json_text);
  } else {
    output += json_text;
  }
}

nlohmann::ordered_json make_statistics(const View& view, const JobDefinition& job,
                                       std::uint64_t unix_time_ns) {
  const std::uint64_t elapsed_ns = unix_time_ns - std::min(job.start_unix_time_ns, unix_time_ns);
  nlohmann::ordered_json statistics{{"elapsed_seconds", to_seconds(Duration(elapsed_ns))},
                                    {"run_count", job.run_number},
                                    {"epoch", to_number(view.epoch)}};
  statistics.update(make_statistics_json(view.outcome.statistics));
  return statistics;
}

/// A checksum is text, because many JSON readers round integers beyond 53 bits.
std::string format_checksum(std::uint64_t checksum) {
  return fmt::format("{:016x}", checksum);
}

std::uint64_t parse_checksum(const std::string& text) {
  std::uint64_t checksum = 0;
  std::from_chars(text.data(), text.data() + text.size(), checksum, 16);
  return checksum;
}

/// R132. The number of a claimed run suffices for the fence of an answer, which no `lifeline restart`
/// deletes.
std::vector<std::uint64_t> get_run_nonces(const RunOutcome& outcome, const JobDefinition& job) {
  return outcome.state == RunState::finished && job.private_run_count == 0 ? std::vector<std::uint64_t>()
                                                                           : job.run_nonces;
}

std::vector<std::uint64_t> parse_run_nonces(const nlohmann::ordered_json& document) {
  std::vector<std::uint64_t> nonces;
  std::ranges::transform(document.value("run_nonces", std::vector<std::string>()), std::back_inserter(nonces),
                         parse_checksum);
  return nonces;
}

std::optional<std::uint64_t> parse_search_fingerprint(const nlohmann::ordered_json& document) {
  const nlohmann::ordered_json& fingerprints = document.at("fingerprints");
  return fingerprints.contains("derived_data")
             ? std::optional(parse_checksum(fingerprints.at("derived_data")))
             : std::nullopt;
}

std::optional<SolutionSummary> summarize_solutions(const RunOutcome& outcome, const JobDefinition& job) {
  if (outcome.state != RunState::finished || job.solutions.path.empty()) {
    return std::nullopt;
  }
  return SolutionSummary{
      .path = job.solutions.path, .digest = outcome.solutions, .is_verified = outcome.are_solutions_verified};
}

std::optional<SolutionSummary> parse_solutions(const nlohmann::ordered_json& document) {
  if (!document.contains("solutions")) {
    return std::nullopt;
  }
  const nlohmann::ordered_json& json = document.at("solutions");
  SolutionSummary summary{.path = load_path(json, "path"),
                          .digest = {.size = json.at("size"), .line_count = json.at("line_count")},
                          .is_verified = json.value("is_verified", true)};
  summary.digest.checksum = parse_checksum(json.at("checksum"));
  return summary;
}

std::string format_header(RunState state) {
  return fmt::format(R"({{"state":"{}","result":)", get_state_name(state));
}

/// Returns the members that follow the result or the error.
nlohmann::ordered_json make_trailing_members(const View& view, const JobDefinition& job,
                                             std::uint64_t unix_time_ns) {
  nlohmann::ordered_json json{{"statistics", make_statistics(view, job, unix_time_ns)}};
  if (const std::optional<SolutionSummary> solutions = summarize_solutions(view.outcome, job)) {
    json["solutions"] = {{"path", solutions->path},
                         {"size", solutions->digest.size},
                         {"line_count", solutions->digest.line_count},
                         {"checksum", format_checksum(solutions->digest.checksum)},
                         {"is_verified", solutions->is_verified}};
    store_path(json["solutions"], "path", solutions->path);
  }
  json.update(make_fingerprints_json(job.fingerprints));
  if (job.search_fingerprint) {
    json["fingerprints"]["derived_data"] = format_checksum(*job.search_fingerprint);
  }
  for (const std::uint64_t nonce : get_run_nonces(view.outcome, job)) {
    json["run_nonces"].push_back(format_checksum(nonce));
  }
  if (view.outcome.state == RunState::finished) {
    json["result_checksum"] = format_checksum(hash_bytes(view.outcome.text.get_view()));
  }
  return json;
}

}  // namespace

std::string_view get_state_name(RunState state) {
  constexpr std::array names{"running", "finished", "failed", "cancelled", "suspended", "lost"};
  return names.at(to_number(state));
}

std::vector<SharedBytes> format_result_parts(const View& view, const JobDefinition& job,
                                             std::uint64_t unix_time_ns) {
  const RunOutcome& outcome = view.outcome;
  // The result stays text, because parsing would round integers beyond 64 bits.
  return {
      SharedBytes(format_header(outcome.state)),
      outcome.state == RunState::finished
          ? outcome.text
          : SharedBytes(fmt::format(R"(null,"error":{})", dump_json(outcome.text.get_view()))),
      SharedBytes(fmt::format(",{}\n", dump_json(make_trailing_members(view, job, unix_time_ns)).substr(1)))};
}

ResultDocument make_result_document(const View& view, const JobDefinition& job, std::uint64_t unix_time_ns) {
  const RunOutcome& outcome = view.outcome;
  return {.text = concatenate_bytes(format_result_parts(view, job, unix_time_ns)),
          .state = outcome.state,
          .error = std::string(outcome.state == RunState::finished ? "" : outcome.text.get_view()),
          .fingerprints = job.fingerprints,
          .search_fingerprint = job.search_fingerprint,
          .task_count = outcome.statistics.task_count,
          .run_number = job.run_number,
          .run_nonces = get_run_nonces(outcome, job),
          .epoch = view.epoch,
          .solutions = summarize_solutions(outcome, job)};
}

std::uint64_t get_trailer_offset(const View& view) {
  return format_header(view.outcome.state).size() + view.outcome.result_id.value().size;
}

bool is_trailer_of(const View& view, const JobDefinition& job, std::string text) {
  // These members depend on the time of the write, and on the text that `view` only names.
  const auto erase_unknown_members = [](nlohmann::ordered_json members) {
    members.at("statistics").erase("elapsed_seconds");
    members.erase("result_checksum");
    return dump_json(members);
  };
  try {
    return text.starts_with(',') &&
           erase_unknown_members(nlohmann::ordered_json::parse(text.replace(0, 1, "{"))) ==
               erase_unknown_members(make_trailing_members(view, job, 0));
  } catch (const nlohmann::json::exception&) {
    return false;
  }
}

std::optional<std::string> format_verified_document(const ResultDocument& document) {
  // The result precedes this member, and no text in a later one has an unescaped quote.
  constexpr std::string_view member = R"("is_verified":false)";
  const std::size_t offset = document.solutions && !document.solutions->is_verified
                                 ? document.text.rfind(member)
                                 : std::string::npos;
  if (offset == std::string::npos) {
    return std::nullopt;
  }
  return std::string(document.text).replace(offset, member.size(), R"("is_verified":true)");
}

std::optional<ResultDocument> parse_result_document(std::string text, bool verifies_checksum) {
  const std::optional<std::vector<JsonMember>> members = split_json_object(text);
  if (!members) {
    return std::nullopt;
  }
  try {
    nlohmann::ordered_json json = nlohmann::ordered_json::object();
    std::optional<std::string> checksum;
    for (const auto& [name, value] : *members) {
      if (name != result_name) {
        json[decode_json_string(name)] = nlohmann::ordered_json::parse(value);
      } else {
        checksum = format_checksum(hash_bytes(value));
      }
    }
    if (!checksum || (verifies_checksum && json.value("result_checksum", *checksum) != *checksum)) {
      return std::nullopt;
    }
    for (const RunState state : {RunState::finished, RunState::failed, RunState::cancelled}) {
      if (json.at("state").get<std::string>() == get_state_name(state)) {
        return ResultDocument{.text = std::move(text),
                              .state = state,
                              .error = json.value("error", ""),
                              .fingerprints = parse_fingerprints(json),
                              .search_fingerprint = parse_search_fingerprint(json),
                              .task_count = json.at("statistics").at("task_count"),
                              .run_number = json.at("statistics").value("run_count", 0U),
                              .run_nonces = parse_run_nonces(json),
                              .epoch = Epoch(json.at("statistics").at("epoch").get<std::uint64_t>()),
                              .solutions = parse_solutions(json)};
      }
    }
    return std::nullopt;
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

std::string format_result_fields(std::string_view document_text) {
  const std::optional<std::vector<JsonMember>> members = split_json_object(document_text);
  if (!members) {
    throw std::runtime_error("the result is not valid JSON");
  }
  const auto result = std::ranges::find(*members, result_name, &JsonMember::name);
  const std::string_view result_text = result != members->end() ? result->value : "";
  std::string text;
  text.reserve(result_text.size() + 1);
  if (const std::optional<std::vector<JsonMember>> fields = split_json_object(result_text)) {
    for (const auto& [name, value] : *fields) {
      append_readable_value(text += text.empty() ? "" : "\n", name);
      append_readable_value(text += ": ", value);
    }
  } else {
    append_readable_value(text, result_text);
  }
  text += '\n';
  return text;
}

namespace {

/// A job with `--instances` finishes even if they fail. Its result starts with the counts, and may be large.
void announce_failed_instances(std::string_view document_text) {
  const std::size_t start = document_text.find(R"("result":{"instance_count":)");
  const std::size_t end = document_text.find(R"(,"instances":[)", start);
  if (end == std::string_view::npos) {
    return;
  }
  const std::string counts =
      std::string(document_text.substr(start, end - start)).substr(result_name.size() + 1) + '}';
  if (const auto members = split_json_object(counts); members && members->size() == 2 &&
                                                      members->back().name == R"("failed_count")" &&
                                                      members->back().value != "0") {
    print_diagnostic(fmt::format("{} of the {} instances failed; their lines have the errors",
                                 members->back().value, members->front().value));
  }
}

}  // namespace

ExitCode report_result(const ResultDocument& document, bool is_json) {
  if (is_json) {
    print_output(document.text);
  } else if (document.state == RunState::finished) {
    print_output(format_result_fields(document.text));
  }
  if (document.state != RunState::finished) {
    print_diagnostic(fmt::format(
        "the job {}: {}", document.state == RunState::failed ? "failed" : "was cancelled", document.error));
  } else {
    announce_failed_instances(document.text);
  }
  return document.get_exit_code();
}

void announce_stored_result(const ResultDocument& document) {
  print_diagnostic(
      document.state == RunState::finished
          ? "the job had already finished, and this is its stored result"
          : "the job had already ended, and this is its stored error; `lifeline restart` lets it run again");
}

std::string describe_task_exception(std::string_view message) {
  // The runtime has thrown these.
  if (message.starts_with(changed_file_prefix) || message.starts_with(task_crashed_prefix)) {
    return std::string(message);
  }
  return fmt::format("a task threw an exception: {}", message);
}

}  // namespace lifeline::detail
