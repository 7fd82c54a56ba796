#include "replication/primary.hpp"

#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t window_bytes = 8 * piece_bytes;
constexpr std::size_t max_pending_operation_bytes = std::size_t{16} << 20U;
constexpr Duration short_deferral_time = std::chrono::milliseconds(1);
constexpr Duration max_group_commit_interval = std::chrono::milliseconds(20);

/// Equals 31 kB/s, so the dozen replicas of a pool on one node receive under 0.4 MB/s. More shards, as on the
/// founder of a pool, share that sum.
constexpr Duration throttled_time_per_byte = std::chrono::microseconds(32);
constexpr std::size_t usual_replica_count = 12;
/// That rate can saturate a slow node, so it is divided by the number of these intervals for which the
/// throttle has lasted, up to `max_throttle_divisor`.
constexpr Duration throttle_step_interval = std::chrono::milliseconds(500);
constexpr Duration::rep max_throttle_divisor = 16;
/// Requests within this time at that rate are not delayed.
constexpr Duration throttled_burst_time = std::chrono::milliseconds(100);

std::int64_t get_earned_credit(std::uint64_t acknowledged_bytes) {
  return static_cast<std::int64_t>(acknowledged_bytes / 2);
}

}  // namespace

Primary::Primary(MemberContext& context, Messenger& messenger, Replica& replica, const ShardConfig& config)
    : context_(context), messenger_(messenger), replica_(replica) {
  if (config.is_first_term) {
    // Every log is empty, so the primary serves without asking, even while a backup is silent.
    for (const NodeId node : config.replicas | std::views::drop(1)) {
      followers_[node].is_started = true;
    }
  }
  apply_config(config);
}

void Primary::apply_config(const ShardConfig& config) {
  if (config.evicted_replicas != config_.evicted_replicas) {
    replacement_deadline_ = context_.get_time() + context_.get_detection_settings().lease;
  }
  config_ = config;
  std::erase_if(followers_, [&](const auto& entry) {
    const Learner* learner = config.find_learner(entry.first);
    return learner != nullptr ? learner->since != entry.second.learner_since
                              : !config.has_replica(entry.first);
  });
  for (const NodeId node : config.replicas) {
    if (node != context_.get_self()) {
      Follower& backup = followers_[node];
      check_invariant(!is_serving_ || backup.is_counted, "only a counted learner is promoted");
      backup.learner_since = 0;
      backup.is_counted = true;
    }
  }
  for (const Learner& learner : config.learners) {
    followers_[learner.node].learner_since = learner.since;
  }
  update_serving();
}

void Primary::update_serving() {
  // R98: an evicted replica may have a longer log, from which a new entry would diverge.
  if (!is_serving_ && !config_.is_pending && config_.evicted_replicas.empty() &&
      std::ranges::all_of(followers_, [](const auto& entry) {
        return entry.second.is_started || !entry.second.is_counted;
      })) {
    is_serving_ = true;
    released_index_ = last_effective_index_ = replica_.get_last_index();
  }
}

void Primary::append_entry(LogEntry entry, Urgency urgency) {
  check_invariant(is_serving_, "a primary appends only after it has adopted the longest log");
  count_request(entry.bytes.size());
  if (entry.kind != LogEntry::Kind::acknowledgement) {
    last_effective_index_ = replica_.get_last_index() + 1;
  }
  replica_.append_entry(std::move(entry));
  schedule_release(urgency);
}

void Primary::schedule_release(Urgency urgency) {
  release_time_ = std::min(release_time_, context_.get_time() + get_release_delay(urgency));
  context_.wake_at(release_time_);
}

Duration Primary::get_release_delay(Urgency urgency) const {
  if (urgency == Urgency::immediate || followers_.empty() ||
      replica_.count_bytes_between(released_index_, replica_.get_last_index()) >= piece_bytes) {
    return {};
  }
  if (config_.kind == ShardKind::objects) {
    // Tasks and the end of a round wait for these entries, so only those that follow another commit wait.
    const Duration interval =
        std::min(4 * messenger_.get_flow_control().get_delivery_time(), max_group_commit_interval);
    return context_.uses_group_commit()
               ? std::max(last_release_time_ + interval - context_.get_time(), Duration{})
               : Duration{};
  }
  if (config_.kind != ShardKind::tasks || config_.owner != context_.get_self()) {
    return short_deferral_time;
  }
  // The owner calls release_entries() when it finds no work. Until then a lazy entry can wait for the next
  // checkpoint, and a delivery for a part of the interval at which its sender probes.
  const JobSettings& settings = context_.get_settings();
  return urgency == Urgency::lazy ? 2 * settings.checkpoint_interval : settings.get_retry_interval() / 4;
}

