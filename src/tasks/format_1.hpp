// Converts the task shards of snapshot format version 1, whose records and payloads have no tags.
#pragma once

#include <vector>

#include "membership/view.hpp"

namespace lifeline::detail {

using BatchConverter = Bytes (*)(BytesView);

/// `records` start with the channel record, which keeps its layout. `shard_kinds` is indexed by shard id.
/// `convert_batch` gets each batch of deferred updates. Throws DecodeError.
std::vector<Bytes> upgrade_task_shard(std::vector<Bytes> records, const std::vector<ShardKind>& shard_kinds,
                                      BatchConverter convert_batch);

}  // namespace lifeline::detail
