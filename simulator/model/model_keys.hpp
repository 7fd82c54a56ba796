// The closure of the model search. Each phase has the same keys, and the task of a key is a range beyond
// those of all phases. Every key is spawned by several tasks, in a graph with cycles.
#pragma once

#include <set>

#include "lifeline/detail/key_record.hpp"
#include "model/workload.hpp"
#include "wire/hash_range.hpp"

namespace lifeline::detail::simulator {

/// Returns the records that the tasks of `completed` spawn in phase `phase_index`.
RecordBlocks spawn_key_records(const Workload& workload, TaskRange completed, std::uint64_t phase_index);

/// Returns the tasks of the records. A dominated record has none, since it may or may not run.
std::vector<TaskRange> list_record_tasks(const Workload& workload, RecordFormat format, BytesView records);

/// Returns the numbers of the keys of `blocks` that lie in `range`. Throws CheckFailure if one has won twice.
std::set<std::uint64_t> list_keys(const RecordBlocks& blocks, HashRange range);

/// Returns the ranges of any chunk, whose `bytes` are empty if it is the root of phase `phase_index`.
std::vector<TaskRange> list_chunk_tasks(const Workload& workload, BytesView bytes, std::uint64_t phase_index);

}  // namespace lifeline::detail::simulator
