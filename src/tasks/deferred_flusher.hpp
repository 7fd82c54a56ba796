#pragma once

#include <set>

#include "object_access/deferred_updates.hpp"
#include "objects/object_service.hpp"
#include "replication/replication.hpp"

namespace lifeline::detail {

/// Decides when the task shards of which this node is primary send their deferred updates to the homes. A
/// flush can reach every object shard, so a busy task shard flushes rarely (journal/deferred-updates.md).
class DeferredFlusher {
 public:
  DeferredFlusher(MemberContext& context, Replication& replication, ObjectService& objects)
      : context_(context), replication_(replication), objects_(objects) {}

  void poll();

  /// Whether the workers must pause, because the homes do not keep up with their updates.
  [[nodiscard]] bool is_backlogged() const { return is_backlogged_; }

 private:
  bool hold_record_updates(Primary& primary);
  [[nodiscard]] Time choose_flush_time() const;
  [[nodiscard]] bool has_full_outbox(const Primary& primary) const;
  [[nodiscard]] bool has_current_routes(const RoutingTable& table) const;
  /// With `may_retain`, updates that combine to a small size stay in the shard.
  void start_flush(Primary& primary, bool may_retain);
  void submit_flush(Primary& primary, DeferredFlush flush, std::size_t batch_count);

  MemberContext& context_;
  Replication& replication_;
  ObjectService& objects_;
  std::shared_ptr<const RoutingTable> table_ = std::make_shared<RoutingTable>();
  Strand strand_{context_.get_environment().get_executor()};
  std::set<ShardId> flushing_shards_;  ///< The strand computes their flush.
  Time busy_flush_time_ = never;       ///< Of this node's own shard.
  Time idle_flush_time_{};
  SharedBytes announced_batch_;  ///< The last one for which hold_record_updates() has awaited a commit.
  Epoch epoch_ = 0;
  Time view_time_{};  ///< Of the first poll in `epoch_`.
  std::uint64_t phase_index_ = 0;
  bool is_backlogged_ = false;
};

}  // namespace lifeline::detail
