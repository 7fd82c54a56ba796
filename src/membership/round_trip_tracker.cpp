#include "membership/round_trip_tracker.hpp"

#include <algorithm>
#include <vector>

namespace lifeline::detail {
namespace {

/// A sample stays valid for the longest ping interval and this many times its own duration.
constexpr int sample_lifetime_factor = 4;

/// Four successive TCP retransmissions of one segment fit into this many round trips.
constexpr double round_trips_per_lease = 32;
constexpr double max_slowdown = 16;

}  // namespace

RoundTripTracker::Sample RoundTripTracker::make_sample(Duration round_trip) const {
  const JobSettings& settings = context_.get_detection_settings();
  // An answer that an outage has delayed must not slow the detection for minutes.
  round_trip = std::clamp(round_trip, Duration{}, settings.lease);
  return {.round_trip = round_trip,
          .expiry_time =
              context_.get_time() + settings.get_idle_ping_interval() + sample_lifetime_factor * round_trip};
}

void RoundTripTracker::record_measurement(NodeId peer, Duration round_trip) {
  links_[peer].measurement = make_sample(round_trip);
}

void RoundTripTracker::record_peer_estimate(NodeId peer, Duration round_trip) {
  links_[peer].peer_estimate = make_sample(round_trip);
}

void RoundTripTracker::update_median() {
  const Time now = context_.get_time();
  std::erase_if(links_, [now](const auto& entry) {
    return std::max(entry.second.measurement.expiry_time, entry.second.peer_estimate.expiry_time) < now;
  });
  std::vector<Duration> round_trips;
  for (const Link& link : std::views::values(links_)) {
    if (link.measurement.expiry_time >= now) {
      round_trips.push_back(link.measurement.round_trip);
    }
  }
  // The zero keeps a single slow peer from being the median.
  round_trips.emplace_back();
  const auto median = round_trips.begin() + (std::ssize(round_trips) - 1) / 2;
  std::ranges::nth_element(round_trips, median);
  median_ = *median;
}

Duration RoundTripTracker::get_round_trip(NodeId peer, Sample Link::* sample) const {
  const auto entry = links_.find(peer);
  return entry != links_.end() && (entry->second.*sample).expiry_time >= context_.get_time()
             ? (entry->second.*sample).round_trip
             : Duration{};
}

Duration RoundTripTracker::get_own_estimate(NodeId peer) const {
  return std::max(median_, get_round_trip(peer, &Link::measurement));
}

Duration RoundTripTracker::get_estimate(NodeId peer) const {
  return std::max(get_own_estimate(peer), get_round_trip(peer, &Link::peer_estimate));
}

double RoundTripTracker::get_slowdown(NodeId peer) const {
  const Duration lease = context_.get_detection_settings().lease;
  return std::clamp(round_trips_per_lease * to_seconds(get_estimate(peer)) / to_seconds(lease), 1.0,
                    max_slowdown);
}

}  // namespace lifeline::detail
