#include "runtime/listen_address.hpp"

#include <fmt/format.h>

#include <system_error>

#include "os/exit_code.hpp"

namespace lifeline::detail {
namespace {

std::string choose_advertised_host(const NodeSettings& settings, const std::vector<Address>& contacts) {
  if (!settings.advertised_host.empty()) {
    return settings.advertised_host;
  }
  if (!settings.network_interface.empty()) {
    return resolve_interface_option(settings);
  }
  if (settings.listen_address &&
      settings.listen_address->host != get_wildcard_host(settings.listen_address->host)) {
    return settings.listen_address->host;
  }
  // A seed such as localhost:7000 says nothing about the other members, unlike an advertised address.
  const std::optional<std::string> host = find_local_host(contacts, settings.has_shared_directory());
  return host ? *host : find_default_host();
}

Address bind_listener(Transport& transport, const NodeSettings& settings,
                      const std::vector<Address>& contacts, const std::optional<Address>& previous_address) {
  const std::optional<HostAndPort> previous = parse_address(previous_address.value_or(""));
  const std::string host = previous ? previous->host : choose_advertised_host(settings, contacts);
  const HostAndPort bind_address = settings.listen_address.value_or(
      HostAndPort{.host = settings.network_interface.empty() ? get_wildcard_host(host) : host});
  try {
    if (previous) {
      return transport.listen(format_address({.host = bind_address.host, .port = previous->port}), host);
    }
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): another process has taken the port.
  }
  try {
    return transport.listen(format_address(bind_address), host);
  } catch (const std::exception& error) {
    throw ArgumentError(fmt::format("--listen: {}", error.what()));
  }
}

}  // namespace

std::string resolve_interface_option(const NodeSettings& settings) try {
  std::string host = find_interface_host(settings.network_interface);
  const std::string listen_host = settings.listen_address ? settings.listen_address->host : host;
  if (listen_host != host && listen_host != get_wildcard_host(host)) {
    throw std::invalid_argument(
        fmt::format("its address is {}, so the host of --listen must be that or {}, not {}", host,
                    get_wildcard_host(host), listen_host));
  }
  return host;
} catch (const std::invalid_argument& error) {
  throw ArgumentError(fmt::format("--interface: {}", error.what()));
}

Address start_listening(Transport& transport, const NodeSettings& settings,
                        const std::vector<Address>& contacts,
                        const std::optional<Address>& previous_address) {
  Address address = bind_listener(transport, settings, contacts, previous_address);
  if (settings.alias_port != 0) {
    transport.add_alias_port(settings.alias_port);
  }
  return address;
}

}  // namespace lifeline::detail
