#include "transport/address.hpp"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/ip/host_name.hpp>
#include <asio/ip/network_v4.hpp>
#include <asio/ip/network_v6.hpp>
#include <asio/ip/udp.hpp>
#include <charconv>
#include <fstream>
#include <memory>
#include <sstream>
#include <vector>

#include "transport/host_resolver.hpp"

namespace lifeline::detail {
namespace {

constexpr std::string_view client_prefix = "client#";

struct Interface {
  std::string name;
  asio::ip::address address;
  bool is_loopback = false;
};

/// Returns nothing for other families, and for a link-local IPv6 address, whose scope differs between hosts.
std::optional<asio::ip::address> convert_address(const sockaddr& address) {
  if (address.sa_family == AF_INET) {
    return asio::ip::address_v4(ntohl(reinterpret_cast<const sockaddr_in&>(address).sin_addr.s_addr));
  }
  if (address.sa_family != AF_INET6) {
    return std::nullopt;
  }
  const asio::ip::address_v6 converted(
      std::to_array(reinterpret_cast<const sockaddr_in6&>(address).sin6_addr.s6_addr));
  return converted.is_link_local() ? std::nullopt : std::optional<asio::ip::address>(converted);
}

/// Returns the addresses of the interfaces that are up, those of IPv4 first.
std::vector<Interface> list_interfaces() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) {
    return {};
  }
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, &freeifaddrs);
  std::vector<Interface> interfaces;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const bool is_up = (entry->ifa_flags & IFF_RUNNING) != 0 && entry->ifa_addr != nullptr;
    if (const auto address = is_up ? convert_address(*entry->ifa_addr) : std::nullopt) {
      interfaces.push_back({entry->ifa_name, *address, (entry->ifa_flags & IFF_LOOPBACK) != 0});
    }
  }
  std::ranges::stable_sort(interfaces, {},
                           [](const Interface& interface) { return interface.address.is_v6(); });
  return interfaces;
}

/// Throws std::system_error unless `subnet` has the form ADDRESS/PREFIX_LENGTH.
bool is_in_subnet(const asio::ip::address& address, const std::string& subnet) {
  const auto has_prefix = []<typename Network>(const Network& network, const auto& host) {
    return Network(host, network.prefix_length()).canonical() == network.canonical();
  };
  if (subnet.find(':') == std::string::npos) {
    const asio::ip::network_v4 network = asio::ip::make_network_v4(subnet);
    return address.is_v4() && has_prefix(network, address.to_v4());
  }
  const asio::ip::network_v6 network = asio::ip::make_network_v6(subnet);
  return address.is_v6() && has_prefix(network, address.to_v6());
}

/// Every host with containers or virtual machines has such an interface, often with the same address.
bool is_host_local(const Interface& interface) {
  constexpr std::array<std::string_view, 10> prefixes{"docker", "br-",   "podman", "cni",     "virbr",
                                                      "lxcbr",  "lxdbr", "vmnet",  "vboxnet", "veth"};
  return std::ranges::any_of(prefixes,
                             [&](std::string_view prefix) { return interface.name.starts_with(prefix); });
}

std::string find_default_route_interface() {
  std::ifstream routes("/proc/net/route");
  for (std::string line; std::getline(routes, line);) {
    std::string name;
    std::string destination;
    std::istringstream(line) >> name >> destination;
    if (destination == "00000000") {
      return name;
    }
  }
  return {};
}

}  // namespace

std::optional<HostAndPort> parse_address(const Address& address) {
  const std::size_t colon = address.rfind(':');
  if (colon == std::string::npos) {
    return std::nullopt;
  }
  HostAndPort parsed{address.substr(0, colon)};
  if (parsed.host.starts_with('[') && parsed.host.ends_with(']')) {
    parsed.host = parsed.host.substr(1, parsed.host.size() - 2);
  } else if (parsed.host.find(':') != std::string::npos) {
    return std::nullopt;
  }
  const char* const end = address.data() + address.size();
  const auto [port_end, error] = std::from_chars(address.data() + colon + 1, end, parsed.port);
  if (parsed.host.empty() || error != std::errc() || port_end != end) {
    return std::nullopt;
  }
  return parsed;
}

Address format_address(const HostAndPort& address) {
  if (address.host.find(':') != std::string::npos) {
    return fmt::format("[{}]:{}", address.host, address.port);
  }
  return fmt::format("{}:{}", address.host, address.port);
}

Address make_client_address(std::uint64_t client_index) {
  return fmt::format("{}{}", client_prefix, client_index);
}

bool is_client_address(const Address& address) {
  return address.starts_with(client_prefix);
}

std::optional<std::string> find_local_host(const std::vector<Address>& peers, bool accepts_loopback) {
  asio::io_context io_context;
  HostResolver resolver(io_context);
  std::optional<std::string> local_host;
  for (const Address& peer : peers) {
    const std::optional<HostAndPort> parsed = parse_address(peer);
    if (!parsed) {
      continue;
    }
    resolver.resolve_host(parsed->host, [&, port = parsed->port, work = asio::make_work_guard(io_context)](
                                            std::error_code error, const asio::ip::address& address) {
      // Connecting a UDP socket only consults the routing table.
      asio::ip::udp::socket socket(io_context);
      if (!error && !socket.connect({address, port}, error) &&
          (accepts_loopback || !socket.local_endpoint().address().is_loopback())) {
        local_host = socket.local_endpoint().address().to_string();
        io_context.stop();
      }
    });
  }
  io_context.run();
  return local_host;
}

std::string find_interface_host(const std::string& name_or_subnet) {
  const bool is_subnet = name_or_subnet.find('/') != std::string::npos;
  std::string candidates;
  for (const Interface& interface : list_interfaces()) {
    try {
      if (is_subnet ? is_in_subnet(interface.address, name_or_subnet) : interface.name == name_or_subnet) {
        return interface.address.to_string();
      }
    } catch (const std::system_error&) {
      throw std::invalid_argument(
          fmt::format("expected a subnet such as 10.1.0.0/16, got '{}'", name_or_subnet));
    }
    candidates += fmt::format("{} {} ({})", candidates.empty() ? "" : ",", interface.name,
                              interface.address.to_string());
  }
  throw std::invalid_argument(fmt::format("{} has no interface that is up and matches '{}'; it has{}",
                                          asio::ip::host_name(), name_or_subnet,
                                          candidates.empty() ? " none" : candidates));
}

std::string find_default_host() {
  std::vector<Interface> interfaces = list_interfaces();
  std::erase_if(interfaces, [](const Interface& interface) {
    return interface.is_loopback || interface.address.is_v6();
  });
  if (interfaces.empty()) {
    return "127.0.0.1";
  }
  if (interfaces.size() > 1) {
    asio::io_context io_context;
    asio::error_code error;
    for (const auto& entry : asio::ip::udp::resolver(io_context).resolve(asio::ip::host_name(), "0", error)) {
      if (std::ranges::count(interfaces, entry.endpoint().address(), &Interface::address) > 0) {
        return entry.endpoint().address().to_string();
      }
    }
  }
  const auto get_rank = [default_name = find_default_route_interface()](const Interface& interface) {
    return std::pair(interface.name != default_name, is_host_local(interface));
  };
  return std::ranges::min(interfaces, {}, get_rank).address.to_string();
}

}  // namespace lifeline::detail
