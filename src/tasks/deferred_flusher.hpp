#pragma once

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
  [[nodiscard]] bool has_full_outbox(const Primary& primary) const;
  void flush_shard(Primary& primary);

  MemberContext& context_;
  Replication& replication_;
  ObjectService& objects_;
  Time busy_flush_time_ = never;  ///< Of this node's own shard.
  Time idle_flush_time_{};
  bool is_backlogged_ = false;
};

}  // namespace lifeline::detail
