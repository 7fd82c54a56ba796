#pragma once

#include <deque>
#include <map>
#include <vector>

#include "object_store/messages.hpp"
#include "replication/client_log.hpp"
#include "replication/primary.hpp"

namespace lifeline::detail {

/// Appends the committed records of this node's primaries to its ClientLog, and tracks which are durable.
class ClientLogWriter {
 public:
  /// Numbers the records that this writer has queued, from 1.
  using Ticket = std::uint64_t;

  ClientLogWriter(const MemberContext& context, ClientLog& log) : context_(context), log_(log) {}

  void on_view(const RoutingTable& table);

  /// Call it before a client's request is submitted to `primary`. `max_home_index` is the highest to which
  /// the request binds a name, or 0.
  LogContext prepare_request(Primary& primary, std::uint32_t max_home_index);

  /// Requires that the entry of `record` is committed, so that all writers of a number write the same bytes.
  void queue_record(ClientLogRecord record);

  /// Once the result is_durable(), so are all committed records of `shard`. Requires prepare_request().
  [[nodiscard]] Ticket get_last_ticket(ShardId shard) const { return shards_.at(shard).last_ticket; }
  [[nodiscard]] Ticket get_durable_ticket() const { return durable_ticket_; }

  /// Makes the replicas of an idle shard free their durable records.
  void release_records(Primary& primary);

  /// Appends the queued records, and reads the log's progress.
  void poll();

  /// Whether further requests of clients must wait for the disk.
  [[nodiscard]] bool is_congested() const;

  /// Whether the replay of the records since the latest snapshot would cost more than another snapshot.
  [[nodiscard]] bool needs_snapshot() const { return bytes_since_snapshot_ >= max_bytes_between_snapshots_; }

 private:
  struct ShardProgress {
    Term term = 0;  ///< In which this node has last written the records that the replica kept.
    Ticket last_ticket = 0;
    std::uint64_t durable_number = 0;
  };

  struct PendingRecord {
    ShardId shard = ShardId::none;
    std::uint64_t number = 0;
    std::size_t byte_count = 0;
  };

  ShardProgress& take_over_shard(Primary& primary);

  const MemberContext& context_;
  ClientLog& log_;
  std::optional<std::uint64_t> phase_index_;
  SnapshotId round_snapshot_ = 0;
  SnapshotId started_snapshot_ = 0;
  std::vector<SnapshotId> home_barriers_;  ///< Like RoutingTable::home_shard_indices.
  std::map<ShardId, ShardProgress> shards_;
  std::vector<ClientLogRecord> queued_records_;
  std::deque<PendingRecord> pending_records_;  ///< Those after `durable_ticket_`, queued ones included.
  Ticket durable_ticket_ = 0;
  std::uint64_t pending_bytes_ = 0;
  std::uint64_t bytes_since_snapshot_ = 0;
  std::uint64_t max_bytes_between_snapshots_ = UINT64_MAX;
};

}  // namespace lifeline::detail
