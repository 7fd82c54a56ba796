#pragma once

#include <asio/steady_timer.hpp>
#include <vector>

#include "transport/connection.hpp"

namespace lifeline::detail {

/// The send queue for one address, and the connections to it: normally one, and more while dials race.
///
/// Messages go out on one connection until that has closed, which keeps them in order. When both processes
/// dialed, the one with the greater address closes the connection that it dialed.
class Peer final : public ConnectionObserver {
 public:
  Peer(TransportContext& context, Address address);

  /// Returns false if the lane is full or the peer is a disconnected client.
  bool enqueue_message(Bytes message, Lane lane, const Splices& splices);

  /// Writes queued messages, or dials. Called only by TransportContext::flush().
  void flush();

  /// Takes over an accepted connection that was just established.
  void adopt_connection(Connection& connection);

  /// Returns false if no connection is established.
  bool keep_connection_open();

  /// Discards the connections and the queue.
  void reset();

  /// Arranges for a flush().
  void mark_dirty();

  void on_tick();

  /// Whether destroying this object would lose nothing.
  [[nodiscard]] bool is_unused() const;
  [[nodiscard]] const SendQueue& get_queue() const { return *queue_; }
  /// Returns the job id that the peer has announced on its newest connection with one, if any.
  [[nodiscard]] JobId get_job_id() const;
  [[nodiscard]] Connection* find_connection(Connection::Phase phase) const;

  void on_established(Connection& connection) override;
  void on_message(BytesView message) override { context_.deliver_message(address_, message); }
  void on_closed(Connection& connection, CloseCause cause, const std::string& detail) override;

 private:
  using Clock = std::chrono::steady_clock;

  void dial_peer();
  void dial_when_allowed();
  void cancel_dials();
  void settle_duplicate(Connection& older, Connection& newer) const;
  void drop_queue();

  TransportContext& context_;
  const Address address_;
  const std::shared_ptr<SendQueue> queue_ = std::make_shared<SendQueue>();
  std::vector<std::shared_ptr<Connection>> connections_;  ///< In order of creation.
  Connection* sender_ = nullptr;                          ///< The one to which `queue_` is attached.
  asio::steady_timer redial_timer_;
  Clock::time_point next_dial_time_;
  int interrupted_dial_count_ = 0;  ///< Consecutive.
  bool is_redial_scheduled_ = false;
  bool is_dirty_ = false;
};

}  // namespace lifeline::detail
