#pragma once

#include "wire/types.hpp"

namespace lifeline::detail {

/// R108, R144: the time of the merges that may be pending on a replica.
inline constexpr Duration max_merge_backlog_duration = std::chrono::seconds(1);

/// Estimates the time in which this process merges one small result, or returns 0 before its second sample.
/// The user's `combine` decides that, so the size of the result does not. Thread-safe.
Duration get_merge_duration();

void record_merge_duration(Duration duration);

}  // namespace lifeline::detail
