#include "client/search_status.hpp"

#include <thread>

#include "os/console.hpp"
#include "os/system.hpp"
#include "storage/progress_file.hpp"
#include "storage/saved_work.hpp"
#include "storage/timeline_file.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// For a job without members. A suspended one continues from its snapshot.
std::uint64_t read_task_count(const JobStatus& status, const JobDirectory& directory) {
  const std::uint64_t saved_count = count_saved_tasks(directory);
  if (status.state == RunState::suspended) {
    return saved_count;
  }
  const Timeline timeline = read_timeline(directory);
  return std::max({saved_count, timeline.empty() ? 0 : timeline.back().totals.work.task_count,
                   status.search_report ? status.search_report->task_count : 0});
}

}  // namespace

void add_stored_progress(JobStatus& status, const JobDirectory& directory) {
  if (status.state == RunState::finished) {
    return;
  }
  try {
    // A restart can take back the bound and the incumbent of an earlier run.
    if (const std::optional<ProgressReport> report = read_progress_file(directory);
        report && (!status.run || report->run_number >= status.run->run_number)) {
      status.add_search_report(report);
    }
    if (status.state != RunState::running && status.work.task_count == 0) {
      status.work.task_count = read_task_count(status, directory);
    }
  } catch (const std::system_error&) {
    return;  // The members' status stands without the directory.
  }
}

void print_stored_progress(JobStatus status, const JobDirectory& directory, bool prints_json) {
  add_stored_progress(status, directory);
  print_output(prints_json ? format_status_json(status)
                           : format_progress_fields(status.get_search_progress()));
}

void print_suspended_progress(std::string cause, const JobDirectory& directory, bool prints_json) {
  try {
    print_stored_progress(
        {.state = RunState::suspended,
         .cause = std::move(cause),
         .invocation = directory.read_description().value_or(JobDescription{}).fingerprints.invocation},
        directory, prints_json);
  } catch (const std::system_error& error) {
    print_diagnostic(error.what());  // A closed terminal has suspended the job, whose directory has the same.
  }
}

void wait_for_stored_incumbent(const JobLocation& location) {
  const Time deadline = get_monotonic_time() + 1s;
  try {
    if (!location.directory || !read_progress_file(*location.directory)) {
      return;
    }
    JobClient client(location);
    for (StatusCollector collector(client); get_monotonic_time() < deadline;
         std::this_thread::sleep_for(20ms)) {
      const std::optional<std::string> value = collector.collect_status(250ms).incumbent_value;
      if (!value ||
          value == read_progress_file(*location.directory).value_or(ProgressReport{}).progress.value) {
        return;
      }
    }
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): the cancellation reports it.
  }
}

}  // namespace lifeline::detail
