#pragma once

#include <map>
#include <random>
#include <unordered_map>

#include "transport/peer.hpp"

namespace lifeline::detail {

/// Keeps a few extra connections on which nothing is ever sent. The kernel of a crashed process resets each
/// connection with unread data, as a firewall would. A sentinel has none, so it ends with a FIN (R30).
class Sentinels final : public ConnectionObserver {
 public:
  explicit Sentinels(TransportContext& context)
      : context_(context), is_deferred_(context.options.defers_sentinels) {}

  /// See Transport::start_sentinels.
  void start_dialing() { is_deferred_ = false; }

  /// Replaces the sentinels of this process that no longer run beside a connection to one of `peers`.
  void on_tick(const std::unordered_map<Address, Peer>& peers);

  void on_established(Connection& /*connection*/) override {}
  void on_closed(Connection& connection, CloseCause cause, const std::string& detail) override;

 private:
  TransportContext& context_;
  bool is_deferred_;
  std::map<Address, std::weak_ptr<Connection>> dialed_connections_;
  std::minstd_rand random_{std::random_device()()};
  Duration redial_delay_{};
};

}  // namespace lifeline::detail
