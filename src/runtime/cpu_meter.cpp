#include "runtime/cpu_meter.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <filesystem>
#include <vector>

#include "os/kernel_file.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

/// Tasks that wait for objects can add thousands of threads, so only the oldest and the newest are read.
constexpr std::ptrdiff_t sampled_thread_count = 32;

std::vector<pid_t> sample_threads() {
  std::vector<pid_t> ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/task", error), end; entry != end;
       entry.increment(error)) {
    ids.push_back(std::stoi(entry->path().filename()));
  }
  if (std::ssize(ids) > 2 * sampled_thread_count) {
    ids.erase(ids.begin() + sampled_thread_count, ids.end() - sampled_thread_count);
  }
  return ids;
}

}  // namespace

ResourceUsage CpuMeter::read_usage() {
  std::map<pid_t, ThreadTimes> times;
  for (const pid_t id : sample_threads()) {
    Duration::rep running_ns = 0;
    Duration::rep runnable_ns = 0;
    if (open_kernel_file(fmt::format("/proc/self/task/{}/schedstat", id)) >> running_ns >> runnable_ns) {
      times[id] = {.running = Duration(running_ns), .runnable = Duration(runnable_ns)};
      if (const auto last = last_times_.find(id); last != last_times_.end()) {
        usage_.all_threads += times[id] - last->second;
      }
    }
  }
  usage_.network_thread = times[get_thread_id()];
  last_times_ = std::move(times);
  return usage_;
}

void CpuMeter::start_load(Duration duration) {
  if (const Time now = get_monotonic_time(); now >= load_end_time_) {
    load_end_time_ = now + duration;
    load_thread_.post_operation([end_time = load_end_time_] {
      while (get_monotonic_time() < end_time) {
      }
    });
  }
}

}  // namespace lifeline::detail
