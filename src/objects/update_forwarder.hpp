#pragma once

#include <map>

#include "membership/shard_totals.hpp"
#include "object_store/object_machine.hpp"
#include "replication/replication.hpp"

namespace lifeline::detail {

/// R87: a task that has only the name of an object sends its deferred updates to the shard of that name. If
/// the object has a chosen home, the primary passes them on through a channel. A home never passes them
/// further.
class UpdateForwarder {
 public:
  UpdateForwarder(Replication& replication, const RoutingTable& table)
      : replication_(replication), table_(table) {}

  void poll();

  /// Whether no shard of this primary has an update that its home lacks, and no unavailable shard can have
  /// one.
  [[nodiscard]] bool is_idle() const;

 private:
  /// Valid while its shard has this term and range.
  struct Listing {
    Term term = 0;
    HashRange range;
    ObjectMachine::PendingResult<Bytes> updates;
  };

  void poll_shard(Primary& primary);

  Replication& replication_;
  const RoutingTable& table_;
  std::map<ShardId, Listing> listings_;
};

/// Each payload of this node's primaries counts as a completed transfer, so that a wave visits its home after
/// it.
TransferCounters count_forwarded_updates(Replication& replication);

}  // namespace lifeline::detail
