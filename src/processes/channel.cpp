#include "processes/channel.hpp"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "wire/forked_descriptors.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t min_buffer_size = std::size_t{64} << 10U;
constexpr std::size_t max_descriptor_count = 4;

struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(max_descriptor_count * sizeof(int))> bytes{};
};

void attach_descriptors(msghdr& message, ControlBuffer& control, std::span<const int> descriptors) {
  check_invariant(descriptors.size() <= max_descriptor_count, "the descriptors fit into the control buffer");
  const cmsghdr header{
      .cmsg_len = CMSG_LEN(descriptors.size_bytes()), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(control.bytes.data(), &header, sizeof(header));
  std::memcpy(control.bytes.data() + CMSG_LEN(0), descriptors.data(), descriptors.size_bytes());
  message.msg_control = control.bytes.data();
  message.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
}

}  // namespace

std::pair<OwnedDescriptor, OwnedDescriptor> make_socket_pair() {
  std::array<int, 2> sockets{};
  require_success(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()), "socketpair");
  return {OwnedDescriptor(sockets[0]), OwnedDescriptor(sockets[1])};
}

bool has_hung_up(int descriptor) {
  pollfd entry{.fd = descriptor};
  return ::poll(&entry, 1, 0) > 0;
}

Channel::Channel(OwnedDescriptor socket) : socket_(std::move(socket)) {
  close_in_forked_children(socket_.get_number());
}

void Channel::set_poll_interval(Duration interval) const {
  const std::int64_t microsecond_count = interval / std::chrono::microseconds(1);
  const timeval timeout{.tv_sec = microsecond_count / std::micro::den,
                        .tv_usec = microsecond_count % std::micro::den};
  require_success(::setsockopt(get_descriptor(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout)),
                  "setsockopt");
}

void Channel::send_frame(Bytes& frame, std::span<const int> descriptors) const {
  const std::uint64_t payload_size = frame.size() - sizeof(FrameHeader);
  const FrameHeader header{.payload_size = payload_size, .inverted_size = ~payload_size};
  std::memcpy(frame.data(), &header, sizeof(header));
  ControlBuffer control;
  for (std::size_t offset = 0; offset < frame.size();) {
    iovec range{.iov_base = frame.data() + offset, .iov_len = frame.size() - offset};
    msghdr message{.msg_iov = &range, .msg_iovlen = 1};
    if (offset == 0 && !descriptors.empty()) {
      attach_descriptors(message, control, descriptors);
    }
    const ssize_t size = TEMP_FAILURE_RETRY(::sendmsg(get_descriptor(), &message, MSG_NOSIGNAL));
    if (size < 0) {
      throw ChannelClosed();
    }
    offset += static_cast<std::size_t>(size);
  }
}

BytesView Channel::receive_frame(const std::function<void()>& on_timeout) {
  FrameHeader header;
  buffer_input(sizeof(header), on_timeout);
  std::memcpy(&header, buffer_.data() + begin_offset_, sizeof(header));
  if (header.inverted_size != ~header.payload_size) {
    throw ChannelClosed();
  }
  begin_offset_ += sizeof(header);
  buffer_input(header.payload_size, on_timeout);
  return BytesView(buffer_).substr(std::exchange(begin_offset_, begin_offset_ + header.payload_size),
                                   header.payload_size);
}

void Channel::buffer_input(std::size_t size, const std::function<void()>& on_timeout) {
  if (end_offset_ - begin_offset_ >= size) {
    return;
  }
  std::memmove(buffer_.data(), buffer_.data() + begin_offset_, end_offset_ - begin_offset_);
  end_offset_ -= std::exchange(begin_offset_, 0);
  if (const std::size_t buffer_size = std::max(size, min_buffer_size); buffer_size != buffer_.size()) {
    buffer_.resize(buffer_size);
    buffer_.shrink_to_fit();
  }
  while (end_offset_ < size) {
    if (!read_socket() && on_timeout) {
      on_timeout();
    }
  }
}

bool Channel::read_socket() {
  ControlBuffer control;
  iovec range{.iov_base = buffer_.data() + end_offset_, .iov_len = buffer_.size() - end_offset_};
  msghdr message{.msg_iov = &range,
                 .msg_iovlen = 1,
                 .msg_control = control.bytes.data(),
                 .msg_controllen = control.bytes.size()};
  const ssize_t size = ::recvmsg(get_descriptor(), &message, MSG_CMSG_CLOEXEC);
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) {
    return false;
  }
  if (size <= 0 || (message.msg_flags & MSG_CTRUNC) != 0) {
    throw ChannelClosed();
  }
  end_offset_ += static_cast<std::size_t>(size);
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message)) {
    for (std::size_t offset = CMSG_LEN(0); offset < header->cmsg_len; offset += sizeof(int)) {
      int descriptor = -1;
      std::memcpy(&descriptor, control.bytes.data() + offset, sizeof(descriptor));
      descriptors_.emplace_back(descriptor);
    }
  }
  return true;
}

}  // namespace lifeline::detail
