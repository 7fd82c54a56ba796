#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <set>

#include "replication/replication.hpp"
#include "snapshots/snapshot_store.hpp"

namespace lifeline::detail {

struct SaveSummary {
  std::uint64_t saved_shard_count = 0;
  std::optional<std::string> error;
};

/// Captures and writes this node's part of each snapshot.
///
/// R14: a primary captures its shard before it applies anything from a view with the snapshot's id. Every
/// message carries its sender's epoch, so no capture holds the effect of a message that was sent after a
/// capture. A primary whose term began later cannot know that, so it saves nothing and the snapshot fails.
class ShardSaver {
 public:
  ShardSaver(MemberContext& context, Replication& replication, SnapshotStore* store);

  void on_view();
  void on_completion(const StoreCompletion& completion);
  void poll();

  /// Returns nothing while this node still has shards of the current snapshot to write.
  [[nodiscard]] std::optional<SaveSummary> summarize_if_done() const;

 private:
  struct PendingShard {
    ShardId shard = ShardId::none;
    Epoch term = 0;
    LogIndex index = 0;
    std::unique_ptr<StateCapture> capture;
    bool is_begun = false;
  };

  void capture_shard(const Primary& primary);
  bool write_shard(PendingShard& pending);

  MemberContext& context_;
  Replication& replication_;
  SnapshotStore* store_;
  SnapshotId snapshot_ = 0;
  std::set<ShardId> uncaptured_shards_;  ///< Their primary on this node is not serving yet.
  std::deque<PendingShard> pending_shards_;
  std::size_t syncing_shard_count_ = 0;
  SaveSummary summary_;
};

}  // namespace lifeline::detail
