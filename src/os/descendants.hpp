// The processes that user code starts. The children that this process had before its `exec`, such as the
// `tee` of a shell's redirection, are none of them.
#pragma once

#include <sys/types.h>

#include <span>
#include <vector>

#include "wire/types.hpp"

namespace lifeline::detail {

/// Makes the orphaned descendants of this process its children, so that they can be found. Restores the
/// default action of SIGCHLD if the process has inherited SIG_IGN.
void adopt_orphans();

/// Undoes adopt_orphans(), except for the signal action.
void stop_adopting_orphans();

/// Reaps the adopted processes that have ended some seconds ago. For the main thread, which is their parent.
void reap_orphans(Time now);

std::vector<pid_t> list_children();

/// Whether a descendant exists, also as a zombie. Always true while SIGCHLD is ignored, since a child then
/// leaves no trace. Thread-safe.
bool has_descendants();

/// Returns a number that grows whenever the process reaps a child, and is 0 before the first.
long get_reaped_child_counter();

/// Kills and reaps all children but `spared_pids`, and their descendants. Async-signal-safe.
void kill_children(std::span<const pid_t> spared_pids);

/// Kills the descendants that exist now, if there was a call of adopt_orphans().
void kill_current_descendants();

/// Precedes the end of the process: stops its other threads for good, so that they start no further process,
/// and kills its descendants. Does nothing without adopt_orphans(). Async-signal-safe.
void kill_descendants();

}  // namespace lifeline::detail
