#include "launcher/job_monitors.hpp"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>
#include <utility>

#include "client/job_status.hpp"
#include "os/files.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

constexpr Duration progress_interval = 500ms;
constexpr Duration progress_timeout = 2s;

/// The cursor returns to the first column, so that other output overwrites the line.
void draw_progress_line(std::string_view line) {
  winsize size{};
  ::ioctl(STDERR_FILENO, TIOCGWINSZ, &size);
  write_fully(STDERR_FILENO,
              fmt::format("\x1b[K{}\r", line.substr(0, size.ws_col > 0 ? size.ws_col - 1 : 79)));
}

/// Returns false if a stop was requested first.
bool sleep_unless_stopped(Duration duration, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
  return !stop_token.stop_requested();
}

}  // namespace

std::jthread start_progress_line(JobLocation location) {
  return std::jthread([location = std::move(location)](const std::stop_token& stop_token) {
    JobClient client(location, stop_token);
    StatusCollector collector(client);
    while (sleep_unless_stopped(progress_interval, stop_token)) {
      try {
        const JobStatus status = collector.collect_status(progress_timeout);
        draw_progress_line(status.run ? format_progress_line(status) : get_state_name(status.state));
      } catch (const std::exception& error) {
        draw_progress_line(stop_token.stop_requested() ? "" : error.what());
      }
    }
    draw_progress_line("");
  });
}

std::jthread start_end_monitor(JobLocation location, Duration delay, Duration timeout,
                               std::function<void(std::optional<JobEnd>)> on_end) {
  return std::jthread([location = std::move(location), delay, timeout,
                       on_end = std::move(on_end)](const std::stop_token& stop_token) {
    if (!sleep_unless_stopped(delay, stop_token)) {
      return;
    }
    try {
      on_end(JobClient(location, stop_token).wait_for_end(timeout));
    } catch (const std::exception&) {
      on_end(std::nullopt);
    }
  });
}

}  // namespace lifeline::detail
