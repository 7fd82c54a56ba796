// The messages that carry key records from the nodes that spawn them to the primaries of their partitions.
#pragma once

#include "lifeline/detail/key_record.hpp"
#include "replication/send_window.hpp"
#include "wire/message.hpp"

namespace lifeline::detail {

/// R43: a batch or a receipt is valid only while its recipient has the same id. Two views with equal ids have
/// the same phase, partitions and primaries.
struct KeyStreamId {
  std::uint64_t phase_index = 0;
  Epoch routing_epoch = 0;  ///< The latest term of a partition.

  friend bool operator==(const KeyStreamId&, const KeyStreamId&) = default;
};

/// Consecutive records of a batch.
struct BatchPart {
  ShardId partition = ShardId::none;
  RecordFormat format = RecordFormat::words;
  std::uint64_t size = 0;
};

/// The records of one flight for the partitions of one node.
struct KeyBatch {
  std::vector<BatchPart> parts;
  SharedBytes records;  ///< Last, so that no later field makes the encoder reallocate the message.
};

struct KeyData {
  static constexpr MessageType type = MessageType::key_data;
  static constexpr Lane lane = Lane::data;
  KeyStreamId stream;
  StreamPosition position;
  std::vector<KeyBatch> batches;  ///< Empty in a probe.
};

/// R41: it counts a batch once the winners of all its keys are committed, whoever has sent them.
struct KeyReceipt {
  static constexpr MessageType type = MessageType::key_receipt;
  static constexpr Lane lane = Lane::control;
  KeyStreamId stream;
  StreamReceipt receipt;
};

}  // namespace lifeline::detail
