#include "workers/worker_threads.hpp"

#include <linux/membarrier.h>
#include <malloc.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "os/memory.hpp"
#include "wire/thread_reserve.hpp"

namespace lifeline::detail {
namespace {

constexpr auto observation_interval = std::chrono::milliseconds(5);
constexpr auto shutdown_timeout = std::chrono::milliseconds(20);
/// Each thread has its own result and the user's thread_local data. Further spare threads start only while
/// the process uses at most this much memory, or at most a quarter more than before the first.
constexpr std::int64_t min_memory_limit_bytes = std::int64_t{48} << 20U;
/// Trimming a larger heap gains relatively little, and its locks would delay the network thread.
constexpr std::int64_t max_trimmed_process_bytes = std::int64_t{128} << 20U;

bool call_membarrier(membarrier_cmd command) {
  return syscall(SYS_membarrier, command, 0, 0) == 0;  // NOLINT(cppcoreguidelines-pro-type-vararg)
}

/// Makes every running thread of this process execute a memory barrier, so that the workers need none per
/// task.
bool flush_stores() {
  static const bool is_registered = call_membarrier(MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED);
  return is_registered && call_membarrier(MEMBARRIER_CMD_PRIVATE_EXPEDITED);
}

}  // namespace

WorkerThreads::WorkerThreads(std::shared_ptr<SharedScheduler> scheduler,
                             std::shared_ptr<const Program> program, WorkerPoolOptions options)
    : scheduler_(std::move(scheduler)), program_(std::move(program)), options_(std::move(options)) {
  // glibc would create an arena for each spare thread, and keeps about 100 KiB of an arena after its thread.
  constexpr std::size_t other_thread_count = 8;
  limit_malloc_arenas((2 * std::size_t{options_.worker_count}) + other_thread_count);
  try {
    for (std::uint32_t index = 0; index < options_.worker_count; ++index) {
      start_thread(index);
    }
    monitor_thread_ = std::thread(&WorkerThreads::run_monitor, this);
  } catch (...) {
    end_threads();
    throw;
  }
}

WorkerThreads::~WorkerThreads() {
  end_threads();
}

void WorkerThreads::run_monitor() {
  pthread_setname_np(pthread_self(), "task-monitor");
  while (true) {
    switch (scheduler_->wait_for_monitor_event(observation_interval)) {
      case MonitorEvent::request_pending:
        for (const Entry& entry : entries_) {
          entry.worker->publish_if_in_long_task(flush_stores);
        }
        break;
      case MonitorEvent::thread_needed: {
        const SpareSlot slot = scheduler_->lock()->reserve_slot();
        const bool has_started = start_spare_thread(slot);
        scheduler_->begin_transaction()->get_threads().finish_start(slot.thread_index, has_started,
                                                                    WorkerClock::now());
        break;
      }
      case MonitorEvent::threads_ended:
        release_ended_threads();
        break;
      case MonitorEvent::shutdown:
        return;
    }
  }
}

void WorkerThreads::start_thread(std::uint32_t thread_index) {
  if (thread_index == entries_.size()) {
    entries_.push_back({.worker = std::make_shared<Worker>(thread_index, scheduler_, program_,
                                                           options_.process_signals != nullptr)});
  }
  Entry& entry = entries_[thread_index];
  if (entry.thread.joinable()) {
    entry.thread.join();
  }
  entry.thread = std::thread(
      [worker = entry.worker, prepare_thread = options_.prepare_thread,
       service = options_.make_service ? options_.make_service(thread_index) : nullptr]() mutable {
        if (prepare_thread) {
          prepare_thread();
        }
        worker->run_assignments(std::move(service));
      });
  pthread_setname_np(entry.thread.native_handle(), "lifeline-worker");
}

bool WorkerThreads::start_spare_thread(const SpareSlot& slot) {
  if ((slot.spare_count > 1 && get_resident_bytes() > max_resident_bytes_) ||
      (options_.can_start_spare_process && !options_.can_start_spare_process(slot.spare_count))) {
    return false;
  }
  return start_optional_thread([&] {
    if (slot.spare_count == 1) {  // The reserve of threads exists by now, so it does not count as growth.
      const std::int64_t resident_bytes = get_resident_bytes();
      max_resident_bytes_ = std::max(min_memory_limit_bytes, resident_bytes + (resident_bytes / 4));
    }
    start_thread(slot.thread_index);
  });
}

void WorkerThreads::release_ended_threads() {
  const std::vector<std::uint32_t> ended_threads = scheduler_->lock()->get_threads().take_ended_threads();
  for (const std::uint32_t thread_index : ended_threads) {
    entries_[thread_index].thread.join();
  }
  if (get_resident_bytes() <= max_trimmed_process_bytes) {
    malloc_trim(0);
  }
}

std::int64_t WorkerThreads::get_resident_bytes() const {
  return options_.get_resident_bytes ? options_.get_resident_bytes() : 0;
}

void WorkerThreads::end_threads() {
  const std::vector<bool> idle_flags = scheduler_->shut_down(shutdown_timeout);
  if (monitor_thread_.joinable()) {
    monitor_thread_.join();
  }
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    if (std::thread& thread = entries_[index].thread; thread.joinable() && idle_flags[index]) {
      thread.join();
    } else if (thread.joinable()) {
      thread.detach();
    }
  }
}

}  // namespace lifeline::detail
