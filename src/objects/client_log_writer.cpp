#include "objects/client_log_writer.hpp"

#include <algorithm>
#include <utility>

#include "object_store/object_machine.hpp"

namespace lifeline::detail {
namespace {

constexpr std::uint64_t max_pending_bytes = std::uint64_t{64} << 20U;

/// A loader replays this much in a fraction of a second.
constexpr std::uint64_t min_bytes_between_snapshots = std::uint64_t{32} << 20U;

}  // namespace

// A node that has missed views may compute later snapshots than the first ones, which only delays replies.
void ClientLogWriter::on_view(const RoutingTable& table) {
  const View& view = context_.get_view();
  const SnapshotOrigin& origin = view.snapshot_origin;
  const SnapshotId started = view.recovery.started_snapshot;
  if (std::exchange(phase_index_, view.phase.index) != view.phase.index) {
    round_snapshot_ = started > 0 && origin.phase.index == view.phase.index ? started : started + 1;
  }
  while (home_barriers_.size() < table.home_shard_indices.size()) {
    const ShardId home = table.routes[table.home_shard_indices[home_barriers_.size()]].shard;
    home_barriers_.push_back(home < origin.next_shard_id ? started : started + 1);
  }
  if (std::exchange(started_snapshot_, started) != started) {
    bytes_since_snapshot_ = 0;
  }
  std::uint64_t own_bytes = 0;
  for (const ShardConfig& shard : view.shards) {
    own_bytes += shard.get_primary() == context_.get_self() ? shard.memory_bytes : 0;
  }
  max_bytes_between_snapshots_ = std::max(min_bytes_between_snapshots, own_bytes);
}

// R203: an earlier primary may not have synced its records, and a replay stops at a gap.
ClientLogWriter::ShardProgress& ClientLogWriter::take_over_shard(Primary& primary) {
  const ShardConfig& config = primary.get_config();
  ShardProgress& progress = shards_[config.id];
  if (std::exchange(progress.term, config.term) != config.term) {
    primary.call_after_commit([this, records = get_object_machine(primary).list_kept_records()] {
      for (const ClientLogRecord& record : *records) {
        context_.trace_branch("client_record_rewritten");
        queue_record(record);
      }
    });
  }
  return progress;
}

LogContext ClientLogWriter::prepare_request(Primary& primary, std::uint32_t max_home_index) {
  const bool binds_home = max_home_index > 0 && max_home_index <= home_barriers_.size();
  return {.shard = primary.get_config().id,
          .next_snapshot = started_snapshot_ + 1,
          .round_snapshot = round_snapshot_,
          .home_barrier = binds_home ? home_barriers_[max_home_index - 1] : 0,
          .durable_number = take_over_shard(primary).durable_number};
}

void ClientLogWriter::queue_record(ClientLogRecord record) {
  const std::size_t byte_count = record.get_size();
  pending_records_.push_back({.shard = record.shard, .number = record.number, .byte_count = byte_count});
  pending_bytes_ += byte_count;
  bytes_since_snapshot_ += byte_count;
  shards_[record.shard].last_ticket = durable_ticket_ + pending_records_.size();
  queued_records_.push_back(std::move(record));
}

void ClientLogWriter::release_records(Primary& primary) {
  if (get_object_machine(primary).has_kept_records()) {
    primary.submit_command(encode(ObjectRequest{.kind = ObjectRequest::Kind::release_records,
                                                .client = prepare_request(primary, 0)}),
                           Urgency::deferred);
  }
}

void ClientLogWriter::poll() {
  if (pending_records_.empty()) {
    return;
  }
  if (!queued_records_.empty()) {
    log_.append_records(std::exchange(queued_records_, {}));
  }
  for (const Ticket durable_count = log_.get_durable_count(); durable_ticket_ < durable_count;
       pending_records_.pop_front()) {
    const PendingRecord& record = pending_records_.front();
    std::uint64_t& durable_number = shards_[record.shard].durable_number;
    durable_number = std::max(durable_number, record.number);
    pending_bytes_ -= record.byte_count;
    ++durable_ticket_;
  }
}

bool ClientLogWriter::is_congested() const {
  return pending_bytes_ >= max_pending_bytes;
}

}  // namespace lifeline::detail
