// The channel records, with which every stored shard begins, in the notation of docs/snapshot-format.md.
//
// Records, in order:
// - One: Last log index; maps from a shard id (32) to the sent count and to the received count; the count of
//   outbox items; the first hash of its range, the count of its splits (32), whether it is sealed for another
//   (8); the shard id (32) below which its channels are forked for all children of splits.
// - Until that count is reached: A sequence of: target shard (32), sequence number, log index, payload
//   (bytes).
//
// A payload to an object shard is a sequence of deferred updates. If its first byte is 0 or 2, it has the
// form of object_store/packed_updates.hpp. tasks/task_capture.cpp specifies the payloads to a task shard, and
// a deferred update.
#include "replication/replica.hpp"

#include <algorithm>
#include <utility>

#include "lifeline/detail/codec.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

struct ChannelHeader {
  LogIndex last_index = 0;
  std::map<ShardId, std::uint64_t> sent_counts;
  std::map<ShardId, std::uint64_t> received_counts;
  std::uint64_t item_count = 0;
  SplitState split;
};

using AddressedItem = std::pair<ShardId, OutboxItem>;

/// The header, then pieces with the items of the outboxes.
class ChannelCapture {
 public:
  ChannelCapture(LogIndex last_index, const ChannelState& channels, const SplitState& split = {}) {
    for (const auto& [target, outbox] : channels.outboxes) {
      for (const OutboxItem& item : outbox) {
        items_.emplace_back(target, item);
      }
    }
    header_ = encode(ChannelHeader{.last_index = last_index,
                                   .sent_counts = channels.sent_counts,
                                   .received_counts = channels.received_counts,
                                   .item_count = items_.size(),
                                   .split = split});
  }

  std::optional<SplicedBytes> read_piece() {
    if (header_ || items_.empty()) {
      return std::exchange(header_, std::nullopt);
    }
    return take_piece(items_);
  }

 private:
  std::optional<Bytes> header_;
  std::deque<AddressedItem> items_;
};

class ReplicaCapture final : public CopyableCapture<ReplicaCapture> {
 public:
  ReplicaCapture(ChannelCapture channels, NestedCapture machine)
      : channels_(std::move(channels)), machine_(std::move(machine)) {}

  [[nodiscard]] bool is_ready() const override { return machine_->is_ready(); }

  std::optional<SplicedBytes> read_piece() override {
    std::optional<SplicedBytes> piece = channels_.read_piece();
    return piece ? std::move(piece) : machine_->read_piece();
  }

 private:
  ChannelCapture channels_;
  NestedCapture machine_;
};

std::uint64_t find_count(const std::map<ShardId, std::uint64_t>& counts, ShardId peer) {
  const auto entry = counts.find(peer);
  return entry == counts.end() ? 0 : entry->second;
}

}  // namespace

std::uint64_t ChannelState::get_received_count(ShardId source) const {
  return find_count(received_counts, source);
}

std::uint64_t ChannelState::get_sent_count(ShardId target) const {
  return find_count(sent_counts, target);
}

void Replica::append_entry(LogEntry entry) {
  const std::uint64_t end_offset = get_end_offset(get_last_index()) + entry.get_size();
  const LogEntry& appended = log_.emplace_back(RetainedEntry{std::move(entry), end_offset}).entry;
  check_invariant(!split_.is_sealed ||
                      (appended.kind != LogEntry::Kind::delivery && appended.kind != LogEntry::Kind::closure),
                  "the channels of a sealed shard do not change");
  switch (appended.kind) {
    case LogEntry::Kind::command:
      machine_->apply_command(appended.bytes, *this);
      break;
    case LogEntry::Kind::delivery:
      check_invariant(++channels_.received_counts[appended.peer] == appended.sequence,
                      "a channel delivers each payload once, in order");
      machine_->apply_delivery(appended.peer, join_splices(appended.bytes).get_view(), *this);
      break;
    case LogEntry::Kind::acknowledgement:
      apply_acknowledgement(appended.peer, appended.sequence);
      break;
    case LogEntry::Kind::closure:
      channels_.sent_counts.erase(appended.peer);
      channels_.received_counts.erase(appended.peer);
      channels_.outboxes.erase(appended.peer);
      machine_->apply_closure(appended.peer);
      break;
    case LogEntry::Kind::barrier:
      break;
    case LogEntry::Kind::capture:
      apply_capture(SnapshotId(appended.sequence));
      break;
    case LogEntry::Kind::capture_receipt:
      apply_capture_receipt(SnapshotId(appended.sequence), join_splices(appended.bytes));
      break;
    case LogEntry::Kind::seal:
      split_.is_sealed = true;
      break;
    case LogEntry::Kind::narrowing:
      split_.is_sealed = false;
      split_.range = split_.range.get_lower_half();
      machine_->narrow_range(split_.range);
      break;
    case LogEntry::Kind::fork:
      apply_fork(decode<ChannelFork>(appended.bytes));
      break;
  }
}

std::unique_ptr<Replica> Replica::make_child() {
  check_invariant(split_.is_sealed, "a child is made from a sealed replica");
  auto child = std::make_unique<Replica>(machine_->clone_range(split_.range.get_upper_half()));
  child->split_.range = split_.range.get_upper_half();
  child->channels_.received_counts = channels_.received_counts;
  return child;
}

