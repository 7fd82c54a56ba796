#include "transport/listener.hpp"

#include <utility>

namespace lifeline::detail {
namespace {

/// Each accept can cost a key exchange, so established connections get their turn after this many.
constexpr int max_accepts_per_turn = 4;

/// They take about 2.5 MB.
constexpr std::size_t max_incomplete_handshake_count = 65'536;

}  // namespace

Listener::Listener(TransportContext& context, std::function<void(Connection&)> on_authenticated)
    : context_(context),
      on_authenticated_(std::move(on_authenticated)),
      socket_(context.io_context),
      // The unverified and the verified connections together can reach three times this limit.
      max_unauthenticated_count_(
          std::min(context.options.max_unauthenticated_connections, context.max_socket_count / 4)) {}

std::uint16_t Listener::listen(const Address& bind_address) {
  const std::optional<HostAndPort> address = parse_address(bind_address);
  if (!address) {
    throw std::invalid_argument("listen address '" + bind_address + "' is not of the form HOST:PORT");
  }
  std::error_code error;
  ip_address_ = resolve_address(address->host, error);
  if (error) {
    throw std::system_error(error, "cannot listen at " + bind_address);
  }
  const std::uint16_t port = start_listening(socket_, {ip_address_, address->port});
  wait_for_connections();
  return port;
}

void Listener::listen_when_free(const Listener& other, std::uint16_t port) {
  ip_address_ = other.ip_address_;
  awaited_port_ = port;
}

void Listener::wait_for_connections() {
  if (!is_listening() || is_paused() || std::exchange(is_waiting_, true)) {
    return;
  }
  socket_.async_wait(Socket::wait_read, context_.guard_handler([this](const std::error_code& /*error*/) {
    context_.run_event([this] { accept_connections(); });
  }));
}

void Listener::accept_connections() {
  is_waiting_ = false;
  for (int count = 0; count < max_accepts_per_turn && is_listening() && !is_paused(); ++count) {
    if (context_.is_out_of_sockets() && count > 0) {
      break;  // Only the next turn shows whether a further connection is pending.
    }
    // The pending connection may be a member's. Each client keeps its socket long enough to be served.
    if (context_.is_out_of_sockets() && unverified_connections_.empty() &&
        !context_.evict_client_connection(context_.options.stall_timeout)) {
      return;  // The next tick tries again.
    }
    const auto connection = std::make_shared<Connection>(context_, *this);
    const std::error_code error = context_.is_out_of_sockets()
                                      ? std::make_error_code(std::errc::too_many_files_open)
                                      : connection->accept(socket_);
    if (error == std::errc::resource_unavailable_try_again || error == std::errc::connection_aborted) {
      break;
    }
    if (error && unverified_connections_.empty()) {
      return;  // Out of descriptors or memory. The next tick tries again.
    }
    if (error) {
      evict_oldest(unverified_connections_);
      continue;
    }
    unverified_connections_.push_back(connection);
    connection->start_accepted();
    if (unverified_connections_.size() > max_unauthenticated_count_) {
      evict_oldest(unverified_connections_);
    }
  }
  wait_for_connections();
}

void Listener::on_verified(Connection& connection) {
  if (incomplete_client_randoms_.size() >= max_incomplete_handshake_count) {
    incomplete_client_randoms_.clear();
  }
  if (!incomplete_client_randoms_.insert(connection.get_client_random()).second) {
    // Without an alert, so a real peer dials again if a replay has overtaken its ClientHello.
    ++context_.counters.refused_handshake_count;
    connection.abort();
    return remove_connection(connection);
  }
  verified_connections_.push_back(connection.shared_from_this());
  std::erase(unverified_connections_, verified_connections_.back());
  // Only connections that were accepted before the pause can exceed the limit.
  if (verified_connections_.size() > 2 * max_unauthenticated_count_) {
    evict_oldest(verified_connections_);
  }
}

void Listener::on_established(Connection& connection) {
  incomplete_client_randoms_.erase(connection.get_client_random());
  remove_connection(connection);
  on_authenticated_(connection);
}

void Listener::on_closed(Connection& connection, CloseCause cause, const std::string& /*detail*/) {
  // A real peer abandons its dial when it has another connection.
  const bool is_abandoned = cause == CloseCause::interrupted;
  context_.counters.refused_handshake_count += is_abandoned ? 0 : 1;
  remove_connection(connection);
}

void Listener::on_tick() {
  if (awaited_port_) {
    try {
      start_listening(socket_, {ip_address_, *awaited_port_});
      awaited_port_.reset();
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the next tick tries again.
    }
  }
  // Replays of a recorded ClientHello never finish, and must not keep the listener paused.
  if (is_paused()) {
    while (!verified_connections_.empty() &&
           verified_connections_.front()->get_age() > context_.options.stall_timeout) {
      evict_oldest(verified_connections_);
    }
  }
  wait_for_connections();
}

void Listener::close() {
  awaited_port_.reset();
  if (is_listening()) {
    socket_.close();
  }
  for (ConnectionList* const connections : {&unverified_connections_, &verified_connections_}) {
    for (const auto& connection : std::exchange(*connections, {})) {
      connection->abort();
    }
  }
}

void Listener::evict_oldest(ConnectionList& connections) {
  ++context_.counters.refused_handshake_count;
  connections.front()->abort();
  connections.pop_front();
}

void Listener::remove_connection(const Connection& connection) {
  for (ConnectionList* const connections : {&unverified_connections_, &verified_connections_}) {
    std::erase_if(*connections, [&](const auto& other) { return other.get() == &connection; });
  }
  wait_for_connections();
}

bool Listener::is_paused() const {
  return verified_connections_.size() >= max_unauthenticated_count_;
}

}  // namespace lifeline::detail
