// What the processes of a run store about their replies to external clients, and what a founder concludes.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "replication/shard_machine.hpp"

namespace lifeline::detail {

struct RestoredState;

/// The objects of a shard, in terms that do not depend on its run.
struct ShardExtent {
  std::uint32_t base_index =
      0;  ///< Of the shard or its ancestor, among the object shards that no split made.
  HashRange range;
};

std::map<ShardId, ShardExtent> list_extents(const std::vector<ShardConfig>& shards);

struct ClientRecord {
  Epoch epoch = 0;  ///< Of the writer's view.
  /// R89: the writer may have answered clients of each shard without a process that was its replica in a view
  /// before this epoch.
  std::map<ShardId, Epoch> reply_epochs;
  bool has_unshared_member = false;  ///< Such a member answers clients without a record.
  /// The object shards of the writer's view. Empty without `journals`.
  std::map<ShardId, ShardExtent> extents;
  std::map<ShardId, std::vector<Bytes>> journals;
};

using JournalCaptures = std::map<ShardId, std::shared_ptr<StateCapture>>;

/// Adds those of `captures` that are ready to `record`, and consumes them.
void read_journals(const JournalCaptures& captures, ClientRecord& record);

/// The client journals that a run replays over the state from which it starts.
struct JournalReplay {
  std::uint32_t base_shard_count = 0;  ///< The object shards that no split made.
  std::vector<SavedJournal> journals;  ///< Those of earlier runs first.
};

/// Appends the latest journal of each shard in `records`, which are those of one run since the start of its
/// `first_snapshot`. Returns whether they hold every operation that was answered since then.
bool append_journals(JournalReplay& replay, std::vector<ClientRecord> records, SnapshotId first_snapshot,
                     const RestoredState& state);

/// Makes a run that starts from `state` replay journals. Adds the shards that `state` lacks for them.
void enable_replay(RestoredState& state, std::uint32_t base_shard_count);

}  // namespace lifeline::detail
