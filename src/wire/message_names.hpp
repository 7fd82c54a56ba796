#pragma once

#include <string>

#include "wire/message.hpp"

namespace lifeline::detail {

/// Returns the name of the enumerator. Requires that `type` is one.
std::string get_message_name(MessageType type);

}  // namespace lifeline::detail
