#pragma once

#include <asio/steady_timer.hpp>
#include <map>

#include "transport/connection.hpp"

namespace lifeline::detail {

/// Both roles of the dial-back probe. The requester opens a probe_request connection with a nonce. The
/// responder dials the requester's advertised address, presents the nonce, and closes the request once that
/// attempt has ended. Neither connection belongs to a Peer, so a wrong address cannot disturb its actual
/// owner.
class Prober final : public ConnectionObserver {
 public:
  explicit Prober(TransportContext& context) : context_(context) {}

  void start_probe(const Address& peer, Duration timeout, std::function<void(ProbeResult)> on_result);

  /// Takes over an accepted probe connection that was just established.
  void adopt_connection(Connection& connection);

  /// Ends all probes without a result.
  void close();

  void on_established(Connection& connection) override;
  void on_closed(Connection& connection, CloseCause cause, const std::string& detail) override;

 private:
  struct Probe {
    std::shared_ptr<Connection> request;
    asio::steady_timer timer;
    std::function<void(ProbeResult)> on_result;
  };

  void finish_probe(std::uint64_t nonce, ProbeResult result);

  TransportContext& context_;
  std::map<std::uint64_t, Probe> probes_;  ///< As requester, by nonce.
  std::map<const Connection*, std::weak_ptr<Connection>>
      requests_;  ///< As responder, by callback connection.
};

}  // namespace lifeline::detail
