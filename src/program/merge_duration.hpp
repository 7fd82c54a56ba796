#pragma once

#include "wire/types.hpp"

namespace lifeline::detail {

/// Estimates the time in which this process's replicas merge one small result. The user's `combine` decides
/// that, so the size of the result does not. Thread-safe.
Duration get_merge_duration();

void record_merge_duration(Duration duration);

}  // namespace lifeline::detail