void Primary::submit_command(SplicedBytes command, Urgency urgency) {
  append_entry({.kind = LogEntry::Kind::command, .bytes = std::move(command)}, urgency);
}

void Primary::release_entries() {
  if (release_time_ != never) {
    release_time_ = context_.get_time();
    context_.wake_at(release_time_);
  }
}

void Primary::call_after_commit(std::function<void()> callback) {
  callbacks_.push_back(
      {.index = replica_.get_last_index(), .ticket = get_last_ticket(), .callback = std::move(callback)});
  if (is_fully_committed()) {
    context_.wake_at(context_.get_time());
  } else if (release_time_ != never) {
    schedule_release(Urgency::deferred);
  }
}

void Primary::count_request(std::size_t byte_count) {
  request_bytes_ += byte_count + bytes_per_request;
  if (is_throttled()) {
    throttle_time_ = std::max(throttle_time_, context_.get_time()) + get_throttled_time(byte_count);
  }
}

Duration Primary::get_throttled_time(std::size_t byte_count) const {
  const std::size_t shard_count = std::max<std::size_t>(throttled_shard_count_, usual_replica_count);
  const Duration::rep divisor = std::clamp<Duration::rep>(
      (context_.get_time() - throttle_start_time_) / throttle_step_interval, 1, max_throttle_divisor);
  return static_cast<Duration::rep>(byte_count * shard_count / usual_replica_count) * divisor *
         throttled_time_per_byte;
}

void Primary::set_throttled(std::size_t shard_count) {
  if (!is_throttled()) {
    throttle_start_time_ = context_.get_time();
  }
  if (std::exchange(throttled_shard_count_, shard_count) > 0 && shard_count == 0) {
    throttle_time_ = {};
    context_.wake_at(context_.get_time());
  }
}

void Primary::add_throttle_credit(std::size_t byte_count) {
  if (is_throttled()) {
    throttle_time_ -= get_throttled_time(byte_count / throttled_shard_count_);
  }
}

bool Primary::is_congested() const {
  if (is_throttled() && throttle_time_ > context_.get_time() &&
      !context_.is_due(throttle_time_ - throttled_burst_time)) {
    context_.trace_branch("request_throttled");
    return true;
  }
  // has_finished() makes the end of the operations cause a poll.
  return replica_.get_split_state().is_sealed || callbacks_.size() >= max_callback_count ||
         (strand_ != nullptr && strand_->get_pending_bytes() >= max_pending_operation_bytes &&
          !has_finished(get_last_ticket()));
}

bool Primary::is_fully_committed() const {
  return is_serving_ && replica_.get_commit_index() == replica_.get_last_index();
}

bool Primary::has_committed_effects() const {
  return is_serving_ && replica_.get_commit_index() >= last_effective_index_;
}

bool Primary::is_copying() const {
  return std::ranges::any_of(followers_, [](const auto& entry) { return entry.second.copy.has_value(); });
}

std::size_t Primary::count_unfinished_copies() const {
  return static_cast<std::size_t>(std::ranges::count_if(followers_, [this](const auto& entry) {
    const auto& [node, follower] = entry;
    return !follower.is_counted && (!follower.is_started || follower.copy) &&
           !messenger_.get_flow_control().is_silent(node);
  }));
}

void Primary::on_sync_reply(NodeId sender, SyncReply reply) {
  const auto entry = followers_.find(sender);
  // R6: a backup that has become a learner since it replied has deleted its replica, and needs a copy.
  if (is_serving_ || entry == followers_.end() || !entry->second.is_counted || entry->second.is_started ||
      reply.entries.size() > to_number(reply.last_index)) {
    return;
  }
  receive_items({.previous = to_number(reply.last_index) - reply.entries.size()}, reply.entries,
                to_number(replica_.get_last_index()), [this](LogEntry adopted) {
                  context_.trace_branch("longer_log_adopted");
                  replica_.append_entry(std::move(adopted));
                });
  check_invariant(reply.last_index <= replica_.get_last_index(), "a sync reply holds all missing entries");
  entry->second.is_started = true;
  entry->second.window = SendWindow(to_number(reply.last_index));
  update_serving();
}

