// The read and write paths of a connection.
#include <sys/socket.h>

#include <utility>

#include "lifeline/detail/codec.hpp"
#include "transport/connection.hpp"

namespace lifeline::detail {
namespace {

/// Limit for all that a peer sends before its handshake is complete. A real one sends about 400 bytes.
constexpr std::size_t max_handshake_size = 2048;

/// Messages are encrypted for one send() until this size is reached. Encrypted data cannot be overtaken.
constexpr std::size_t target_write_size = 64 * 1024;

/// After this many writes, other connections and timers get their turn.
constexpr int max_writes_per_turn = 4;

}  // namespace

void Connection::on_readable() {
  std::vector<char>& buffer = context_.receive_buffer;
  const ssize_t size = recv(socket_.native_handle(), buffer.data(), buffer.size(), 0);
  if (size > 0) {
    context_.counters.received_bytes += size;
    idle_duration_ = {};
    process_input({buffer.data(), static_cast<std::size_t>(size)});
  } else if (size == 0) {
    // The kernel also reports `broken_pipe` for a reset that follows the peer's FIN.
    close_after_error(write_error_ ? write_error_ : std::make_error_code(std::errc::broken_pipe));
  } else if (errno != EAGAIN && errno != EINTR) {
    close_after_error(get_last_error());
  }
  // Replies leave before the system call that renews the wait.
  context_.end_batch();
  if (!output_.empty()) {
    write();
  }
  if (phase_ != Phase::closed) {
    wait_for(Socket::wait_read, &Connection::on_readable);
  }
}

void Connection::process_input(BytesView input) {
  BytesView record;
  while (phase_ != Phase::closed) {
    std::optional<Frame> frame;
    // Observers run outside the try block, because their own DecodeErrors say nothing about this connection.
    try {
      if (phase_ <= Phase::handshaking && !continue_handshake(input)) {
        return;
      }
      while (!(frame = decoder_.read_frame(record)) && !input.empty()) {
        record = tls_->read_record(input, context_.received_record);
      }
      if (frame) {
        validate_frame(*frame);
      }
    } catch (const TlsError& error) {
      close_after_bad_input(error);
      return;
    } catch (const DecodeError& error) {
      close_after_bad_input(error);
      return;
    }
    if (!frame) {
      return;
    }
    process_frame(*frame);
  }
}

bool Connection::continue_handshake(BytesView& input) {
  if (phase_ == Phase::awaiting_client_hello) {
    collect_client_hello(input);
    return false;
  }
  handshake_size_ += input.size();
  if (!tls_->continue_handshake(input)) {
    if (handshake_size_ > max_handshake_size) {
      throw TlsError("the handshake exceeds its size limit");
    }
    return false;
  }
  if (is_dialer_) {
    write_frame(FrameKind::hello, encode(hello_));
    complete_handshake();
  } else {
    phase_ = Phase::awaiting_hello;
  }
  return phase_ != Phase::closed;
}

void Connection::collect_client_hello(BytesView input) {
  client_hello_.append(input.substr(0, max_handshake_size));
  const std::size_t record_size = get_tls_record_size(client_hello_);
  if (record_size > max_handshake_size) {
    throw TlsError("the first record is not a ClientHello within the size limit");
  }
  if (record_size == 0 || client_hello_.size() < record_size) {
    return;
  }
  const Bytes record = std::exchange(client_hello_, {});
  BytesView unread_input = record;
  tls_.emplace(context_.tls, TlsRole::server, output_);
  tls_->continue_handshake(unread_input);
  if (!tls_->has_accepted_key()) {
    throw TlsError("the first record does not prove the key");
  }
  phase_ = Phase::handshaking;
  observer_->on_verified(*this);
}

void Connection::validate_frame(const Frame& frame) {
  if ((frame.kind == FrameKind::hello) != (phase_ == Phase::awaiting_hello) || has_received_close_) {
    throw DecodeError("frame is out of order");
  }
  if (frame.kind == FrameKind::hello) {
    hello_ = decode_hello(frame.payload);
  }
}

void Connection::process_frame(const Frame& frame) {
  if (frame.kind == FrameKind::message) {
    observer_->on_message(frame.payload);
  } else if (frame.kind == FrameKind::hello) {
    complete_handshake();
  } else {
    has_received_close_ = true;
    has_received_exit_ = frame.kind == FrameKind::exit;
    begin_close();
    write();
  }
}

void Connection::send_no_op() {
  if (phase_ == Phase::established) {
    write_frame(FrameKind::no_op);
    write();
  }
}

void Connection::write_frame(FrameKind kind, BytesView payload) {
  context_.outgoing_record.clear();
  append_frame(context_.outgoing_record, kind, payload);
  encrypt_record();
}

void Connection::write_last_frame() {
  phase_ = Phase::closing;
  idle_duration_ = {};
  write_frame(context_.is_closing ? FrameKind::exit : FrameKind::close);
}

void Connection::encrypt_record() {
  try {
    tls_->write_record(context_.outgoing_record);
  } catch (const TlsError&) {
    write_error_ = std::make_error_code(std::errc::protocol_error);
    post_failure(write_error_);
  }
}

void Connection::encrypt_queued_messages() {
  if (phase_ != Phase::established) {
    return;
  }
  while (has_queued_messages() && output_.size() < target_write_size && !write_error_) {
    context_.outgoing_record.clear();
    context_.counters.sent_message_count += queue_->fill_record(context_.outgoing_record);
    encrypt_record();
  }
  if (is_draining_ && !has_queued_messages()) {
    write_last_frame();
  }
}

void Connection::write() {
  if (is_awaiting_writable_ || write_error_ || !tls_) {
    return;
  }
  if (output_.empty()) {
    output_.swap(context_.spare_output);
  }
  bool has_more = true;
  for (int write_count = 0; has_more && write_count < max_writes_per_turn; ++write_count) {
    encrypt_queued_messages();
    if (!transmit_output()) {
      break;
    }
    has_more = phase_ == Phase::established && has_queued_messages();
  }
  if (output_.empty()) {
    if (output_.capacity() > context_.spare_output.capacity()) {
      output_.swap(context_.spare_output);
    }
    Bytes().swap(output_);
  }
  if (has_more && !write_error_) {
    is_awaiting_writable_ = true;
    wait_for(Socket::wait_write, &Connection::on_writable);
  } else if (has_received_close_ && !std::exchange(is_shut_down_, true)) {
    shutdown(socket_.native_handle(), SHUT_WR);
  }
}

void Connection::on_writable() {
  is_awaiting_writable_ = false;
  write();
}

bool Connection::transmit_output() {
  if (output_.empty()) {
    return true;
  }
  const ssize_t size = send(socket_.native_handle(), output_.data(), output_.size(), MSG_NOSIGNAL);
  if (size < 0) {
    // The socket is now readable too, and on_readable() first delivers what the peer sent before it failed.
    if (errno != EAGAIN && errno != EINTR) {
      write_error_ = get_last_error();
    }
    return false;
  }
  context_.counters.sent_bytes += size;
  written_size_ += size;
  idle_duration_ = {};
  output_.erase(0, size);
  return output_.empty();
}

}  // namespace lifeline::detail
