#include "objects/replica_watcher.hpp"

namespace lifeline::detail {

// The probes of one caller are at most half a lease apart.
void ReplicaWatcher::on_probe(std::uint32_t shard_index) {
  if (shard_index < table_.routes.size()) {
    const JobSettings& settings = context_.get_settings();
    watch_deadlines_[shard_index] =
        context_.get_time() + (settings.lease / 2) + settings.get_retry_interval();
  }
}

void ReplicaWatcher::poll(Report& report) {
  std::erase_if(watch_deadlines_, [this](const auto& entry) { return entry.second <= context_.get_time(); });
  const Duration timeout = context_.get_settings().get_retry_interval() / 2;
  for (const std::uint32_t shard_index : std::views::keys(watch_deadlines_)) {
    for (const NodeId node : table_.routes[shard_index].list_replicas()) {
      detector_.watch_node(node);
      if (const Duration silence = detector_.get_silence(node); silence >= timeout) {
        report.awaited_nodes.insert(node);
      } else {
        context_.schedule_after(timeout - silence);
      }
    }
  }
}

}  // namespace lifeline::detail
