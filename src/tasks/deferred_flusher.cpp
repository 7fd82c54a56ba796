#include "tasks/deferred_flusher.hpp"

#include "tasks/task_machine.hpp"

namespace lifeline::detail {
namespace {

constexpr int checkpoints_per_flush = 12;
constexpr std::size_t max_deferred_byte_count = std::size_t{4} << 20U;

/// In a deep, narrow tree a node is idle thousands of times per second.
constexpr Duration min_idle_flush_interval = std::chrono::milliseconds(10);

}  // namespace

void DeferredFlusher::poll() {
  for (Primary* primary : replication_.get_primaries(ShardKind::tasks)) {
    const TaskMachine& machine = get_task_machine(*primary);
    if (machine.get_deferred_updates().is_empty() || !primary->is_serving() ||
        objects_.request_routes().routes.empty()) {
      continue;
    }
    if (busy_flush_time_ == never) {
      busy_flush_time_ =
          context_.get_time() + context_.get_settings().checkpoint_interval * checkpoints_per_flush;
    }
    if (machine.get_deferred_updates().get_byte_count() >= max_deferred_byte_count ||
        ((machine.get_chunks().empty() || machine.get_deferred_updates().has_record()) &&
         context_.is_due(idle_flush_time_)) ||
        context_.is_due(busy_flush_time_)) {
      flush_shard(*primary);
    }
  }
}

void DeferredFlusher::flush_shard(Primary& primary) {
  const RoutingTable& table = objects_.request_routes();
  Checkpoint command{.phase_index = context_.get_view().phase.index};
  command.flush.pool_size = table.pool_size;
  for (const Route& route : table.routes) {
    command.flush.object_shards.push_back(route.shard);
  }
  primary.submit_command(encode(command), Urgency::immediate);
  busy_flush_time_ = never;
  idle_flush_time_ = context_.get_time() + min_idle_flush_interval;
}

}  // namespace lifeline::detail
