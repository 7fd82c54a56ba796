#include "runtime/run_storage.hpp"

#include <algorithm>

#include "instances/instance_file.hpp"
#include "os/backoff.hpp"
#include "os/system.hpp"
#include "runtime/directory_agent.hpp"
#include "storage/solution_location.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// Returns how long `node` leaves the storing of a run's end to the members that precede it.
Duration get_storing_delay(const View& view, NodeId node) {
  if (get_contact_writer(view) == node) {
    return {};
  }
  const auto rank = std::ranges::find(view.voters, node) - view.voters.begin();
  return 100ms * (rank + 1) + (view.is_voter(node) ? 0ms : 1ms * (to_number(node) % 1000));
}

DirectoryState wait_for_stored_end(const JobDirectory& directory, std::uint32_t run_number,
                                   Duration timeout) {
  const Time deadline = get_monotonic_time() + timeout;
  Backoff backoff(500us, 100ms);
  while (true) {
    DirectoryState state = directory.read_unchecked_state();
    if (state.result || state.run_end || state.run_number > run_number || get_monotonic_time() >= deadline) {
      return state;
    }
    get_platform().sleep_for(backoff.take_delay());
  }
}

}  // namespace

FounderHeartbeat::FounderHeartbeat(const JobDirectory& directory, std::uint32_t run_number)
    : thread_([this, &directory, run_number] {
        while (!wait_for_stop(contact_refresh_interval / 2)) {
          try {
            directory.write_contacts(run_number,
                                     {.refresh_unix_time_ns = get_unix_time_ns(), .start_age_ms = 0});
          } catch (const std::system_error&) {
            continue;  // The founder's own writes report the cause.
          }
        }
      }) {}

FounderHeartbeat::~FounderHeartbeat() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
  has_changed_.notify_all();
}

bool FounderHeartbeat::wait_for_stop(Duration timeout) {
  std::unique_lock lock(mutex_);
  return get_platform().wait_until(has_changed_, lock, get_monotonic_time() + timeout,
                                   [this] { return is_stopping_; });
}

void verify_output_files(const JobDirectory& directory, const ResultDocument& result,
                         const std::string& solution_path) {
  directory.restore_result(result);
  InstanceFile::complete_file(directory, result);
  verify_solution_file(directory, result, solution_path);
}

bool confirm_result(const JobDirectory& directory, std::uint32_t run_number) {
  try {
    sync_path(directory.get_path());
    directory.check_run_is_latest(run_number);
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

void store_run_end(const JobDirectory& directory, std::uint32_t run_number, const View& view, NodeId node) {
  const DirectoryState state = wait_for_stored_end(directory, run_number, get_storing_delay(view, node));
  if (state.run_number != run_number || state.run_end) {
    return;
  }
  directory.write_run_end(run_number, make_run_end(view));
}

}  // namespace lifeline::detail
