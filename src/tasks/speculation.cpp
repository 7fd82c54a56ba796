// R40: A node sends no speculative transfer while a commit or a delivery that it depends on is late: by a
// sixteenth of a lease, plus the checkpoint's time at 50 MB/s. Without it, one silent victim holds back the
// checkpoints of all nodes, and rolls all of them back.
//
// A node passes on work before its delivery only while work spreads: if it has had no delivery within that
// sixteenth of a lease and this phase. The commits of a chain of transfers are serial, so with frequent
// steals each would wait for the stalls of all earlier ones, and miss its deadline (journal/steal-chains.md).
#include "tasks/speculation.hpp"

#include <utility>

namespace lifeline::detail {
namespace {

/// A large checkpoint counts as late if it is replicated more slowly than this.
constexpr double min_replication_bytes_per_second = 50e6;

}  // namespace

void Speculation::on_view() {
  if (std::exchange(phase_index_, context_.get_view().phase.index) != context_.get_view().phase.index) {
    relay_start_time_ = {};
  }
  for (ReceivedTransfer& transfer : std::views::values(received_transfers_)) {
    if (transfer.rollback_time == never && !is_owner(transfer.sender, transfer.source)) {
      // The next primary delivers the chunks if one backup has the entry.
      transfer.rollback_time = context_.get_time() + context_.get_settings().get_retry_interval();
      transfer.relay_deadline = {};
    }
  }
}

void Speculation::clear() {
  received_transfers_.clear();
  commit_deadlines_.clear();
}

bool Speculation::is_owner(NodeId node, ShardTerm source) const {
  const ShardConfig* shard = context_.get_view().find_shard(source.shard);
  return shard != nullptr && shard->term == source.term && shard->owner == node;
}

std::vector<Chunk> Speculation::accept_transfer(NodeId sender, SpeculativeTransfer transfer,
                                                const ChannelState& channels) {
  // R38: if the channel may have delivered the chunks already, no delivery would confirm them.
  if (!is_owner(sender, transfer.source) ||
      channels.get_received_count(transfer.source.shard) > transfer.sent_count) {
    context_.trace_branch("late_speculative_transfer_ignored");
    return {};
  }
  for (const ReceivedTransfer& earlier : std::views::values(received_transfers_)) {
    std::erase_if(transfer.chunks,
                  [&](const Chunk& chunk) { return earlier.unconfirmed_chunks.contains(chunk.id); });
  }
  if (!transfer.chunks.empty()) {
    const std::vector<ChunkId> ids = list_ids(transfer.chunks);
    const Time now = context_.get_time();
    received_transfers_[next_ticket_++] = {
        .sender = sender,
        .source = transfer.source,
        .unconfirmed_chunks = {ids.begin(), ids.end()},
        .relay_deadline = now < relay_start_time_ ? Time{} : now + transfer.relay_duration};
  }
  return std::move(transfer.chunks);
}

// An id names the content of a chunk, so a delivery from any shard confirms it.
void Speculation::confirm_chunks(std::vector<Chunk>& delivered_chunks) {
  relay_start_time_ = context_.get_time() + context_.get_settings().get_retry_interval();
  for (auto entry = received_transfers_.begin(); entry != received_transfers_.end();) {
    std::set<ChunkId>& ids = entry->second.unconfirmed_chunks;
    std::erase_if(delivered_chunks, [&ids](const Chunk& chunk) { return ids.erase(chunk.id) > 0; });
    entry = ids.empty() ? received_transfers_.erase(entry) : std::next(entry);
  }
}

bool Speculation::poll_rollback() {
  return std::ranges::any_of(
      std::views::values(received_transfers_),
      [this](const ReceivedTransfer& transfer) { return context_.is_due(transfer.rollback_time); });
}

void Speculation::record_checkpoint(std::uint64_t byte_count) {
  commit_deadlines_.push_back(
      context_.get_time() + context_.get_settings().get_retry_interval() +
      from_seconds(static_cast<double>(byte_count) / min_replication_bytes_per_second));
}

Time Speculation::get_relay_deadline() const {
  Time deadline = commit_deadlines_.empty() ? never : std::ranges::min(commit_deadlines_);
  for (const ReceivedTransfer& transfer : std::views::values(received_transfers_)) {
    deadline = std::min(deadline, transfer.relay_deadline);
  }
  return deadline;
}

}  // namespace lifeline::detail
