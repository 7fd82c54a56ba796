// The life cycle of a connection: dialing, timeouts and closing. connection_io.cpp moves its bytes.
#include "transport/connection.hpp"

#include <algorithm>
#include <utility>

namespace lifeline::detail {
namespace {

/// A stall lasts at least this many round trips, so that slow links get time to retransmit.
constexpr int min_stall_round_trips = 8;

constexpr std::chrono::seconds keepalive_interval(10);

/// Such a connection never closes for idleness, so only the kernel can notice that the other host is down.
bool is_permanent(const Hello& hello) {
  return hello.advertised_address.empty() || hello.purpose == Purpose::sentinel;
}

}  // namespace

std::shared_ptr<Connection> Connection::dial_peer(TransportContext& context, ConnectionObserver& observer,
                                                  Hello hello) {
  auto connection = std::make_shared<Connection>(context, observer);
  connection->is_dialer_ = true;
  connection->hello_ = std::move(hello);
  context.connections.insert(connection);
  ++context.counters.dial_count;
  connection->resolve();
  return connection;
}

Connection::Connection(TransportContext& context, ConnectionObserver& observer)
    : context_(context), observer_(&observer), socket_(context.io_context) {}

void Connection::start_accepted() {
  phase_ = Phase::awaiting_client_hello;
  context_.connections.insert(shared_from_this());
  on_readable();
}

void Connection::resolve() {
  const std::optional<HostAndPort> address = parse_address(hello_.dialed_address);
  if (!address) {
    post_failure(std::make_error_code(std::errc::invalid_argument));
    return;
  }
  context_.resolver.resolve_host(
      address->host, [weak_self = weak_from_this(), port = address->port](
                         const std::error_code& error, const asio::ip::address& resolved_address) {
        const auto self = weak_self.lock();
        if (!self || self->phase_ == Phase::closed) {
          return;
        }
        if (error) {
          self->post_failure(error);
        } else {
          self->connect({resolved_address, port});
        }
      });
}

void Connection::connect(const Endpoint& endpoint) {
  age_ = {};
  if (!context_.is_out_of_sockets()) {
    return open_socket(endpoint);
  }
  post_event([this, endpoint] {
    // The messages of a node precede those of its clients. A client leaves its own requests time for a reply.
    const Duration min_age = hello_.advertised_address.empty() ? 2 * context_.tick_period : Duration{};
    if (context_.is_out_of_sockets() && !context_.evict_client_connection(min_age)) {
      close_after_error(std::make_error_code(std::errc::too_many_files_open));
    } else if (phase_ != Phase::closed) {  // A callback of the eviction may have dropped this connection.
      open_socket(endpoint);
    }
  });
}

void Connection::open_socket(const Endpoint& endpoint) {
  if (const std::error_code error = start_connecting(socket_, endpoint)) {
    post_failure(error);
  } else {
    wait_for(Socket::wait_write, &Connection::on_connected);
  }
}

void Connection::on_connected() {
  if (const std::error_code error = get_connect_result(socket_)) {
    close_after_error(error);
    return;
  }
  phase_ = Phase::handshaking;
  tls_.emplace(context_.tls, TlsRole::client, writer_.get_output());
  process_input({});
  write();
  wait_for_input();
}

void Connection::complete_handshake() {
  phase_ = Phase::established;
  was_established_ = true;
  ++context_.counters.established_connection_count;
  delay_acknowledgements(socket_);
  if (is_permanent(hello_)) {
    enable_keepalive(socket_, keepalive_interval);
  }
  observer_->on_established(*this);
}

void Connection::wait_for(Socket::wait_type condition, void (Connection::*handler)()) {
  is_watching_writability_ = is_watching_writability_ || condition == Socket::wait_write;
  // Destroying the Transport closes every connection, so an open connection implies a valid context.
  socket_.async_wait(condition, [self = shared_from_this(), handler](const std::error_code& /*error*/) {
    if (self->phase_ != Phase::closed) {
      self->context_.run_event([&] { (*self.*handler)(); });
    }
  });
}

void Connection::attach_queue(std::shared_ptr<SendQueue> queue) {
  queue_ = std::move(queue);
  queue_->set_writer(&writer_);
}

void Connection::detach_queue() {
  if (queue_) {
    std::exchange(queue_, nullptr)->set_writer(nullptr);
  }
}

void Connection::begin_close() {
  if (phase_ == Phase::established) {
    append_last_frame();
    write();
  }
}

void Connection::close_when_drained() {
  is_draining_ = true;
  write();
}

void Connection::abort() {
  // R30. A dialer is established as soon as it has the acceptor's part of the handshake.
  if (phase_ >= Phase::handshaking && !is_shut_down_ && !context_.is_closing) {
    enable_reset_on_close(socket_);
  }
  phase_ = Phase::closed;
  detach_queue();
  std::error_code ignored_error;
  socket_.close(ignored_error);  // NOLINT(bugprone-unused-return-value): it repeats `ignored_error`.
  tls_.reset();
  context_.connections.erase(shared_from_this());
}

void Connection::close(CloseCause cause, const std::string& detail) {
  const auto self = shared_from_this();
  abort();
  observer_->on_closed(*this, cause, detail);
}

void Connection::post_event(std::function<void()> handler) {
  asio::post(context_.io_context, [self = shared_from_this(), handler = std::move(handler)] {
    if (self->phase_ != Phase::closed) {
      self->context_.run_event(handler);
    }
  });
}

void Connection::post_failure(const std::error_code& error) {
  post_event([this, error] { close_after_error(error); });
}

void Connection::close_after_error(const std::error_code& error) {
  const bool is_closed_by_peer = error == std::errc::connection_reset || error == std::errc::broken_pipe;
  if (has_received_close_) {
    close(CloseCause::agreed, {});
  } else if (error == std::errc::connection_refused) {
    close(CloseCause::refused, error.message());
  } else if (!is_closed_by_peer) {
    close(CloseCause::unreachable, error.message());
  } else if (was_established_) {
    close(error == std::errc::broken_pipe ? CloseCause::closed : CloseCause::lost, error.message());
  } else {
    close(CloseCause::interrupted, "the peer closed the connection during the handshake");
  }
}

void Connection::close_after_bad_input(const std::string& cause) {
  if (phase_ <= Phase::handshaking) {
    // The TLS alert tells a dialer that its token is wrong.
    record_output(writer_.write_socket(socket_.native_handle(), nullptr, SIZE_MAX));
  }
  context_.counters.protocol_error_count += phase_ >= Phase::awaiting_hello ? 1 : 0;
  close(was_established_ ? CloseCause::lost : CloseCause::authentication_failed, cause);
}

void Connection::on_tick() {
  if (phase_ == Phase::closed) {
    return;
  }
  // The values before this tick are lower bounds of the true durations.
  const Duration age = std::exchange(age_, age_ + context_.tick_period);
  const Duration idle_duration = std::exchange(idle_duration_, idle_duration_ + context_.tick_period);
  const TransportOptions& options = context_.options;

  // The second tick after the last traffic follows the kernel's timer for acknowledgements.
  if (was_established_ && idle_duration <= context_.tick_period) {
    delay_acknowledgements(socket_);
  }
  if (phase_ == Phase::established && !is_awaiting_writable_ &&
      std::exchange(is_watching_writability_, false)) {
    stop_watching_writability(socket_);
  }
  if (!was_established_ && age >= get_handshake_timeout()) {
    close(CloseCause::unreachable,
          phase_ == Phase::connecting ? "the TCP connect timed out" : "the TLS handshake timed out");
  } else if (phase_ == Phase::closing && idle_duration >= options.handshake_timeout) {
    close(CloseCause::unreachable, "the peer stopped reading");
  } else if (check_stall()) {
    ++context_.counters.stalled_connection_count;
    enable_reset_on_close(socket_);
    close(CloseCause::unreachable, "the peer's host stopped acknowledging data");
  } else if (phase_ == Phase::established) {
    if (idle_duration >= options.idle_timeout && !is_writing_in_bulk_ && !is_permanent(hello_)) {
      ++context_.counters.idle_close_count;
      begin_close();
    }
  } else if (phase_ >= Phase::handshaking && idle_duration >= options.stall_timeout &&
             !std::exchange(has_fast_keepalive_, true)) {
    // Messages wait for the peer's answer, and nothing is in flight that would reveal a broken path.
    enable_keepalive(socket_, std::chrono::seconds(1));
  }
}

Duration Connection::get_handshake_timeout() const {
  const TransportOptions& options = context_.options;
  if (is_dialer_ && hello_.purpose == Purpose::probe_callback) {
    return std::min(hello_.probe_timeout, options.handshake_timeout);
  }
  // A fresh dial recovers sooner than the kernel's backoff. Probes have no second attempt, so they keep
  // waiting.
  const bool is_retried =
      phase_ == Phase::connecting && socket_.is_open() && hello_.purpose == Purpose::messages;
  return is_retried ? options.stall_timeout : options.handshake_timeout;
}

bool Connection::check_stall() {
  if (acknowledged_size_ == written_size_ || is_writing_in_bulk_) {
    return false;
  }
  const SendState state = get_send_state(socket_);
  const std::uint64_t acknowledged_size = written_size_ - state.unacknowledged_size;
  const bool has_progress = std::exchange(acknowledged_size_, acknowledged_size) != acknowledged_size;
  if (has_progress || !state.is_awaiting_acknowledgement) {
    stall_duration_ = {};
    return false;
  }
  stall_duration_ += context_.tick_period;
  return stall_duration_ >=
         std::max(context_.options.stall_timeout, min_stall_round_trips * state.round_trip_time);
}

}  // namespace lifeline::detail
