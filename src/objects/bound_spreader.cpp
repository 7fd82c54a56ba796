#include "objects/bound_spreader.hpp"

#include <algorithm>
#include <utility>

namespace lifeline::detail {

BoundSpreader::BoundSpreader(MemberContext& context, Messenger& messenger, ObjectGateway& gateway)
    : context_(context), messenger_(messenger), gateway_(gateway) {
  messenger.register_handler(this, &BoundSpreader::on_announcement);
}

void BoundSpreader::on_view(const TreePosition& tree) {
  // Tree edges always have a connection, and carry a record to each member once.
  tree_neighbors_ = tree.children;
  if (tree.parent != NodeId::none) {
    tree_neighbors_.insert(tree_neighbors_.begin(), tree.parent);
  }
  if (std::exchange(phase_index_, context_.get_view().phase.index) != context_.get_view().phase.index) {
    entries_.clear();
  }
  const View& view = context_.get_view();
  const ShardConfig* own_shard = view.find_shard(view.find_member(context_.get_self())->task_shard);
  gateway_.set_proposer(own_shard == nullptr
                            ? Proposer{}
                            : Proposer{context_.get_job().run_number, own_shard->term, own_shard->id});
  for (auto& [address, entry] : entries_) {
    entry.update.discard_provisional_record(is_rolled_back_);
  }
  gateway_.discard_provisional_records(is_rolled_back_);
}

// R28: the view that lets other workers repeat a proposer's tasks also ends its proposals.
bool BoundSpreader::is_rolled_back(const Proposer& proposer) const {
  const ShardConfig* shard = context_.get_view().find_shard(proposer.shard);
  if (proposer.run_number == context_.get_job().run_number && shard != nullptr &&
      shard->term == proposer.term && shard->owner == shard->get_primary()) {
    return false;
  }
  context_.trace_branch("provisional_record_discarded");
  return true;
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
  for (BoundUpdate update : updates) {
    update.discard_provisional_record(is_rolled_back_);
    const auto [position, is_new] =
        entries_.try_emplace(remove_home(update.address), Entry{.update = update});
    Entry& entry = position->second;
    if (!is_new && !entry.update.merge(update)) {
      continue;
    }
    entry.is_unsent = has_unsent_entries_ = true;
    entry.source = source;
    gateway_.merge_bound(update);
    context_.wake_at(context_.get_time());
  }
}

void BoundSpreader::poll() {
  if (entries_.empty()) {
    return;
  }
  if (neighbors_ != tree_neighbors_) {
    const std::vector<NodeId> previous_neighbors = std::exchange(neighbors_, tree_neighbors_);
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
  // This makes up for lost announcements, and its hypercube edges bypass a silent node in the tree.
  if (!neighbors_.empty() && context_.is_due(repair_time_)) {
    repair_time_ = context_.schedule_after(context_.get_settings().lease / 2);
    std::vector<NodeId> peers =
        get_lifelines(context_.get_view(), context_.get_self(), LifelineGraph::hypercube);
    peers.insert(peers.end(), neighbors_.begin(), neighbors_.end());
    send_entries(peers[context_.draw_index(peers.size())], true);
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
