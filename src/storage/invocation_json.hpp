#pragma once

#include <nlohmann/json.hpp>

#include "membership/invocation.hpp"

namespace lifeline::detail {

/// Returns the unknown id if `text` is no result of format_job_id.
JobId parse_job_id(std::string_view text);

/// Returns the members `program`, `arguments` and `input_files`; none if the invocation is unknown.
nlohmann::ordered_json make_invocation_json(const Invocation& invocation);

/// Returns those members and `fingerprints`.
nlohmann::ordered_json make_fingerprints_json(const Fingerprints& fingerprints);

/// Reads the members of make_fingerprints_json from `document`. Throws nlohmann::json::exception.
Fingerprints parse_fingerprints(const nlohmann::ordered_json& document);

/// Returns a line with the command, quoted for a shell, and one for each input file; nothing if the
/// invocation is unknown. Users' text in them has no control character.
std::string describe_invocation(const Invocation& invocation);

}  // namespace lifeline::detail
