#include "balancer/victim.hpp"

#include "topology/topology.hpp"

namespace lifeline::detail {
namespace {

/// Workers that can split their bags have done so by then, even during a long task.
constexpr Duration relay_delay = std::chrono::milliseconds(15);

/// A thief gets this part of the difference of the loads. With a half, victims soon run short in turn.
constexpr std::uint64_t share_divisor = 3;

/// One poll serves no further thief beyond this size, since the network thread copies small chunks.
constexpr std::size_t max_served_size = std::size_t{8} << 20U;

}  // namespace

Victim::Victim(MemberContext& context, Messenger& messenger, TaskService& tasks, Workers& workers,
               Thief& thief)
    : context_(context), messenger_(messenger), tasks_(tasks), workers_(workers), own_thief_(thief) {
  messenger.register_handler(this, &Victim::on_steal_request);
  messenger.register_handler(this, &Victim::on_earlier_chunk_request);
}

void Victim::on_view() {
  requested_worker_count_.reset();
  std::erase_if(thieves_, [&](const WaitingThief& thief) {
    const Member* member = context_.get_view().find_member(thief.node);
    return member == nullptr || member->task_shard != thief.shard;
  });
}

void Victim::begin_scatter() {
  phase_epoch_ = context_.get_view().epoch;
  thieves_.clear();
  scatter_targets_ = get_scatter_targets(context_.get_view(), context_.get_self());
}

// A split halves a bag, which is the share of the target with the largest subtree.
void Victim::poll_scatter() {
  if (context_.get_time() >= own_thief_.get_scatter_deadline()) {
    scatter_targets_.clear();
    for (WaitingThief& thief : thieves_) {
      thief.is_scatter_target = false;
    }
  }
  while (!scatter_targets_.empty() && std::ranges::none_of(thieves_, &WaitingThief::is_scatter_target)) {
    const Member* member = context_.get_view().find_member(scatter_targets_.front());
    scatter_targets_.erase(scatter_targets_.begin());
    if (member != nullptr && member->is_working()) {
      add_thief(*member).is_scatter_target = true;
    }
  }
}

Victim::WaitingThief& Victim::add_thief(const Member& member) {
  if (thieves_.empty()) {
    serve_time_ = never;
  }
  const auto thief = std::ranges::find(thieves_, member.id, &WaitingThief::node);
  return thief != thieves_.end()
             ? *thief
             : thieves_.emplace_back(WaitingThief{.node = member.id,
                                                  .shard = member.task_shard,
                                                  .worker_count = member.process.worker_count});
}

void Victim::on_steal_request(const Sender& sender, const StealRequest& request) {
  ++request_count_;
  const Member* member = context_.get_view().find_member(sender.id);
  if (member == nullptr || !member->is_working() || sender.epoch < phase_epoch_) {
    return;
  }
  WaitingThief* const thief = &add_thief(*member);
  own_thief_.record_request(sender.id);
  thief->hop_count = request.hop_count;
  thief->load = request.thief_load;
  if (request.is_lifeline) {
    thief->relay_time = std::min(thief->relay_time, context_.get_time() + relay_delay);
  } else {
    thief->refusal_time = context_.get_time() + refusal_timeout;
    thief->min_victim_load = request.min_victim_load;
  }
}

void Victim::on_earlier_chunk_request(const Sender& sender, const EarlierChunkRequest& request) {
  const Member* member = context_.get_view().find_member(sender.id);
  if (member == nullptr || !member->is_working() || !tasks_.is_working() || tasks_.has_pending_checkpoint()) {
    return;
  }
  if (std::vector<ChunkId> chunks = list_ids(workers_.withdraw_earlier_chunks(request.priority));
      !chunks.empty()) {
    context_.trace_branch("earlier_chunks_transferred");
    ++transfer_count_;
    tasks_.submit_checkpoint({{.target = member->task_shard, .chunks = std::move(chunks)}},
                             Urgency::immediate);
  }
}

std::optional<std::uint8_t> Victim::find_unserved_hop_count() {
  if (thieves_.empty()) {
    return std::nullopt;
  }
  const WorkerLoad load = workers_.get_load();
  if (load.needs_work || load.available_chunk_count > 0) {
    return std::nullopt;
  }
  std::optional<std::uint8_t> hop_count;
  for (const WaitingThief& thief : thieves_) {
    if (context_.is_due(thief.relay_time)) {
      hop_count = std::min(hop_count.value_or(thief.hop_count), thief.hop_count);
    }
  }
  return hop_count;
}

void Victim::serve_thieves_from(const std::function<bool(ShardId)>& send_tasks) {
  const auto first_unserved = std::ranges::find_if_not(thieves_, send_tasks, &WaitingThief::shard);
  transfer_count_ += static_cast<std::uint64_t>(first_unserved - thieves_.begin());
  thieves_.erase(thieves_.begin(), first_unserved);
}

void Victim::poll() {
  poll_scatter();
  if (!thieves_.empty()) {
    const std::uint64_t pending_size = workers_.get_pending_size();
    refuse_requests(pending_size, [&](const WaitingThief& thief) {
      return thief.relay_time == never && pending_size < thief.min_victim_load;
    });
    const WorkerLoad load = workers_.get_load();
    const bool can_send = tasks_.can_send_chunks();
    if (!can_send || load.available_chunk_count == 0 || thieves_.empty()) {
      serve_time_ = never;
    } else {
      // The first chunk is a part of one worker's bag. With the other workers' parts, the thief needs fewer
      // steals.
      const Duration collection_time = std::min(own_thief_.get_steal_latency() / 4, refusal_timeout / 2);
      serve_time_ = std::min(serve_time_, context_.get_time() + collection_time);
      if (load.available_chunk_count >= std::min(count_waiting_workers(), load.busy_worker_count) ||
          context_.is_due(serve_time_)) {
        serve_thieves(pending_size);
      }
    }
    refuse_requests(pending_size, [&](const WaitingThief& thief) {
      return !can_send || load.needs_work || (serve_time_ == never && context_.is_due(thief.refusal_time));
    });
  }
  poll_scatter();
  const std::uint32_t waiting_worker_count = tasks_.is_working() ? count_waiting_workers() : 0;
  if (requested_worker_count_ != waiting_worker_count) {
    requested_worker_count_ = waiting_worker_count;
    workers_.request_chunks(waiting_worker_count);
  }
}

void Victim::serve_thieves(std::uint64_t pending_size) {
  serve_time_ = never;
  std::ranges::stable_sort(thieves_, {}, &WaitingThief::hop_count);
  std::vector<StolenChunks> transfers;
  std::uint32_t waiting_worker_count = count_waiting_workers();
  std::size_t served_size = 0;
  for (const WaitingThief& thief : thieves_) {
    if (served_size >= max_served_size) {
      context_.schedule_after(std::chrono::microseconds(1));
      break;
    }
    const std::uint64_t surplus = pending_size - std::min(pending_size, thief.load);
    std::vector<Chunk> chunks =
        workers_.withdraw_chunks({.thief_worker_count = thief.worker_count,
                                  .waiting_worker_count = waiting_worker_count,
                                  .target_size = surplus / (thief.is_scatter_target ? 2 : share_divisor)});
    if (chunks.empty()) {
      break;
    }
    for (const Chunk& chunk : chunks) {
      served_size += std::min(chunk.bytes.size(), min_zero_copy_size);
    }
    transfers.push_back({.target = thief.shard, .chunks = std::move(chunks)});
    waiting_worker_count -= thief.worker_count;
  }
  if (!transfers.empty()) {
    thieves_.erase(thieves_.begin(), thieves_.begin() + std::ssize(transfers));
    transfer_count_ += transfers.size();
    tasks_.send_chunks(std::move(transfers), pending_size);
    own_thief_.record_transfer();
    context_.wake_at(scatter_targets_.empty() ? never : context_.get_time());
  }
}

template <typename Predicate>
void Victim::refuse_requests(std::uint64_t pending_size, const Predicate& must_refuse) {
  for (WaitingThief& thief : thieves_) {
    if (thief.refusal_time != never && must_refuse(thief)) {
      thief.refusal_time = never;
      messenger_.send(thief.node, StealRefusal{.victim_load = pending_size});
    }
  }
  std::erase_if(thieves_, [](const WaitingThief& thief) {
    return thief.relay_time == never && thief.refusal_time == never && !thief.is_scatter_target;
  });
}

std::uint32_t Victim::count_waiting_workers() const {
  std::uint32_t count = 0;
  for (const WaitingThief& thief : thieves_) {
    count += thief.worker_count;
  }
  return count;
}

}  // namespace lifeline::detail
