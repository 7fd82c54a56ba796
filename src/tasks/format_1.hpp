// Converts the task shards of snapshot format version 1, whose records and payloads have no tags.
#pragma once

#include <vector>

#include "membership/view.hpp"

namespace lifeline::detail {

/// `records` start with the channel record, which keeps its layout. `shard_kinds` is indexed by shard id.
/// Throws DecodeError.
std::vector<Bytes> upgrade_task_shard(std::vector<Bytes> records, const std::vector<ShardKind>& shard_kinds);

}  // namespace lifeline::detail
