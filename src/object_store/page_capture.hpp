// A learner gets the pages of object tables as they are in memory, and so hashes and inserts no entry
// (journal/page-copies.md).
#pragma once

#include <map>

#include "object_store/object_table.hpp"
#include "replication/shard_machine.hpp"

namespace lifeline::detail {

using GroupTables = std::map<std::uint64_t, ObjectTable>;

/// Returns all pages of `tables`. One with long states has no bound on its size, so it is replaced by an
/// empty one, and its objects must follow separately.
std::unique_ptr<StateCapture> capture_pages(std::shared_ptr<const GroupTables> tables);

bool is_page_piece(BytesView piece);

void visit_captured_pages(BytesView piece,
                          const std::function<void(std::uint64_t group, HashRange, ObjectPage)>& visit);

}  // namespace lifeline::detail
