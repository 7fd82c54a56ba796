// Runs user code whose effects on memory must not remain. The runtime has no threads in the child, so the
// data sections of a stripped executable are comparable there.
#pragma once

#include <functional>
#include <optional>

#include "lifeline/detail/bytes.hpp"
#include "wire/types.hpp"

namespace lifeline::detail {

/// Returns the result of `function` in a forked child, whose output is discarded. Returns nothing if it
/// throws or crashes, or if it blocks for much longer than `expected_duration`, as on a lock of a thread that
/// the child lacks.
std::optional<Bytes> call_in_forked_child(const std::function<Bytes()>& function, Duration expected_duration);

}  // namespace lifeline::detail
