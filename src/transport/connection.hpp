#pragma once

#include <optional>

#include "transport/context.hpp"
#include "transport/record_reader.hpp"
#include "transport/record_writer.hpp"
#include "transport/socket.hpp"

namespace lifeline::detail {

/// The current owner of a connection. It is called only from event handlers, never from inside a call that it
/// made to the connection (except Connection::start_accepted, close and on_tick).
class ConnectionObserver {
 public:
  virtual ~ConnectionObserver() = default;

  /// An accepted connection sent a ClientHello that was made with the token, though possibly replayed.
  virtual void on_verified(Connection& /*connection*/) {}
  virtual void on_established(Connection& connection) = 0;
  virtual void on_message(BytesView /*message*/) {}
  virtual void on_closed(Connection& connection, CloseCause cause, const std::string& detail) = 0;
};

/// One encrypted TCP connection. While a bulk thread reads or writes, it owns `reader_` or `writer_`, and
/// uses no other member.
///
/// Closing by agreement: each side sends a close frame, at the latest in reply to the other's, and shuts down
/// its sending direction once it has received one. So the end of the stream proves that the peer has read
/// everything, and the next connection cannot overtake this one.
///
/// R30: a Transport that continues ends a connection by agreement or with a reset. So an exit frame, or a FIN
/// without a close frame, proves that the peer has exited.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  enum class Phase : std::uint8_t {
    connecting,
    awaiting_client_hello,  ///< Accepted. Has no TLS session yet.
    handshaking,
    awaiting_hello,
    established,
    closing,
    closed,
  };

  /// Dials `hello.dialed_address`, and sends `hello` with the last handshake message.
  static std::shared_ptr<Connection> dial_peer(TransportContext& context, ConnectionObserver& observer,
                                               Hello hello);

  Connection(TransportContext& context, ConnectionObserver& observer);

  /// Takes one pending connection of `listener`.
  std::error_code accept(Socket& listener) { return accept_connection(listener, socket_); }

  /// Starts the server side of the handshake, with whatever has already arrived.
  void start_accepted();

  /// Identifies the ClientHello of a verified connection.
  [[nodiscard]] std::uint64_t get_client_random() const { return client_random_; }

  void set_observer(ConnectionObserver& observer) { observer_ = &observer; }

  /// Makes `queue` the source of this connection's messages.
  void attach_queue(std::shared_ptr<SendQueue> queue);

  /// Writes as much as the socket takes, up to a limit per turn, and continues when it is writable.
  void write();

  void send_no_op();

  /// Sends the Transport's job id ahead of the queued messages. A peer with another one then closes.
  void announce_job_id();

  /// Closes an established connection by agreement. Messages still in the queue stay there.
  void begin_close();

  /// Calls begin_close() once the queue is empty.
  void close_when_drained();

  /// Closes the socket without agreement and without calling the observer.
  void abort();

  /// Like abort(), but calls the observer.
  void close(CloseCause cause, const std::string& detail);

  /// Checks the timeouts.
  void on_tick();

  [[nodiscard]] Phase get_phase() const { return phase_; }
  [[nodiscard]] bool is_dialer() const { return is_dialer_; }
  [[nodiscard]] bool was_established() const { return was_established_; }
  [[nodiscard]] bool has_received_exit() const { return has_received_exit_; }
  [[nodiscard]] JobId get_peer_job_id() const { return peer_job_id_; }
  [[nodiscard]] Duration get_age() const { return age_; }
  [[nodiscard]] Duration get_idle_duration() const { return idle_duration_; }

  /// The dialer's hello. On the accepting side it is known once the connection is established.
  [[nodiscard]] const Hello& get_hello() const { return hello_; }

 private:
  void detach_queue();
  void resolve();
  void connect(const Endpoint& endpoint);
  void open_socket(const Endpoint& endpoint);
  void on_connected();
  void wait_for(Socket::wait_type condition, void (Connection::*handler)());
  /// Runs `handler` in an event of its own, unless the connection has closed by then.
  void post_event(std::function<void()> handler);
  void post_failure(const std::error_code& error);
  void close_after_error(const std::error_code& error);
  void close_after_bad_input(const std::string& cause);

  /// Runs `operation` on a bulk thread, and then `handler` on this one. Returns false if it cannot.
  template <typename Outcome>
  bool start_bulk_operation(std::function<Outcome(int descriptor)> operation,
                            void (Connection::*handler)(const Outcome&));

  void wait_for_input();
  void on_readable();
  bool start_bulk_read();
  void on_bulk_read(const FrameBatch& batch);
  void record_input(std::size_t size);
  void finish_read(const std::error_code& error);
  void close_if_input_ended();
  void process_input(std::span<char> input);
  bool continue_handshake(BytesView& input);
  void collect_client_hello(BytesView input);
  void process_frame(const Frame& frame);
  void process_hello(BytesView payload);
  void process_job_id(BytesView payload);
  bool close_if_other_job();
  void complete_handshake();

  void wait_for_space();
  void on_writable();
  void on_bulk_write(const WriteOutcome& outcome);
  void record_output(const WriteOutcome& outcome);
  void append_last_frame();

  bool check_stall();
  [[nodiscard]] Duration get_handshake_timeout() const;

  TransportContext& context_;
  ConnectionObserver* observer_;
  Socket socket_;
  Phase phase_ = Phase::connecting;
  Hello hello_;
  JobId peer_job_id_;
  std::shared_ptr<SendQueue> queue_;

  Bytes client_hello_;    ///< Collected before a TLS session is allocated.
  Bytes pending_frames_;  ///< Of the connection itself. They precede the messages that are still queued.
  RecordWriter writer_;
  std::optional<TlsSession> tls_;       ///< During the handshake.
  std::optional<RecordReader> reader_;  ///< After the handshake.
  std::error_code read_error_;          ///< Reported when no write is running.
  std::error_code write_error_;         ///< Reported when the read side sees the end of the stream.

  Duration age_{};
  Duration idle_duration_{};   ///< Since the last byte was read or written.
  Duration stall_duration_{};  ///< Since the peer's kernel last acknowledged pending data.
  std::uint64_t handshake_size_ = 0;
  std::uint64_t client_random_ = 0;
  std::uint64_t written_size_ = 0;
  std::uint64_t acknowledged_size_ = 0;
  std::size_t last_read_size_ = 0;

  bool is_dialer_ = false;
  bool was_established_ = false;
  bool is_awaiting_writable_ = false;
  bool is_watching_writability_ = false;  ///< See stop_watching_writability().
  bool is_writing_in_bulk_ = false;
  bool is_draining_ = false;
  bool has_received_close_ = false;
  bool has_received_exit_ = false;
  bool is_shut_down_ = false;
  bool has_fast_keepalive_ = false;
};

}  // namespace lifeline::detail
