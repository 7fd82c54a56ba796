// Parallel loops for the steps between the last task and the result, during which the workers are idle.
#pragma once

#include <cstddef>
#include <functional>

#include "lifeline/detail/bytes.hpp"

namespace lifeline::detail {

/// Fewer elements than this are not worth the start of threads.
inline constexpr std::size_t min_parallel_element_count = std::size_t{1} << 17U;

using LoopBody = std::function<void(std::size_t index)>;

/// Calls `body` for each index below `count`, on this thread and on the thread pool. If there is a `commit`,
/// one of them calls it after `body`, and those calls are serial and in order of index. After an
/// exception no further index starts, and the first exception is rethrown. A nested loop is serial.
void run_parallel_loop(std::size_t count, const LoopBody& body, const LoopBody& commit = {});

/// Reserves `size` more bytes that are about to be written, and a margin for lengths and small values.
/// Several threads take the page faults of a large buffer, which otherwise cost four times as much as the
/// writing.
void reserve_more_bytes(Bytes& bytes, std::size_t size);

}  // namespace lifeline::detail
