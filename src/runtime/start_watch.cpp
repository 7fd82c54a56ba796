#include "runtime/start_watch.hpp"

#include <algorithm>
#include <utility>

#include "topology/topology.hpp"

namespace lifeline::detail {

void StartWatch::on_view(const View& view, const JobSettings& settings, Time now) {
  if (has_ended_) {
    return;
  }
  if (!start_time_) {
    start_time_ = observation_time_ = now;
    settings_ = settings;
  }
  // Members without the directory cannot tell that the start has failed.
  has_ended_ = view.has_seed_member() || get_tolerated_crash_count(view) > 0;
  needs_every_voter_ = view.voters.size() < 3;
  const bool has_lost_shard = std::ranges::any_of(view.shards, [](const ShardConfig& shard) {
    return shard.replicas.empty() && !shard.evicted_replicas.empty();
  });
  shard_loss_time_ = has_lost_shard ? std::min(shard_loss_time_, now) : never;
}

void StartWatch::observe_contacts(const std::optional<RunContacts>& contacts, bool is_writer, Time now) {
  if (!is_active()) {
    return;
  }
  const Duration interval = now - std::exchange(observation_time_, now);
  const bool is_refreshed = std::exchange(contacts_, contacts) != contacts;
  silence_ = is_writer || is_refreshed || !needs_every_voter_
                 ? Duration{}
                 : silence_ + std::min(interval, max_observation_interval);
  has_ended_ = contacts && !contacts->start_age_ms;
}

std::optional<Duration> StartWatch::get_start_age(Time now) const {
  return is_active() && now - *start_time_ < settings_.recovery_timeout ? std::optional(now - *start_time_)
                                                                        : std::nullopt;
}

bool StartWatch::must_ask_writer() const {
  return is_active() && silence_ >= max_observation_interval;
}

bool StartWatch::has_start_failed(Time now) const {
  const std::optional<Duration> timeout = get_start_timeout(contacts_, failed_start_count_);
  if (!is_active() || !timeout) {
    return false;
  }
  // The eviction that lost the shard came after a lease of silence.
  return silence_ >= *timeout ||
         (shard_loss_time_ != never && now - shard_loss_time_ + settings_.lease >= *timeout);
}

}  // namespace lifeline::detail
