// Release 0.3.0 stored the updates of clients in journals. Only its job directories need this code.
#pragma once

#include "object_store/object_store.hpp"

namespace lifeline::detail {

/// Repeats the steps of `journal` on `store`, which is from a snapshot of phase `phase_index`. Skips those
/// that depend on work that the next run must do once.
void replay_journal(const SavedJournal& journal, std::uint64_t phase_index, ObjectStore& store,
                    ReplayCounts& counts);

}  // namespace lifeline::detail
