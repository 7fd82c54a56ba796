// R52: Large copies run in order of the staying replicas that precede them. At 95% of its notice, or at down
// to 85% under load, a leaver exits if it has no vote or primary and each of its shards has a staying replica
// that has just answered. Without it, second and third copies use the notice, and announced leaves lose a
// shard.
//
// R53: Requests, key flights and splits yield to priority copies. Object requests also yield at the sender of
// any copy of a shard that lacks a replica or has fewer than two staying ones, where they get an eighth of
// the copied bytes. On saturated links, keys also yield at both ends of every copy of a leaver's shard with
// one staying replica. Views overtake the pieces of large copies, and then go directly to all of up to 32
// members. Without it, the job's own traffic makes a priority copy miss the notice.
//
// R59: A shard completes one move before it starts the next. While it has a learner or a leaving replica, it
// keeps a staying owner and a staying primary, and sheds no replica, except a small shard's learner that has
// several times its share. It is not split while a replica leaves. Without it, moves for balance restart the
// copies that leavers wait for.
#include "topology/copy_order.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <span>
#include <tuple>

namespace lifeline::detail {
namespace {

/// The copy of a smaller shard takes about as long as the view that would order it.
constexpr std::uint64_t min_ordered_bytes = std::uint64_t{1} << 20U;

bool has_large_copy(const ShardConfig& shard) {
  return !shard.learners.empty() && shard.memory_bytes >= min_ordered_bytes;
}

/// A sender may always have this much in priority copies. Each further round of them costs a view, which
/// takes a second in an overloaded job.
constexpr std::uint64_t min_concurrent_priority_bytes = std::uint64_t{8} << 20U;

Epoch get_start_epoch(const ShardConfig& shard) {
  return std::ranges::min(shard.learners, {}, &Learner::since).since;
}

/// Admits copies in order of their level: the number of staying replicas and learners that precede them.
class CopyScheduler {
 public:
  CopyScheduler(Epoch epoch, bool has_new_leaver) : epoch_(epoch), has_new_leaver_(has_new_leaver) {}

  /// Precedes all admissions, for each shard without a staying replica.
  void add_demand(const ShardConfig& shard) {
    for (const NodeId id : shard.replicas) {
      links_[id].uncopied_priority_bytes += shard.memory_bytes;
    }
  }

  /// Leaves `shard` one learner, or none if each possible sender is busy with other priority copies.
  void admit_priority_copy(ShardConfig& shard, bool may_change_primary) {
    const bool is_pinned =
        !may_change_primary || (shard.kind == ShardKind::tasks && shard.owner != NodeId::none);
    // A restart costs nothing if the sender has as much again to copy, and another replica would be idle.
    const bool keeps_sender =
        get_start_epoch(shard) < epoch_ &&
        (!has_new_leaver_ || links_[shard.get_primary()].uncopied_priority_bytes < 2 * shard.memory_bytes);
    // Any other copy prefers the sender that the other priority copies need least.
    const auto sender = std::ranges::min_element(
        shard.replicas.begin(), is_pinned ? shard.replicas.begin() + 1 : shard.replicas.end(), {},
        [&](NodeId id) {
          return std::tuple(is_busy(id, shard), !keeps_sender || id != shard.get_primary(),
                            links_[id].priority_copy_bytes, links_[id].uncopied_priority_bytes);
        });
    if (is_busy(*sender, shard)) {
      shard.learners.clear();
      return;
    }
    if (sender != shard.replicas.begin()) {
      std::rotate(shard.replicas.begin(), sender, sender + 1);
      for (Learner& learner : shard.learners) {
        learner.since = epoch_;  // A new primary restarts its copies.
      }
    }
    select_learner(shard, 0);
    shard.learners.resize(1);
    links_[shard.get_primary()].priority_copy_bytes += shard.memory_bytes;
    reserve_links(shard, shard.learners.front(), 0);
  }

  /// Decides on one of the learners from `index` on. If its copy must wait, so do those of the others.
  void admit_copy(ShardConfig& shard, std::size_t index, std::size_t level) {
    select_learner(shard, index);
    const Learner learner = shard.learners[index];
    const std::size_t link_level = std::min(get_level(shard.get_primary()), get_level(learner.node));
    // A cancellation discards the progress of a copy, which only a priority copy justifies.
    if (link_level == 0 || (link_level < level && learner.since == epoch_)) {
      shard.learners.resize(index);
    } else {
      reserve_links(shard, learner, level);
    }
  }

 private:
  struct Link {
    std::size_t level = SIZE_MAX;  ///< Of the most urgent copy that the node sends or receives.
    std::uint64_t incoming_bytes = 0;
    std::uint64_t priority_copy_bytes = 0;      ///< Of the priority copies that the node sends.
    std::uint64_t uncopied_priority_bytes = 0;  ///< Of the node's replicas whose shards have no staying one.
  };

  std::size_t get_level(NodeId node) { return links_[node].level; }

  /// A sender takes up to a quarter of its work at once. Many shards then need few views, and the last ones
  /// go to the replica that is idle first.
  bool is_busy(NodeId sender, const ShardConfig& shard) {
    const Link& link = links_[sender];
    return link.priority_copy_bytes > 0 &&
           link.priority_copy_bytes + shard.memory_bytes >
               std::max(link.uncopied_priority_bytes / 4, min_concurrent_priority_bytes);
  }

