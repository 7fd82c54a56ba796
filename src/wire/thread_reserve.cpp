#include "wire/thread_reserve.hpp"

#include <pthread.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <exception>
#include <thread>

#include "wire/user_code.hpp"

namespace lifeline::detail {
namespace {

using Clock = std::chrono::steady_clock;

/// An attempt to fill the reserve occupies the free slots for a moment, so it is rare at the limit.
constexpr std::chrono::seconds refill_delay(10);

/// The kernel frees the slot of a released thread only after that thread has run.
constexpr std::chrono::milliseconds thread_exit_timeout(500);

// A forked child may use this state, so it has no mutex.
std::atomic<int> reserved_count = 0;
std::atomic<std::uint32_t> release_count = 0;
std::atomic<Clock::time_point> release_time = Clock::time_point::min();
thread_local bool is_starting_optional_thread = false;

void fill_reserve() {
  const std::uint32_t previous_release_count = release_count;
  while (reserved_count < thread_reserve_size && release_count == previous_release_count) {
    ++reserved_count;
    std::thread([previous_release_count] {
      mark_runtime_thread();
      pthread_setname_np(pthread_self(), "thread-reserve");
      release_count.wait(previous_release_count);
    }).detach();
  }
}

void release_reserve() {
  if (reserved_count > 0) {
    release_time = Clock::now();
    ++release_count;
    reserved_count = 0;
    release_count.notify_all();
  }
}

/// Excludes that of the main thread, which grows on demand.
std::size_t count_stacks() {
  constexpr std::size_t initial_link_count = 3;  // The directory has two links, and one for each thread.
  struct stat threads{};
  ::stat("/proc/self/task", &threads);
  return std::max<std::size_t>(threads.st_nlink, initial_link_count) - initial_link_count;
}

}  // namespace

std::size_t get_mapping_limit() {
  rlimit data_limit{};
  rlimit address_limit{};
  ::getrlimit(RLIMIT_DATA, &data_limit);
  ::getrlimit(RLIMIT_AS, &address_limit);
  return std::min(data_limit.rlim_cur, address_limit.rlim_cur);
}

std::size_t get_default_stack_size() {
  pthread_attr_t attributes;
  std::size_t size = 0;
  ::pthread_attr_init(&attributes);
  ::pthread_attr_getstacksize(&attributes, &size);
  ::pthread_attr_destroy(&attributes);
  return size;
}

bool has_space_for_stacks(int new_thread_count) {
  const std::size_t limit_bytes = get_mapping_limit();
  return limit_bytes == RLIM_INFINITY ||
         (count_stacks() + static_cast<std::size_t>(new_thread_count)) * get_default_stack_size() <=
             limit_bytes / 2;
}

std::size_t estimate_heap_limit() {
  // The pool, the reserve and the background threads need at most this with stacks of 8 MiB.
  constexpr std::size_t max_runtime_stack_bytes = std::size_t{512} << 20U;
  const std::size_t limit_bytes = get_mapping_limit();
  return limit_bytes - std::clamp(count_stacks() * get_default_stack_size(),
                                  std::min(limit_bytes / 2, max_runtime_stack_bytes), limit_bytes);
}

bool start_optional_thread(const std::function<void()>& start_thread) {
  if (Clock::now() < release_time.load() + refill_delay ||
      !has_space_for_stacks(std::max(thread_reserve_size - reserved_count, 0) + 1)) {
    return false;
  }
  bool has_started = false;
  is_starting_optional_thread = true;
  try {
    fill_reserve();
    start_thread();
    has_started = true;
  } catch (const std::exception&) {  // The process has reached its limit of threads or memory.
    release_reserve();
  }
  is_starting_optional_thread = false;
  return has_started;
}

bool wait_for_reserved_slot() {
  release_reserve();
  if (is_starting_optional_thread || Clock::now() > release_time.load() + thread_exit_timeout) {
    return false;
  }
  std::this_thread::sleep_for(std::chrono::milliseconds(1));
  return true;
}

}  // namespace lifeline::detail
