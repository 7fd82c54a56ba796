#pragma once

#include <optional>

#include "keys/record_queue.hpp"
#include "membership/shard_totals.hpp"
#include "replication/shard_machine.hpp"
#include "wire/executor.hpp"

namespace lifeline::detail {

/// Sends the tasks of the oldest pending blocks to a task shard, one chunk for each block.
struct TaskRelease {
  ShardId target = ShardId::none;
  std::uint64_t chunk_origin = 0;  ///< The same in all releases of one partition.
  std::uint64_t block_count = 0;
};

/// The only command of a key partition. Its parts apply in the order of declaration.
struct KeyCommand {
  std::uint64_t phase_index = 0;  ///< A later phase discards all keys.
  RecordBlocks winners;           ///< They become pending.
  std::optional<TaskRelease> release;
  bool drops_pending_tasks = false;  ///< R243: the round is finished.
};

/// The part of a partition's state whose size is constant.
struct KeySummary {
  std::uint64_t phase_index = 0;
  std::uint64_t chunk_count = 0;  ///< Of all releases in the job.
  TransferCounters counters;
};

/// The state of a key partition: the records that have won their keys in one phase. A record is *pending*
/// until its task is released, and then only its key and cost are stored. A replica only appends, and the
/// primary derives its index from the records.
///
/// R46: a split gives the new partition the keys of the pending records too, and leaves their tasks here.
class KeyMachine final : public ShardMachine {
 public:
  explicit KeyMachine(Executor& executor = get_inline_executor()) : executor_(&executor) {}

  void apply_command(const SplicedBytes& command, ChannelWriter& channels) override;
  void apply_delivery(ShardId source, BytesView payload, ChannelWriter& channels) override;
  [[nodiscard]] std::unique_ptr<StateCapture> capture_state() const override;
  [[nodiscard]] ShardSize get_size() const override;
  [[nodiscard]] std::uint64_t get_content_bytes() const override {
    return pending_.get_byte_count() + released_.get_byte_count() + (unfiltered_.get_byte_count() / 2);
  }
  void restore_piece(BytesView piece) override;
  [[nodiscard]] bool can_split() const override { return !has_unfiltered_keys(); }
  [[nodiscard]] std::unique_ptr<ShardMachine> clone_range(HashRange range) override;
  void narrow_range(HashRange range) override;

  /// After a split, each command removes some of the keys of the other half.
  [[nodiscard]] bool has_unfiltered_keys() const { return !unfiltered_.is_empty(); }
  [[nodiscard]] HashRange get_range() const { return range_; }

  [[nodiscard]] const KeySummary& get_summary() const { return summary_; }
  [[nodiscard]] const RecordQueue& get_pending_records() const { return pending_; }

  /// Returns blocks that hold all keys of the range, and possibly others.
  [[nodiscard]] RecordBlocks list_blocks() const;

 private:
  void store_keys(const RecordBlock& block, HashRange range);
  void release_tasks(const TaskRelease& release, ChannelWriter& channels);

  Executor* executor_;
  KeySummary summary_;
  RecordQueue pending_;  ///< Commands count its blocks, so all replicas have the same ones.
  RecordQueue released_;
  HashRange range_;
  RecordQueue unfiltered_;  ///< Released, but with keys outside `range_`. The other half shares these blocks.
  std::size_t unfiltered_pending_bytes_ = 0;  ///< The same for the front of `pending_`.
};

class Primary;

/// Requires that `primary` is that of a key partition.
KeyMachine& get_key_machine(const Primary& primary);

}  // namespace lifeline::detail
