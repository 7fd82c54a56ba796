#pragma once

#include <optional>
#include <vector>

#include "runtime/node_settings.hpp"
#include "transport/transport.hpp"

namespace lifeline::detail {

/// Returns this machine's IP address for --interface. Throws ArgumentError if it has none.
std::string resolve_interface_option(const NodeSettings& settings);

/// Makes `transport` listen, and returns the advertised address. Without options, the host is that of the
/// interface that routes to `contacts`. A process keeps its `previous_address` if it can, because nodes and
/// clients without the job directory know no other. Throws ArgumentError if the port is not available.
Address start_listening(Transport& transport, const NodeSettings& settings,
                        const std::vector<Address>& contacts, const std::optional<Address>& previous_address);

}  // namespace lifeline::detail
