#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "membership/view.hpp"

namespace lifeline::detail {

/// The size at which a message of the replication layer, or a piece of a capture, is closed.
inline constexpr std::size_t piece_bytes = std::size_t{256} << 10U;

/// The state of a shard at one log index. Later entries do not change it.
class StateCapture {
 public:
  virtual ~StateCapture() = default;

  /// Whether read_piece() may be called. Once true, it stays true.
  [[nodiscard]] virtual bool is_ready() const { return true; }

  /// Returns the next piece, of about `piece_bytes` unless one item is larger, or nothing after the last.
  virtual std::optional<Bytes> read_piece() = 0;
};

/// Sends payloads that the target shard receives exactly once and in order, after the entry commits.
class ChannelWriter {
 public:
  virtual ~ChannelWriter() = default;
  virtual void send_payload(ShardId target, SharedBytes payload) = 0;
};

/// The deterministic state machine of a shard. Every replica applies an entry when it appends it, so the
/// state may be ahead of the commit index; Primary::call_after_commit holds back what depends on it.
class ShardMachine {
 public:
  virtual ~ShardMachine() = default;

  virtual void apply_command(BytesView command, ChannelWriter& channels) = 0;
  virtual void apply_delivery(ShardId source, BytesView payload, ChannelWriter& channels) = 0;

  /// Must be quick for any state size, since it runs on the network thread.
  [[nodiscard]] virtual std::unique_ptr<StateCapture> capture_state() const = 0;

  /// Called on a new machine with each piece of a capture, in order.
  virtual void restore_piece(BytesView piece) = 0;
};

/// Returns the initial state of a shard.
using MachineFactory = std::function<std::unique_ptr<ShardMachine>(ShardKind)>;

}  // namespace lifeline::detail
