#include "objects/bound_spreader.hpp"

#include <algorithm>
#include <utility>

#include "topology/topology.hpp"

namespace lifeline::detail {

BoundSpreader::BoundSpreader(MemberContext& context, Messenger& messenger, ObjectGateway& gateway)
    : context_(context), messenger_(messenger), gateway_(gateway) {
  messenger.register_handler(this, &BoundSpreader::on_announcement);
}

void BoundSpreader::on_view() {
  if (std::exchange(phase_index_, context_.get_view().phase.index) != context_.get_view().phase.index) {
    entries_.clear();
  }
}

void BoundSpreader::on_announcement(const Sender& sender, const BoundAnnouncement& announcement) {
  try {
    merge_updates(announcement.phase_index, announcement.updates, sender.id);
  } catch (const std::runtime_error&) {  // A malformed record, or a type that cannot be combined.
    messenger_.count_rejection();
  }
}

void BoundSpreader::merge_updates(std::uint64_t phase_index, const std::vector<BoundUpdate>& updates,
                                  NodeId source) {
  if (phase_index != phase_index_) {
    return;
  }
  for (const BoundUpdate& update : updates) {
    const auto [position, is_new] =
        entries_.try_emplace(remove_home(update.address), Entry{.update = update});
    Entry& entry = position->second;
    if (!is_new) {
      Bytes record = combine_states(update.type, entry.update.record, update.record);
      if (record == entry.update.record) {
        continue;
      }
      entry.update.record = std::move(record);
    }
    entry.is_unsent = has_unsent_entries_ = true;
    entry.source = source;
    gateway_.merge_bound(update);
    context_.wake_at(context_.get_time());
  }
}

/// A home without lifelines, because it is leaving or has no workers, starts the flood at two working nodes.
std::vector<NodeId> BoundSpreader::find_neighbors() const {
  const View& view = context_.get_view();
  if (!view.find_member(context_.get_self())->is_working() && !view.slots.empty()) {
    return {view.slots.front(), view.slots.back()};
  }
  const LifelineGraph graph = context_.get_settings().lifeline_graph;
  return get_lifelines(view, context_.get_self(),
                       graph == LifelineGraph::none ? LifelineGraph::hypercube : graph);
}

void BoundSpreader::poll() {
  if (entries_.empty()) {
    return;
  }
  if (std::exchange(neighbor_epoch_, context_.get_view().epoch) != context_.get_view().epoch) {
    const std::vector<NodeId> previous_neighbors = std::exchange(neighbors_, find_neighbors());
    for (const NodeId node : neighbors_) {
      if (std::ranges::count(previous_neighbors, node) == 0) {
        send_entries(node, true);
      }
    }
  }
  if (std::exchange(has_unsent_entries_, false)) {
    for (const NodeId node : neighbors_) {
      send_entries(node, false);
    }
    for (auto& [address, entry] : entries_) {
      entry.is_unsent = false;
    }
  }
  // This makes up for lost announcements.
  if (!neighbors_.empty() && context_.is_due(repair_time_)) {
    repair_time_ = context_.schedule_after(context_.get_settings().lease / 2);
    send_entries(neighbors_[context_.draw_index(neighbors_.size())], true);
  }
}

void BoundSpreader::send_entries(NodeId node, bool includes_sent_entries) {
  BoundAnnouncement announcement{.phase_index = phase_index_};
  for (const auto& [address, entry] : entries_) {
    if (includes_sent_entries || (entry.is_unsent && entry.source != node)) {
      announcement.updates.push_back(entry.update);
    }
  }
  if (!announcement.updates.empty()) {
    messenger_.send(node, announcement);
  }
}

}  // namespace lifeline::detail