void Primary::on_append_reply(NodeId sender, const AppendReply& reply) {
  const auto entry = followers_.find(sender);
  if (entry != followers_.end() && entry->second.is_started && !entry->second.copy) {
    auto& follower = entry->second;
    const LogIndex previous_index = follower.get_acknowledged_index();
    follower.window.record_receipt(context_, reply.receipt);
    follower.commit_credit +=
        get_earned_credit(replica_.count_bytes_between(previous_index, follower.get_acknowledged_index()));
  }
}

std::size_t Primary::on_copy_reply(NodeId sender, const CopyReply& reply) {
  const auto entry = followers_.find(sender);
  if (entry == followers_.end() || entry->second.learner_since != reply.learner_since) {
    return 0;
  }
  std::optional<CopySender>& copy = entry->second.copy;
  if (!copy) {
    return 0;
  }
  const std::size_t byte_count = copy->on_receipt(context_, reply.receipt);
  entry->second.commit_credit += get_earned_credit(byte_count);
  if (copy->is_complete()) {
    copy.reset();
  }
  return byte_count;
}

void Primary::update_commit_index() {
  if (strand_ != nullptr) {
    strand_->run_completions();
  }
  if (!is_serving_) {
    return;
  }
  const LogIndex previous_commit_index = replica_.get_commit_index();
  // R98: the evicted replicas must have every committed entry.
  LogIndex commit_index =
      config_.evicted_replicas.empty() ? replica_.get_last_index() : previous_commit_index;
  LogIndex retained_index = replica_.get_last_index();
  for (const auto& [node, follower] : followers_) {
    if (follower.is_counted) {
      commit_index = std::min(commit_index, follower.get_acknowledged_index());
    } else if (follower.commit_credit < 0) {
      // Every writer limits its uncommitted entries, so this is back pressure on all of them.
      commit_index = std::min(commit_index, previous_commit_index);
    }
    if (follower.is_started) {
      retained_index = std::min(retained_index, follower.get_acknowledged_index());
    }
  }
  replica_.advance_commit_index(commit_index);
  const std::uint64_t committed_bytes =
      replica_.count_bytes_between(previous_commit_index, replica_.get_commit_index());
  for (auto& [node, follower] : followers_) {
    follower.commit_credit -= follower.is_started ? static_cast<std::int64_t>(committed_bytes) : 0;
  }
  replica_.discard_entries_up_to(std::min(retained_index, replica_.get_commit_index()));
  while (!callbacks_.empty() && callbacks_.front().index <= replica_.get_commit_index() &&
         has_finished(callbacks_.front().ticket)) {
    const std::function<void()> callback = std::move(callbacks_.front().callback);
    callbacks_.pop_front();
    callback();
  }
}

void Primary::poll(std::size_t copy_window_piece_count, PollBudget& copy_budget, std::size_t max_copy_count) {
  if (!is_serving_) {
    // The log can only grow by the missing replies, so a learner can replace a silent backup meanwhile.
    request_logs();
  }
  if (!is_serving_ || context_.is_due(release_time_)) {
    released_index_ = replica_.get_last_index();
    release_time_ = never;
    last_release_time_ = context_.get_time();
  }
  start_copies(max_copy_count);
  for (auto& [node, follower] : followers_) {
    if (follower.is_started && follower.is_counted) {
      send_entries(node, follower);
    } else if (follower.is_started) {
      poll_learner(node, follower, copy_window_piece_count, copy_budget);
    }
  }
}

void Primary::request_logs() {
  if (!context_.is_due(sync_time_)) {
    return;
  }
  for (const auto& [node, follower] : followers_) {
    if (follower.is_counted && !follower.is_started) {
      messenger_.send(node, SyncRequest{.target = get_term(), .last_index = replica_.get_last_index()});
    }
  }
  sync_time_ = context_.schedule_after(context_.get_settings().get_retry_interval());
}

