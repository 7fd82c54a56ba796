#pragma once

#include "core/cluster.hpp"
#include "objects/client_session.hpp"

namespace lifeline::detail::simulator {

/// An external client: the production ClientSession on an endpoint of the simulated network.
class ModelClient final : private Environment, private NetworkListener {
 public:
  static constexpr Duration update_timeout = 4s;

  explicit ModelClient(Cluster& cluster, ClientId id = 0) : session_(*this, false, id, update_timeout) {
    attach_to_run(cluster);
  }

  /// Moves the client, with its pending calls, to another run. The time of the previous one must stand still.
  void attach_to_run(Cluster& cluster);

  void submit_call(CallPointer call);
  [[nodiscard]] EndpointIndex get_endpoint() const { return endpoint_; }

 private:
  [[nodiscard]] Time get_time() const override { return clock_offset_ + cluster_->get_time(); }
  void send(const Address& address, Bytes message, Lane lane) override;
  void log_event(std::string_view /*event*/, std::string_view /*detail*/) override {}
  void on_packet(const Packet& packet) override;
  void on_connection_lost(EndpointIndex peer) override;
  void on_connection_refused(EndpointIndex peer) override { on_connection_lost(peer); }
  void poll_session();

  Cluster* cluster_ = nullptr;
  EndpointIndex endpoint_ = 0;
  Duration clock_offset_{};  ///< The time of each run starts at 0.
  Time poll_time_{};
  ClientSession session_;
  Time timer_time_ = never;
};

}  // namespace lifeline::detail::simulator
