#pragma once

#include "keys/key_index.hpp"
#include "keys/record_queue.hpp"
#include "lifeline/detail/program.hpp"

namespace lifeline::detail {

/// The keys of one round of a search that runs on one thread.
class LocalKeys {
 public:
  /// Queues the tasks of those records that win their keys.
  void insert_blocks(const RecordBlocks& blocks);

  /// Returns the oldest queued tasks as a chunk, or nothing.
  std::optional<Bytes> take_chunk();

 private:
  KeyIndex index_;
  RecordQueue winners_;
};

}  // namespace lifeline::detail
