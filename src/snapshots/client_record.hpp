// What the processes of a run store about their replies to external clients, and what a founder concludes.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "replication/shard_machine.hpp"

namespace lifeline::detail {

struct RestoredState;

/// The objects of a shard, in terms that do not depend on its run.
struct ShardExtent {
  /// Of the shard or its ancestor, among the object shards that no split made.
  std::uint32_t base_index = 0;
  HashRange range;
};

std::map<ShardId, ShardExtent> list_extents(const std::vector<ShardConfig>& shards);

/// R89: a journal has every answered operation of its shard if it is in the last record of a process that the
/// view which ends the run names as a holder. So a record that is missing, late or damaged only removes
/// proof.
struct ClientRecord {
  ProcessNonce writer{};
  Epoch epoch = 0;                         ///< Of the writer's view.
  bool is_last = false;                    ///< No entry that the writer acknowledges later is answered.
  std::map<ShardId, ShardExtent> extents;  ///< The object shards of the writer's view.
  /// Empty unless that view ends the run: the last in-sync replicas of each shard that may have served.
  std::map<ShardId, std::set<ProcessNonce>> last_holders;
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

/// Appends the best journal of each shard in `records`, which are those of one run since the start of its
/// `first_snapshot`. Returns whether they are proven to hold every update that was acknowledged.
bool append_journals(JournalReplay& replay, std::vector<ClientRecord> records, SnapshotId first_snapshot,
                     const RestoredState& state);

/// Makes a run that starts from `state` replay journals. Adds the shards that `state` lacks for them.
void enable_replay(RestoredState& state, std::uint32_t base_shard_count);

}  // namespace lifeline::detail
