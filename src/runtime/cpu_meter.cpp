#include "runtime/cpu_meter.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <filesystem>
#include <utility>
#include <vector>

#include "os/kernel_file.hpp"
#include "os/system.hpp"
#include "processes/worker_pids.hpp"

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
  ThreadTimes increase;
  const auto measure_thread = [&](pid_t id, std::string_view directory) {
    Duration::rep running_ns = 0;
    Duration::rep runnable_ns = 0;
    if (open_kernel_file(fmt::format("{}/{}/schedstat", directory, id)) >> running_ns >> runnable_ns) {
      times[id] = {.running = Duration(running_ns), .runnable = Duration(runnable_ns)};
      if (const auto last = last_times_.find(id); last != last_times_.end()) {
        increase += times[id] - last->second;
      }
    }
  };
  for (const pid_t pid : list_worker_pids()) {
    measure_thread(pid, "/proc");
  }
  const Duration worker_process_time = increase.running;
  for (const pid_t id : sample_threads()) {
    measure_thread(id, "/proc/self/task");
  }
  // Threads that wait behind each other are not slow: a process gets at least the share that it uses of its
  // CPUs.
  if (const double utilization = measure_utilization(worker_process_time);
      to_seconds(increase.running) < utilization * to_seconds(increase.get_demand())) {
    increase.runnable = from_seconds(to_seconds(increase.running) * (1 - utilization) / utilization);
  }
  usage_.all_threads += increase;
  usage_.network_thread = times[get_thread_id()];
  last_times_ = std::move(times);
  return usage_;
}

double CpuMeter::measure_utilization(Duration worker_process_time) {
  const Time now = get_monotonic_time();
  const double cpu_seconds = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  const double used_seconds =
      to_seconds(worker_process_time) + cpu_seconds - std::exchange(last_cpu_seconds_, cpu_seconds);
  const auto cpu_count = static_cast<double>(get_allowed_cpus().size());
  usage_.time_per_cpu += from_seconds(used_seconds / cpu_count);
  const double capacity_seconds = to_seconds(now - std::exchange(last_read_time_, now)) * cpu_count;
  return used_seconds < capacity_seconds ? used_seconds / capacity_seconds : 1;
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
