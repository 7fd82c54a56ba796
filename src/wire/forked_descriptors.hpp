#pragma once

namespace lifeline::detail {

/// Like O_CLOEXEC, for a child that is forked without `exec`. Such a child of a task would keep a port bound,
/// a connection open or a lock held after this process has closed `descriptor`. Thread-safe.
void close_in_forked_children(int descriptor);

}  // namespace lifeline::detail
