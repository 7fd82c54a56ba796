#include "succession/model_run.hpp"

#include <algorithm>

#include "os/system.hpp"

namespace lifeline::detail::succession {

ModelMember* ModelRun::find_member(NodeId id) {
  const auto member = std::ranges::find(members, id, &ModelMember::id);
  return member == members.end() ? nullptr : &*member;
}

NodeId ModelRun::add_member(const Address& address, const SimulatedProcess& process,
                            bool has_shared_directory) {
  const NodeId id{view ? to_number(view->last_node_id) + 1 : 1};
  members.push_back({.id = id,
                     .address = address,
                     .process = &process,
                     .has_shared_directory = has_shared_directory,
                     .last_quorum_time = get_monotonic_time()});
  update_view();
  return id;
}

void ModelRun::end_run(RunState final_state, bool may_continue) {
  if (outcome.state == RunState::running) {
    outcome = {.state = final_state,
               .text = SharedBytes(std::to_string(claimed_run_number)),
               .may_continue = may_continue};
    update_view();
  }
}

void ModelRun::update_view() {
  View next_view = view ? *view : View{};
  ++next_view.epoch;
  next_view.outcome = outcome;
  next_view.restored_snapshot = restored_snapshot;
  next_view.recovery.saved_snapshot = saved_snapshot;
  next_view.is_private_run = is_private();
  if (has_objects && next_view.shards.empty()) {
    next_view.add_shard(ShardKind::objects);
  }
  next_view.members.clear();
  next_view.voters.clear();
  for (const ModelMember& member : members) {
    next_view.members.push_back(
        {.id = member.id,
         .process = {.address = member.address, .has_shared_directory = member.has_shared_directory}});
    next_view.voters.push_back(member.id);
    next_view.last_node_id = std::max(next_view.last_node_id, member.id);
  }
  view = std::make_shared<const View>(std::move(next_view));
}

std::uint32_t World::find_claimed_run_number(const JobDefinition& job) const {
  const auto predecessor = std::ranges::find_if(runs, [&](const std::shared_ptr<ModelRun>& run) {
    return run->job.run_nonces.back() == job.get_run_nonce(job.run_number - 1);
  });
  return (*predecessor)->claimed_run_number;
}

bool World::can_reach(const SimulatedProcess& sender, const SimulatedProcess& recipient) const {
  return isolated_processes.contains(sender.index) == isolated_processes.contains(recipient.index) &&
         (recipient.is_dead ? !silent_processes.contains(recipient.index)
                            : recipient.resume_time <= get_monotonic_time());
}

}  // namespace lifeline::detail::succession
