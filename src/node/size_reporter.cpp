// R94: In the view, the size of a pool shard falls only by more than 4 KiB, and that of a working node's task
// shard only after 12 checkpoint intervals. Without it, each move or checkpoint changes a size, and so causes
// the next move.
#include "node/size_reporter.hpp"

#include "topology/memory_usage.hpp"

namespace lifeline::detail {
namespace {

/// Small changes must cause no view, but the errors of all shards that one member holds must stay well below
/// its limit. It can hold every object shard, and a few task shards, whose sizes fluctuate.
bool is_size_outdated(const ShardConfig& shard, std::uint64_t actual_bytes, std::uint64_t min_limit_bytes) {
  const auto pool_bytes = std::clamp<std::uint64_t>(min_limit_bytes / 1024, 4, piece_bytes);
  // R52 orders the copies of shards from 1 MiB.
  const std::uint64_t ignored_bytes =
      shard.kind == ShardKind::tasks ? std::min<std::uint64_t>(32 * pool_bytes, 4 * piece_bytes) : pool_bytes;
  // R94: a replica that a split has made keeps empty containers, which a copied one lacks. If a change of the
  // primary changed the size, that could move the primary back.
  constexpr std::uint64_t max_overhead_bytes = 4096;
  const std::uint64_t ignored_decrease =
      std::max(ignored_bytes, shard.kind == ShardKind::tasks ? 0 : max_overhead_bytes);
  return actual_bytes > shard.memory_bytes + std::max(shard.memory_bytes / 8, ignored_bytes) ||
         2 * actual_bytes + ignored_decrease < shard.memory_bytes;
}

/// Rates fluctuate, and a change can move primaries.
bool is_rate_outdated(const ShardConfig& shard, std::uint64_t actual_rate) {
  const std::uint64_t ignored_rate = (std::uint64_t{512} << 10U) >> shard.range.depth;
  const auto [lower, higher] = std::minmax(actual_rate, shard.request_bytes_per_second);
  return higher > lower + (lower / 2) + ignored_rate;
}

}  // namespace

/// Long enough to span the flushes of deferred updates.
Duration SizeReporter::get_measurement_interval() const {
  return 12 * context_.get_settings().checkpoint_interval;
}

/// R94: the size of a working node's task shard swings with its checkpoints. Its holders would accept further
/// replicas at each minimum and give them away at each maximum, so only a lasting decrease counts.
std::uint64_t SizeReporter::measure_size(const Primary& primary, const ShardConfig& config) {
  const std::uint64_t size = primary.get_replica().get_state_bytes();
  if (config.kind != ShardKind::tasks || config.owner != context_.get_self()) {
    return size;
  }
  const bool has_decreased = size < config.memory_bytes && is_size_outdated(config, size, min_limit_bytes_);
  size_decrease_time_ = has_decreased ? std::min(size_decrease_time_, context_.get_time()) : never;
  if (has_decreased && context_.get_time() - size_decrease_time_ < get_measurement_interval()) {
    context_.trace_branch("size_decrease_deferred");
    return config.memory_bytes;
  }
  return size;
}

std::uint64_t SizeReporter::measure_request_rate(const Primary& primary, const ShardConfig& config) {
  RateMeter& meter = meters_[config.id];
  const Duration elapsed_time = context_.get_time() - meter.start_time;
  if (meter.version != config.version || elapsed_time >= get_measurement_interval()) {
    const auto byte_count = static_cast<double>(primary.get_request_bytes() - meter.start_bytes);
    meter = {.version = config.version,
             .start_time = context_.get_time(),
             .start_bytes = primary.get_request_bytes(),
             .bytes_per_second = meter.version != config.version
                                     ? config.request_bytes_per_second
                                     : static_cast<std::uint64_t>(byte_count / to_seconds(elapsed_time))};
  }
  return meter.bytes_per_second;
}

void SizeReporter::on_view() {
  min_limit_bytes_ = unlimited_memory_bytes;
  for (const Member& member : context_.get_view().members) {
    min_limit_bytes_ = std::min(min_limit_bytes_, make_memory_usage(member.process).limit_bytes);
  }
  sample_time_ = {};
  std::erase_if(meters_, [this](const auto& entry) {
    return context_.get_view().get_shard(entry.first).version != entry.second.version;
  });
}

// Heartbeats and the changes of the shards cause enough polls.
void SizeReporter::poll(Report& report) {
  if (context_.get_time() >= sample_time_) {
    sample_time_ = context_.get_time() + context_.get_settings().get_retry_interval();
    outdated_usages_.clear();
    for (const ShardKind kind : all_shard_kinds) {
      for (const Primary* primary : replication_.get_primaries(kind)) {
        const ShardConfig& config = context_.get_view().get_shard(primary->get_config().id);
        const std::uint64_t size = measure_size(*primary, config);
        const std::uint64_t rate = kind == ShardKind::objects ? measure_request_rate(*primary, config) : 0;
        if (const bool has_new_rate = is_rate_outdated(config, rate);
            has_new_rate || is_size_outdated(config, size, min_limit_bytes_)) {
          outdated_usages_[config.id] = {
              .memory_bytes = size,
              .request_bytes_per_second = has_new_rate ? rate : config.request_bytes_per_second};
        }
      }
    }
  }
  report.shard_usages = outdated_usages_;
}

}  // namespace lifeline::detail
