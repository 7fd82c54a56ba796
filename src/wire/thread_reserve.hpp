// Keeps the threads that only gain speed from exhausting a limit of threads or of address space. The reserve
// consists of blocked threads, which end as soon as any thread cannot start (journal/bugs/thread-limit.md).
#pragma once

#include <cstddef>
#include <functional>

namespace lifeline::detail {

inline constexpr int thread_reserve_size = 12;

/// Returns the lower of `ulimit -d` and `ulimit -v`, in bytes.
std::size_t get_mapping_limit();

std::size_t get_default_stack_size();

/// Stacks count toward `ulimit -d` and `ulimit -v`. Returns whether those of the process and of
/// `new_thread_count` further threads leave half of each limit to the heap.
bool has_space_for_stacks(int new_thread_count);

/// Returns the bytes of those limits that neither current nor future stacks take.
std::size_t estimate_heap_limit();

/// Calls `start_thread` only if the process can start further threads afterwards. Returns false if it cannot,
/// or if `start_thread` throws.
bool start_optional_thread(const std::function<void()>& start_thread);

/// To be called after a thread could not start. Releases the reserve, and returns whether to try again.
bool wait_for_reserved_slot();

}  // namespace lifeline::detail
