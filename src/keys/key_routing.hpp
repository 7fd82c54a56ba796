#pragma once

#include <utility>
#include <vector>

#include "lifeline/detail/key_record.hpp"
#include "membership/view.hpp"

namespace lifeline::detail {

using RoutedBlocks = std::vector<std::pair<ShardId, RecordBlock>>;

/// Maps keys to partitions. It is immutable, so any thread may use it.
class KeyRouting {
 public:
  explicit KeyRouting(const View& view);

  /// Returns one block for each partition and format. Requires that the view has partitions.
  [[nodiscard]] RoutedBlocks route_blocks(const RecordBlocks& blocks) const;

 private:
  /// Calls `visit(index, encoding)` for each record. `index` is twice that of its partition, plus its format.
  template <typename Visitor>
  void visit_routed_records(const RecordBlocks& blocks, Visitor visit) const;

  std::vector<ShardId> partitions_;
  std::uint32_t root_count_ = 0;
  std::uint32_t depth_ = 0;  ///< That of the smallest range.
  std::vector<std::uint32_t>
      partition_indices_;  ///< By root, and then by the leading `depth_` bits of a hash.
};

}  // namespace lifeline::detail
