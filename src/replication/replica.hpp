#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "replication/held_capture.hpp"
#include "replication/log_entry.hpp"
#include "replication/shard_machine.hpp"

namespace lifeline::detail {

struct OutboxItem {
  std::uint64_t sequence = 0;
  LogIndex log_index = 0;  ///< The item may be sent once this index is committed.
  SplicedBytes payload;
};

/// The replicated state of a shard's channels. The counts last until the peer is deleted (R7).
struct ChannelState {
  std::map<ShardId, std::uint64_t> sent_counts;
  std::map<ShardId, std::uint64_t> received_counts;
  std::map<ShardId, std::deque<OutboxItem>> outboxes;  ///< Unacknowledged items. No outbox is empty.

  [[nodiscard]] std::uint64_t get_received_count(ShardId source) const;
  [[nodiscard]] std::uint64_t get_sent_count(ShardId target) const;
};

/// What the splits of pool shards have changed in a replica.
struct SplitState {
  HashRange range;
  bool is_sealed = false;
  ShardId next_forked_shard = root_shard;  ///< The channels are forked for each child with a lower id.

  friend bool operator==(const SplitState&, const SplitState&) = default;
};

/// R49: a child has received what its parent had at the split. So it needs the rest of the same channel.
struct ChannelFork {
  ShardId next_forked_shard = root_shard;
  std::vector<std::pair<ShardId, ShardId>> parents_and_children;  ///< In order of the children's ids.
};

/// One copy of a shard: its state after the last entry, and the entries that another replica may still lack.
///
/// The logs of a shard's in-sync replicas are always prefixes of one another, because a new primary adopts
/// the longest before it appends. So no entry is ever undone, and a replica applies each one on arrival.
class Replica final : private ChannelWriter {
 public:
  explicit Replica(std::unique_ptr<ShardMachine> machine) : machine_(std::move(machine)) {}

  void append_entry(LogEntry entry);

  /// Records that every in-sync replica has the entries up to `index`.
  void advance_commit_index(LogIndex index);
  void discard_entries_up_to(LogIndex index);

  [[nodiscard]] LogIndex get_last_index() const { return discarded_index_ + log_.size(); }
  [[nodiscard]] LogIndex get_commit_index() const { return commit_index_; }
  [[nodiscard]] LogIndex get_discarded_index() const { return discarded_index_; }

  /// Returns the entries after `index`, up to the one that reaches `byte_limit`. None may be discarded.
  [[nodiscard]] std::vector<LogEntry> get_entries_after(LogIndex index, std::size_t byte_limit) const;

  /// Returns the size of the retained entries after `first_index` up to `last_index`.
  [[nodiscard]] std::uint64_t count_bytes_between(LogIndex first_index, LogIndex last_index) const;

  /// Estimates the memory of the machine.
  [[nodiscard]] std::uint64_t get_state_bytes() const {
    return machine_->get_content_bytes() + machine_->get_size().overhead_bytes;
  }
  /// Estimates the memory of the machine and of the retained entries.
  [[nodiscard]] std::uint64_t get_memory_bytes() const {
    return get_state_bytes() + count_bytes_between(discarded_index_, get_last_index());
  }

  [[nodiscard]] const ChannelState& get_channels() const { return channels_; }
  [[nodiscard]] const SplitState& get_split_state() const { return split_; }
  [[nodiscard]] ShardMachine& get_machine() { return *machine_; }
  [[nodiscard]] const ShardMachine& get_machine() const { return *machine_; }

  /// Returns the first state of the child of this sealed replica.
  [[nodiscard]] std::unique_ptr<Replica> make_child();

  /// Captures the last index, the channels and the machine. There is at least one piece.
  [[nodiscard]] std::unique_ptr<StateCapture> capture_state() const;
  /// Like capture_state(), with ShardMachine::capture_copy().
  [[nodiscard]] std::unique_ptr<StateCapture> capture_copy() const;
  void restore_copy_piece(const SharedBytes& piece);
  void restore_piece(BytesView piece);

  /// The capture for the latest snapshot. A later `capture` entry replaces the object, and any other change
  /// is visible through the pointer.
  [[nodiscard]] std::shared_ptr<const HeldCapture> get_held_capture() const { return held_capture_; }
  void restore_held_capture(HeldCapture capture) { *held_capture_ = std::move(capture); }

  /// Releases the state that is captured for `snapshot` or an earlier one, now or by a later entry.
  void release_captures_up_to(SnapshotId snapshot);

 private:
  struct RetainedEntry {
    LogEntry entry;
    std::uint64_t end_offset = 0;  ///< The size of all entries up to this one.
  };

  void send_payload(ShardId target, SplicedBytes payload) override;
  void apply_acknowledgement(ShardId target, std::uint64_t sequence);
  void apply_fork(const ChannelFork& fork);
  void apply_capture(SnapshotId snapshot);
  void apply_capture_receipt(SnapshotId snapshot, SharedBytes receipt);
  [[nodiscard]] std::uint64_t get_end_offset(LogIndex index) const;

  std::unique_ptr<ShardMachine> machine_;
  ChannelState channels_;
  SplitState split_;
  std::deque<RetainedEntry> log_;
  LogIndex discarded_index_ = 0;
  std::uint64_t discarded_offset_ = 0;
  LogIndex commit_index_ = 0;
  std::shared_ptr<HeldCapture> held_capture_ = std::make_shared<HeldCapture>();
  SnapshotId released_snapshot_ = 0;
  std::optional<std::uint64_t> unrestored_item_count_;  ///< Of the outboxes. Set by the first piece.
};

/// Converts the one channel record of snapshot format 1 into the first pieces of Replica::capture_state().
std::vector<Bytes> upgrade_channel_record(BytesView record);

/// The replicas of one process. They outlive its node id: a fenced node keeps them frozen (R12).
using ReplicaStore = std::map<ShardId, std::unique_ptr<Replica>>;

}  // namespace lifeline::detail
