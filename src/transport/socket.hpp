// The Linux socket calls that Asio does not offer. All sockets are non-blocking and close on exec.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/posix/basic_stream_descriptor.hpp>

#include "transport/address.hpp"

namespace lifeline::detail {

/// Asio only reports readiness, so that all connections can share one receive buffer.
using Socket = asio::posix::basic_stream_descriptor<asio::io_context::executor_type>;
using Endpoint = asio::ip::tcp::endpoint;

/// Returns the first IPv4 address of `host`, or else its first address. Blocks during the lookup.
asio::ip::address resolve_address(const std::string& host, std::error_code& error);

/// Returns how many sockets this process can open, so that descriptors remain for its files.
std::size_t get_max_socket_count();

/// Opens `socket`, listens at `endpoint` and returns the bound port. Throws std::system_error.
std::uint16_t start_listening(Socket& socket, const Endpoint& endpoint);

/// Opens `socket` and starts to connect. The socket becomes writable when get_connect_result() is known.
std::error_code start_connecting(Socket& socket, const Endpoint& endpoint);

/// Returns `connection_refused` only for a TCP reset. A refusal by ICMP comes from a packet filter, and says
/// nothing about the listening process, so it is `host_unreachable`.
std::error_code get_connect_result(Socket& socket);

/// Accepts one pending connection of `listener` into `socket`.
std::error_code accept_connection(Socket& listener, Socket& socket);

/// Ends Asio's interest in writability, which otherwise outlasts the wait and costs one more epoll_wait for
/// each later read. Pending waits complete at once.
void stop_watching_writability(Socket& socket);

/// Makes the kernel probe a silent peer every `interval`, and fail the socket after three unanswered probes.
void enable_keepalive(Socket& socket, std::chrono::seconds interval);

/// Makes closing `socket` discard its unsent data, which would otherwise arrive after later messages.
void enable_reset_on_close(Socket& socket);

/// Makes the kernel hold back acknowledgements, so that a reply can carry them. It stops doing so by itself,
/// after one has waited for 40 ms in vain.
void delay_acknowledgements(Socket& socket);

/// Removes `size` bytes that were read with MSG_PEEK.
std::error_code discard_input(Socket& socket, std::size_t size);

struct SendState {
  std::uint64_t unacknowledged_size = 0;     ///< Written to the socket, whether transmitted or not.
  bool is_awaiting_acknowledgement = false;  ///< False while the peer only keeps its receive window closed.
  Duration round_trip_time{};
};

SendState get_send_state(Socket& socket);

std::error_code get_last_error();

}  // namespace lifeline::detail
