// The messages of work stealing. They are soft state: losing one costs time, never a task.
#pragma once

#include "wire/message.hpp"

namespace lifeline::detail {

/// The victim answers with a transfer to the sender's task shard.
struct StealRequest {
  static constexpr MessageType type = MessageType::steal_request;
  static constexpr Lane lane = Lane::control;
  bool is_lifeline = false;  ///< The victim keeps the request until it has work, and never refuses it.
};

struct StealRefusal {
  static constexpr MessageType type = MessageType::steal_refusal;
  static constexpr Lane lane = Lane::control;
};

/// How long a thief waits for a random victim before it goes on.
inline constexpr Duration random_steal_timeout = std::chrono::milliseconds(10);

}  // namespace lifeline::detail
