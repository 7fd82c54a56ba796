#include "balancer/lifeline_registry.hpp"

#include "balancer/messages.hpp"
#include "membership/messages.hpp"
#include "topology/topology.hpp"

namespace lifeline::detail {

void LifelineRegistry::on_view() {
  const View& view = context_.get_view();
  const bool had_lifelines = !lifelines_.empty();
  lifelines_ = detail::get_lifelines(view, context_.get_self(), context_.get_settings().lifeline_graph);
  std::erase_if(hop_counts_,
                [&](const auto& entry) { return std::ranges::count(lifelines_, entry.first) == 0; });
  if (!had_lifelines && !view.has_ended()) {
    // A joiner opens these connections while its task shard is still being set up.
    for (const NodeId lifeline : lifelines_) {
      messenger_.send(lifeline, Ping{.send_time = context_.get_time()});
    }
  }
}

bool LifelineRegistry::expire_registrations(Duration interval) {
  if (!context_.is_due(expiry_time_)) {
    return false;
  }
  const bool is_first_time = expiry_time_ == Time{};
  hop_counts_.clear();
  expiry_time_ = context_.schedule_after(interval);
  return !is_first_time;
}

void LifelineRegistry::register_demand(std::uint8_t hop_count, Duration interval) {
  for (const NodeId lifeline : lifelines_) {
    if (const auto entry = hop_counts_.find(lifeline);
        entry != hop_counts_.end() && entry->second <= hop_count) {
      continue;
    }
    if (interval > Duration{}) {
      if (!context_.is_due(next_registration_time_)) {
        return;
      }
      next_registration_time_ = context_.schedule_after(interval);
    }
    hop_counts_[lifeline] = hop_count;
    messenger_.send(lifeline, StealRequest{.is_lifeline = true, .hop_count = hop_count});
  }
}

}  // namespace lifeline::detail
