#pragma once

#include <unordered_map>
#include <vector>

#include "objects/operation.hpp"
#include "replication/shard_machine.hpp"

namespace lifeline::detail {

/// Tells a task shard to send its deferred updates. It carries the routes, because a machine has no view.
struct DeferredFlush {
  std::uint32_t pool_size = 0;
  std::vector<ShardId> object_shards;  ///< Empty if there is to be no flush.
};

/// The part of a task shard's replicated state that holds committed `add` and `propose` operations, combined
/// per object, until a flush passes them to the exactly-once channels.
class DeferredUpdates {
 public:
  void add_batch(BytesView batch);
  void apply_flush(const DeferredFlush& flush, ChannelWriter& channels);

  /// Returns a batch from which add_batch() restores this state.
  [[nodiscard]] Bytes encode_batch() const;

  [[nodiscard]] bool is_empty() const { return updates_.empty(); }
  /// An update of a record may confirm a provisional value, so it should not wait.
  [[nodiscard]] bool has_record() const { return has_record_; }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

 private:
  struct Update {
    ObjectAddress address;
    TypeId type = 0;
    Bytes operand;
  };

  bool try_combine(Update& update, const Operation& operation);

  std::vector<Update> updates_;  ///< In order of arrival, which is the same on every replica.
  std::unordered_map<ObjectAddress, std::size_t, AddressHash> indices_;
  std::size_t byte_count_ = 0;
  bool has_record_ = false;
};

/// Combines the plain batches of a checkpoint into at most one packed batch, for the backups.
std::vector<Bytes> compact_batches(const std::vector<Bytes>& batches);

}  // namespace lifeline::detail
