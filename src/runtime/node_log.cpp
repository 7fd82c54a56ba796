#include "runtime/node_log.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "os/console.hpp"
#include "os/exit_code.hpp"
#include "os/json_text.hpp"
#include "storage/statistics_json.hpp"

namespace lifeline::detail {
namespace {

constexpr Duration flush_timeout = std::chrono::milliseconds(500);

std::string format_event(const Event& event) {
  nlohmann::ordered_json line{{"unix_time_ns", event.unix_time_ns},
                              {"node_id", event.node_id},
                              {"epoch", to_number(event.epoch)},
                              {"event", event.name},
                              {"pid", ::getpid()}};
  if (!event.detail.empty()) {
    line["detail"] = event.detail;
  }
  if (const std::optional<NodeStatistics>& statistics = event.statistics) {
    const NodeStatus& status = statistics->status;
    line["task_count"] = status.task_count;
    line["statistics"] = make_statistics_json(status.own_statistics);
    line["statistics"].update(
        {{"steal_request_count", status.steal_request_count},
         {"rejected_message_count", status.rejected_message_count},
         {"peak_connection_count", statistics->peak_connection_count},
         {"peak_resident_bytes", statistics->peak_resident_bytes},
         {"network_thread_cpu_seconds", to_seconds(statistics->network_thread_cpu_time)},
         {"longest_network_pause_seconds", to_seconds(statistics->longest_network_pause)}});
  }
  return dump_json(line) + '\n';
}

}  // namespace

NodeLog::NodeLog(const std::filesystem::path& event_log_path) {
  try {
    if (!event_log_path.empty()) {
      event_file_.emplace(event_log_path, O_WRONLY | O_CREAT | O_APPEND);
    }
  } catch (const std::system_error& error) {
    throw ArgumentError(fmt::format("--event-log: {}", error.what()));
  }
}

void NodeLog::write_event(Event event) {
  if (event_file_) {
    event_thread_.post_operation(
        [this, event = std::move(event)] { write_fully(event_file_->get_number(), format_event(event)); });
  }
}

void NodeLog::write_diagnostic(std::string_view message) {
  diagnostic_thread_.post_operation([text = std::string(message)] { print_diagnostic(text); });
}

void NodeLog::flush_lines() {
  event_thread_.wait_until_idle(flush_timeout);
  diagnostic_thread_.wait_until_idle(flush_timeout);
}

}  // namespace lifeline::detail
