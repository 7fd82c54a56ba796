#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "cli/job_options.hpp"
#include "cli/subcommands.hpp"
#include "client/directory_status.hpp"
#include "client/job_status.hpp"
#include "client/search_status.hpp"
#include "os/console.hpp"
#include "storage/saved_work.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// Once --watch has seen the job, it waits at least this long for a member, since the job may be restarting.
constexpr Duration restart_timeout = 60s;

struct StatusOptions {
  bool prints_json = false;
  bool is_watching = false;
  bool omits_estimate = false;
  Duration interval = 1s;
};

std::string format_status(const JobStatus& status, const StatusOptions& options) {
  if (options.prints_json) {
    return format_status_json(status);
  }
  if (!options.is_watching) {
    return format_status_table(status, SIZE_MAX);
  }
  winsize terminal_size{};
  if (::ioctl(STDOUT_FILENO, TIOCGWINSZ, &terminal_size) != 0) {
    return status.run ? format_progress_line(status) + '\n' : format_status_table(status, 0);
  }
  if (!status.run) {
    return format_status_table(status, 0);  // Below the last screen.
  }
  const int summary_row_count =
      13 + (status.search_report ? 2 : 0) + static_cast<int>(status.invocation.input_files.size());
  // Overwriting the screen does not flicker, unlike clearing it. Long lines are clipped instead of wrapped.
  std::string screen = "\x1b[H\x1b[?7l\x1b[K";
  for (const char letter :
       format_status_table(status, std::max(terminal_size.ws_row - summary_row_count, 0))) {
    screen += letter == '\n' ? std::string_view("\n\x1b[K") : std::string_view(&letter, 1);
  }
  return screen + "\x1b[J\x1b[?7h";
}

/// Prints the stored incumbent, and adds the saved work to `error`.
[[noreturn]] void report_stored_work(const JobUnreachableError& error, const JobDirectory& directory,
                                     const StatusOptions& options) {
  if (!options.prints_json) {
    print_stored_progress({}, directory, false);
  }
  throw JobUnreachableError(fmt::format("{}; {}", error.what(), describe_saved_work(directory)));
}

ExitCode print_status(const JobOptions& job, const StatusOptions& options) {
  JobClient client(options.is_watching ? job.get_location() : job.get_existing_location());
  StatusCollector collector(client, options.is_watching && !options.omits_estimate);
  const std::optional<JobDirectory>& directory = job.location.directory;
  const bool lacks_token = directory && !job.location.token && directory->has_other_owner();
  for (Duration timeout = job.timeout;;) {
    JobStatus status =
        lacks_token ? read_directory_status(*directory, timeout) : collector.collect_status(timeout);
    if (const std::optional<JobDescription> description =
            directory && status.invocation.program.empty() ? directory->read_description() : std::nullopt) {
      status.invocation = description->fingerprints.invocation;
    }
    if (directory) {
      add_stored_progress(status, *directory);
    }
    print_output(format_status(status, options));
    if (!options.is_watching || status.state != RunState::running) {
      return ExitCode::success;
    }
    timeout = std::max(timeout, restart_timeout);
    if (lacks_token) {
      std::this_thread::sleep_for(options.interval);
    } else {
      client.follow_job(options.interval, timeout);
    }
  }
}

}  // namespace

CommandAction define_status_command(CLI::App& command) {
  const auto job = add_job_options(command, 5s);
  const auto options = std::make_shared<StatusOptions>();
  command.add_flag("--json", options->prints_json, "Print one JSON object per status");
  command.add_flag("--watch", options->is_watching, "Repeat until the job ends");
  command.add_flag("--no-estimate", options->omits_estimate,
                   "Omit the progress estimate of --watch, for which nodes run copies of some tasks");
  add_duration_option(command, "--interval-s", "Time between the updates of --watch", options->interval, 1s,
                      0.01);
  return [job, options] {
    try {
      return print_status(*job, *options);
    } catch (const JobUnreachableError& error) {
      if (const std::optional<JobDirectory>& directory = job->location.directory;
          directory && try_read_status(directory->get_run_path(1))) {
        report_stored_work(error, *directory, *options);
      }
      throw;
    }
  };
}

}  // namespace lifeline::detail