void Replica::apply_fork(const ChannelFork& fork) {
  split_.next_forked_shard = fork.next_forked_shard;
  for (const auto& [parent, child] : fork.parents_and_children) {
    if (channels_.sent_counts.contains(parent)) {
      channels_.sent_counts[child] = channels_.sent_counts[parent];
    }
    if (channels_.outboxes.contains(parent)) {
      for (OutboxItem& item : channels_.outboxes[child] = channels_.outboxes[parent]) {
        item.log_index = get_last_index();
      }
    }
  }
}

void Replica::apply_capture(SnapshotId snapshot) {
  check_invariant(snapshot > held_capture_->record.snapshot, "a log has one capture for each snapshot");
  machine_->apply_capture(snapshot);
  held_capture_->state.reset();
  held_capture_ = std::make_shared<HeldCapture>(
      HeldCapture{.record = {.snapshot = snapshot, .index = get_last_index(), .size = machine_->get_size()},
                  .state = snapshot > released_snapshot_ ? capture_state() : nullptr});
}

void Replica::apply_capture_receipt(SnapshotId snapshot, SharedBytes receipt) {
  check_invariant(snapshot == held_capture_->record.snapshot, "a receipt follows its capture");
  held_capture_->record.receipt = std::move(receipt);
  held_capture_->state.reset();
}

void Replica::release_captures_up_to(SnapshotId snapshot) {
  released_snapshot_ = snapshot;
  if (held_capture_->record.snapshot <= snapshot) {
    held_capture_->state.reset();
  }
}

void Replica::send_payload(ShardId target, SplicedBytes payload) {
  channels_.outboxes[target].push_back({.sequence = ++channels_.sent_counts[target],
                                        .log_index = get_last_index(),
                                        .payload = std::move(payload)});
}

void Replica::apply_acknowledgement(ShardId target, std::uint64_t sequence) {
  std::deque<OutboxItem>& outbox = channels_.outboxes[target];
  while (!outbox.empty() && outbox.front().sequence <= sequence) {
    outbox.pop_front();
  }
  if (outbox.empty()) {
    channels_.outboxes.erase(target);
  }
}

void Replica::advance_commit_index(LogIndex index) {
  commit_index_ = std::max(commit_index_, std::min(index, get_last_index()));
}

void Replica::discard_entries_up_to(LogIndex index) {
  for (; discarded_index_ < index && !log_.empty(); ++discarded_index_) {
    discarded_offset_ = log_.front().end_offset;
    log_.pop_front();
  }
}

std::vector<LogEntry> Replica::get_entries_after(LogIndex index, std::size_t byte_limit) const {
  check_invariant(index >= discarded_index_, "an entry is retained until every replica has it");
  std::vector<LogEntry> entries;
  std::size_t byte_count = 0;
  for (; index < get_last_index() && byte_count < byte_limit; ++index) {
    entries.push_back(log_[index - discarded_index_].entry);
    byte_count += entries.back().get_size();
  }
  return entries;
}

std::uint64_t Replica::get_end_offset(LogIndex index) const {
  return index <= discarded_index_ ? discarded_offset_ : log_[index - discarded_index_ - 1].end_offset;
}

std::uint64_t Replica::count_bytes_between(LogIndex first_index, LogIndex last_index) const {
  return get_end_offset(last_index) - get_end_offset(first_index);
}

std::unique_ptr<StateCapture> Replica::capture_state() const {
  return std::make_unique<ReplicaCapture>(ChannelCapture(get_last_index(), channels_, split_),
                                          machine_->capture_state());
}

std::unique_ptr<StateCapture> Replica::capture_copy() const {
  return std::make_unique<ReplicaCapture>(ChannelCapture(get_last_index(), channels_, split_),
                                          machine_->capture_copy());
}

void Replica::restore_copy_piece(const SharedBytes& piece) {
  unrestored_item_count_ == 0U ? machine_->restore_copy_piece(piece) : restore_piece(piece.get_view());
}

void Replica::restore_piece(BytesView piece) {
  if (!unrestored_item_count_) {
    auto header = decode<ChannelHeader>(piece);
    discarded_index_ = header.last_index;
    channels_.sent_counts = std::move(header.sent_counts);
    channels_.received_counts = std::move(header.received_counts);
    unrestored_item_count_ = header.item_count;
    split_ = header.split;
    machine_->narrow_range(split_.range);
  } else if (*unrestored_item_count_ > 0) {
    for (Decoder decoder(piece); !decoder.get_remainder().empty(); --*unrestored_item_count_) {
      auto [target, item] = decoder.read<AddressedItem>();
      channels_.outboxes[target].push_back(std::move(item));
    }
  } else {
    machine_->restore_piece(piece);
  }
}

std::vector<Bytes> upgrade_channel_record(BytesView record) {
  const auto [last_index, channels] = decode<std::pair<LogIndex, ChannelState>>(record);
  ChannelCapture capture(last_index, channels);
  std::vector<Bytes> pieces;
  while (std::optional<SplicedBytes> piece = capture.read_piece()) {
    pieces.emplace_back(join_splices(*piece).get_view());
  }
  return pieces;
}

}  // namespace lifeline::detail