  /// Moves the best of the learners from `index` on to `index`: the oldest, or else the least busy.
  void select_learner(ShardConfig& shard, std::size_t index) {
    const std::span<Learner> learners = std::span(shard.learners).subspan(index);
    std::swap(learners.front(), *std::ranges::min_element(learners, {}, [&](const Learner& learner) {
                return std::tuple(learner.since, links_[learner.node].incoming_bytes,
                                  learner.node != shard.owner, learner.node);
              }));
  }

  void reserve_links(const ShardConfig& shard, const Learner& learner, std::size_t level) {
    for (const NodeId node : {shard.get_primary(), learner.node}) {
      links_[node].level = std::min(links_[node].level, level);
    }
    links_[learner.node].incoming_bytes += shard.memory_bytes;
  }

  Epoch epoch_;
  bool has_new_leaver_;
  std::map<NodeId, Link> links_;
};

}  // namespace

std::size_t count_staying_replicas(const View& view, const ShardConfig& shard) {
  return static_cast<std::size_t>(
      std::ranges::count_if(shard.replicas, [&](NodeId id) { return !view.find_member(id)->is_leaving; }));
}

bool has_leaving_replica(const View& view, const ShardConfig& shard) {
  return count_staying_replicas(view, shard) < shard.replicas.size();
}

bool is_moving(const View& view, const ShardConfig& shard) {
  return !shard.learners.empty() || has_leaving_replica(view, shard);
}

bool can_remove_node(const View& view, NodeId leaver, const std::function<bool(NodeId)>& is_alive) {
  bool awaits_copy = false;
  bool is_needed = view.is_voter(leaver);
  for (const ShardConfig& shard : view.shards) {
    if (shard.has_replica(leaver)) {
      // A large shard has no learner while more urgent copies use its nodes.
      awaits_copy |= !shard.learners.empty() || shard.memory_bytes >= min_ordered_bytes;
      is_needed |= std::ranges::none_of(shard.replicas, [&](NodeId id) {
        return id != leaver && !view.find_member(id)->is_leaving && is_alive(id);
      });
      is_needed |= shard.get_primary() == leaver;
    }
  }
  // Without a copy, only a silent replica can have delayed the handover, and that one may not stay.
  return awaits_copy && !is_needed;
}

std::string describe_duties(const View& view, NodeId leaver) {
  constexpr std::array kind_names{"task shard", "object shard", "key partition"};
  std::string text = view.is_voter(leaver) ? "a vote" : "no vote";
  for (const ShardConfig& shard : view.shards) {
    if (shard.has_replica(leaver)) {
      text += fmt::format("; {} of {} {}: {} bytes, {} staying replicas, {} learners",
                          shard.get_primary() == leaver ? "primary" : "backup",
                          kind_names.at(to_number(shard.kind)), to_number(shard.id), shard.memory_bytes,
                          count_staying_replicas(view, shard), shard.learners.size());
    }
  }
  return text;
}

void order_copies(View& view, std::size_t replica_count, bool may_change_primaries, bool has_new_leaver) {
  struct CopiedShard {
    ShardConfig* shard;
    std::size_t staying_count;
    std::size_t admitted_count = 0;
  };
  std::vector<CopiedShard> shards;
  for (ShardConfig& shard : view.shards) {
    if (has_large_copy(shard)) {
      shards.push_back({.shard = &shard, .staying_count = count_staying_replicas(view, shard)});
    }
  }
  // Running copies come first, so that they keep their senders.
  std::ranges::stable_sort(shards, {},
                           [](const CopiedShard& entry) { return get_start_epoch(*entry.shard); });
  CopyScheduler scheduler(view.epoch, has_new_leaver);
  for (const CopiedShard& entry : shards) {
    if (entry.staying_count == 0) {
      scheduler.add_demand(*entry.shard);
    }
  }
  // The last level has all copies that only move a replica.
  for (std::size_t level = 0; level <= replica_count; ++level) {
    for (auto& [shard, staying_count, admitted_count] : shards) {
      for (; admitted_count < shard->learners.size() &&
             std::min(staying_count + admitted_count, replica_count) == level;
           ++admitted_count) {
        if (level > 0) {
          scheduler.admit_copy(*shard, admitted_count, level);
        } else {
          scheduler.admit_priority_copy(*shard, may_change_primaries);
        }
      }
    }
  }
  for (const CopiedShard& entry : shards) {
    std::ranges::sort(entry.shard->learners, {}, &Learner::node);
  }
}

std::set<NodeId> find_urgent_copy_nodes(const View& view) {
  std::set<NodeId> nodes;
  for (const ShardConfig& shard : view.shards) {
    if (!shard.learners.empty() &&
        count_staying_replicas(view, shard) < std::min<std::size_t>(2, shard.replicas.size())) {
      nodes.insert(shard.get_primary());
      std::ranges::transform(shard.learners, std::inserter(nodes, nodes.end()), &Learner::node);
    }
  }
  return nodes;
}

std::set<NodeId> find_priority_copy_nodes(const View& view) {
  std::set<NodeId> nodes;
  for (const ShardConfig& shard : view.shards) {
    if (has_large_copy(shard) && count_staying_replicas(view, shard) == 0) {
      nodes.insert({shard.get_primary(), shard.learners.front().node});
    }
  }
  return nodes;
}

}  // namespace lifeline::detail
