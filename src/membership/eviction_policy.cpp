#include "membership/eviction_policy.hpp"

#include <tuple>

namespace lifeline::detail {
namespace {

constexpr int link_history_lease_count = 30;

}  // namespace

EvictionPolicy::EvictionPolicy(MemberContext& context, Messenger& messenger, FailureDetector& detector)
    : context_(context), messenger_(messenger), detector_(detector) {
  messenger.register_handler(this, &EvictionPolicy::on_probe_request);
  messenger.register_handler(this, &EvictionPolicy::on_probe_reply);
}

void EvictionPolicy::request_probes(NodeId suspect) {
  constexpr std::size_t prober_count = 2;
  const auto can_probe = [&](NodeId voter) {
    return voter != context_.get_self() && voter != suspect && detector_.is_responsive(voter);
  };
  for (const NodeId voter :
       context_.get_view().voters | std::views::filter(can_probe) | std::views::take(prober_count)) {
    messenger_.send(voter, ProbeRequest{.suspect = suspect});
  }
}

void EvictionPolicy::on_probe_request(const Sender& sender, const ProbeRequest& request) {
  detector_.watch_node(request.suspect);
  if (detector_.is_responsive(request.suspect)) {
    messenger_.send(sender.id, ProbeReply{.suspect = request.suspect});
  }
}

void EvictionPolicy::on_probe_reply(const Sender& sender, const ProbeReply& reply) {
  accusations_.erase(Link(sender.id, reply.suspect));
  probe_reply_times_[reply.suspect] = context_.get_time();
}

bool EvictionPolicy::is_reached_by_others(const Link& link) const {
  const auto entry = probe_reply_times_.find(link.second);
  return link.first == context_.get_self() && entry != probe_reply_times_.end() &&
         context_.get_time() - entry->second < context_.get_settings().get_retry_interval() * 3;
}

void EvictionPolicy::record_suspicion(const Suspicion& suspicion) {
  detector_.watch_node(suspicion.suspect);
  const Link link(suspicion.observer, suspicion.suspect);
  if (suspicion.observer == context_.get_self()) {
    request_probes(suspicion.suspect);
  }
  if (!suspicion.is_accusation) {
    return;
  }
  Accusation& accusation = accusations_[link];
  accusation.last_report_time = context_.get_time();
  if (!detector_.is_responsive(suspicion.suspect) && !is_reached_by_others(link)) {
    accusation.confirmed_since = never;
    return;
  }
  context_.trace_branch("accused_node_answered_probe");
  detector_.watch_node(suspicion.observer);
  // The report may have waited in a paused node for seconds. If so, the observer's reply withdraws it.
  messenger_.send(suspicion.observer, ProbeRequest{.suspect = suspicion.suspect});
  accusation.confirmed_since = detector_.is_responsive(suspicion.observer)
                                   ? std::min(accusation.confirmed_since, context_.get_time())
                                   : never;
}

// R3: the silence that this node observes while it is cut off from the voters says nothing about its peers.
void EvictionPolicy::check_own_links() {
  if (!accusations_.empty()) {
    // Only the first voter pings the others at every heartbeat, and a successor must notice its outage too.
    for (const NodeId voter : context_.get_view().voters) {
      detector_.watch_node(voter);
    }
  }
  if (!keeps_voter_majority({})) {
    last_minority_time_ = context_.get_time();
  }
}

std::vector<Eviction> EvictionPolicy::find_evictions(Time coordination_start_time) {
  remove_obsolete_entries();
  const Duration probe_time = context_.get_settings().lease / 4;
  const bool has_probed =
      !accusations_.empty() &&
      context_.is_due(std::max(coordination_start_time, last_minority_time_) + probe_time);
  std::set<NodeId> silent_nodes;
  for (const auto& [link, accusation] : accusations_) {
    if ((has_probed || detector_.is_dead(link.second)) && detector_.get_silence(link.second) >= probe_time &&
        !is_reached_by_others(link)) {
      silent_nodes.insert(link.second);
    }
  }
  std::vector<Eviction> evictions;
  evictions.reserve(silent_nodes.size());
  for (const NodeId node : silent_nodes) {
    evictions.push_back({.node = node, .is_dead = detector_.is_dead(node)});
  }
  if (const std::vector<Link> broken_links = find_broken_links();
      evictions.empty() && !broken_links.empty()) {
    context_.trace_branch("link_endpoint_evicted");
    evictions.push_back(choose_endpoint(broken_links));
  }
  return evictions.empty() || keeps_voter_majority(evictions) ? evictions : std::vector<Eviction>();
}

/// An evicted voter loses its acceptor state, so the others must be able to finish the instance without it.
/// A proposal made without a majority would also linger, and evict healthy nodes once the majority returns.
bool EvictionPolicy::keeps_voter_majority(const std::vector<Eviction>& evictions) const {
  const std::vector<NodeId>& voters = context_.get_view().voters;
  const auto remaining_count = std::ranges::count_if(voters, [&](NodeId voter) {
    // A coordinator with broken links must count the voters behind them, or it could never evict itself.
    const bool is_alive =
        detector_.is_responsive(voter) || is_reached_by_others({context_.get_self(), voter});
    return is_alive && std::ranges::count(evictions, voter, &Eviction::node) == 0;
  });
  return remaining_count * 2 > std::ssize(voters);
}

void EvictionPolicy::remove_obsolete_entries() {
  const View& view = context_.get_view();
  const Time oldest_time = context_.get_time() - context_.get_settings().lease / 2;
  std::erase_if(accusations_, [&](const auto& entry) {
    const auto& [link, accusation] = entry;
    return accusation.last_report_time < oldest_time || view.find_member(link.first) == nullptr ||
           view.find_member(link.second) == nullptr;
  });
  std::erase_if(probe_reply_times_, [&](const auto& entry) { return entry.second < oldest_time; });
  std::erase_if(broken_link_times_, [&](const auto& entry) {
    return context_.get_time() - entry.second > context_.get_settings().lease * link_history_lease_count;
  });
}

/// Returns all links between responsive nodes that are reported, once one has been for a quarter of a lease.
std::vector<EvictionPolicy::Link> EvictionPolicy::find_broken_links() const {
  std::set<Link> links;
  bool is_persistent = false;
  for (const auto& [link, accusation] : accusations_) {
    if (accusation.confirmed_since != never) {
      links.insert(std::minmax(link.first, link.second));
      is_persistent |=
          accusation.last_report_time - accusation.confirmed_since >= context_.get_settings().lease / 4;
    }
  }
  return is_persistent ? std::vector<Link>(links.begin(), links.end()) : std::vector<Link>();
}

/// Chooses the process with broken links to the most processes, now and recently. So one faulty node cannot
/// get its peers evicted one by one and remain as the only replica, and it is recognized when it joins again.
Eviction EvictionPolicy::choose_endpoint(const std::vector<Link>& broken_links) {
  const View& view = context_.get_view();
  const auto get_nonce = [&](NodeId id) { return view.find_member(id)->process.nonce; };
  std::vector<Eviction> candidates;
  for (const auto& [first, second] : broken_links) {
    for (const auto& [node, peer] : {Link(first, second), Link(second, first)}) {
      broken_link_times_[{get_nonce(node), get_nonce(peer)}] = context_.get_time();
      candidates.push_back({.node = node, .broken_link_peer = peer});
    }
  }
  return std::ranges::max(candidates, {}, [&](const Eviction& candidate) {
    const NodeId node = candidate.node;
    const auto peer_count =
        std::ranges::count(broken_link_times_ | std::views::keys | std::views::keys, get_nonce(node));
    return std::tuple(peer_count, node != context_.get_self(), !leaves_single_replica(node),
                      !view.is_voter(node), node);
  });
}

bool EvictionPolicy::leaves_single_replica(NodeId node) const {
  return std::ranges::any_of(context_.get_view().shards, [node](const ShardConfig& shard) {
    return shard.replicas.size() <= 2 && shard.has_replica(node);
  });
}

}  // namespace lifeline::detail
