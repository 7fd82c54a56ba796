#pragma once

#include <cstdint>
#include <filesystem>

namespace lifeline::detail {

std::int64_t get_resident_bytes();

/// Returns how many more bytes this process can make resident before it may be killed or stalled: the least
/// that the machine, its control groups and RLIMIT_RSS allow. Tests pass a `root` with their own proc and
/// sys.
std::int64_t read_available_bytes(const std::filesystem::path& root = "/");

/// Whether a control group exceeds its `memory.high` even without its page cache. The kernel then stalls each
/// allocation, and kills nothing.
bool is_memory_throttled(const std::filesystem::path& root = "/");

/// Like read_available_bytes(), but at most half of what `ulimit -d` and `ulimit -v` leave to the heap. The
/// other half is for the stacks of later threads, and for mappings that are not resident.
std::int64_t read_allocatable_bytes();

/// Makes the pages of a writable range resident without changing them. Does nothing before Linux 5.14.
void populate_pages(void* address, std::size_t size);

/// From now on, `malloc` returns blocks of `size` bytes or more to the kernel when they are freed. By default
/// it may keep blocks of up to 32 MiB, in the arena of each thread.
/// A call never raises the size of an earlier one.
void set_min_mapped_block_size(std::size_t size);

/// Allows at most `max_count` arenas, and no more than fit into an eighth of `ulimit -d` and `ulimit -v`.
/// glibc ignores a further call once a thread has allocated under the limit.
void limit_malloc_arenas(std::size_t max_count);

/// Applies set_min_mapped_block_size() to a 128th of `limit_bytes`, if `malloc` could keep larger blocks.
/// Each thread that handles a large value would otherwise retain several copies of it.
void adapt_allocator_to_memory_limit(std::uint64_t limit_bytes);

/// Under `ulimit -d` or `ulimit -v`, limits the arenas. Under one of at most 2 GiB, also maps blocks from 512
/// KiB, since freed blocks would take much of the limit. Precedes the first thread.
void adapt_allocator_to_mapping_limit();

}  // namespace lifeline::detail
