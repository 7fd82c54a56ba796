// R3: An accusation needs the probes of a majority of the voters, and a stalled node accuses nobody for a
// lease. Without it, a rack or a coordinator with inbound loss gets healthy nodes evicted.
//
// R4: A link with pending traffic is watched. If it stays broken, the endpoint with more broken links is
// evicted. Without it, an outbox never empties; a faulty primary drops both backups.
//
// R29: A straggler is evicted only if each of its shards keeps two other replicas, and the voters a majority.
// Otherwise it hands over like a leaver. Without it, the removal of a slow node loses a shard, alone or with
// one crash.
//
// R50: The only voter of three or more members waits two leases while no peer answers. Of a broken link's
// endpoints, one that reports a recent outage is evicted first. Without it, one node's outage gets its
// healthy peers evicted.
//
// R55: A silent replica is evicted only while another replica of each of its shards is alive, together with
// all of them, or after a further lease. Without it, only the replica that was evicted last can revive the
// shard.
//
// R150: If all replicas of a shard are silent, up to 32 members without a vote probe them too. Their reports
// count for no majority. Without it, the only member that reaches the replicas is never asked.
//
// R155: An eviction that awaits a relay also defers those that R55 requires in the same view. If one of these
// nodes answers no witness, none is deferred. A suspect that does not answer the coordinator does not count
// as a live replica for R55. Without it, the other replicas are evicted first, and one crash before the
// relay's promotion loses the shard. A wait with a silent replica outlasts the notice of the others.
#include "membership/eviction_policy.hpp"

#include <span>
#include <tuple>

