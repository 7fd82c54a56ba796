#pragma once

#include "wire/types.hpp"

namespace lifeline::detail {

struct ThreadTimes {
  Duration running{};
  Duration runnable{};  ///< Ready to run, and waiting for a CPU.

  [[nodiscard]] Duration get_demand() const { return running + runnable; }
  ThreadTimes operator-(const ThreadTimes& earlier) const {
    return {running - earlier.running, runnable - earlier.runnable};
  }
  ThreadTimes& operator+=(const ThreadTimes& other) {
    running += other.running;
    runnable += other.runnable;
    return *this;
  }
};

/// Counters of one process. Only the difference between two readings has a meaning.
struct ResourceUsage {
  ThreadTimes all_threads;
  ThreadTimes network_thread;
  std::uint64_t sent_bytes = 0;
  std::uint64_t received_bytes = 0;
  Duration time_per_cpu{};  ///< The CPU time of the process, divided by the number of CPUs that it may use.

  ResourceUsage operator-(const ResourceUsage& earlier) const {
    return {all_threads - earlier.all_threads, network_thread - earlier.network_thread,
            sent_bytes - earlier.sent_bytes, received_bytes - earlier.received_bytes,
            time_per_cpu - earlier.time_per_cpu};
  }
};

}  // namespace lifeline::detail
