#pragma once

#include <map>
#include <memory>
#include <optional>

#include "replication/replication.hpp"
#include "replication/splice_join.hpp"
#include "snapshots/storage_client.hpp"

namespace lifeline::detail {

/// Tells the primary of `shard` that `extents` are durable and hold the capture at log index `index`.
struct CaptureReceipt {
  static constexpr MessageType type = MessageType::capture_receipt;
  static constexpr Lane lane = Lane::control;
  SnapshotId snapshot = 0;
  ShardId shard = ShardId::none;
  LogIndex index = 0;
  std::vector<FileExtent> extents;
};

/// Captures and writes the shards of which this node is primary. What is captured and what is written are
/// entries of each shard's log, so a new primary continues where its predecessor stopped (R19).
/// A former primary (R165) or a backup (R166) may write a shard too, and the first receipt counts.
///
/// R14: a primary appends the capture before anything from a view with the snapshot's id. Every message
/// carries its sender's epoch, so no capture holds the effect of a message that was sent after a capture.
class ShardSaver {
 public:
  ShardSaver(MemberContext& context, Messenger& messenger, Replication& replication, StorageClient& storage);

  void on_view();
  void poll();

  /// Returns nothing while a shard of which this node is primary has no committed receipt.
  [[nodiscard]] std::optional<std::vector<SavedShard>> list_shards_if_saved();

 private:
  struct Write {
    ShardId shard = ShardId::none;
    LogIndex index = 0;
    std::unique_ptr<StateCapture> capture;
    PendingValue<SharedBytes> next_piece{};
  };

  /// What this node has seen as a replica of a shard since `snapshot_` started.
  struct PrimaryHistory {
    NodeId primary = NodeId::none;
    unsigned change_count = 0;
  };

  void select_backup_shards();
  void append_capture(Primary& primary);
  [[nodiscard]] bool is_saved(const Primary& primary) const;
  [[nodiscard]] bool is_obsolete(ShardId shard, LogIndex index) const;
  bool poll_receipt_commit(Primary& primary);
  bool begin_primary_write(const Primary& primary);
  void begin_backup_write();
  bool begin_write(ShardId shard, const HeldCapture& held);
  void continue_write(Write& write);
  void collect_receipts();
  void send_receipts();
  void on_receipt(const Sender& sender, const CaptureReceipt& receipt);

  MemberContext& context_;
  Messenger& messenger_;
  Replication& replication_;
  StorageClient& storage_;
  SnapshotId snapshot_ = 0;          ///< The running one, or 0.
  std::vector<Primary*> primaries_;  ///< Those of this node that belong to `snapshot_`.
  std::map<ShardId, PrimaryHistory> primary_histories_;
  std::vector<ShardId> backup_shards_;  ///< Those that this node may write as a backup.
  std::optional<Write> write_;
  PollBudget budget_;
  std::map<ShardId, LogIndex> syncing_shards_;                    ///< Each with the index of its capture.
  std::map<ShardId, CaptureReceipt> receipts_;                    ///< Repeated until they are obsolete.
  std::map<std::pair<ShardId, Term>, LogIndex> receipt_indices_;  ///< The receipt is at or before each.
  Time receipt_send_time_{};
  bool needs_sync_ = false;
};

}  // namespace lifeline::detail