namespace lifeline::detail {
namespace {

/// Fewer confirmations could come from an endpoint that is connected for a moment between two outages.
constexpr std::uint32_t required_confirmation_count = 3;

/// R250: a full queue drops packets, and TCP's backoff then silences a few of an endpoint's many connections.
constexpr int confirmation_round_trip_count = 64;

/// Each witness connects to each suspect that it is asked about.
constexpr std::size_t max_non_voter_witness_count = 32;

bool loses_all_replicas(const ShardConfig& shard, const std::set<NodeId>& evicted_nodes) {
  return !shard.is_pending &&
         std::ranges::all_of(shard.replicas, [&](NodeId id) { return evicted_nodes.contains(id); });
}

/// R155: removes `node` from `evictions`, and transitively the nodes that must be evicted in the same view
/// (R55).
void remove_eviction_group(NodeId node, const View& view, const std::set<NodeId>& evicted_nodes,
                           std::vector<Eviction>& evictions) {
  for (std::vector<NodeId> pending_nodes{node}; !pending_nodes.empty();) {
    const NodeId id = pending_nodes.back();
    pending_nodes.pop_back();
    if (std::erase_if(evictions,
                      [id](const Eviction& entry) { return entry.node == id && !entry.is_dead; }) == 0) {
      continue;
    }
    for (const ShardConfig& shard : view.shards) {
      if (shard.has_replica(id) && loses_all_replicas(shard, evicted_nodes)) {
        pending_nodes.insert(pending_nodes.end(), shard.replicas.begin(), shard.replicas.end());
      }
    }
  }
}

}  // namespace

EvictionPolicy::EvictionPolicy(MemberContext& context, Messenger& messenger, FailureDetector& detector)
    : context_(context),
      detector_(detector),
      prober_(context, messenger, detector,
              [this](NodeId witness, const ProbeReply& reply) { on_probe_reply(witness, reply); }) {}

void EvictionPolicy::record_suspicion(const Suspicion& suspicion) {
  detector_.watch_node(suspicion.suspect);
  suspicion_times_[suspicion.suspect] = context_.get_time();
  observer_times_[suspicion.observer] = context_.get_time();
  suspected_link_times_[std::minmax(suspicion.observer, suspicion.suspect)] = context_.get_time();
  if (suspicion.is_accusation) {
    Accusation& accusation = accusations_[Link(suspicion.observer, suspicion.suspect)];
    accusation.last_report_time = context_.get_time();
    accusation.has_exited = suspicion.has_exited;
  }
}

void EvictionPolicy::record_awaited_node(NodeId node) {
  detector_.watch_node(node);
  suspicion_times_[node] = context_.get_time();
  awaited_nodes_.insert(node);
}

bool EvictionPolicy::record_straggler(Straggler straggler) {
  const NodeId id = straggler.id;
  return stragglers_.emplace(id, std::move(straggler)).second;
}

std::vector<Straggler> EvictionPolicy::get_new_stragglers() const {
  std::vector<Straggler> new_stragglers;
  std::ranges::copy_if(
      std::views::values(stragglers_), std::back_inserter(new_stragglers),
      [this](const Straggler& straggler) { return !context_.get_view().is_straggler(straggler.id); });
  return new_stragglers;
}

void EvictionPolicy::poll() {
  remove_obsolete_entries();
  if (!suspicion_times_.empty() && context_.is_due(next_probe_time_)) {
    next_probe_time_ = context_.schedule_after(context_.get_detection_settings().get_retry_interval());
    request_probes();
  }
}

bool EvictionPolicy::has_missed_probe(NodeId suspect) const {
  return detector_.get_silence(suspect) >= context_.get_detection_settings().get_retry_interval();
}

bool EvictionPolicy::has_exited(NodeId suspect) const {
  return detector_.is_refusing(suspect) && std::ranges::any_of(accusations_, [suspect](const auto& entry) {
           return entry.first.second == suspect && entry.second.has_exited;
         });
}

std::set<NodeId> EvictionPolicy::find_silent_suspects() const {
  std::set<NodeId> silent_suspects;
  for (const NodeId suspect : std::views::keys(suspicion_times_)) {
    // Two coordinators behind a broken link would otherwise move replicas away from each other in a loop.
    if (has_missed_probe(suspect) &&
        (context_.get_view().voters.size() == 1 || prober_.has_report(suspect)) &&
        prober_.find_answer_time(suspect) <
            context_.get_time() - context_.get_detection_settings().get_probe_duration()) {
      silent_suspects.insert(suspect);
    }
  }
  return silent_suspects;
}

/// R150: if all replicas of a shard are silent, the only member that reaches them may be no voter.
void EvictionPolicy::add_non_voter_probes(std::map<NodeId, std::vector<NodeId>>& suspects_by_witness) const {
  const View& view = context_.get_view();
  const auto is_silent = [this](NodeId id) { return suspicion_times_.contains(id) && has_missed_probe(id); };
  std::set<NodeId> suspects;
  for (const ShardConfig& shard : view.shards) {
    if (!shard.is_pending && std::ranges::all_of(shard.replicas, is_silent)) {
      suspects.insert(shard.replicas.begin(), shard.replicas.end());
    }
  }
  const std::size_t stride = (view.members.size() - 1) / max_non_voter_witness_count + 1;
  for (std::size_t index = 0; !suspects.empty() && index < view.members.size(); index += stride) {
    if (const NodeId id = view.members[index].id; !view.is_voter(id) && !is_silent(id)) {
      suspects_by_witness[id].assign(suspects.begin(), suspects.end());
    }
  }
}

/// Asks the voters about the suspects that do not answer this node, and each accuser about those of its
/// suspects that answer anyone.
void EvictionPolicy::request_probes() {
  std::map<NodeId, std::vector<NodeId>> suspects_by_witness;
  for (const NodeId suspect : std::views::keys(suspicion_times_)) {
    if (has_missed_probe(suspect) && !has_exited(suspect)) {
      for (const NodeId voter : context_.get_view().voters) {
        if (voter != context_.get_self() && voter != suspect) {
          suspects_by_witness[voter].push_back(suspect);
        }
      }
    }
  }
  add_non_voter_probes(suspects_by_witness);
  for (auto& [link, accusation] : accusations_) {
    const auto [observer, suspect] = link;
    const bool is_answering = prober_.find_answer_time(suspect).has_value();
    if (!is_answering || !prober_.is_replying(observer)) {
      accusation.confirmation_count = 0;
    }
    if (is_answering) {
      context_.trace_branch("accused_node_answered_probe");
      detector_.watch_node(observer);
      suspects_by_witness[observer].push_back(suspect);
    }
  }
  prober_.request_probes(suspects_by_witness);
}

void EvictionPolicy::on_probe_reply(NodeId observer, const ProbeReply& reply) {
  const Time now = context_.get_time();
  for (const auto& [suspect, status] : reply.statuses) {
    const auto entry = accusations_.find(Link(observer, suspect));
    if (entry == accusations_.end()) {
      continue;
    }
    Accusation& accusation = entry->second;
    if (status.answer_age) {
      accusations_.erase(entry);  // The report may have waited in a paused node for seconds.
    } else if (status.silence >= context_.get_detection_settings().get_suspicion_timeout() &&
               reply.request_time > accusation.last_confirmation_time &&
               prober_.find_answer_time(suspect) > accusation.last_confirmation_time) {
      accusation.last_confirmation_time = now;
      accusation.round_trip = std::max(prober_.get_round_trip(observer), prober_.get_round_trip(suspect));
      if (accusation.confirmation_count++ == 0) {
        accusation.first_confirmation_time = now;
      }
    }
  }
}

std::vector<Eviction> EvictionPolicy::find_evictions() {
  std::set<NodeId> accused_nodes;
  for (const Link& link : std::views::keys(accusations_)) {
    accused_nodes.insert(link.second);
  }
  std::vector<Eviction> evictions;
  for (const NodeId node : accused_nodes) {
    if (has_exited(node) || prober_.is_silent_to_majority(node)) {
      evictions.push_back({.node = node, .is_dead = has_exited(node)});
    }
  }
  if (must_await_other_replicas(evictions)) {
    std::erase_if(evictions, [](const Eviction& eviction) { return !eviction.is_dead; });
    return keeps_voter_majority(evictions) ? evictions : std::vector<Eviction>();
  }
  if (const std::optional<Eviction> endpoint = evictions.empty() ? choose_endpoint() : std::nullopt) {
    context_.trace_branch("link_endpoint_evicted");
    evictions.push_back(*endpoint);
  }
  defer_last_replicas(evictions);
  if (const auto straggler = std::ranges::find_if(
          stragglers_, [&](const auto& entry) { return evictions.empty() && can_remove_node(entry.first); });
      straggler != stragglers_.end()) {
    evictions.push_back({.node = straggler->first});
  }
  return evictions.empty() || keeps_voter_majority(evictions) ? evictions : std::vector<Eviction>();
}

bool EvictionPolicy::has_recent_answer(NodeId node) const {
  return prober_.find_answer_time(node) >=
         context_.get_time() - context_.get_detection_settings().get_probe_duration();
}

bool EvictionPolicy::is_known_alive(NodeId node) const {
  // R155: a suspect that reaches only a witness may be evicted next.
  if (suspicion_times_.contains(node) && has_missed_probe(node)) {
    return false;
  }
  const Time oldest_time = context_.get_time() - context_.get_detection_settings().get_probe_duration();
  const auto report = observer_times_.find(node);
  return (report != observer_times_.end() && report->second >= oldest_time) || has_recent_answer(node);
}

/// R55: once a view has removed a replica, the others can commit without it, so its copy is void. If they are
/// silent too, all must be evicted in one view, so that any of them can revive the shard. They are accused
/// within a lease, since this node watches them.
bool EvictionPolicy::must_await_other_replicas(const std::vector<Eviction>& evictions) {
  std::map<NodeId, bool> is_dead;
  for (const Eviction& eviction : evictions) {
    is_dead[eviction.node] = eviction.is_dead;
  }
  const auto may_return = [&](NodeId id) { return is_dead.contains(id) && !is_dead.at(id); };
  const auto remains = [&](NodeId id) { return !is_dead.contains(id); };
  bool must_wait = false;
  for (const ShardConfig& shard :
       evictions.empty() ? std::span<const ShardConfig>() : context_.get_view().shards) {
    auto other_replicas = shard.replicas | std::views::filter(remains);
    if (shard.is_pending || std::ranges::none_of(shard.replicas, may_return) ||
        std::ranges::any_of(other_replicas, [this](NodeId id) { return is_known_alive(id); })) {
      continue;
    }
    for (const NodeId id : other_replicas) {
      detector_.watch_node(id);
      must_wait = true;
    }
  }
  if (!must_wait) {
    deferral_end_time_ = never;
    return false;
  }
  if (deferral_end_time_ == never) {
    context_.trace_branch("eviction_awaits_other_replicas");
    const JobSettings& settings = context_.get_detection_settings();
    deferral_end_time_ = context_.get_time() + settings.lease + settings.get_retry_interval();
  }
  return !context_.is_due(deferral_end_time_);
}

/// R149: removes from `evictions` the nodes that answer and hold the last replicas of a shard, until that has
/// a relay. As evicted replicas they would return behind the same broken links.
/// R155: a node that answers no witness does not wait, nor do those that must be evicted with it.
void EvictionPolicy::defer_last_replicas(std::vector<Eviction>& evictions) {
  if (evictions.empty()) {
    return;
  }
  std::set<NodeId> evicted_nodes;
  for (const Eviction& eviction : evictions) {
    evicted_nodes.insert(eviction.node);
  }
  std::vector<Eviction> deferrable_evictions = evictions;
  for (const NodeId id : evicted_nodes) {
    if (!has_recent_answer(id)) {
      remove_eviction_group(id, context_.get_view(), evicted_nodes, deferrable_evictions);
    }
  }
  const Time deadline = context_.get_time() + 2 * context_.get_detection_settings().lease;
  for (const ShardConfig& shard : context_.get_view().shards) {
    if (!loses_all_replicas(shard, evicted_nodes)) {
      continue;
    }
    for (const NodeId id : shard.replicas) {
      if (has_recent_answer(id) && !has_exited(id) &&
          std::ranges::count(deferrable_evictions, id, &Eviction::node) > 0 &&
          !context_.is_due(relay_deadlines_.try_emplace(id, deadline).first->second)) {
        context_.trace_branch("eviction_awaits_relay");
        remove_eviction_group(id, context_.get_view(), evicted_nodes, evictions);
      }
    }
  }
}

std::set<NodeId> EvictionPolicy::find_link_endpoints() const {
  std::set<NodeId> endpoints;
  for (const auto& [link, accusation] : accusations_) {
    if (accusation.confirmation_count > 0) {
      endpoints.insert({link.first, link.second});
    }
  }
  for (const Link& link : std::views::keys(suspected_link_times_)) {
    if (relay_deadlines_.contains(link.first) || relay_deadlines_.contains(link.second)) {
      endpoints.insert({link.first, link.second});
    }
  }
  return endpoints;
}

/// An evicted voter loses its acceptor state, so the others must be able to finish the instance without it.
/// A proposal made without a majority would also linger, and evict healthy nodes once the majority returns.
bool EvictionPolicy::keeps_voter_majority(const std::vector<Eviction>& evictions) const {
  const std::vector<NodeId>& voters = context_.get_view().voters;
  const auto remaining_count = std::ranges::count_if(voters, [&](NodeId voter) {
    // A coordinator with broken links must count the voters behind them, or it could never evict itself.
    return prober_.find_answer_time(voter) && std::ranges::count(evictions, voter, &Eviction::node) == 0;
  });
  return remaining_count * 2 > std::ssize(voters);
}

void EvictionPolicy::remove_obsolete_entries() {
  const View& view = context_.get_view();
  const Time oldest_time = context_.get_time() - context_.get_detection_settings().get_watch_duration();
  std::erase_if(accusations_, [&](const auto& entry) {
    const auto& [link, accusation] = entry;
    return accusation.last_report_time < oldest_time || view.find_member(link.first) == nullptr ||
           view.find_member(link.second) == nullptr;
  });
  std::erase_if(suspicion_times_, [&](const auto& entry) {
    return entry.second < oldest_time || view.find_member(entry.first) == nullptr;
  });
  std::erase_if(awaited_nodes_, [&](NodeId node) { return !suspicion_times_.contains(node); });
  std::erase_if(observer_times_, [&](const auto& entry) { return entry.second < oldest_time; });
  std::erase_if(relay_deadlines_, [&](const auto& entry) {
    return !suspicion_times_.contains(entry.first) && !observer_times_.contains(entry.first);
  });
  std::erase_if(stragglers_, [&](const auto& entry) { return view.find_member(entry.first) == nullptr; });
  std::erase_if(suspected_link_times_, [&](const auto& entry) {
    return context_.get_time() - entry.second >
               context_.get_detection_settings().get_outage_history_duration() ||
           view.find_member(entry.first.first) == nullptr || view.find_member(entry.first.second) == nullptr;
  });
  std::erase_if(broken_link_times_, [&](const auto& entry) {
    return context_.get_time() - entry.second > context_.get_detection_settings().get_link_history_duration();
  });
}

/// Once a link has been confirmed as broken for a quarter of a lease, chooses the endpoint with broken links
/// to the most processes, now and recently. So one faulty node cannot get its peers evicted one by one and
/// remain as the only replica, and it is recognized when it joins again. Among equals it chooses one that
/// reports an outage (R50), and then the one with more links that were silent a moment ago: the link may be
/// the last one to recover from that node's outage.
std::optional<Eviction> EvictionPolicy::choose_endpoint() {
  const Time now = context_.get_time();
  std::vector<Eviction> candidates;
  for (const auto& [link, accusation] : accusations_) {
    const Duration confirmation_duration = std::max(context_.get_detection_settings().get_probe_duration(),
                                                    confirmation_round_trip_count * accusation.round_trip);
    if (accusation.confirmation_count >= required_confirmation_count &&
        now - accusation.first_confirmation_time >= confirmation_duration) {
      candidates.push_back({.node = link.first, .broken_link_peer = link.second});
      candidates.push_back({.node = link.second, .broken_link_peer = link.first});
    }
  }
  if (candidates.empty()) {
    return std::nullopt;
  }
  const View& view = context_.get_view();
  const auto get_nonce = [&](NodeId id) { return view.find_member(id)->process.nonce; };
  for (const auto& [link, accusation] : accusations_) {
    if (accusation.confirmation_count > 0) {
      broken_link_times_[{get_nonce(link.first), get_nonce(link.second)}] = now;
      broken_link_times_[{get_nonce(link.second), get_nonce(link.first)}] = now;
    }
  }
  return std::ranges::max(candidates, {}, [&](const Eviction& candidate) {
    const NodeId node = candidate.node;
    const auto peer_count =
        std::ranges::count(broken_link_times_ | std::views::keys | std::views::keys, get_nonce(node));
    const auto suspected_link_count =
        std::ranges::count_if(std::views::keys(suspected_link_times_),
                              [node](const Link& link) { return link.first == node || link.second == node; });
    return std::tuple(peer_count, detector_.was_isolated(node), suspected_link_count,
                      keeps_only_staying_member(candidate), node != context_.get_self(),
                      !leaves_single_replica(node), !view.is_voter(node), node);
  });
}

/// R154: whether `eviction` is feasible, and its peer is the only member that can take the leavers' shards.
bool EvictionPolicy::keeps_only_staying_member(const Eviction& eviction) const {
  return std::ranges::all_of(context_.get_view().members,
                             [&](const Member& member) {
                               return member.is_leaving == (member.id != eviction.broken_link_peer);
                             }) &&
         keeps_voter_majority({eviction});
}

// R29: a leave runs at the straggler's pace, and every commit of its shards waits for it meanwhile. An
// eviction takes one view, but costs redundancy, so it must leave enough to survive a crash.
bool EvictionPolicy::can_remove_node(NodeId node) const {
  const View& view = context_.get_view();
  const auto count_others = [&](const std::vector<NodeId>& nodes) {
    return std::ranges::count_if(nodes, [&](NodeId id) {
      return !stragglers_.contains(id) && !suspicion_times_.contains(id) && !view.find_member(id)->is_leaving;
    });
  };
  return (!view.is_voter(node) || count_others(view.voters) * 2 > std::ssize(view.voters)) &&
         std::ranges::all_of(view.shards, [&](const ShardConfig& shard) {
           return !shard.has_replica(node) || count_others(shard.replicas) >= 2;
         });
}

bool EvictionPolicy::leaves_single_replica(NodeId node) const {
  return std::ranges::any_of(context_.get_view().shards, [node](const ShardConfig& shard) {
    return shard.replicas.size() <= 2 && shard.has_replica(node);
  });
}

}  // namespace lifeline::detail
