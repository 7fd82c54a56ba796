#include "storage/result_document.hpp"

#include <fmt/format.h>

#include <array>

#include "os/console.hpp"
#include "os/json_text.hpp"
#include "storage/statistics_json.hpp"

namespace lifeline::detail {
namespace {

nlohmann::ordered_json make_statistics(const View& view, const JobDefinition& job,
                                       std::uint64_t unix_time_ns) {
  const std::uint64_t elapsed_ns = unix_time_ns - std::min(job.start_unix_time_ns, unix_time_ns);
  nlohmann::ordered_json statistics{{"elapsed_seconds", to_seconds(Duration(elapsed_ns))},
                                    {"run_count", job.run_number},
                                    {"epoch", view.epoch}};
  statistics.update(make_statistics_json(view.outcome.statistics));
  return statistics;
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
      SharedBytes(fmt::format(R"({{"state":"{}","result":)", get_state_name(outcome.state))),
      outcome.state == RunState::finished
          ? outcome.text
          : SharedBytes(fmt::format(R"(null,"error":{})", dump_json(outcome.text.get_view()))),
      SharedBytes(fmt::format(
          ",\"statistics\":{},\"fingerprints\":{}}}\n", dump_json(make_statistics(view, job, unix_time_ns)),
          dump_json({{"program", job.fingerprints.program}, {"problem", job.fingerprints.problem}})))};
}

ResultDocument make_result_document(const View& view, const JobDefinition& job, std::uint64_t unix_time_ns) {
  const RunOutcome& outcome = view.outcome;
  return {.text = concatenate_bytes(format_result_parts(view, job, unix_time_ns)),
          .state = outcome.state,
          .error = std::string(outcome.state == RunState::finished ? "" : outcome.text.get_view()),
          .fingerprints = job.fingerprints,
          .task_count = outcome.statistics.task_count,
          .epoch = view.epoch};
}

std::optional<ResultDocument> parse_result_document(std::string text) {
  try {
    // The result, which may be large, is checked but not stored.
    const auto json = nlohmann::json::parse(
        text, [](int depth, nlohmann::json::parse_event_t event, const nlohmann::json& value) {
          return depth != 1 || event != nlohmann::json::parse_event_t::key || value != "result";
        });
    for (const RunState state : {RunState::finished, RunState::failed, RunState::cancelled}) {
      if (json.at("state").get<std::string>() == get_state_name(state)) {
        return ResultDocument{
            .text = std::move(text),
            .state = state,
            .error = json.value("error", ""),
            .fingerprints = {json.at("fingerprints").at("program"), json.at("fingerprints").at("problem")},
            .task_count = json.at("statistics").at("task_count"),
            .epoch = json.at("statistics").at("epoch")};
      }
    }
    return std::nullopt;
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

ExitCode report_result(const ResultDocument& document, bool is_json) {
  if (is_json) {
    print_output(document.text);
  } else if (document.state == RunState::finished) {
    print_output(format_result_fields(document.text));
  }
  if (document.state != RunState::finished) {
    print_diagnostic(fmt::format(
        "the job {}: {}", document.state == RunState::failed ? "failed" : "was cancelled", document.error));
  }
  return document.get_exit_code();
}

std::string describe_task_exception(std::string_view message) {
  return fmt::format("a task threw an exception: {}", message);
}

}  // namespace lifeline::detail
