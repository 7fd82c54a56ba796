#include "transport/context.hpp"

#include <algorithm>
#include <utility>

#include "transport/peer.hpp"

namespace lifeline::detail {
namespace {

constexpr int ticks_per_timeout = 8;

Duration choose_tick_period(const TransportOptions& options) {
  const Duration shortest_timeout =
      std::min({options.handshake_timeout, options.stall_timeout, options.idle_timeout});
  return std::clamp<Duration>(shortest_timeout / ticks_per_timeout, std::chrono::milliseconds(1),
                              std::chrono::milliseconds(125));
}

template <typename Callback, typename... Arguments>
void call_if_set(const Callback& callback, const Arguments&... arguments) {
  if (callback) {
    callback(arguments...);
  }
}

}  // namespace

TransportContext::TransportContext(asio::io_context& io, TransportOptions transport_options,
                                   TransportCallbacks user_callbacks)
    : io_context(io),
      options(std::move(transport_options)),
      callbacks(std::move(user_callbacks)),
      tls(options.token),
      tick_period(choose_tick_period(options)),
      max_socket_count(get_max_socket_count()),
      resolver(io),
      bulk_threads(options, counters, tick_period) {
  if (options.token.empty()) {
    throw std::invalid_argument("the job's token is empty");
  }
}

void TransportContext::deliver_message(const Address& source, BytesView message) {
  if (!is_closing) {
    ++counters.received_message_count;
    has_delivered_message_ = true;
    call_if_set(callbacks.on_message, source, message);
  }
}

void TransportContext::end_batch() {
  if (std::exchange(has_delivered_message_, false) && !is_closing) {
    call_if_set(callbacks.on_batch_end);
  }
  flush();
}

void TransportContext::flush() {
  for (Peer* const peer : dirty_peers_) {
    peer->flush();
  }
  dirty_peers_.clear();
}

void TransportContext::end_event() {
  flush();
  on_event_end();
}

void TransportContext::report_exit(const Address& address, const Connection& connection,
                                   CloseCause cause) const {
  if (!is_closing && (cause == CloseCause::closed || connection.has_received_exit())) {
    call_if_set(callbacks.on_connection_closed, address);
  }
}

void TransportContext::report_failure(const Address& address, CloseCause cause,
                                      const std::string& detail) const {
  if (is_closing) {
    return;
  }
  switch (cause) {
    case CloseCause::agreed:
      break;
    case CloseCause::closed:
    case CloseCause::lost:
      call_if_set(callbacks.on_connection_lost, address);
      break;
    case CloseCause::refused:
      call_if_set(callbacks.on_connection_refused, address);
      break;
    case CloseCause::authentication_failed:
      call_if_set(
          callbacks.on_authentication_failure, address,
          detail == other_version_cause ? detail : "authentication failed, because its token differs");
      break;
    case CloseCause::other_job:
      call_if_set(callbacks.on_other_job, address);
      break;
    case CloseCause::interrupted:
    case CloseCause::unreachable:
      call_if_set(callbacks.on_unreachable, address, detail);
      break;
  }
}

bool TransportContext::evict_client_connection(Duration min_age) const {
  const auto get_priority = [](const Connection& connection) {
    return std::pair(connection.get_idle_duration(), connection.get_age());
  };
  Connection* victim = nullptr;
  for (const auto& connection : connections) {
    if (connection->get_phase() == Connection::Phase::established && connection->get_age() >= min_age &&
        connection->get_hello().advertised_address.empty() &&
        (victim == nullptr || get_priority(*connection) > get_priority(*victim))) {
      victim = connection.get();
    }
  }
  if (victim != nullptr) {
    victim->close(CloseCause::unreachable, "the limit of open files leaves too few sockets");
  }
  return victim != nullptr;
}

void TransportContext::schedule_flush(Peer& peer) {
  dirty_peers_.push_back(&peer);
  schedule_event_end();
}

void TransportContext::schedule_event_end() {
  if (!is_in_event_ && !std::exchange(is_event_end_posted_, true)) {
    asio::post(io_context, guard_handler([this] {
                 is_event_end_posted_ = false;
                 end_event();
               }));
  }
}

}  // namespace lifeline::detail
