// The read and write paths of a connection.
#include <sys/socket.h>

#include <utility>

#include "lifeline/detail/codec.hpp"
#include "transport/connection.hpp"

namespace lifeline::detail {
namespace {

/// Limit for all that a peer sends before its handshake is complete. A real one sends about 400 bytes.
constexpr std::size_t max_handshake_size = 2048;

/// After this many bytes, other connections and timers get their turn.
constexpr std::size_t max_turn_size = 256 * 1024;
constexpr std::size_t max_bulk_turn_size = 1024 * 1024;

}  // namespace

template <typename Outcome>
bool Connection::start_bulk_operation(std::function<Outcome(int descriptor)> operation,
                                      void (Connection::*handler)(const Outcome&)) {
  // The handler takes over the reference, so no bulk thread destroys a connection.
  const bool is_posted = context_.bulk_threads.post_operation(
      socket_.native_handle(), [self = shared_from_this(), operation = std::move(operation), handler,
                                executor = context_.io_context.get_executor()](int descriptor) mutable {
        asio::post(executor, [outcome = operation(descriptor), self = std::move(self), handler] {
          if (self->phase_ != Phase::closed) {
            self->context_.run_event([&] { (*self.*handler)(outcome); });
          }
        });
      });
  context_.counters.bulk_operation_count += is_posted ? 1 : 0;
  return is_posted;
}

void Connection::on_readable() {
  if (start_bulk_read()) {
    return;
  }
  // Emptying the socket can make the kernel send an acknowledgement, which a reply would carry for free. So
  // the bytes stay there until they are handled. Those of a handshake do not, since a close would then be a
  // reset.
  // Bulk data does not either, since it would keep the receive window closed.
  const bool keeps_bytes = was_established_ && last_read_size_ < max_record_size;
  const ReceivedBytes received = receive_bytes(socket_.native_handle(), keeps_bytes ? MSG_PEEK : 0);
  record_input(received.bytes.size());
  if (!received.bytes.empty()) {
    process_input(received.bytes);
  }
  finish_read(received.error);
  if (keeps_bytes && phase_ != Phase::closed && !received.bytes.empty()) {
    read_error_ = discard_input(socket_, received.bytes.size());
    close_if_input_ended();
  }
  wait_for_input();
}

void Connection::wait_for_input() {
  if (phase_ != Phase::closed && !read_error_) {
    wait_for(Socket::wait_read, &Connection::on_readable);
  }
}

bool Connection::start_bulk_read() {
  return was_established_ && context_.bulk_threads.choose_bulk_thread(&reader_, last_read_size_) &&
         start_bulk_operation<FrameBatch>(
             [this](int descriptor) { return reader_.value().read_batch(descriptor, max_bulk_turn_size); },
             &Connection::on_bulk_read);
}

void Connection::on_bulk_read(const FrameBatch& batch) {
  record_input(batch.received_size);
  // The next batch is read while this one is handled.
  const bool is_reading = batch.may_have_more && !batch.malformed_cause && start_bulk_read();
  for (const auto& [kind, payload] : batch.frames) {
    if (phase_ != Phase::closed) {
      process_frame({kind, payload.get_view()});
    }
  }
  if (batch.malformed_cause && phase_ != Phase::closed) {
    close_after_bad_input(*batch.malformed_cause);
  }
  finish_read(batch.error);
  if (!is_reading) {
    wait_for_input();
  }
}

void Connection::record_input(std::size_t size) {
  last_read_size_ = size;
  context_.counters.received_bytes += size;
  idle_duration_ = size > 0 ? Duration{} : idle_duration_;
}

void Connection::finish_read(const std::error_code& error) {
  read_error_ = error;
  close_if_input_ended();
  context_.end_batch();
  if (!was_established_ || !pending_frames_.empty()) {
    write();
  }
}

// R30: the kernel reports a reset to one call only. If that was a write, a read then finds the end of the
// stream, as after a FIN. A write gets `broken_pipe` for a reset that follows the peer's FIN.
void Connection::close_if_input_ended() {
  if (read_error_ && !is_writing_in_bulk_ && phase_ != Phase::closed) {
    close_after_error(read_error_ == std::errc::broken_pipe && write_error_ ? write_error_ : read_error_);
  }
}

void Connection::process_input(std::span<char> input) {
  while (phase_ != Phase::closed) {
    std::optional<Frame> frame;
    // Observers run outside the try block, because their own DecodeErrors say nothing about this connection.
    try {
      if (phase_ <= Phase::handshaking) {
        BytesView unread_input(input.data(), input.size());
        if (!continue_handshake(unread_input)) {
          return;
        }
        input = input.last(unread_input.size());
      }
      frame = reader_.value().read_frame(input);
    } catch (const TlsError& error) {
      close_after_bad_input(error.what());
    } catch (const DecodeError& error) {
      close_after_bad_input(error.what());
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
  writer_.set_cipher(RecordCipher(tls_->get_record_secret(is_dialer_ ? TlsRole::client : TlsRole::server)));
  reader_.emplace(RecordCipher(tls_->get_record_secret(is_dialer_ ? TlsRole::server : TlsRole::client)));
  tls_.reset();
  if (is_dialer_) {
    hello_.job_id = context_.job_id;
    append_frame(pending_frames_, FrameKind::hello, encode(hello_));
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
  tls_.emplace(context_.tls, TlsRole::server, writer_.get_output());
  tls_->continue_handshake(unread_input);
  if (!tls_->has_accepted_key()) {
    throw TlsError("the first record does not prove the key");
  }
  phase_ = Phase::handshaking;
  client_random_ = tls_->get_client_random();
  observer_->on_verified(*this);
}

void Connection::process_frame(const Frame& frame) {
  if ((frame.kind == FrameKind::hello) != (phase_ == Phase::awaiting_hello) || has_received_close_) {
    close_after_bad_input("frame is out of order");
  } else if (frame.kind == FrameKind::message) {
    if (!close_if_other_job()) {
      observer_->on_message(frame.payload);
    }
  } else if (frame.kind == FrameKind::job_id) {
    process_job_id(frame.payload);
  } else if (frame.kind == FrameKind::hello) {
    process_hello(frame.payload);
  } else {
    has_received_close_ = true;
    has_received_exit_ = frame.kind == FrameKind::exit;
    begin_close();
    write();
  }
}

void Connection::process_hello(BytesView payload) {
  try {
    hello_ = decode_hello(payload);
  } catch (const DecodeError& error) {
    close_after_bad_input(error.what());
    return;
  }
  peer_job_id_ = hello_.job_id;
  if (context_.job_id.is_known() && context_.job_id != peer_job_id_) {
    announce_job_id();
  }
  if (!close_if_other_job()) {
    complete_handshake();
  }
}

void Connection::process_job_id(BytesView payload) {
  try {
    peer_job_id_ = decode<JobId>(payload);
  } catch (const DecodeError& error) {
    close_after_bad_input(error.what());
    return;
  }
  close_if_other_job();
}

bool Connection::close_if_other_job() {
  const bool is_other_job = are_different_jobs(context_.job_id, peer_job_id_);
  if (is_other_job) {
    close(CloseCause::other_job, other_job_cause);
  }
  return is_other_job;
}

void Connection::announce_job_id() {
  // In an earlier phase, the hello or the answer to it carries the id.
  if (phase_ == Phase::awaiting_hello || phase_ == Phase::established) {
    append_frame(pending_frames_, FrameKind::job_id, encode(context_.job_id));
    write();
  }
}

void Connection::send_no_op() {
  if (phase_ == Phase::established && pending_frames_.empty()) {
    append_frame(pending_frames_, FrameKind::no_op);
    write();
  }
}

void Connection::append_last_frame() {
  phase_ = Phase::closing;
  detach_queue();
  idle_duration_ = {};
  append_frame(pending_frames_, context_.is_closing ? FrameKind::exit : FrameKind::close);
}

void Connection::write() {
  if (is_awaiting_writable_ || is_writing_in_bulk_ || write_error_ || phase_ < Phase::handshaking ||
      phase_ == Phase::closed) {
    return;
  }
  const std::size_t queued_size = queue_ ? queue_->get_byte_count() : 0;
  if (phase_ == Phase::established && is_draining_ && queued_size == 0) {
    append_last_frame();
  }
  if (!pending_frames_.empty()) {
    writer_.append_record(std::exchange(pending_frames_, {}));
  }
  is_writing_in_bulk_ = context_.bulk_threads.choose_bulk_thread(&writer_, queued_size) &&
                        start_bulk_operation<WriteOutcome>(
                            [this, queue = queue_](int descriptor) {
                              return writer_.write_socket(descriptor, queue.get(), max_bulk_turn_size);
                            },
                            &Connection::on_bulk_write);
  if (is_writing_in_bulk_) {
    return;
  }
  const WriteOutcome outcome =
      writer_.write_socket(socket_.native_handle(), queued_size > 0 ? queue_.get() : nullptr, max_turn_size);
  record_output(outcome);
  if (outcome.end != WriteOutcome::End::complete || (is_draining_ && phase_ == Phase::established)) {
    wait_for_space();
  } else if (has_received_close_ && !std::exchange(is_shut_down_, true)) {
    shutdown(socket_.native_handle(), SHUT_WR);
  }
}

void Connection::on_bulk_write(const WriteOutcome& outcome) {
  is_writing_in_bulk_ = false;
  record_output(outcome);
  close_if_input_ended();
  if (outcome.end == WriteOutcome::End::socket_full) {
    wait_for_space();
  } else {
    write();
  }
}

void Connection::record_output(const WriteOutcome& outcome) {
  // After an error the socket is readable too, and on_readable() first delivers what the peer has sent.
  write_error_ = outcome.error;
  context_.counters.sent_message_count += outcome.message_count;
  context_.counters.sent_bytes += outcome.sent_size;
  written_size_ += outcome.sent_size;
  idle_duration_ = outcome.sent_size > 0 ? Duration{} : idle_duration_;
}

void Connection::wait_for_space() {
  if (phase_ != Phase::closed && !write_error_) {
    is_awaiting_writable_ = true;
    wait_for(Socket::wait_write, &Connection::on_writable);
  }
}

void Connection::on_writable() {
  is_awaiting_writable_ = false;
  write();
}

}  // namespace lifeline::detail
