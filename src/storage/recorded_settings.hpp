#pragma once

#include <array>
#include <set>
#include <string>

#include "storage/job_description.hpp"

namespace lifeline::detail {

inline constexpr std::array recorded_options{"--replicas",
                                             "--lease-ms",
                                             "--recovery-timeout-s",
                                             "--snapshot-interval-s",
                                             "--checkpoint-interval-ms",
                                             "--random-steals",
                                             "--lifeline-graph"};

/// For a process that founds a run with its own `settings`: records in `description` those whose
/// options are in `given_options`. Replaces the others with the values that an earlier founder
/// recorded.
void merge_job_options(JobDescription& description, const std::set<std::string>& given_options,
                       JobSettings& settings);

}  // namespace lifeline::detail
