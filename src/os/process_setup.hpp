// Makes what a process inherits harmless to the runtime and to tasks.
#pragma once

#include <cstddef>
#include <functional>

namespace lifeline::detail {

/// Gives later threads as much stack as the main thread has. By default they get 2 MiB if its limit is
/// `unlimited`, and thread-local variables take a part of it. Adds `extra_size` bytes.
void set_default_stack_size(std::size_t extra_size);

/// Calls `function`, which must not throw, on this thread with a stack of the default size for new threads.
void call_on_new_stack(const std::function<void()>& function);

/// Occupies the standard descriptors that are closed, so that no file or socket takes their numbers. Writes
/// to standard output then fail.
void reserve_standard_descriptors();

}  // namespace lifeline::detail