// The owner comes first, because it takes over the shard's requests and further copies.
void Primary::start_copies(std::size_t max_copy_count) {
  const FlowControl& flow_control = messenger_.get_flow_control();
  auto copy_count = static_cast<std::size_t>(std::ranges::count_if(followers_, [&](const auto& entry) {
    return entry.second.copy && !flow_control.is_silent(entry.first);
  }));
  for (const bool is_owner : {true, false}) {
    for (const Learner& config : config_.learners) {
      Follower& learner = followers_.at(config.node);
      if ((config.node == config_.owner) == is_owner && !learner.is_started && copy_count < max_copy_count &&
          !flow_control.is_silent(config.node)) {
        ++copy_count;
        learner.is_started = true;
        learner.copy_index = replica_.get_last_index();
        release_entries();  // The promotion waits for the commit of `copy_index`.
        learner.window = SendWindow(to_number(learner.copy_index));
        learner.commit_credit = window_bytes;
        learner.copy.emplace(get_term(), config, replica_);
      }
    }
  }
}

void Primary::poll_learner(NodeId node, Follower& learner, std::size_t copy_window_piece_count,
                           PollBudget& copy_budget) {
  if (learner.copy) {
    learner.copy->poll(context_, messenger_, copy_window_piece_count, copy_budget);
    return;
  }
  send_entries(node, learner);
  // R6: commits wait for the learner from the moment that it lags by less than one window.
  if (learner.get_sent_index() >= released_index_) {
    context_.trace_branch("learner_counted");
    if (learner.commit_credit < 0) {
      context_.trace_branch("learner_counted_under_back_pressure");
    }
    learner.is_counted = true;
    learner.lag_deadline = context_.get_time() + context_.get_settings().get_retry_interval() / 4;
  }
}

void Primary::send_entries(NodeId node, Follower& follower) {
  while (follower.get_sent_index() < released_index_ &&
         replica_.count_bytes_between(follower.get_acknowledged_index(), follower.get_sent_index()) <
             window_bytes) {
    send_append(node, follower, replica_.get_entries_after(follower.get_sent_index(), piece_bytes));
  }
  if (follower.window.is_probe_due(context_, messenger_.get_flow_control(), node)) {
    send_append(node, follower, {});
  }
}

void Primary::send_append(NodeId node, Follower& follower, std::vector<LogEntry> entries) {
  const StreamPosition position = follower.window.record_send(context_, entries.size());
  messenger_.send(node, Append{.target = get_term(),
                               .commit_index = replica_.get_commit_index(),
                               .position = position,
                               .entries = std::move(entries)});
}

// R6: a learner has no entry before its copy, so it can replace this primary only if no replica lacks one.
std::optional<Promotion> Primary::make_promotion(NodeId learner) const {
  const Follower& follower = followers_.at(learner);
  if (!follower.is_counted) {
    return std::nullopt;
  }
  Promotion promotion{.shard = config_.id, .version = config_.version, .learner = learner};
  LogIndex required_index = replica_.get_commit_index();
  for (const auto& [node, holder] : followers_) {
    if (holder.is_counted) {
      // That holder may be promoted first, by a request that did not name this learner.
      required_index = std::max(required_index, holder.copy_index);
      if (!holder.is_started || holder.get_acknowledged_index() < follower.copy_index) {
        promotion.lagging_holders.push_back(node);
      }
    }
  }
  const bool is_ready = follower.get_acknowledged_index() >= required_index &&
                        (promotion.lagging_holders.empty() || context_.is_due(follower.lag_deadline));
  return is_ready ? std::optional(std::move(promotion)) : std::nullopt;
}

// R98: any promotion releases the evicted replicas, so their replacements are promoted together. A copy that
// outlasts `replacement_deadline_` stalls the shard no further, unless two replicas would be missing.
void Primary::add_promotions(std::vector<Promotion>& promotions) const {
  std::vector<Promotion> ready_promotions;
  for (const Learner& learner : config_.learners) {
    if (std::optional<Promotion> promotion = make_promotion(learner.node)) {
      ready_promotions.push_back(std::move(*promotion));
    }
  }
  if (!config_.evicted_replicas.empty() &&
      (config_.learners.empty() || ready_promotions.size() < config_.learners.size())) {
    if (config_.replicas.size() + ready_promotions.size() + 1 < context_.get_settings().replica_count ||
        !context_.is_due(replacement_deadline_)) {
      return;
    }
    if (ready_promotions.empty()) {
      ready_promotions.push_back({.shard = config_.id, .version = config_.version});
    }
  }
  std::ranges::move(ready_promotions, std::back_inserter(promotions));
}

}  // namespace lifeline::detail
