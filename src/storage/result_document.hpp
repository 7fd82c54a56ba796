#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "membership/job_definition.hpp"
#include "membership/view.hpp"
#include "os/exit_code.hpp"

namespace lifeline::detail {

std::string_view get_state_name(RunState state);

struct SolutionSummary {
  std::string path;
  SolutionDigest digest;
  bool is_verified = true;  ///< The complete file has been read and has `digest`.
};

/// The contents of result.json.
struct ResultDocument {
  std::string text;
  RunState state = RunState::finished;  ///< `finished`, `failed` or `cancelled`.
  std::string error;                    ///< The cause, unless `finished`.
  Fingerprints fingerprints;
  std::optional<std::uint64_t> search_fingerprint;  ///< See JobDefinition.
  std::uint64_t task_count = 0;
  std::uint32_t run_number = 0;           ///< Of the run that has ended the job.
  std::vector<std::uint64_t> run_nonces;  ///< See JobDefinition. Empty if a claimed run has `finished`.
  Epoch epoch = 0;
  std::optional<SolutionSummary> solutions;  ///< Of a finished job with a solution file.

  [[nodiscard]] ExitCode get_exit_code() const {
    return state == RunState::finished ? ExitCode::success : ExitCode::failure;
  }
};

/// Requires `is_final_state(view.outcome.state)`.
ResultDocument make_result_document(const View& view, const JobDefinition& job, std::uint64_t unix_time_ns);

/// Returns the text of make_result_document() in parts, which share the result instead of copying it.
std::vector<SharedBytes> format_result_parts(const View& view, const JobDefinition& job,
                                             std::uint64_t unix_time_ns);

/// Returns where the members after the result begin in the document of `view`, which must have a `result_id`.
std::uint64_t get_trailer_offset(const View& view);

/// Whether `text` is the document of `view` from that offset on. Its statistics include the time of the last
/// task in nanoseconds, so no other execution of the job has the same.
bool is_trailer_of(const View& view, const JobDefinition& job, std::string text);

/// Returns nothing if `text` is not an intact result document.
std::optional<ResultDocument> parse_result_document(std::string text, bool verifies_checksum = true);

/// Returns the text of `document` with its solution file marked as verified, or nothing if that is no change.
std::optional<std::string> format_verified_document(const ResultDocument& document);

/// Returns one "name: value" line for each field of the document's `result`, or one line if it is no object.
std::string format_result_fields(std::string_view document_text);

/// Prints the document if `is_json`, and otherwise the fields of a finished job's result. The cause of any
/// other end goes to standard error. Returns the document's exit code.
ExitCode report_result(const ResultDocument& document, bool is_json);

/// Says on standard error that a command, which could have computed `document`, has found it in its
/// directory.
void announce_stored_result(const ResultDocument& document);

/// Returns the cause of a job that failed because user code threw an exception with `message`.
std::string describe_task_exception(std::string_view message);

}  // namespace lifeline::detail
