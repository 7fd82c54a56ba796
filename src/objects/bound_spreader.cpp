#include "objects/bound_spreader.hpp"

#include <algorithm>
#include <utility>

namespace lifeline::detail {
namespace {

/// Merging an update takes as long as copying this many bytes.
constexpr std::size_t bytes_per_update = 256;

constexpr std::uint32_t pending_home_index = UINT32_MAX;

}  // namespace

ObjectAddress make_pending_address(ObjectAddress address) {
  address.home_index = pending_home_index;
  return address;
}

Proposer get_proposer(const MemberContext& context, NodeId member) {
  const View& view = context.get_view();
  const ShardConfig* shard = view.find_shard(view.find_member(member)->task_shard);
  return shard == nullptr ? Proposer{} : Proposer{context.get_job().run_number, shard->term, shard->id};
}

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
    if (!entries_.empty()) {
      context_.get_environment().get_executor().dispose_value(
          std::pair(std::exchange(entries_, {}), std::exchange(positions_, {})));
    }
  }
  const Proposer own_proposer = get_proposer(context_, context_.get_self());
  gateway_.set_proposer(own_proposer);
  if (std::erase_if(proposers_, [this](const Proposer& proposer) { return is_rolled_back(proposer); }) > 0) {
    for (auto& [revision, entry] : entries_) {
      entry.update.discard_provisional_record(should_discard_);
    }
    gateway_.discard_provisional_records(should_discard_);
  }
  proposers_.insert(own_proposer);
}

std::optional<BytesView> BoundSpreader::find_committed_record(const ObjectAddress& address,
                                                              TypeId type) const {
  const auto position = positions_.find(address);
  const BoundUpdate* update = position != positions_.end() ? &position->second->second.update : nullptr;
  return update != nullptr && update->type == type ? std::optional(update->get_committed_record())
                                                   : std::nullopt;
}

// R28: the view that lets other workers repeat a proposer's tasks also ends its proposals.
bool BoundSpreader::is_rolled_back(const Proposer& proposer) const {
  const ShardConfig* shard = context_.get_view().find_shard(proposer.shard);
  return proposer.run_number != context_.get_job().run_number || shard == nullptr ||
         shard->term != proposer.term || shard->owner != shard->get_primary();
}

bool BoundSpreader::should_discard(const Proposer& proposer) const {
  if (!is_rolled_back(proposer)) {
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
    update.discard_provisional_record(should_discard_);
    const bool is_pending = update.address.home_index == pending_home_index;
    const ObjectAddress address = is_pending ? update.address : remove_home(update.address);
    if (const auto position = positions_.find(address); position == positions_.end()) {
      positions_.emplace(address, entries_.emplace_hint(entries_.end(), ++last_revision_,
                                                        Entry{.update = update, .source = source}));
    } else if (position->second->second.update.merge(update)) {
      auto node = entries_.extract(position->second);
      node.key() = ++last_revision_;
      node.mapped().source = source;
      position->second = entries_.insert(entries_.end(), std::move(node));
    } else {
      continue;
    }
    if (update.mark) {
      proposers_.insert(update.mark->proposer);
    }
    if (!is_pending) {  // A task must see no bound that its next read could miss.
      gateway_.merge_bound(update);
    }
    context_.wake_at(context_.get_time());
  }
}

void BoundSpreader::poll() {
  if (entries_.empty()) {
    return;
  }
  std::erase_if(sent_revisions_,
                [this](const auto& entry) { return std::ranges::count(tree_neighbors_, entry.first) == 0; });
  for (const NodeId node : tree_neighbors_) {
    Revision& revision = sent_revisions_[node];
    if (revision < last_revision_) {
      revision = send_entries(node, revision, false);
      context_.wake_at(revision < last_revision_ ? context_.get_time() : never);
    }
  }
  if (!tree_neighbors_.empty() && context_.is_due(repair_time_)) {
    repair_time_ = context_.schedule_after(context_.get_settings().lease / 2);
    send_repair();
  }
}

// This makes up for lost announcements, and its hypercube edges bypass a silent node in the tree.
void BoundSpreader::send_repair() {
  std::vector<NodeId> peers =
      get_lifelines(context_.get_view(), context_.get_self(), LifelineGraph::hypercube);
  peers.insert(peers.end(), tree_neighbors_.begin(), tree_neighbors_.end());
  const NodeId peer = peers[context_.draw_index(peers.size())];
  // The latest changes are sent each time, and the earlier ones in rotation.
  auto first_recent = entries_.end();
  for (std::size_t size = 0; first_recent != entries_.begin() && size < piece_bytes;) {
    size += (--first_recent)->second.update.record.size() + bytes_per_update;
  }
  for (Revision revision = first_recent->first - 1; revision < last_revision_;) {
    revision = send_entries(peer, revision, true);
  }
  if (first_recent != entries_.begin()) {
    const bool has_completed_rotation = repair_revision_ >= std::prev(first_recent)->first;
    repair_revision_ = send_entries(peer, has_completed_rotation ? 0 : repair_revision_, true);
  }
}

BoundSpreader::Revision BoundSpreader::send_entries(NodeId node, Revision revision, bool is_repair) {
  BoundAnnouncement announcement{.phase_index = phase_index_};
  std::size_t size = 0;
  for (auto entry = entries_.upper_bound(revision); entry != entries_.end() && size < piece_bytes; ++entry) {
    revision = entry->first;
    size += entry->second.update.record.size() + bytes_per_update;
    if (is_repair || entry->second.source != node) {
      announcement.updates.push_back(entry->second.update);
    }
  }
  if (!announcement.updates.empty()) {
    messenger_.send(node, announcement);
  }
  return revision;
}

}  // namespace lifeline::detail
