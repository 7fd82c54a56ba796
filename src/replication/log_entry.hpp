#pragma once

#include "lifeline/detail/codec.hpp"
#include "wire/types.hpp"

namespace lifeline::detail {

/// The position of an entry in a shard's log, from 1.
using LogIndex = Ordinal<struct LogTag>;

struct LogEntry {
  enum class Kind : std::uint8_t {
    command,          ///< `bytes` is an input of the shard's machine.
    delivery,         ///< `bytes` is payload number `sequence` of the channel from `peer`.
    acknowledgement,  ///< `peer` has committed the payloads up to `sequence`.
    barrier,          ///< Changes nothing. Its commit proves that the primary was not deposed.
    closure,          ///< `peer` is deleted. That acknowledges all payloads for it, and ends both channels.
    capture,          ///< Each replica captures its state for snapshot number `sequence`.
    capture_receipt,  ///< That capture is stored, and `bytes` says where.
    seal,       ///< The state stays as it is until the next `narrowing`, so that a child can be made from it.
    narrowing,  ///< A view has the child, so the shard keeps the lower half of its range.
    fork,       ///< Repeats the channels to split shards for their children. `bytes` is a ChannelFork.
  };

  Kind kind = Kind::barrier;
  ShardId peer = ShardId::none;
  std::uint64_t sequence = 0;
  SplicedBytes bytes;  ///< Only a command has splices, and only on the node that has submitted it.

  [[nodiscard]] std::size_t get_size() const { return sizeof(LogEntry) - sizeof(Splices) + bytes.size(); }
};

}  // namespace lifeline::detail
