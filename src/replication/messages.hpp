// The messages of the replication layer.
#pragma once

#include <vector>

#include "replication/held_capture.hpp"
#include "replication/log_entry.hpp"
#include "replication/send_window.hpp"
#include "wire/message.hpp"

namespace lifeline::detail {

/// Names one primary's tenure of a shard. A follower rejects messages of an earlier term.
struct ShardTerm {
  ShardId shard = ShardId::none;
  Term term = 0;
};

struct SyncRequest {
  static constexpr MessageType type = MessageType::sync_request;
  static constexpr Lane lane = Lane::control;
  ShardTerm target;
  LogIndex last_index = 0;
};

/// Carries the backup's entries after the `last_index` of the request.
struct SyncReply {
  static constexpr MessageType type = MessageType::sync_reply;
  static constexpr Lane lane = Lane::data;
  ShardTerm target;
  LogIndex last_index = 0;
  std::vector<LogEntry> entries;
};

struct Append {
  static constexpr MessageType type = MessageType::append;
  static constexpr Lane lane = Lane::data;
  ShardTerm target;
  LogIndex commit_index = 0;
  StreamPosition position;
  std::vector<LogEntry> entries;
};

struct AppendReply {
  static constexpr MessageType type = MessageType::append_reply;
  static constexpr Lane lane = Lane::control;
  ShardTerm target;
  StreamReceipt receipt;
};

/// A copy consists of the pieces of the replica's state, those of its held capture, and one CopyEnd.
struct CapturePiece {
  enum class Part : std::uint8_t { state, held_capture, end };

  Part part = Part::state;
  SplicedBytes bytes;  ///< Last, so that no later field makes the encoder reallocate the message.
};

struct CopyEnd {
  CaptureRecord capture;
  bool has_held_capture = false;  ///< False if it was released before all of its pieces were sent.
};

struct CopyPiece {
  static constexpr MessageType type = MessageType::copy_piece;
  static constexpr Lane lane = Lane::data;
  ShardTerm target;
  Epoch learner_since = 0;
  StreamPosition position;
  std::vector<CapturePiece> pieces;
};

struct CopyReply {
  static constexpr MessageType type = MessageType::copy_reply;
  static constexpr Lane lane = Lane::control;
  ShardTerm target;
  Epoch learner_since = 0;
  StreamReceipt receipt;
};

struct ChannelData {
  static constexpr MessageType type = MessageType::channel_data;
  static constexpr Lane lane = Lane::data;
  ShardId source = ShardId::none;
  ShardId target = ShardId::none;
  StreamPosition position;
  std::vector<SplicedBytes> payloads;
};

/// Sent once the received payloads are committed.
struct ChannelReply {
  static constexpr MessageType type = MessageType::channel_reply;
  static constexpr Lane lane = Lane::control;
  ShardId source = ShardId::none;
  ShardId target = ShardId::none;
  StreamReceipt receipt;
};

}  // namespace lifeline::detail
