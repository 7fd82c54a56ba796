#pragma once

#include <functional>
#include <span>
#include <stdexcept>
#include <vector>

#include "lifeline/detail/codec.hpp"
#include "processes/owned_descriptor.hpp"
#include "wire/types.hpp"

namespace lifeline::detail {

/// The other process has ended, or has sent something that is no message.
class ChannelClosed : public std::runtime_error {
 public:
  ChannelClosed() : std::runtime_error("the connection to a worker process or its template has closed") {}
};

/// Returns two connected Unix stream sockets.
std::pair<OwnedDescriptor, OwnedDescriptor> make_socket_pair();

/// Whether the other end of a socket or a pipe has closed. Does not block.
bool has_hung_up(int descriptor);

/// Exchanges messages with one process of this machine. Sending and receiving block, and throw ChannelClosed.
/// A forked child does not inherit the socket.
class Channel {
 public:
  explicit Channel(OwnedDescriptor socket);

  /// The peer gets duplicates of `descriptors`, of which there are at most four.
  template <typename Message>
  void send_message(const Message& message, std::span<const int> descriptors = {}) {
    Bytes frame(sizeof(FrameHeader), '\0');
    Encoder(frame).write(message);
    send_frame(frame, descriptors);
  }

  /// Calls `on_timeout` after each set_poll_interval() without input. It may throw.
  template <typename Message>
  Message receive_message(const std::function<void()>& on_timeout = {}) {
    return decode<Message>(receive_frame(on_timeout));
  }

  /// Returns those that have arrived with the messages since the last call.
  std::vector<OwnedDescriptor> take_descriptors() { return std::exchange(descriptors_, {}); }

  void set_poll_interval(Duration interval) const;

  [[nodiscard]] int get_descriptor() const { return socket_.get_number(); }

 private:
  struct FrameHeader {
    std::uint64_t payload_size = 0;
    std::uint64_t inverted_size = 0;  ///< Reveals a write of user code to the wrong descriptor.
  };

  void send_frame(Bytes& frame, std::span<const int> descriptors) const;

  /// The payload is valid until the next call.
  BytesView receive_frame(const std::function<void()>& on_timeout);
  void buffer_input(std::size_t size, const std::function<void()>& on_timeout);
  /// Returns false after a timeout or a signal.
  bool read_socket();

  OwnedDescriptor socket_;
  Bytes buffer_;
  std::size_t begin_offset_ = 0;  ///< The unread input lies between these two.
  std::size_t end_offset_ = 0;
  std::vector<OwnedDescriptor> descriptors_;
};

}  // namespace lifeline::detail
