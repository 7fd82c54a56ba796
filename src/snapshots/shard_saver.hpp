#pragma once

#include <memory>
#include <optional>
#include <set>

#include "replication/replication.hpp"
#include "snapshots/snapshot_store.hpp"

namespace lifeline::detail {

inline constexpr const char* unshared_directory_error = "a node does not share the job directory";

/// Captures and writes the shards of which this node is primary. What is captured and what is written are
/// entries of each shard's log, so a new primary continues where its predecessor stopped (R19).
///
/// R14: a primary appends the capture before anything from a view with the snapshot's id. Every message
/// carries its sender's epoch, so no capture holds the effect of a message that was sent after a capture.
class ShardSaver {
 public:
  ShardSaver(MemberContext& context, Replication& replication, SnapshotStore* store);

  void on_view();
  void on_completion(const StoreCompletion& completion);

  /// Returns an error if this node cannot write its part of the running snapshot.
  std::optional<std::string> poll();

  [[nodiscard]] bool is_waiting_for_store() const { return write_ || !syncing_shards_.empty(); }

  /// Returns nothing while a shard of which this node is primary is not stored.
  [[nodiscard]] std::optional<std::vector<SavedShard>> list_shards_if_saved() const;

 private:
  struct Write {
    ShardId shard = ShardId::none;
    std::unique_ptr<StateCapture> capture;
  };

  void append_capture(Primary& primary);
  [[nodiscard]] bool is_saved(const Primary& primary) const;
  bool begin_write(const Primary& primary);
  void continue_write(Write& write);

  MemberContext& context_;
  Replication& replication_;
  SnapshotStore* store_;
  SnapshotId snapshot_ = 0;          ///< The running one, or 0.
  std::vector<Primary*> primaries_;  ///< Those of this node that belong to `snapshot_`.
  std::optional<Write> write_;
  PollBudget budget_;
  std::set<ShardId> syncing_shards_;
  bool needs_sync_ = false;
};

}  // namespace lifeline::detail
