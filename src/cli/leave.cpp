#include <fmt/format.h>

#include <set>

#include "cli/job_options.hpp"
#include "cli/subcommands.hpp"
#include "os/backoff.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

struct Leaver {
  NodeId id = NodeId::none;  ///< As the user gave it. The process gets another if it is evicted and rejoins.
  ProcessInfo process;
  bool has_notice = false;
};

std::vector<Leaver> find_leavers(const View& view, const std::set<NodeId>& node_ids) {
  std::vector<Leaver> leavers;
  for (const NodeId id : node_ids) {
    const Member* member = view.find_member(id);
    if (member == nullptr) {
      throw ArgumentError(fmt::format("ID: node {} is not a member of the job", to_number(id)));
    }
    leavers.push_back({.id = id, .process = member->process});
  }
  return leavers;
}

void send_notices(JobClient& client, std::vector<Leaver>& leavers) {
  std::vector<Address> addresses;
  LeaveRequest request;
  for (const Leaver& leaver : leavers) {
    addresses.push_back(leaver.process.address);
    request.processes.insert(leaver.process.nonce);
  }
  const std::map<Address, LeaveReply> replies = client.ask_members(addresses, request, 1s);
  for (Leaver& leaver : leavers) {
    const auto reply = replies.find(leaver.process.address);
    leaver.has_notice |= reply != replies.end() && reply->second.process == leaver.process.nonce;
  }
}

/// Asks each process itself, and returns when none of them is a member or can become one again. An eviction
/// alone does not show that, since a process that was paused or cut off rejoins.
ExitCode remove_nodes(const JobOptions& job, const std::set<NodeId>& node_ids) {
  JobClient client(job.get_existing_location());
  std::optional<RunDescription> run = client.fetch_description(job.timeout);
  if (!run) {
    throw std::runtime_error(describe_job_end(*client.get_end()));
  }
  std::vector<Leaver> leavers = find_leavers(run->view, node_ids);
  const RunId run_id = run->view.run_id;
  const Time deadline = get_monotonic_time() + job.timeout;
  Backoff backoff(5ms, 250ms);
  while (run && (!run->view.has_ended() || is_restarting(run->view))) {
    std::erase_if(leavers, [&](const Leaver& leaver) {
      return run->view.find_process(leaver.process.nonce) == nullptr &&
             (leaver.has_notice || client.is_absent(leaver.process.address));
    });
    if (leavers.empty()) {
      break;
    }
    const Leaver& leaver = leavers.front();
    if (get_monotonic_time() >= deadline) {
      throw std::runtime_error(fmt::format(
          "node {} has not left within --timeout-s {:g}{}", to_number(leaver.id), to_seconds(job.timeout),
          leaver.has_notice ? "" : ": its process has not confirmed the request, and may join again"));
    }
    if (run->view.run_id != run_id && std::ranges::any_of(run->view.members, [&](const Member& member) {
          return member.process.address == leaver.process.address;
        })) {
      throw std::runtime_error(fmt::format(
          "the job has restarted before node {} got the request; `lifeline status` shows the new ids",
          to_number(leaver.id)));
    }
    send_notices(client, leavers);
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
