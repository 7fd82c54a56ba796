// R30: A refused connection counts as an exit only after an exit frame or a bare FIN, and a live node sends
// neither. Each node keeps two silent connections, or one to each peer in a small job, which a crash ends
// with a FIN. The run ends before the recovery timeout only if half of the voters have exited. Without it, a
// firewall's `REJECT` evicts a healthy node, or restarts the job from its snapshot.
#include "transport/sentinels.hpp"

#include <algorithm>

namespace lifeline::detail {
namespace {

/// The handshake of a sentinel must not compete with those of a join.
constexpr Duration min_peer_age = std::chrono::milliseconds(250);
constexpr Duration failure_delay = std::chrono::seconds(1);

/// In a job with up to this many peers, each pair of nodes has a sentinel. Random ones would often all end on
/// nodes that crash together, and no survivor could then show that the voters have exited.
constexpr std::ptrdiff_t max_full_mesh_peer_count = 8;

bool is_connected(const Peer& peer) {
  const Connection* connection = peer.find_connection(Connection::Phase::established);
  return connection != nullptr && connection->get_age() >= min_peer_age;
}

}  // namespace

void Sentinels::on_tick(const std::unordered_map<Address, Peer>& peers) {
  if (is_deferred_) {
    // After a slow join, only the contacts have connections of `min_peer_age`.
    redial_delay_ = std::min(redial_delay_ + context_.tick_period, 2 * min_peer_age);
    return;
  }
  std::erase_if(dialed_connections_, [&](const auto& entry) {
    const std::shared_ptr<Connection> connection = entry.second.lock();
    const auto peer = peers.find(entry.first);
    if (connection && (peer == peers.end() || !is_connected(peer->second))) {
      connection->begin_close();
    }
    return !connection || connection->get_phase() == Connection::Phase::closed;
  });
  redial_delay_ = std::max(redial_delay_ - context_.tick_period, Duration{});
  if (context_.advertised_address.empty() || context_.is_closing || redial_delay_ > Duration{} ||
      context_.options.sentinel_count == 0) {
    return;
  }
  const bool needs_any_peer = dialed_connections_.size() < context_.options.sentinel_count;
  if (!needs_any_peer && std::ranges::count_if(peers, [](const auto& entry) {
                           return !is_client_address(entry.first) && is_connected(entry.second);
                         }) > max_full_mesh_peer_count) {
    return;
  }
  std::vector<Address> candidates;
  for (const auto& [address, peer] : peers) {
    if (is_connected(peer) && !is_client_address(address) && !dialed_connections_.contains(address) &&
        (needs_any_peer || context_.advertised_address < address)) {
      candidates.push_back(address);
    }
  }
  if (!candidates.empty()) {
    const Address& address = candidates[random_() % candidates.size()];
    dialed_connections_[address] = Connection::dial_peer(context_, *this,
                                                         {.purpose = Purpose::sentinel,
                                                          .advertised_address = context_.advertised_address,
                                                          .dialed_address = address});
  }
}

void Sentinels::on_closed(Connection& connection, CloseCause cause, const std::string& detail) {
  if (cause == CloseCause::closed) {
    const Hello& hello = connection.get_hello();
    const Address& address = connection.is_dialer() ? hello.dialed_address : hello.advertised_address;
    context_.report_exit(address, connection, cause);
    context_.report_failure(address, cause, detail);
  } else if (!connection.was_established()) {
    redial_delay_ = failure_delay;
  }
}

}  // namespace lifeline::detail
