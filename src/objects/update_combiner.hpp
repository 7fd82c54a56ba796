// Reduces batches of deferred updates to one update for each object, and divides them into packed batches.
#pragma once

#include <functional>
#include <vector>

#include "lifeline/detail/application.hpp"
#include "object_store/operation.hpp"
#include "wire/executor.hpp"

namespace lifeline::detail {

/// Updates of up to this size stay uncombined. That takes microseconds and no user code, so the network
/// thread does it itself.
inline constexpr std::size_t max_uncombined_bytes = 8192;

/// Returns the updates of `batches`, plain or packed, as one plain batch.
Bytes combine_updates(const std::vector<BytesView>& batches);

struct PackedBatch {
  std::size_t target_index = 0;
  Bytes bytes;
};

/// Divides a plain batch by `get_target_index`, into batches of at most about `piece_bytes` or one update.
std::vector<PackedBatch> divide_updates(
    BytesView batch, const std::function<std::size_t(const ObjectAddress&)>& get_target_index);

/// Combines `batches`, and divides the result by size only. Returns an empty function if there are none.
PendingValue<std::vector<Bytes>> start_compaction(Executor& executor, std::vector<Bytes> batches);

}  // namespace lifeline::detail
