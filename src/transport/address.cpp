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
};

/// Returns the IPv4 interfaces that are up, without loopback.
std::vector<Interface> list_interfaces() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) {
    return {};
  }
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, &freeifaddrs);
  std::vector<Interface> interfaces;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const bool is_usable = (entry->ifa_flags & IFF_RUNNING) != 0 && (entry->ifa_flags & IFF_LOOPBACK) == 0;
    if (is_usable && entry->ifa_addr != nullptr && entry->ifa_addr->sa_family == AF_INET) {
      const auto* address = reinterpret_cast<const sockaddr_in*>(entry->ifa_addr);
      interfaces.push_back({entry->ifa_name, asio::ip::address_v4(ntohl(address->sin_addr.s_addr))});
    }
  }
  return interfaces;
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

std::string find_default_host() {
  const std::vector<Interface> interfaces = list_interfaces();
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
