#include "processes/spare_limit.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "os/control_groups.hpp"
#include "os/kernel_file.hpp"
#include "os/memory.hpp"
#include "processes/worker_pids.hpp"
#include "wire/thread_reserve.hpp"

namespace lifeline::detail {
namespace {

/// Several nodes may share a limit and decide at the same time, and a worker may grow later.
constexpr std::int64_t share_divisor = 8;

std::int64_t read_resident_page_count(pid_t pid) {
  std::int64_t virtual_page_count = 0;
  std::int64_t resident_page_count = 0;
  open_kernel_file(fmt::format("/proc/{}/statm", pid)) >> virtual_page_count >> resident_page_count;
  return resident_page_count;
}

/// Excludes the pages that the process shares with its template. The kernel visits each page for this.
std::int64_t read_private_bytes(pid_t pid) {
  const std::optional<std::int64_t> kib_count =
      read_kernel_number(fmt::format("/proc/{}/smaps_rollup", pid), "Private_Dirty:");
  return 1024 * (kib_count ? *kib_count
                           : read_kernel_number(fmt::format("/proc/{}/status", pid), "VmRSS:").value_or(0));
}

}  // namespace

bool can_start_spare_process(std::uint32_t spare_count) {
  std::pair<std::int64_t, pid_t> largest_worker;
  for (const pid_t pid : list_worker_pids()) {
    largest_worker = std::max(largest_worker, {read_resident_page_count(pid), pid});
  }
  const pid_t pid = largest_worker.second;
  // The node has a further thread for each process.
  const std::int64_t pid_count =
      1 + read_kernel_number(fmt::format("/proc/{}/status", pid), "Threads:").value_or(1);
  return (spare_count * pid_count) + thread_reserve_size <= count_available_pids() / share_divisor &&
         spare_count * read_private_bytes(pid) <= read_available_bytes() / share_divisor;
}

}  // namespace lifeline::detail
