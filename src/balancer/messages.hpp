// The messages of work stealing. They are soft state: losing one costs time, never a task.
#pragma once

#include "wire/message.hpp"

namespace lifeline::detail {

/// The victim answers with a transfer to the sender's task shard.
struct StealRequest {
  static constexpr MessageType type = MessageType::steal_request;
  static constexpr Lane lane = Lane::control;
  bool is_lifeline = false;  ///< The victim keeps the request until it has work, and never refuses it.
  /// 0 if the sender needs the work. Otherwise it relays the demand of a node that is this many lifelines
  /// away.
  std::uint8_t hop_count = 0;
  // Loads are values of Workers::get_pending_size.
  std::uint64_t thief_load = 0;
  std::uint64_t min_victim_load = 0;  ///< A victim with less refuses at once.
};

/// Asks for available chunks whose priority is lower than `priority`. Only a transfer answers it.
struct EarlierChunkRequest {
  static constexpr MessageType type = MessageType::earlier_chunk_request;
  static constexpr Lane lane = Lane::control;
  std::uint64_t priority = 0;
};

struct StealRefusal {
  static constexpr MessageType type = MessageType::steal_refusal;
  static constexpr Lane lane = Lane::control;
  std::uint64_t victim_load = 0;
};

/// How long a victim keeps a random request before it refuses it.
inline constexpr Duration refusal_timeout = std::chrono::milliseconds(10);

}  // namespace lifeline::detail
