#pragma once

#include "storage/snapshot_catalog.hpp"

namespace lifeline::detail {

/// Returns the key version of the run that starts from `choice`. Throws std::runtime_error, which starts with
/// `ambiguous_snapshot`, if that is unknown and matters, or if the program's types show that the release
/// which began the job has changed its values.
KeyVersion choose_key_version(const JobDescription& description, const SnapshotChoice& choice);

}  // namespace lifeline::detail
