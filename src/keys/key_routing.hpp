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

  /// Groups the records of `blocks` by primary. NodeId::none has those of the unavailable partitions.
  /// Requires that the view has partitions.
  [[nodiscard]] std::map<NodeId, KeyBatch> route_blocks(const RecordBlocks& blocks) const;

 private:
  struct Partition {
    NodeId primary = NodeId::none;
    ShardId id = ShardId::none;

    friend auto operator<=>(const Partition&, const Partition&) = default;
  };

  /// Calls `visit(index, encoding)` for each record. `index` is twice that of its partition, plus its format.
  template <typename Visitor>
  void visit_routed_records(const RecordBlocks& blocks, Visitor visit) const;

  std::vector<Partition> partitions_;  ///< In order of primary.
  std::uint32_t root_count_ = 0;
  std::uint32_t depth_ = 0;  ///< That of the smallest range.
  std::vector<std::uint32_t>
      partition_indices_;  ///< By root, and then by the leading `depth_` bits of a hash.
};

}  // namespace lifeline::detail
