#include "transport/sentinels.hpp"

namespace lifeline::detail {
namespace {

/// The handshake of a sentinel must not compete with those of a join.
constexpr Duration min_peer_age = std::chrono::milliseconds(250);
constexpr Duration failure_delay = std::chrono::seconds(1);

bool is_connected(const Peer& peer) {
  const Connection* connection = peer.find_connection(Connection::Phase::established);
  return connection != nullptr && connection->get_age() >= min_peer_age;
}

}  // namespace

void Sentinels::on_tick(const std::unordered_map<Address, Peer>& peers) {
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
      dialed_connections_.size() >= context_.options.sentinel_count) {
    return;
  }
  std::vector<Address> candidates;
  for (const auto& [address, peer] : peers) {
    if (is_connected(peer) && !is_client_address(address) && !dialed_connections_.contains(address)) {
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
