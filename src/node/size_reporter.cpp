#include "node/size_reporter.hpp"

#include "topology/memory_usage.hpp"

namespace lifeline::detail {
namespace {

/// Small changes must cause no view, but the errors of all shards that one member holds must stay well below
/// its limit. It can hold every object shard, and a few task shards, whose sizes fluctuate.
bool is_size_outdated(const ShardConfig& shard, std::uint64_t actual_bytes, std::uint64_t min_limit_bytes) {
  const auto ignored_bytes = std::clamp<std::uint64_t>(min_limit_bytes / 1024, 4, piece_bytes) *
                             (shard.kind == ShardKind::tasks ? 32 : 1);
  return actual_bytes > shard.memory_bytes + std::max(shard.memory_bytes / 8, ignored_bytes) ||
         2 * actual_bytes + ignored_bytes < shard.memory_bytes;
}

}  // namespace

void SizeReporter::on_view() {
  min_limit_bytes_ = unlimited_memory_bytes;
  for (const Member& member : context_.get_view().members) {
    min_limit_bytes_ = std::min(min_limit_bytes_, make_memory_usage(member.process).limit_bytes);
  }
  sample_time_ = {};
}

// Heartbeats and the changes of the shards cause enough polls.
void SizeReporter::poll(Report& report) {
  if (context_.get_time() >= sample_time_) {
    sample_time_ = context_.get_time() + context_.get_settings().get_retry_interval();
    outdated_sizes_.clear();
    for (const ShardKind kind : all_shard_kinds) {
      for (const Primary* primary : replication_.get_primaries(kind)) {
        const ShardConfig& config = context_.get_view().get_shard(primary->get_config().id);
        if (const std::uint64_t size = primary->get_replica().get_state_bytes();
            is_size_outdated(config, size, min_limit_bytes_)) {
          outdated_sizes_[config.id] = size;
        }
      }
    }
  }
  report.shard_sizes = outdated_sizes_;
}

}  // namespace lifeline::detail
