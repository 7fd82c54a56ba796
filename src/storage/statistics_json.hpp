#pragma once

#include <nlohmann/json.hpp>

#include "membership/work_statistics.hpp"

namespace lifeline::detail {

/// Returns the fields that the result document, the status document and the event log have in common.
nlohmann::ordered_json make_statistics_json(const WorkStatistics& work);

}  // namespace lifeline::detail
