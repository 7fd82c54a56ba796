#include "cpu_time.hpp"

#include <algorithm>
#include <ctime>

namespace uts {
namespace {

using std::chrono::nanoseconds;

/// The CPU time that this thread's scopes have requested, minus the time that they have spent.
thread_local nanoseconds balance{};

/// Returns the duration of one read_thread_cpu_time, which is a system call.
nanoseconds get_clock_read_duration() {
  static const nanoseconds duration = [] {
    nanoseconds minimum = nanoseconds::max();
    for (int sample_index = 0; sample_index < 16; ++sample_index) {
      const nanoseconds start_time = read_thread_cpu_time();
      minimum = std::min(minimum, read_thread_cpu_time() - start_time);
    }
    return minimum;
  }();
  return duration;
}

}  // namespace

void spin_for(nanoseconds duration) {
  const auto deadline = std::chrono::steady_clock::now() + duration;
  while (std::chrono::steady_clock::now() < deadline) {
  }
}

nanoseconds read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + nanoseconds(time.tv_nsec);
}

CpuTimeScope::CpuTimeScope(nanoseconds duration) {
  balance += duration;
  if (balance > nanoseconds::zero()) {
    // The first and the last clock read of a scope together have one read's duration outside the interval.
    start_time_ = read_thread_cpu_time() - get_clock_read_duration();
  }
}

CpuTimeScope::~CpuTimeScope() {
  while (balance > nanoseconds::zero()) {
    const nanoseconds time = read_thread_cpu_time();
    balance -= time - start_time_;
    start_time_ = time;
    if (balance <= get_clock_read_duration()) {
      break;
    }
    spin_for(balance - get_clock_read_duration());
  }
}

}  // namespace uts
