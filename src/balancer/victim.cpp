#include "balancer/victim.hpp"

namespace lifeline::detail {

Victim::Victim(MemberContext& context, Messenger& messenger, TaskService& tasks, Workers& workers)
    : context_(context), messenger_(messenger), tasks_(tasks), workers_(workers) {
  messenger.register_handler(this, &Victim::on_steal_request);
}

void Victim::on_view() {
  std::erase_if(thieves_, [&](const WaitingThief& thief) {
    const Member* member = context_.get_view().find_member(thief.node);
    return member == nullptr || member->task_shard != thief.shard;
  });
}

void Victim::on_steal_request(const Sender& sender, const StealRequest& request) {
  ++request_count_;
  const Member* member = context_.get_view().find_member(sender.id);
  if (member == nullptr || !member->is_working()) {
    return;
  }
  auto thief = std::ranges::find(thieves_, sender.id, &WaitingThief::node);
  if (thief == thieves_.end()) {
    thief = thieves_.insert(
        thief,
        {.node = sender.id, .shard = member->task_shard, .worker_count = member->process.worker_count});
  }
  if (request.is_lifeline) {
    thief->is_lifeline = true;
  } else {
    thief->refusal_time = context_.get_time() + random_steal_timeout;
  }
}

void Victim::poll() {
  if (!thieves_.empty()) {
    const WorkerLoad load = workers_.get_load();
    if (tasks_.is_working() && !tasks_.is_staging() && load.available_chunk_count > 0) {
      serve_thieves();
    }
    end_random_requests(!tasks_.is_working() || load.needs_work);
  }
  const std::uint32_t waiting_worker_count = tasks_.is_working() ? count_waiting_workers() : 0;
  if (std::exchange(requested_worker_count_, waiting_worker_count) != waiting_worker_count) {
    workers_.request_chunks(waiting_worker_count);
  }
}

void Victim::serve_thieves() {
  std::vector<Transfer> transfers;
  std::uint32_t waiting_worker_count = count_waiting_workers();
  for (const WaitingThief& thief : thieves_) {
    std::vector<ChunkId> chunks = workers_.withdraw_chunks(thief.worker_count, waiting_worker_count);
    if (chunks.empty()) {
      break;
    }
    transfers.push_back({.target = thief.shard, .chunks = std::move(chunks)});
    waiting_worker_count -= thief.worker_count;
  }
  if (!transfers.empty()) {
    thieves_.erase(thieves_.begin(), thieves_.begin() + std::ssize(transfers));
    transfer_count_ += transfers.size();
    tasks_.submit_checkpoint(std::move(transfers), Urgency::immediate);
  }
}

void Victim::end_random_requests(bool must_refuse) {
  for (WaitingThief& thief : thieves_) {
    if (thief.refusal_time != never && (must_refuse || context_.is_due(thief.refusal_time))) {
      thief.refusal_time = never;
      messenger_.send(thief.node, StealRefusal{});
    }
  }
  std::erase_if(thieves_,
                [](const WaitingThief& thief) { return !thief.is_lifeline && thief.refusal_time == never; });
}

std::uint32_t Victim::count_waiting_workers() const {
  std::uint32_t count = 0;
  for (const WaitingThief& thief : thieves_) {
    count += thief.worker_count;
  }
  return count;
}

}  // namespace lifeline::detail
