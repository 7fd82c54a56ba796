#include "os/memory.hpp"

#include <malloc.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "os/control_groups.hpp"
#include "os/kernel_file.hpp"
#include "wire/thread_reserve.hpp"

namespace lifeline::detail {
namespace {

namespace fs = std::filesystem;

/// The files of one version of the control group interface.
struct ControlGroupFiles {
  std::string_view controller;  ///< As /proc/self/cgroup lists it.
  const char* limit;
  const char* throttling_limit;  ///< The kernel stalls a group above it. Version 1 has only `limit`.
  const char* usage;
  const char* active_cache_key;
  const char* inactive_cache_key;
};

constexpr ControlGroupFiles version_1{"memory",
                                      "memory.limit_in_bytes",
                                      "memory.limit_in_bytes",
                                      "memory.usage_in_bytes",
                                      "total_active_file",
                                      "total_inactive_file"};
constexpr ControlGroupFiles version_2{
    "", "memory.max", "memory.high", "memory.current", "active_file", "inactive_file"};

/// Larger limits stand for "unlimited".
constexpr std::int64_t max_limit_bytes = std::int64_t{1} << 60U;

/// The kernel drops the page cache before it kills a process, so that counts as available.
std::int64_t read_group_available_bytes(const fs::path& directory, const ControlGroupFiles& files) {
  const std::int64_t limit =
      std::min(read_kernel_number(directory / files.limit).value_or(max_limit_bytes),
               read_kernel_number(directory / files.throttling_limit).value_or(max_limit_bytes));
  if (limit >= max_limit_bytes) {
    return max_limit_bytes;
  }
  return limit - read_kernel_number(directory / files.usage).value_or(0) +
         read_kernel_number(directory / "memory.stat", files.active_cache_key).value_or(0) +
         read_kernel_number(directory / "memory.stat", files.inactive_cache_key).value_or(0);
}

}  // namespace

std::int64_t get_resident_bytes() {
  std::int64_t virtual_page_count = 0;
  std::int64_t resident_page_count = 0;
  open_kernel_file("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  return resident_page_count * ::sysconf(_SC_PAGESIZE);
}

std::int64_t read_available_bytes(const fs::path& root) {
  std::int64_t available_bytes = max_limit_bytes;
  if (const auto kib_count = read_kernel_number(root / "proc/meminfo", "MemAvailable:")) {
    available_bytes =
        (*kib_count + read_kernel_number(root / "proc/meminfo", "SwapFree:").value_or(0)) * 1024;
  }
  // Linux does not enforce this limit, but batch systems that poll a job's memory announce theirs in it.
  if (rlimit limit{}; ::getrlimit(RLIMIT_RSS, &limit) == 0 && limit.rlim_cur < max_limit_bytes) {
    available_bytes =
        std::min(available_bytes, static_cast<std::int64_t>(limit.rlim_cur) - get_resident_bytes());
  }
  for (const ControlGroupFiles& files : {version_1, version_2}) {
    for (const fs::path& directory : list_control_groups(files.controller, root)) {
      available_bytes = std::min(available_bytes, read_group_available_bytes(directory, files));
    }
  }
  return std::max<std::int64_t>(available_bytes, 0);
}

bool is_memory_throttled(const fs::path& root) {
  return std::ranges::any_of(list_control_groups(version_2.controller, root), [](const fs::path& directory) {
    return read_kernel_number(directory / version_2.throttling_limit) &&
           read_group_available_bytes(directory, version_2) < 0;
  });
}

// The mapped size would be no measure of the heap in use, because the allocator keeps freed memory mapped.
std::int64_t read_allocatable_bytes() {
  const auto heap_limit_bytes =
      static_cast<std::int64_t>(std::min<std::uint64_t>(estimate_heap_limit(), max_limit_bytes));
  return std::clamp<std::int64_t>((heap_limit_bytes - get_resident_bytes()) / 2, 0, read_available_bytes());
}

// Each arena takes 64 MiB of `ulimit -v`, and its peak size of `ulimit -d`.
void limit_malloc_arenas(std::size_t max_count) {
  constexpr std::size_t arena_bytes = std::size_t{64} << 20U;
  const std::size_t arena_count =
      std::clamp<std::size_t>(get_mapping_limit() / 8 / arena_bytes, 1, max_count);
  if (std::getenv("MALLOC_ARENA_MAX") == nullptr) {         // NOLINT(concurrency-mt-unsafe)
    ::mallopt(M_ARENA_MAX, static_cast<int>(arena_count));  // NOLINT(concurrency-mt-unsafe)
  }
}

void adapt_allocator_to_mapping_limit() {
  if (get_mapping_limit() != RLIM_INFINITY) {
    limit_malloc_arenas(8 *
                        std::size_t{std::max(std::thread::hardware_concurrency(), 1U)});  // glibc's default.
  }
  // The page faults of mapped blocks can make allocating tasks 15 times slower.
  if (get_mapping_limit() <= rlim_t{2} << 30U) {
    set_min_mapped_block_size(std::size_t{512} << 10U);
  }
}

void adapt_allocator_to_memory_limit(std::uint64_t limit_bytes) {
  constexpr std::size_t min_size = std::size_t{1} << 20U;
  constexpr std::size_t max_retained_size = std::size_t{32} << 20U;
  if (const std::size_t size = limit_bytes / 128; size < max_retained_size) {
    set_min_mapped_block_size(std::max(size, min_size));
  }
}

void set_min_mapped_block_size(std::size_t size) {
  static std::mutex mutex;
  static std::size_t current_size = SIZE_MAX;
  const std::scoped_lock lock(mutex);
  size = current_size = std::min(size, current_size);
  ::mallopt(M_MMAP_THRESHOLD, static_cast<int>(size));      // NOLINT(concurrency-mt-unsafe)
  ::mallopt(M_TRIM_THRESHOLD, static_cast<int>(2 * size));  // NOLINT(concurrency-mt-unsafe)
}

void populate_pages(void* address, std::size_t size) {
  constexpr int populate_write = 23;  // MADV_POPULATE_WRITE, which older C libraries do not define.
  if (std::align(static_cast<std::size_t>(::sysconf(_SC_PAGESIZE)), 1, address, size) != nullptr) {
    ::madvise(address, size, populate_write);
  }
}

}  // namespace lifeline::detail
