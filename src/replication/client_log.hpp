// The write-ahead log of the requests of external clients, as the layers outside `objects` see it.
#pragma once

#include "membership/recovery_state.hpp"

namespace lifeline::detail {

/// One executed request. The snapshot ids are those of the run that has executed it. Log files store this.
struct ClientLogRecord {
  ShardId shard = ShardId::none;
  /// Counts the records of `shard` from 1. A run continues after those that it has replayed. Several nodes
  /// may write the same record.
  std::uint64_t number = 0;
  /// This snapshot and all later ones hold the effect of the request, and do not need the record.
  SnapshotId covering_snapshot = 0;
  /// A replay over an earlier snapshot stops before this record.
  SnapshotId barrier = 0;
  /// The reply leaves only after this snapshot or a later one is saved. It is at least `barrier`.
  SnapshotId required_snapshot = 0;
  SharedBytes payload;

  [[nodiscard]] std::size_t get_size() const { return sizeof(*this) + payload.size(); }
};

/// The log of one process in one run. No function waits for the disk. The implementation must cause a call of
/// Node::poll whenever get_durable_count() has grown.
class ClientLog {
 public:
  virtual ~ClientLog() = default;

  /// Starts to write `records`, and returns the count of all records appended so far. There is no failure:
  /// the implementation repeats a failed write in a new file. The caller bounds the pending bytes.
  virtual std::uint64_t append_records(std::vector<ClientLogRecord> records) = 0;

  /// Returns the length of the prefix of the appended records that the founder of every later run will find:
  /// they are synced, and a check for a successor that began afterwards has passed.
  [[nodiscard]] virtual std::uint64_t get_durable_count() const = 0;
};

}  // namespace lifeline::detail
