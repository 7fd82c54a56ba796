#include "balancer/thief.hpp"

#include <bit>
#include <utility>

#include "membership/messages.hpp"
#include "topology/topology.hpp"

namespace lifeline::detail {
namespace {

// journal/steal-cost.md has the measurements behind the constants.
constexpr std::size_t extra_victim_count = 4;
constexpr std::uint64_t draws_per_extra_victim = 8;
constexpr std::uint32_t max_extra_attempt_count = 16;
constexpr int order_interval_divisor = 128;
constexpr Duration min_phase_age = std::chrono::milliseconds(128);
constexpr Duration rotation_interval = std::chrono::seconds(2);

}  // namespace

Thief::Thief(MemberContext& context, Messenger& messenger, TaskService& tasks, const Workers& workers)
    : context_(context),
      messenger_(messenger),
      tasks_(tasks),
      workers_(workers),
      phase_start_time_(context.get_time()) {
  messenger.register_handler(this, &Thief::on_steal_refusal);
}

void Thief::on_view() {
  const View& view = context_.get_view();
  const std::vector<NodeId> previous = std::exchange(
      lifelines_, get_lifelines(view, context_.get_self(), context_.get_settings().lifeline_graph));
  std::erase_if(registered_lifelines_,
                [&](const auto& entry) { return std::ranges::count(lifelines_, entry.first) == 0; });
  if (std::exchange(phase_index_, view.phase.index) != view.phase.index) {
    phase_start_time_ = order_request_time_ = context_.get_time();
  }
  std::erase_if(extra_victims_, [&](NodeId id) {
    const Member* member = view.find_member(id);
    return member == nullptr || !member->is_working();
  });
  std::erase_if(request_times_, [&](const auto& entry) { return view.find_member(entry.first) == nullptr; });
  if (previous.empty() && !view.has_ended()) {
    // A joiner opens these connections while its task shard is still being set up.
    for (const NodeId lifeline : lifelines_) {
      messenger_.send(lifeline, Ping{.send_time = context_.get_time()});
    }
  }
}

void Thief::poll(const std::vector<ShardId>& sources, std::optional<std::uint8_t> unserved_hop_count) {
  if (!tasks_.is_working()) {
    return;
  }
  for (const ShardId source : sources) {
    record_arrival(source);
  }
  const WorkerLoad load = workers_.get_load();
  const std::uint32_t attempt_count = context_.get_settings().random_steal_count;
  if (!load.needs_work || !sources.empty()) {
    remaining_attempt_count_ = attempt_count + extra_attempt_count_;
    failed_attempt_count_ = 0;
    pending_victim_ = NodeId::none;
  }
  const std::size_t node_count = context_.get_view().slots.size();
  if (node_count > 1 && load.needs_work) {
    request_work();
  } else if (node_count > 1) {
    // No path in the lifeline graph needs more hops, so demand that no longer exists dies out.
    if (unserved_hop_count && std::cmp_less(*unserved_hop_count, std::bit_width(node_count))) {
      context_.trace_branch("demand_relayed");
      register_on_lifelines(*unserved_hop_count + 1);
    }
    if (load.is_ordered) {
      request_earlier_chunks();
    }
  }
  // No transfer is expected, so the phase may be ending, and its waves wait for these entries.
  if (load.is_idle() && (pending_victim_ == NodeId::none || failed_attempt_count_ >= attempt_count)) {
    tasks_.release_entries();
  }
}

void Thief::record_arrival(ShardId source) {
  eager_retry_count_ = 0;
  if (const ShardConfig* shard = context_.get_view().find_shard(source)) {
    registered_lifelines_.erase(shard->owner);
    if (const auto request = request_times_.extract(shard->owner)) {
      steal_latency_ +=
          (std::min(context_.get_time() - request.mapped(), get_reply_timeout()) - steal_latency_) / 4;
      extra_attempt_count_ = std::min(extra_attempt_count_ + 1, max_extra_attempt_count);
    }
  }
}

void Thief::request_work() {
  if (pending_victim_ != NodeId::none) {
    if (!context_.is_due(reply_deadline_)) {
      return;
    }
    // The victim is silent, and further attempts could draw it again.
    remaining_attempt_count_ -= std::min(remaining_attempt_count_, std::exchange(extra_attempt_count_, 0));
    end_attempt();
  }
  // Without lifelines, a node cannot sleep. It keeps asking, one victim per timeout.
  if (remaining_attempt_count_ > 0 || (lifelines_.empty() && context_.is_due(reply_deadline_))) {
    remaining_attempt_count_ -= std::min(remaining_attempt_count_, 1U);
    pending_victim_ = choose_victim();
    reply_deadline_ = context_.schedule_after(get_reply_timeout());
    request_times_[pending_victim_] = context_.get_time();
    messenger_.send(pending_victim_, StealRequest{});
  } else {
    register_on_lifelines(0);
  }
}

// A live victim always answers, so this matters only for silent ones. If it expired for a slow one, the thief
// would get several transfers, and their victims would run short in turn.
Duration Thief::get_reply_timeout() const {
  return std::min(refusal_timeout + (4 * steal_latency_), context_.get_settings().lease / 8);
}

void Thief::end_attempt() {
  pending_victim_ = NodeId::none;
  ++failed_attempt_count_;
  if (remaining_attempt_count_ == 0) {
    extra_attempt_count_ /= 2;
  }
}

// The interval grows with the phase, so the number of requests is logarithmic in its duration. It also
// grows with the node count, since a large cluster loses more to the transfers.
void Thief::request_earlier_chunks() {
  if (!context_.is_due(order_request_time_)) {
    return;
  }
  const Duration phase_age = std::max(context_.get_time() - phase_start_time_, min_phase_age);
  const auto dimension_count = static_cast<int>(std::bit_width(context_.get_view().slots.size() - 1));
  order_request_time_ = context_.schedule_after(phase_age * dimension_count / order_interval_divisor);
  if (const std::uint64_t priority = workers_.get_latest_priority(); priority != 0) {
    messenger_.send(choose_victim(), EarlierChunkRequest{.priority = priority});
  }
}

NodeId Thief::choose_victim() {
  // A joiner knows few victims, and all of them may be silent or have no work either.
  if (eager_retry_count_ > 0) {
    return add_extra_victim();
  }
  // Frequent steals repay the handshakes of a full set.
  const bool is_growth_due =
      ++draw_count_ % draws_per_extra_victim == 0 && extra_victims_.size() < extra_victim_count;
  if (extra_victims_.empty() || lifelines_.empty() || context_.get_time() >= rotation_time_ ||
      is_growth_due) {
    add_extra_victim();
  }
  const std::size_t index = context_.draw_index(extra_victims_.size() + lifelines_.size());
  return index < lifelines_.size() ? lifelines_[index] : extra_victims_[index - lifelines_.size()];
}

NodeId Thief::add_extra_victim() {
  const std::vector<NodeId>& slots = context_.get_view().slots;
  const NodeId drawn = slots[context_.draw_index(slots.size() - 1)];
  extra_victims_.push_back(drawn == context_.get_self() ? slots.back() : drawn);
  if (extra_victims_.size() > extra_victim_count) {
    extra_victims_.pop_front();
  }
  rotation_time_ = context_.get_time() + rotation_interval;
  return extra_victims_.back();
}

void Thief::register_on_lifelines(std::uint8_t hop_count) {
  // A registration can be lost with a connection, so it is repeated on a slow timer.
  if (context_.is_due(registration_expiry_time_)) {
    // A joiner may have a single lifeline. Until its first chunk it retries sooner, with random victims too.
    const bool is_eager = eager_retry_count_ > 0;
    if (is_eager && registration_expiry_time_ != Time{}) {
      --eager_retry_count_;
      remaining_attempt_count_ = context_.get_settings().random_steal_count;
      context_.wake_at(context_.get_time());
    }
    registered_lifelines_.clear();
    registration_expiry_time_ = context_.schedule_after(context_.get_settings().lease / (is_eager ? 8 : 2));
  }
  for (const NodeId lifeline : lifelines_) {
    const auto entry = registered_lifelines_.find(lifeline);
    if (entry != registered_lifelines_.end() && entry->second <= hop_count) {
      continue;
    }
    // One lifeline at a time, since one answer is enough. The lifelines of a joiner may be joiners too.
    if (hop_count == 0 && eager_retry_count_ == 0) {
      if (!context_.is_due(next_registration_time_)) {
        return;
      }
      next_registration_time_ = context_.schedule_after(steal_latency_);
    }
    registered_lifelines_[lifeline] = hop_count;
    messenger_.send(lifeline, StealRequest{.is_lifeline = true, .hop_count = hop_count});
  }
}

void Thief::on_steal_refusal(const Sender& sender, const StealRefusal& /*refusal*/) {
  request_times_.erase(sender.id);
  if (sender.id == pending_victim_) {
    end_attempt();
  }
}

}  // namespace lifeline::detail
