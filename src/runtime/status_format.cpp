#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "runtime/job_status.hpp"
#include "runtime/json_text.hpp"
#include "runtime/quantities.hpp"
#include "runtime/statistics_json.hpp"
#include "runtime/system.hpp"
#include "topology/topology.hpp"

namespace lifeline::detail {
namespace {

nlohmann::ordered_json make_member_json(const MemberStatus& status, const RunDescription& run) {
  const Member& member = status.member;
  const NodeStatus node = status.node.value_or(NodeStatus{});
  return {{"id", member.id},
          {"pid", member.process.pid},
          {"address", member.process.address},
          {"host", member.process.host},
          {"failure_domain", member.process.failure_domain},
          {"state", status.get_state_name()},
          {"worker_count", member.process.worker_count},
          {"busy_worker_count", node.load.busy_worker_count},
          {"task_count", node.task_count},
          {"object_count", node.object_count},
          {"is_voter", run.view.is_voter(member.id)},
          {"is_coordinator", node.is_coordinator},
          {"backup_neighbors", get_backup_neighbors(run.view, member.id)},
          {"lifelines", get_lifelines(run.view, member.id, run.settings.lifeline_graph)},
          {"rejected_message_count", node.rejected_message_count},
          {"steal_request_count", node.steal_request_count},
          {"sent_transfer_count", node.sent_transfer_count},
          {"received_transfer_count", node.received_transfer_count},
          {"statistics", make_statistics_json(node.own_statistics)}};
}

std::string format_count(std::uint64_t count, std::string_view singular, std::string_view plural) {
  return fmt::format("{} {}", count, count == 1 ? singular : plural);
}

std::string describe_snapshots(const JobStatus& status) {
  const RecoveryState& recovery = status.run->view.recovery;
  std::string text = recovery.saved_snapshot == 0
                         ? "no snapshot in this run"
                         : fmt::format("latest snapshot: {}", recovery.saved_snapshot);
  if (status.snapshot_age) {
    text += fmt::format(", {:.0f} s ago", to_seconds(*status.snapshot_age));
  }
  if (const std::optional<std::string> obstacle = find_snapshot_obstacle(status.run->view)) {
    text += fmt::format("; no snapshots are taken, because {}", *obstacle);
  } else if (recovery.settled_snapshot > recovery.saved_snapshot) {
    text += fmt::format("; snapshot {} failed", recovery.settled_snapshot);
  }
  return text;
}

std::string format_member_row(const MemberStatus& status, const View& view) {
  const Member& member = status.member;
  const std::string_view voter_role = view.is_voter(member.id) ? "voter" : "-";
  return fmt::format("{:>6}  {:<22} {:>8}  {:<12} {:<12} {:>7} {:>15}\n", to_number(member.id),
                     member.process.address, member.process.pid, status.get_state_name(),
                     status.is_coordinator() ? "coordinator" : voter_role,
                     fmt::format("{}/{}", status.node ? status.node->load.busy_worker_count : 0,
                                 member.process.worker_count),
                     status.node ? std::to_string(status.node->task_count) : "?");
}

}  // namespace

std::string format_status_json(const JobStatus& status) {
  nlohmann::ordered_json document{{"state", get_state_name(status.state)},
                                  {"epoch", status.epoch},
                                  {"task_count", status.work.task_count},
                                  {"rejected_message_count", status.get_rejected_message_count()}};
  if (!status.cause.empty()) {
    document["cause"] = status.cause;
  }
  if (status.run) {
    document["run_count"] = status.run->run_number;
    document["elapsed_seconds"] = to_seconds(status.run->elapsed_time);
    document["tolerated_crash_count"] = get_tolerated_crash_count(status.run->view);
    document["has_snapshots"] = status.run->view.has_shared_directory();
    document["latest_snapshot"] = status.run->view.recovery.saved_snapshot;
    document["unreported_shard_count"] = status.unreported_shard_count;
    document["granted_worker_seconds"] = to_seconds(Duration(status.work.granted_worker_ns));
    document["busy_worker_seconds"] = to_seconds(Duration(status.work.busy_worker_ns));
  }
  if (status.snapshot_age) {
    document["snapshot_age_seconds"] = to_seconds(*status.snapshot_age);
  }
  if (status.tasks_per_second) {
    document["tasks_per_second"] = *status.tasks_per_second;
  }
  document["nodes"] = nlohmann::ordered_json::array();
  for (const MemberStatus& member : status.members) {
    document["nodes"].push_back(make_member_json(member, *status.run));
  }
  return format_json(document) + '\n';
}

std::string format_progress_line(const JobStatus& status) {
  std::string line = fmt::format(
      "{:.0f} s, {}, {}/{} workers busy, {} tasks", status.run ? to_seconds(status.run->elapsed_time) : 0,
      format_count(status.members.size(), "node", "nodes"), status.get_busy_worker_count(),
      status.get_worker_count(), format_quantity(static_cast<double>(status.work.task_count)));
  if (status.tasks_per_second) {
    line += fmt::format(", {} tasks/s", format_quantity(*status.tasks_per_second));
  }
  return line;
}

std::string format_status_table(const JobStatus& status, std::size_t max_row_count) {
  if (!status.run) {
    return fmt::format("{}{}{}\n", get_state_name(status.state), status.cause.empty() ? "" : ": ",
                       status.cause);
  }
  const View& view = status.run->view;
  std::string text = fmt::format("running: {}\n", format_progress_line(status));
  text += fmt::format("run {}, epoch {}, {} committed tasks, {} rejected messages\n", status.run->run_number,
                      view.epoch, status.work.task_count, status.get_rejected_message_count());
  text += fmt::format("tolerates {}", format_count(get_tolerated_crash_count(view), "simultaneous crash",
                                                   "simultaneous crashes"));
  if (status.work.granted_worker_ns > 0) {
    text += fmt::format("; workers were busy for {:.1f}% of the granted time",
                        100.0 * static_cast<double>(status.work.busy_worker_ns) /
                            static_cast<double>(status.work.granted_worker_ns));
  }
  text += '\n' + describe_snapshots(status);
  text += fmt::format("\n\n{:>6}  {:<22} {:>8}  {:<12} {:<12} {:>7} {:>15}\n", "ID", "ADDRESS", "PID",
                      "STATE", "ROLE", "BUSY", "TASKS");
  std::vector<MemberStatus> members = status.members;
  if (members.size() > max_row_count) {
    std::ranges::stable_partition(
        members, [](const MemberStatus& member) { return member.get_state_name() != "active"; });
    members.resize(max_row_count);
  }
  for (const MemberStatus& member : members) {
    text += format_member_row(member, view);
  }
  if (members.size() < status.members.size()) {
    text += fmt::format("and {} more\n", status.members.size() - members.size());
  }
  return text;
}

}  // namespace lifeline::detail
