#include <fmt/format.h>

#include <algorithm>

#include "client/job_status.hpp"
#include "client/snapshot_health.hpp"
#include "os/json_text.hpp"
#include "os/quantities.hpp"
#include "os/system.hpp"
#include "storage/invocation_json.hpp"
#include "storage/json_members.hpp"
#include "storage/progress_file.hpp"
#include "storage/statistics_json.hpp"
#include "topology/topology.hpp"

namespace lifeline::detail {
namespace {

/// Fits into 80 columns.
constexpr const char* row_format = "{:>5}  {:<21} {:>7}  {:<11} {:<11} {:>9} {:>7}\n";

/// The object shards of which `node` is the home, with their replicas.
nlohmann::ordered_json list_object_shards(const View& view, NodeId node) {
  auto shards = nlohmann::ordered_json::array();
  std::size_t index = 0;
  for (const ShardConfig& shard : view.shards) {
    if (shard.kind == ShardKind::objects && shard.get_primary() == node) {
      shards.push_back(
          {{"index", index}, {"replicas", shard.replicas}, {"memory_bytes", shard.memory_bytes}});
    }
    index += shard.kind == ShardKind::objects ? 1 : 0;
  }
  return shards;
}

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
          {"oldest_task_seconds", to_seconds(node.oldest_task_age)},
          {"task_count", node.task_count},
          {"object_count", node.object_count},
          {"object_shards", list_object_shards(run.view, member.id)},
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

nlohmann::ordered_json list_stragglers(const View& view) {
  auto stragglers = nlohmann::ordered_json::array();
  for (const Straggler& straggler : view.stragglers) {
    stragglers.push_back({{"id", straggler.id},
                          {"pid", straggler.process.pid},
                          {"address", straggler.process.address},
                          {"host", straggler.process.host},
                          {"cause", straggler.cause}});
  }
  return stragglers;
}

std::string format_count(std::uint64_t count, std::string_view singular, std::string_view plural) {
  return fmt::format("{} {}", count, count == 1 ? singular : plural);
}

std::optional<SnapshotProblem> find_snapshot_problem(const JobStatus& status) {
  return find_snapshot_problem(status.run->view, status.run->settings, status.snapshot_age);
}

std::string describe_snapshots(const JobStatus& status) {
  const SnapshotId snapshot = status.run->view.recovery.saved_snapshot;
  const std::string text = snapshot == 0 ? "no snapshot in this run"
                                         : fmt::format("latest snapshot: {}, {:.0f} s ago",
                                                       to_number(snapshot), to_seconds(status.snapshot_age));
  const std::optional<SnapshotProblem> problem = find_snapshot_problem(status);
  return problem ? fmt::format("{}; {}", text, problem->text) : text;
}

std::string describe_nodes(const JobStatus& status) {
  std::string text = std::to_string(status.members.size());
  for (const std::string_view state : {"leaving", "unreachable"}) {
    if (const auto count = std::ranges::count(status.members, state, &MemberStatus::get_state_name);
        count > 0) {
      text += fmt::format(", {} {}", count, state);
    }
  }
  return text +
         fmt::format("; {} of {} workers busy", status.get_busy_worker_count(), status.get_worker_count());
}

std::string describe_efficiency(const JobStatus& status) {
  const auto granted_ns = static_cast<double>(std::max<std::uint64_t>(status.work.granted_worker_ns, 1));
  return fmt::format(
      "{:.1f}% of the granted time in tasks{}",
      100 * static_cast<double>(status.work.busy_worker_ns) / granted_ns,
      status.recent_efficiency ? fmt::format(", {:.0f}% recently", 100 * *status.recent_efficiency) : "");
}

std::string describe_progress(const JobStatus& status) {
  if (!status.progress) {
    return "no estimate";
  }
  if (status.progress->is_outgrown) {
    return "no reliable estimate: the search keeps outgrowing the samples";
  }
  if (status.progress->is_imprecise) {
    return "no reliable estimate yet: the samples are too few or disagree";
  }
  // Rounding down never shows 100% for a running search.
  std::string text =
      fmt::format("about {:.0f}%{} (estimate)", std::floor(100 * status.progress->get_fraction()),
                  status.run->view.phase.index > 1 ? " of this round" : "");
  if (const double rate = status.tasks_per_second.value_or(0); rate > 0) {
    text += fmt::format(", about {} left", format_duration(status.progress->remaining_task_count / rate));
  }
  return text;
}

/// Returns the labels and values of what is known.
std::vector<std::pair<std::string, std::string>> describe_objective(const JobStatus& status) {
  const SearchProgress progress = status.get_search_progress();
  std::vector<std::pair<std::string, std::string>> items{
      {"incumbent", progress.value},
      {"bound", progress.proven_bound},
      {"gap",
       progress.gap.empty() ? "" : fmt::format("{:.3g}%", 100 * std::strtod(progress.gap.c_str(), nullptr))},
      {"instances",
       progress.instances.empty()
           ? ""
           : fmt::format("{} of {} ended", get_json_member(progress.instances, R"("ended_count")"),
                         get_json_member(progress.instances, R"("count")"))}};
  std::erase_if(items, [](const auto& item) { return item.second.empty(); });
  return items;
}

std::string format_summary(const JobStatus& status) {
  const View& view = status.run->view;
  std::string text =
      fmt::format("running: {}, run {}, epoch {}, {} rejected messages\n",
                  format_duration(to_seconds(status.run->elapsed_time)), status.run->run_number,
                  to_number(view.epoch), status.get_rejected_message_count());
  const auto add_line = [&text](std::string_view label, std::string_view value) {
    text += fmt::format("{:<12}{}\n", label, value);
  };
  text += describe_invocation(status.invocation);
  add_line("nodes", describe_nodes(status));
  for (const Straggler& straggler : view.stragglers) {
    const ProcessInfo& process = straggler.process;
    add_line("slow node", fmt::format("{} at {} on {}, pid {}: {}", to_number(straggler.id), process.address,
                                      process.host, process.pid, straggler.cause));
  }
  add_line("tasks",
           fmt::format("{} committed{}", format_quantity(static_cast<double>(status.work.task_count)),
                       status.tasks_per_second
                           ? fmt::format(", {} per second", format_quantity(*status.tasks_per_second))
                           : ""));
  add_line("efficiency", describe_efficiency(status));
  add_line("repeated", fmt::format("{:.1f}% of the time in tasks was rolled back",
                                   100 * status.get_repeated_work_fraction()));
  if (const MemberStatus* member = status.find_member_with_oldest_task()) {
    const double age_s = to_seconds(member->node->oldest_task_age);
    add_line("oldest task",
             age_s < 1 ? "under 1 s"
                       : fmt::format("{}, on node {}", format_duration(age_s), to_number(member->member.id)));
  }
  for (const auto& [label, value] : describe_objective(status)) {
    add_line(label, value);
  }
  if (status.estimates_progress) {
    add_line("progress", describe_progress(status));
  }
  add_line("crashes", "tolerates " + format_count(get_tolerated_crash_count(view), "simultaneous crash",
                                                  "simultaneous crashes"));
  add_line("snapshots", describe_snapshots(status));
  return text;
}

double get_age_seconds(const TimelineSample& sample) {
  return std::max(to_seconds(Duration(get_unix_time_ns()) - Duration(sample.unix_time_ns)), 0.0);
}

std::string describe_sample(const std::optional<TimelineSample>& sample) {
  return !sample ? ""
                 : fmt::format(": run {}, {}, {} of {} workers busy, {} tasks committed, as of {} ago",
                               sample->run_number, format_count(sample->node_count, "node", "nodes"),
                               sample->totals.busy_worker_count, sample->worker_count,
                               format_quantity(static_cast<double>(sample->totals.work.task_count)),
                               format_duration(get_age_seconds(*sample)));
}

std::string format_member_row(const MemberStatus& status, const View& view) {
  const Member& member = status.member;
  const std::string_view voter_role = view.is_voter(member.id) ? "voter" : "-";
  return fmt::format(row_format, to_number(member.id), member.process.address, member.process.pid,
                     status.get_state_name(), status.is_coordinator() ? "coordinator" : voter_role,
                     fmt::format("{}/{}", status.node ? status.node->load.busy_worker_count : 0,
                                 member.process.worker_count),
                     status.node ? format_quantity(static_cast<double>(status.node->task_count)) : "?");
}

}  // namespace

std::string format_status_json(const JobStatus& status) {
  nlohmann::ordered_json document{{"state", get_state_name(status.state)},
                                  {"epoch", to_number(status.epoch)},
                                  {"task_count", status.work.task_count},
                                  {"rejected_message_count", status.get_rejected_message_count()}};
  if (!status.cause.empty()) {
    document["cause"] = status.cause;
  }
  document.update(make_invocation_json(status.invocation));
  if (status.sample) {
    document["run_count"] = status.sample->run_number;
    document["sample"] = {{"age_seconds", get_age_seconds(*status.sample)},
                          {"node_count", status.sample->node_count},
                          {"worker_count", status.sample->worker_count},
                          {"busy_worker_count", status.sample->totals.busy_worker_count}};
  }
  if (status.run) {
    document["run_count"] = status.run->run_number;
    document["elapsed_seconds"] = to_seconds(status.run->elapsed_time);
    document["tolerated_crash_count"] = get_tolerated_crash_count(status.run->view);
    document["slow_nodes"] = list_stragglers(status.run->view);
    document["has_snapshots"] = status.run->view.find_directory_holder() != nullptr;
    document["latest_snapshot"] = to_number(status.run->view.recovery.saved_snapshot);
    document["task_shard_count"] = status.run->view.count_task_shards();
    if (status.run->view.recovery.saved_snapshot > 0) {
      document["snapshot_age_seconds"] = to_seconds(status.snapshot_age);
    }
    if (const std::optional<SnapshotProblem> problem = find_snapshot_problem(status)) {
      document["snapshot_problem"] = problem->text;
    }
    document["unloaded_shard_count"] = status.run->view.count_unloaded_shards();
    document["unreported_shard_count"] = status.unreported_shard_count;
    document["granted_worker_seconds"] = to_seconds(Duration(status.work.granted_worker_ns));
    document["busy_worker_seconds"] = to_seconds(Duration(status.work.busy_worker_ns));
    document["repeated_work_fraction"] = status.get_repeated_work_fraction();
    const MemberStatus* member = status.find_member_with_oldest_task();
    document["oldest_task_seconds"] = member == nullptr ? 0 : to_seconds(member->node->oldest_task_age);
  }
  if (status.tasks_per_second) {
    document["tasks_per_second"] = *status.tasks_per_second;
  }
  if (status.recent_efficiency) {
    document["recent_efficiency"] = *status.recent_efficiency;
  }
  if (status.progress) {
    document["progress_estimate"] = {{"fraction", status.progress->get_fraction()},
                                     {"remaining_task_count", status.progress->remaining_task_count},
                                     {"is_reliable", status.progress->is_reliable()}};
  }
  document["nodes"] = nlohmann::ordered_json::array();
  for (const MemberStatus& member : status.members) {
    document["nodes"].push_back(make_member_json(member, *status.run));
  }
  return add_progress_members(dump_json(document), status.get_search_progress()) + '\n';
}

std::string format_progress_line(const JobStatus& status) {
  std::string line = fmt::format(
      "{:.0f} s, {}, {}/{} workers busy, {} tasks", status.run ? to_seconds(status.run->elapsed_time) : 0,
      format_count(status.members.size(), "node", "nodes"), status.get_busy_worker_count(),
      status.get_worker_count(), format_quantity(static_cast<double>(status.work.task_count)));
  if (status.tasks_per_second) {
    line += fmt::format(", {} tasks/s", format_quantity(*status.tasks_per_second));
  }
  for (const auto& [label, value] : describe_objective(status)) {
    line += fmt::format(", {} {}", label, value);
  }
  return status.progress ? fmt::format("{}, {}", line, describe_progress(status)) : line;
}

std::string format_status_table(const JobStatus& status, std::size_t max_row_count) {
  if (!status.run) {
    return fmt::format("{}{}{}{}\n{}{}", get_state_name(status.state), status.cause.empty() ? "" : ": ",
                       status.cause, describe_sample(status.sample), describe_invocation(status.invocation),
                       format_progress_fields(status.get_search_progress()));
  }
  const View& view = status.run->view;
  std::string text = format_summary(status) + '\n';
  text += fmt::format(row_format, "ID", "ADDRESS", "PID", "STATE", "ROLE", "BUSY", "TASKS");
  std::vector<MemberStatus> members = status.members;
  if (members.size() > max_row_count) {
    std::ranges::stable_sort(members, {}, [](const MemberStatus& row) {
      return std::pair(row.get_state_name() == "active",
                       !row.node || row.node->load.busy_worker_count == row.member.process.worker_count);
    });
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
