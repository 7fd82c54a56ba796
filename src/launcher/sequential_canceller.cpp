#include "launcher/sequential_canceller.hpp"

#include "launcher/command_line.hpp"
#include "os/console.hpp"
#include "os/crash_handler.hpp"
#include "os/signals.hpp"
#include "os/system.hpp"
#include "storage/progress_file.hpp"
#include "storage/result_document.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// A task that does not return leaves only the periodic samples, which take at most 0.5% of the time.
constexpr Duration min_sample_interval = 100ms;
constexpr int sample_period_ratio = 200;
constexpr Duration final_sample_timeout = 300ms;

bool is_signaled() {
  return get_interrupt_count() > 0 || is_leave_requested();
}

}  // namespace

SequentialCanceller::SequentialCanceller(const Program& program, JobDefinition job, bool prints_json)
    : progress_(program.find_progress_reporter()),
      job_(std::move(job)),
      prints_json_(prints_json),
      thread_([this](const std::stop_token& stop_token) { watch_signals(stop_token); }) {}

SequentialCanceller::~SequentialCanceller() {
  thread_.request_stop();
  send_notification();
}

void SequentialCanceller::watch_signals(const std::stop_token& stop_token) {
  while (!is_signaled() && !stop_token.stop_requested()) {
    const Duration interval = sample_period_ratio * progress_.request_sample(0s).duration;
    wait_for_notification(get_monotonic_time() + std::max(interval, min_sample_interval));
  }
  if (is_signaled()) {
    cancel_search();
  }
}

void SequentialCanceller::cancel_search() {
  const SequentialProgress::Sample sample = progress_.request_sample(final_sample_timeout);
  const View view{
      .outcome = {.state = RunState::cancelled,
                  .text = SharedBytes(has_reached_time_limit() ? time_limit_cause : "it was interrupted"),
                  .statistics = {.task_count = sample.task_count}}};
  ResultDocument document = make_result_document(view, job_, get_unix_time_ns());
  document.text = add_progress_members(std::move(document.text), sample.progress);
  exit_process(run_reporting_errors([&] {
    print_output(prints_json_ ? "" : format_progress_fields(sample.progress));
    return to_number(report_result(document, prints_json_));
  }));
}

}  // namespace lifeline::detail
