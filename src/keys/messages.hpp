// The messages that carry key records from the nodes that spawn them to the primaries of their partitions.
#pragma once

#include "lifeline/detail/key_record.hpp"
#include "replication/send_window.hpp"
#include "wire/message.hpp"

namespace lifeline::detail {

/// A *stream* is the sequence of blocks from one node to one partition. R43: a batch or a receipt is valid
/// only while its recipient has the same id for that partition.
struct KeyStreamId {
  ShardId partition = ShardId::none;
  std::uint32_t range_depth = 0;
  Term term = 0;
  std::uint64_t phase_index = 0;

  friend bool operator==(const KeyStreamId&, const KeyStreamId&) = default;
};

inline KeyStreamId get_key_stream_id(const View& view, ShardId partition) {
  const ShardConfig& config = view.get_shard(partition);
  return {.partition = partition,
          .range_depth = config.range.depth,
          .term = config.term,
          .phase_index = view.phase.index};
}

struct KeyBatch {
  KeyStreamId stream;
  StreamPosition position;
  RecordBlocks blocks;  ///< Empty in a probe.
};

/// The batches for the partitions of one primary.
struct KeyData {
  static constexpr MessageType type = MessageType::key_data;
  static constexpr Lane lane = Lane::data;
  std::vector<KeyBatch> batches;
};

/// R41: it counts a block once the winners of all its keys are committed, whoever has sent them.
struct KeyStreamReceipt {
  KeyStreamId stream;
  StreamReceipt receipt;
};

struct KeyReceipt {
  static constexpr MessageType type = MessageType::key_receipt;
  static constexpr Lane lane = Lane::control;
  std::vector<KeyStreamReceipt> receipts;
};

}  // namespace lifeline::detail
