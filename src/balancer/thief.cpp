#include "balancer/thief.hpp"

#include "membership/messages.hpp"
#include "topology/topology.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t extra_victim_count = 4;
constexpr Duration rotation_interval = std::chrono::seconds(2);

}  // namespace

Thief::Thief(MemberContext& context, Messenger& messenger, TaskService& tasks, const Workers& workers)
    : context_(context), messenger_(messenger), tasks_(tasks), workers_(workers) {
  messenger.register_handler(this, &Thief::on_steal_refusal);
}

void Thief::on_view() {
  const View& view = context_.get_view();
  const std::vector<NodeId> previous = std::exchange(
      lifelines_, get_lifelines(view, context_.get_self(), context_.get_settings().lifeline_graph));
  std::erase_if(registered_lifelines_, [&](NodeId id) { return std::ranges::count(lifelines_, id) == 0; });
  std::erase_if(extra_victims_, [&](NodeId id) {
    const Member* member = view.find_member(id);
    return member == nullptr || !member->is_working();
  });
  if (previous.empty() && !view.has_ended()) {
    // A joiner opens these connections while its task shard is still being set up.
    for (const NodeId lifeline : lifelines_) {
      messenger_.send(lifeline, Ping{.send_time = context_.get_time()});
    }
  }
}

void Thief::poll(const std::vector<ShardId>& sources) {
  if (!tasks_.is_working()) {
    return;
  }
  for (const ShardId source : sources) {
    eager_retry_count_ = 0;
    if (const ShardConfig* shard = context_.get_view().find_shard(source)) {
      registered_lifelines_.erase(shard->owner);
    }
  }
  const bool needs_work = workers_.get_load().needs_work;
  if (!needs_work || !sources.empty()) {
    remaining_attempt_count_ = context_.get_settings().random_steal_count;
    pending_victim_ = NodeId::none;
  }
  if (!needs_work || context_.get_view().slots.size() < 2 ||
      (pending_victim_ != NodeId::none && !context_.is_due(reply_deadline_))) {
    return;
  }
  pending_victim_ = NodeId::none;
  // Without lifelines, a node cannot sleep. It keeps asking, one victim per timeout.
  if (remaining_attempt_count_ > 0 || (lifelines_.empty() && context_.is_due(reply_deadline_))) {
    remaining_attempt_count_ -= std::min(remaining_attempt_count_, 1U);
    pending_victim_ = choose_victim();
    reply_deadline_ = context_.schedule_after(random_steal_timeout);
    messenger_.send(pending_victim_, StealRequest{});
  } else {
    register_on_lifelines();
    // No work is in sight, so the phase may be ending, and its waves wait for these entries.
    if (workers_.get_load().is_idle()) {
      tasks_.release_entries();
    }
  }
}

NodeId Thief::choose_victim() {
  const std::vector<NodeId>& slots = context_.get_view().slots;
  if (extra_victims_.empty() || lifelines_.empty() || context_.get_time() >= rotation_time_) {
    const NodeId drawn = slots[context_.draw_index(slots.size() - 1)];
    extra_victims_.push_back(drawn == context_.get_self() ? slots.back() : drawn);
    if (extra_victims_.size() > extra_victim_count) {
      extra_victims_.pop_front();
    }
    rotation_time_ = context_.get_time() + rotation_interval;
  }
  const std::size_t index = context_.draw_index(extra_victims_.size() + lifelines_.size());
  return index < lifelines_.size() ? lifelines_[index] : extra_victims_[index - lifelines_.size()];
}

void Thief::register_on_lifelines() {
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
    if (registered_lifelines_.insert(lifeline).second) {
      messenger_.send(lifeline, StealRequest{.is_lifeline = true});
    }
  }
}

void Thief::on_steal_refusal(const Sender& sender, const StealRefusal& /*refusal*/) {
  if (sender.id == pending_victim_) {
    pending_victim_ = NodeId::none;
  }
}

}  // namespace lifeline::detail
