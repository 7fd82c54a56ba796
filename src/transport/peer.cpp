#include "transport/peer.hpp"

#include <algorithm>
#include <utility>

namespace lifeline::detail {
namespace {

using Phase = Connection::Phase;

/// A process that dies during a handshake refuses the next dial, which is the more precise report.
constexpr int max_interrupted_dials = 3;

/// The kernel repeats a lost SYN only after 1 s, so further dials start beside a pending one at this rate.
constexpr int dials_per_stall_timeout = 4;

}  // namespace

Peer::Peer(TransportContext& context, Address address)
    : context_(context), address_(std::move(address)), redial_timer_(context.io_context) {}

bool Peer::enqueue_message(Bytes message, Lane lane, const Splices& splices) {
  if (queue_->get_byte_count(lane) >= context_.options.max_queued_bytes ||
      (connections_.empty() && is_client_address(address_))) {
    return false;
  }
  queue_->push(std::move(message), lane, splices);
  mark_dirty();
  return true;
}

void Peer::mark_dirty() {
  if (!std::exchange(is_dirty_, true)) {
    context_.schedule_flush(*this);
  }
}

void Peer::flush() {
  is_dirty_ = false;
  if (sender_ == nullptr) {
    sender_ = find_connection(Phase::established);
    if (sender_ != nullptr) {
      sender_->attach_queue(queue_);
    }
  }
  if (context_.is_closing) {
    if (queue_->empty()) {
      cancel_dials();
    }
    for (const auto& connection : connections_) {
      connection->close_when_drained();
    }
  }
  if (sender_ != nullptr) {
    sender_->write();
  } else if (!queue_->empty() && connections_.empty()) {
    dial_when_allowed();
  }
}

void Peer::dial_when_allowed() {
  if (Clock::now() >= next_dial_time_) {
    dial_peer();
  } else if (!std::exchange(is_redial_scheduled_, true)) {
    redial_timer_.expires_at(next_dial_time_);
    redial_timer_.async_wait(context_.guard_handler([this](const std::error_code& /*error*/) {
      is_redial_scheduled_ = false;
      mark_dirty();
    }));
  }
}

void Peer::dial_peer() {
  next_dial_time_ = Clock::now() + context_.options.redial_interval;
  connections_.push_back(Connection::dial_peer(
      context_, *this, {.advertised_address = context_.advertised_address, .dialed_address = address_}));
}

void Peer::cancel_dials() {
  std::erase_if(connections_, [](const auto& connection) {
    if (!connection->was_established()) {
      connection->abort();
    }
    return !connection->was_established();
  });
}

void Peer::adopt_connection(Connection& connection) {
  connection.set_observer(*this);
  connections_.push_back(connection.shared_from_this());
  on_established(connection);
}

void Peer::on_established(Connection& connection) {
  interrupted_dial_count_ = 0;
  // The peer has not seen these dials established, because a dialer finishes its handshake first.
  cancel_dials();
  for (const auto& other : connections_) {
    if (other.get() != &connection && other->get_phase() == Phase::established) {
      settle_duplicate(*other, connection);
    }
  }
  mark_dirty();
}

void Peer::settle_duplicate(Connection& older, Connection& newer) const {
  const bool is_dialed_twice =
      !older.is_dialer() && older.get_hello().dialed_address == newer.get_hello().dialed_address;
  const bool has_lost_race = older.is_dialer() && context_.advertised_address > address_ &&
                             newer.get_hello().dialed_address == context_.advertised_address;
  if (is_dialed_twice || has_lost_race) {
    older.begin_close();
  } else {
    // The peer closes `newer` if it lost a race, but it may instead have dropped `older` unnoticed.
    older.send_no_op();
  }
}

void Peer::on_closed(Connection& connection, CloseCause cause, const std::string& detail) {
  std::erase_if(connections_, [&](const auto& other) { return other.get() == &connection; });
  if (sender_ == &connection) {
    sender_ = nullptr;
  }
  if (cause == CloseCause::agreed) {
    next_dial_time_ = {};  // If the peer has exited, only the next dial reports it.
  }
  mark_dirty();
  context_.report_exit(address_, connection, cause);
  if (context_.advertised_address.empty() || is_client_address(address_)) {
    // A client may be waiting for a reply, which can only come over this connection.
    const bool has_ended = cause == CloseCause::agreed || is_client_address(address_);
    cause = has_ended ? CloseCause::lost : cause;
  }
  const bool is_retried =
      cause == CloseCause::interrupted && ++interrupted_dial_count_ < max_interrupted_dials;
  const bool has_alternative =
      find_connection(Phase::established) != nullptr || find_connection(Phase::handshaking) != nullptr;
  if (cause != CloseCause::agreed && !is_retried && !has_alternative) {
    interrupted_dial_count_ = 0;
    drop_queue();
    context_.report_failure(address_, cause, detail);
  }
}

void Peer::on_tick() {
  const bool is_only_connecting = std::ranges::all_of(
      connections_, [](const auto& connection) { return connection->get_phase() == Phase::connecting; });
  if (!queue_->empty() && !connections_.empty() && is_only_connecting &&
      connections_.size() <= dials_per_stall_timeout &&
      connections_.back()->get_age() >= context_.options.stall_timeout / dials_per_stall_timeout) {
    dial_peer();
  }
}

void Peer::drop_queue() {
  context_.counters.dropped_message_count += queue_->clear();
}

bool Peer::keep_connection_open() {
  Connection* connection = find_connection(Phase::established);
  if (connection != nullptr) {
    connection->send_no_op();
  }
  return connection != nullptr;
}

void Peer::reset() {
  for (const auto& connection : std::exchange(connections_, {})) {
    connection->abort();
  }
  sender_ = nullptr;
  redial_timer_.cancel();
  drop_queue();
}

bool Peer::is_unused() const {
  return connections_.empty() && queue_->empty() && !is_dirty_ && !is_redial_scheduled_ &&
         Clock::now() >= next_dial_time_;
}

JobId Peer::get_job_id() const {
  const auto found = std::find_if(connections_.rbegin(), connections_.rend(), [](const auto& connection) {
    return connection->get_peer_job_id().is_known();
  });
  return found != connections_.rend() ? (*found)->get_peer_job_id() : JobId{};
}

Connection* Peer::find_connection(Phase phase) const {
  const auto found = std::ranges::find(connections_, phase, &Connection::get_phase);
  return found != connections_.end() ? found->get() : nullptr;
}

}  // namespace lifeline::detail
