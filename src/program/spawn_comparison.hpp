#pragma once

#include <span>

#include "lifeline/detail/key_record.hpp"

namespace lifeline::detail {

/// A rollback takes back no key record, so a repeated task must spawn the records of its first execution, or
/// some of them. Throws std::runtime_error, which says what differs, if `repeated` has another one.
void check_repeated_spawns(std::span<const RecordBlock> first, std::span<const RecordBlock> repeated);

}  // namespace lifeline::detail
