#include "transport/socket.hpp"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "wire/forked_descriptors.hpp"

namespace lifeline::detail {
namespace {

/// The kernel takes no more data while this much is unsent. A control message waits behind at most this.
constexpr int max_unsent_size = 128 * 1024;

/// For this long the kernel, not the process, holds a connection that has sent nothing.
constexpr int deferred_accept_seconds = 10;

/// For snapshots, logs, host name lookups and the files of tasks.
constexpr rlim_t reserved_descriptor_count = 128;

template <typename Value>
void set_option(Socket& socket, int level, int name, const Value& value) {
  setsockopt(socket.native_handle(), level, name, &value, sizeof(value));
}

template <typename Value>
Value get_option(Socket& socket, int level, int name) {
  Value value{};
  socklen_t size = sizeof(value);
  getsockopt(socket.native_handle(), level, name, &value, &size);
  return value;
}

/// Gives `socket` the `descriptor` that a system call just returned.
std::error_code assign_descriptor(Socket& socket, int descriptor) {
  if (descriptor < 0) {
    return get_last_error();
  }
  close_in_forked_children(descriptor);
  std::error_code error;
  if (socket.assign(descriptor, error)) {
    close(descriptor);
  }
  return error;
}

/// Accepted sockets inherit the options from their listener.
std::error_code open_socket(Socket& socket, const Endpoint& endpoint) {
  const std::error_code error = assign_descriptor(
      socket, ::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!error) {
    set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
    set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, max_unsent_size);
  }
  return error;
}

Endpoint get_endpoint(Socket& socket, int (*get_name)(int, sockaddr*, socklen_t*)) {
  Endpoint endpoint;
  auto size = static_cast<socklen_t>(endpoint.capacity());
  get_name(socket.native_handle(), endpoint.data(), &size);
  return endpoint;
}

/// While enabled, the kernel queues each ICMP error for has_icmp_error(), and fails the socket at once.
void set_icmp_reporting(Socket& socket, bool is_enabled) {
  set_option(socket, IPPROTO_IP, IP_RECVERR, static_cast<int>(is_enabled));
  set_option(socket, IPPROTO_IPV6, IPV6_RECVERR, static_cast<int>(is_enabled));
}

/// Always false before Linux 5.8.
bool has_icmp_error(Socket& socket) {
  return recv(socket.native_handle(), nullptr, 0, MSG_ERRQUEUE) >= 0;
}

}  // namespace

asio::ip::address resolve_address(const std::string& host, std::error_code& error) {
  asio::io_context io_context;
  const auto entries =
      asio::ip::tcp::resolver(io_context).resolve(host, "0", asio::ip::tcp::resolver::numeric_service, error);
  if (error) {
    return {};
  }
  const auto ipv4_entry = std::find_if(entries.begin(), entries.end(),
                                       [](const auto& entry) { return entry.endpoint().address().is_v4(); });
  return (ipv4_entry != entries.end() ? ipv4_entry : entries.begin())->endpoint().address();
}

std::size_t get_max_socket_count() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  // A write to the job directory also opens up to four directories and files for its guard.
  return limit.rlim_cur -
         std::min({(limit.rlim_cur / 2) + 4, limit.rlim_cur * 3 / 4, reserved_descriptor_count});
}

std::uint16_t start_listening(Socket& socket, const Endpoint& endpoint) {
  std::error_code error = open_socket(socket, endpoint);
  if (!error) {
    set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
    set_option(socket, IPPROTO_TCP, TCP_DEFER_ACCEPT, deferred_accept_seconds);
    if (bind(socket.native_handle(), endpoint.data(), endpoint.size()) == 0 &&
        listen(socket.native_handle(), SOMAXCONN) == 0) {
      return get_endpoint(socket, getsockname).port();
    }
    error = get_last_error();
    socket.close();
  }
  throw std::system_error(
      error, "cannot listen at " + format_address({endpoint.address().to_string(), endpoint.port()}));
}

std::error_code start_connecting(Socket& socket, const Endpoint& endpoint) {
  if (const std::error_code error = open_socket(socket, endpoint)) {
    return error;
  }
  set_icmp_reporting(socket, true);
  delay_acknowledgements(socket);  // The first data then completes the TCP handshake.
  if (connect(socket.native_handle(), endpoint.data(), endpoint.size()) != 0 && errno != EINPROGRESS) {
    return get_last_error();
  }
  return {};
}

std::error_code get_connect_result(Socket& socket) {
  if (const int error = get_option<int>(socket, SOL_SOCKET, SO_ERROR)) {
    return {error == ECONNREFUSED && has_icmp_error(socket) ? EHOSTUNREACH : error, std::system_category()};
  }
  set_icmp_reporting(socket, false);
  // Dialing an unused local port connects the socket to itself if the kernel picks that port as the source.
  if (get_endpoint(socket, getsockname) == get_endpoint(socket, getpeername)) {
    return std::make_error_code(std::errc::connection_refused);
  }
  return {};
}

std::error_code accept_connection(Socket& listener, Socket& socket) {
  return assign_descriptor(socket,
                           accept4(listener.native_handle(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

void stop_watching_writability(Socket& socket) {
  assign_descriptor(socket, socket.release());
}

void enable_keepalive(Socket& socket, std::chrono::seconds interval) {
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, 3);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, static_cast<int>(interval.count()));
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, static_cast<int>(interval.count()));
}

void enable_reset_on_close(Socket& socket) {
  set_option(socket, SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0});
}

void delay_acknowledgements(Socket& socket) {
  set_option(socket, IPPROTO_TCP, TCP_QUICKACK, 0);
}

std::error_code discard_input(Socket& socket, std::size_t size) {
  // Only a reset can have removed the bytes.
  const bool is_complete = std::cmp_equal(recv(socket.native_handle(), nullptr, size, MSG_TRUNC), size);
  return is_complete ? std::error_code() : std::make_error_code(std::errc::connection_reset);
}

SendState get_send_state(Socket& socket) {
  int unacknowledged_size = 0;
  if (ioctl(socket.native_handle(), SIOCOUTQ, &unacknowledged_size) != 0 || unacknowledged_size == 0) {
    return {};
  }
  const auto info = get_option<tcp_info>(socket, IPPROTO_TCP, TCP_INFO);
  // A receiver that is out of buffer space drops segments but answers each retransmission. Linux rate-limits
  // its answers to window probes, so a single unanswered probe means nothing. An acknowledgement that came
  // with data is no such answer: a full queue can pass all small packets, and drop each retransmission of a
  // large one.
  const bool is_retransmission_answered = info.tcpi_backoff > 0 &&
                                          info.tcpi_last_ack_recv <= info.tcpi_last_data_sent &&
                                          info.tcpi_last_ack_recv < info.tcpi_last_data_recv;
  return {.unacknowledged_size = static_cast<std::uint64_t>(unacknowledged_size),
          .is_awaiting_acknowledgement =
              (info.tcpi_unacked > 0 && !is_retransmission_answered) || info.tcpi_probes > 1,
          .round_trip_time = std::chrono::microseconds(info.tcpi_rtt)};
}

std::error_code get_last_error() {
  return {errno, std::system_category()};
}

}  // namespace lifeline::detail
