// One-line descriptions for the trace. "p3" is the process with index 3, "n4" the node with id 4, and "s2"
// the shard with id 2.
#pragma once

#include <string>

#include "node/node.hpp"
#include "wire/message.hpp"

namespace lifeline::detail::simulator {

std::string get_name(RunState state);
std::string get_name(ExitReason reason);

std::string describe_message(BytesView message);
std::string describe_view(const View& view);
std::string describe_exit(const NodeExit& exit);

}  // namespace lifeline::detail::simulator
