// Runs threads one at a time, and switches between them at the file system calls that the linker routes
// through call_scheduler.cpp. A seed determines the interleaving, and where a thread crashes.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

namespace lifeline::detail {

struct ScheduledProcess {
  std::function<void()> run;
  bool may_crash = false;  ///< From a random call on, all its calls fail and have no effect.
};

struct ScheduleOptions {
  std::uint64_t seed = 0;
  std::function<void()> on_call;     ///< Runs before each call, while no other thread does.
  bool hides_write_intents = false;  ///< A defect that the tests must detect: no intent file is created.
  bool refuses_links = false;        ///< As exFAT does.
};

/// Returns when all processes have returned. Process i + 1 starts after a random number of calls of process
/// i.
void run_interleaved(const std::vector<ScheduledProcess>& processes, const ScheduleOptions& options);

}  // namespace lifeline::detail
