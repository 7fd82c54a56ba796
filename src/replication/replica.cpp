#include "replication/replica.hpp"

#include <algorithm>
#include <utility>

#include "lifeline/detail/codec.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

class ReplicaCapture final : public StateCapture {
 public:
  ReplicaCapture(Bytes header, std::unique_ptr<StateCapture> machine)
      : header_(std::move(header)), machine_(std::move(machine)) {}

  [[nodiscard]] bool is_ready() const override { return machine_->is_ready(); }

  std::optional<Bytes> read_piece() override {
    return header_ ? std::exchange(header_, std::nullopt) : machine_->read_piece();
  }

 private:
  std::optional<Bytes> header_;
  std::unique_ptr<StateCapture> machine_;
};

}  // namespace

std::uint64_t ChannelState::get_received_count(ShardId source) const {
  const auto entry = received_counts.find(source);
  return entry == received_counts.end() ? 0 : entry->second;
}

void Replica::append_entry(LogEntry entry) {
  const std::uint64_t end_offset = get_end_offset(get_last_index()) + entry.get_size();
  const LogEntry& appended = log_.emplace_back(RetainedEntry{std::move(entry), end_offset}).entry;
  switch (appended.kind) {
    case LogEntry::Kind::command:
      machine_->apply_command(appended.bytes.get_view(), *this);
      break;
    case LogEntry::Kind::delivery:
      check_invariant(++channels_.received_counts[appended.peer] == appended.sequence,
                      "a channel delivers each payload once, in order");
      machine_->apply_delivery(appended.peer, appended.bytes.get_view(), *this);
      break;
    case LogEntry::Kind::acknowledgement:
      apply_acknowledgement(appended.peer, appended.sequence);
      break;
    case LogEntry::Kind::barrier:
      break;
  }
}

void Replica::send_payload(ShardId target, SharedBytes payload) {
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
  return std::make_unique<ReplicaCapture>(encode(get_last_index(), channels_), machine_->capture_state());
}

void Replica::restore_piece(BytesView piece) {
  if (std::exchange(has_restored_header_, true)) {
    machine_->restore_piece(piece);
  } else {
    std::tie(discarded_index_, channels_) = decode<std::pair<LogIndex, ChannelState>>(piece);
  }
}

}  // namespace lifeline::detail
