// Parsing and choice of "HOST:PORT" addresses. An IPv6 host is written in brackets: "[::1]:7000".
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "wire/types.hpp"

namespace lifeline::detail {

struct HostAndPort {
  std::string host;  ///< An IP address without brackets, or a host name.
  std::uint16_t port = 0;
};

/// Returns nothing unless `address` is a non-empty host, a colon and a port from 0 to 65535.
std::optional<HostAndPort> parse_address(const Address& address);

Address format_address(const HostAndPort& address);

/// Returns the pseudo-address of a process's `client_index`-th client connection.
Address make_client_address(std::uint64_t client_index);

/// Whether `address` is the pseudo-address of a client that does not listen.
bool is_client_address(const Address& address);

/// Returns the IP address of the local interface that routes to one of `peers`, or nothing if there is no
/// route. Blocks until the first suitable host name is resolved, and sends no packet to a peer.
std::optional<std::string> find_local_host(const std::vector<Address>& peers, bool accepts_loopback);

/// Returns the first IP address of the local interface with that name, or in a subnet such as "10.1.0.0/16".
/// Throws std::invalid_argument, which lists the interfaces, if there is none.
std::string find_interface_host(const std::string& name_or_subnet);

/// Returns the local IP address that other machines most probably reach, for a process with no peer yet: the
/// interface to which the host name resolves, else that of the default route, else any that is up, else
/// "127.0.0.1".
std::string find_default_host();

}  // namespace lifeline::detail
