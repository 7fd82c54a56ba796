#pragma once

#include <deque>
#include <unordered_set>

#include "transport/connection.hpp"

namespace lifeline::detail {

/// Accepts connections and owns them until they have authenticated.
///
/// The kernel reports a connection only when its first bytes have arrived, so a real peer normally proves the
/// token in the turn that accepts it. Connections that have not are `unverified`: they hold no TLS state, and
/// a new one evicts the oldest. `Verified` ones are never evicted by them. While too many are verified but
/// not yet established, accepting pauses and further peers wait in the kernel's backlog.
///
/// A recorded ClientHello is verified too, but its handshake never completes. The listener remembers it, and
/// closes its further replays at once.
class Listener final : public ConnectionObserver {
 public:
  Listener(TransportContext& context, std::function<void(Connection&)> on_authenticated);

  /// Returns the bound port. Throws std::invalid_argument or std::system_error.
  std::uint16_t listen(const Address& bind_address);

  /// Listens at `port` of the interface of `other`, as soon as that port is free.
  void listen_when_free(const Listener& other, std::uint16_t port);

  /// Closes the listening socket and the connections that have not authenticated.
  void close();

  void on_tick();

  [[nodiscard]] bool is_listening() const { return socket_.is_open(); }

  void on_verified(Connection& connection) override;
  void on_established(Connection& connection) override;
  void on_closed(Connection& connection, CloseCause cause, const std::string& detail) override;

 private:
  using ConnectionList = std::deque<std::shared_ptr<Connection>>;  ///< Oldest first.

  void wait_for_connections();
  void accept_connections();
  void evict_oldest(ConnectionList& connections);
  void remove_connection(const Connection& connection);
  [[nodiscard]] bool is_paused() const;

  TransportContext& context_;
  std::function<void(Connection&)> on_authenticated_;
  Socket socket_;
  asio::ip::address ip_address_;
  std::optional<std::uint16_t> awaited_port_;
  std::size_t max_unauthenticated_count_;
  ConnectionList unverified_connections_;
  ConnectionList verified_connections_;
  std::unordered_set<std::uint64_t> incomplete_client_randoms_;
  bool is_waiting_ = false;
};

}  // namespace lifeline::detail
