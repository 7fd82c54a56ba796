#include <fmt/format.h>

#include <set>

#include "cli/job_options.hpp"
#include "cli/subcommands.hpp"
#include "os/backoff.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// Asks each node itself, and returns when none of them is a member any more.
ExitCode remove_nodes(const JobOptions& job, const std::set<NodeId>& node_ids) {
  JobClient client(job.get_existing_location());
  std::optional<RunDescription> run = client.fetch_description(job.timeout);
  if (!run) {
    throw std::runtime_error(describe_job_end(*client.get_end()));
  }
  for (const NodeId id : node_ids) {
    if (run->view.find_member(id) == nullptr) {
      throw ArgumentError(fmt::format("ID: node {} is not a member of the job", to_number(id)));
    }
  }
  const RunId run_id = run->view.run_id;
  const Time deadline = get_monotonic_time() + job.timeout;
  Backoff backoff(5ms, 250ms);
  while (run && run->view.run_id == run_id && !run->view.has_ended()) {
    std::vector<const Member*> members;
    for (const NodeId id : node_ids) {
      if (const Member* member = run->view.find_member(id)) {
        members.push_back(member);
      }
    }
    if (members.empty()) {
      break;
    }
    if (get_monotonic_time() >= deadline) {
      throw std::runtime_error(fmt::format("node {} has not left within --timeout-s {:g}",
                                           to_number(members.front()->id), to_seconds(job.timeout)));
    }
    std::vector<Address> addresses;
    addresses.reserve(members.size());
    for (const Member* member : members) {
      addresses.push_back(member->process.address);
    }
    client.ask_members(addresses, LeaveRequest{.run_id = run_id, .node_ids = node_ids}, 1s);
    run = client.follow_job(backoff.take_delay(), job.timeout) ? std::nullopt
                                                               : client.fetch_description(job.timeout);
  }
  return ExitCode::success;
}

}  // namespace

CommandAction define_leave_command(CLI::App& command) {
  const auto job = add_job_options(command, 30s);
  const auto node_ids = std::make_shared<std::set<NodeId>>();
  add_parsed_option(
      command, "ID", "", "Node ids, as `lifeline status` prints them",
      [node_ids](const std::string& text) { node_ids->insert(NodeId{parse_number<std::uint32_t>(text, 1)}); })
      ->expected(1, -1)
      ->allow_extra_args()
      ->take_all()
      ->required();
  return [job, node_ids] { return remove_nodes(*job, *node_ids); };
}

}  // namespace lifeline::detail
