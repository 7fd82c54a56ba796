#include "tasks/deferred_flusher.hpp"

#include "tasks/task_machine.hpp"

namespace lifeline::detail {
namespace {

/// With the default interval, an update waits 0.8 s for its checkpoint and 8 s for its flush.
constexpr int checkpoints_per_flush = 10;
constexpr std::size_t max_deferred_byte_count = std::size_t{4} << 20U;

/// A shard whose outboxes hold this much does not flush, so its updates keep combining.
constexpr std::size_t max_outbox_byte_count = 2 * max_deferred_byte_count;
constexpr std::size_t max_outbox_item_count = 64;

/// In a deep, narrow tree a node is idle thousands of times per second.
constexpr Duration min_idle_flush_interval = std::chrono::milliseconds(10);
/// A burst, as of improvements of a bound, may use the flushes of this much earlier time.
constexpr Duration flush_burst_duration = 16 * min_idle_flush_interval;

}  // namespace

void DeferredFlusher::poll() {
  is_backlogged_ = false;
  const Time idle_flush_time = idle_flush_time_;
  for (Primary* primary : replication_.get_primaries(ShardKind::tasks)) {
    const TaskMachine& machine = get_task_machine(*primary);
    const DeferredUpdates& updates = machine.get_deferred_updates();
    if (updates.is_empty() || !primary->is_serving()) {
      continue;
    }
    // The updates of a departed owner have an unknown age, and no more will join them.
    const bool is_own = primary->get_config().owner == context_.get_self();
    if (is_own && busy_flush_time_ == never) {
      busy_flush_time_ =
          context_.get_time() + context_.get_settings().checkpoint_interval * checkpoints_per_flush;
    }
    const bool is_full = updates.get_byte_count() >= max_deferred_byte_count;
    const bool is_urgent = !is_own || machine.get_chunks().empty() || updates.has_record();
    const bool is_due = is_full || context_.is_due(is_urgent ? idle_flush_time : busy_flush_time_);
    if (!objects_.request_routes().routes.empty() && is_due && !has_full_outbox(*primary)) {
      flush_shard(*primary);
      busy_flush_time_ = is_own ? never : busy_flush_time_;
    } else {
      is_backlogged_ |= is_full;
    }
  }
}

bool DeferredFlusher::has_full_outbox(const Primary& primary) const {
  std::size_t byte_count = 0;
  for (const auto& [target, outbox] : primary.get_replica().get_channels().outboxes) {
    const ShardConfig* config = context_.get_view().find_shard(target);
    if (config == nullptr || config->kind != ShardKind::objects) {
      continue;
    }
    if (outbox.size() >= max_outbox_item_count) {
      return true;
    }
    for (const OutboxItem& item : outbox) {
      byte_count += item.payload.size();
    }
  }
  return byte_count >= max_outbox_byte_count;
}

void DeferredFlusher::flush_shard(Primary& primary) {
  const RoutingTable& table = objects_.request_routes();
  Checkpoint command{.phase_index = context_.get_view().phase.index};
  command.flush.pool_size = table.pool_size;
  for (const Route& route : table.routes) {
    command.flush.object_shards.push_back(route.shard);
  }
  primary.submit_command(encode(command), Urgency::immediate);
  idle_flush_time_ =
      std::max(idle_flush_time_, context_.get_time() - flush_burst_duration) + min_idle_flush_interval;
}

}  // namespace lifeline::detail
