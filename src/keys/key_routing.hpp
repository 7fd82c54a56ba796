#pragma once

#include <map>
#include <vector>

#include "keys/messages.hpp"
#include "membership/view.hpp"

namespace lifeline::detail {

[[nodiscard]] KeyStreamId get_key_stream_id(const View& view);

/// Maps keys to partitions, and those to their primaries. It is immutable, so any thread may use it.
class KeyRouting {
 public:
  explicit KeyRouting(const View& view);

  [[nodiscard]] bool has_partitions() const { return !partitions_.empty(); }

  /// Groups the records of `blocks` by primary. NodeId::none has those of the unavailable partitions.
  /// Requires has_partitions().
  [[nodiscard]] std::map<NodeId, KeyBatch> route_blocks(const RecordBlocks& blocks) const;

 private:
  struct Partition {
    ShardId id = ShardId::none;
    NodeId primary = NodeId::none;
  };

  [[nodiscard]] std::size_t find_index(std::uint64_t hash) const;
  void route_words(const RecordBlocks& blocks, std::map<NodeId, KeyBatch>& batches) const;
  void route_general_records(const RecordBlocks& blocks, std::map<NodeId, KeyBatch>& batches) const;
  void add_block(std::size_t index, RecordFormat format, Bytes records,
                 std::map<NodeId, KeyBatch>& batches) const;

  std::vector<Partition> partitions_;
};

}  // namespace lifeline::detail
