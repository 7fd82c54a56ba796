#include "client/directory_status.hpp"

#include <fmt/format.h>

#include <thread>

#include "os/system.hpp"
#include "storage/timeline_file.hpp"

namespace lifeline::detail {

JobStatus read_directory_status(const JobDirectory& directory, Duration timeout) {
  const Time deadline = get_monotonic_time() + std::max(timeout, 2 * contact_refresh_interval);
  const std::optional<RunContacts> first_contacts = directory.read_state().contacts;
  while (get_monotonic_time() < deadline) {
    const DirectoryState state = directory.read_state();
    if (state.result) {
      return make_final_status(*state.result);
    }
    if (state.run_end && state.run_end->kind != RunEndKind::restarting) {
      return make_final_status(*state.run_end);
    }
    if (state.contacts != first_contacts) {
      const Timeline timeline = read_timeline(directory);
      const TimelineSample sample = timeline.empty() ? TimelineSample{} : timeline.back();
      return {.sample = timeline.empty() ? std::nullopt : std::optional(sample), .work = sample.totals.work};
    }
    std::this_thread::sleep_for(contact_refresh_interval / 5);
  }
  throw JobUnreachableError(fmt::format("no member of the job writes to {}", directory.get_path().string()));
}

}  // namespace lifeline::detail
