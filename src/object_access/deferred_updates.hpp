#pragma once

#include <deque>
#include <vector>

#include "replication/shard_machine.hpp"

namespace lifeline::detail {

/// Tells a task shard to replace its oldest batches by what its primary has computed from them.
struct DeferredFlush {
  std::uint64_t consumed_batch_count = 0;
  std::vector<SharedBytes> retained_batches;
  std::vector<std::pair<ShardId, SharedBytes>> payloads;
};

/// The part of a task shard's replicated state that holds committed `add` and `propose` operations until a
/// flush passes them to the exactly-once channels. Its batches are opaque, so that it runs no user code.
class DeferredUpdates {
 public:
  void add_batch(SharedBytes batch);
  void apply_flush(DeferredFlush flush, ChannelWriter& channels);

  [[nodiscard]] const std::deque<SharedBytes>& get_batches() const { return batches_; }
  [[nodiscard]] bool is_empty() const { return batches_.empty(); }
  /// Bounds wait for the confirmation of a record's value, and clients for that of a task's update.
  [[nodiscard]] bool has_confirmation() const { return confirming_batch_count_ > 0; }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

  /// The memory that `batch` adds to get_byte_count().
  static std::size_t get_batch_bytes(const SharedBytes& batch);

 private:
  void count_batch(const SharedBytes& batch);

  std::deque<SharedBytes> batches_;
  std::size_t byte_count_ = 0;
  std::size_t confirming_batch_count_ = 0;
};

}  // namespace lifeline::detail
