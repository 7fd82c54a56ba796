#include "keys/key_streams.hpp"

#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

/// A message ends with the block that reaches this size.
constexpr std::size_t message_bytes = std::size_t{64} << 10U;
/// For each of the about four partitions of a primary.
constexpr std::size_t min_pipelined_bytes = std::size_t{4} << 10U;

}  // namespace

KeyStreams::KeyStreams(MemberContext& context, Messenger& messenger, LocalHandler deliver_locally,
                       AcknowledgementHandler on_acknowledgement)
    : context_(context),
      messenger_(messenger),
      deliver_locally_(std::move(deliver_locally)),
      on_acknowledgement_(std::move(on_acknowledgement)) {
  messenger.register_handler(this, &KeyStreams::on_key_receipt);
}

std::vector<FlightBlock> KeyStreams::on_view() {
  std::vector<Stream> outdated_streams;
  for (auto entry = streams_.begin(); entry != streams_.end();) {
    if (entry->second.id == get_key_stream_id(context_.get_view(), entry->first)) {
      ++entry;
    } else {
      outdated_streams.push_back(std::move(streams_.extract(entry++).mapped()));
    }
  }
  unsent_partitions_.clear();
  for (const auto& [partition, stream] : streams_) {
    schedule_stream(stream);
  }
  std::vector<FlightBlock> split_blocks;
  for (Stream& stream : outdated_streams) {
    const bool has_split =
        context_.get_view().get_shard(stream.id.partition).range.depth != stream.id.range_depth;
    for (FlightBlock& block : stream.blocks) {
      context_.trace_branch(has_split ? "key_block_rerouted" : "key_block_repeated");
      if (has_split) {
        split_blocks.push_back(std::move(block));
      } else {
        add_block(stream.id.partition, std::move(block));
      }
    }
  }
  return split_blocks;
}

void KeyStreams::add_block(ShardId partition, FlightBlock block) {
  const auto [entry, is_new] = streams_.try_emplace(partition);
  Stream& stream = entry->second;
  if (is_new) {
    stream.id = get_key_stream_id(context_.get_view(), partition);
    stream.primary = context_.get_view().get_shard(partition).get_primary();
  }
  stream.blocks.push_back(std::move(block));
  schedule_stream(stream);
}

/// Nagle's algorithm. The small flights of all members together would fill the link of a slow primary with
/// packets, which makes it slower still.
bool KeyStreams::awaits_receipt(const Stream& stream) const {
  if (!context_.uses_group_commit() || stream.count_sent_blocks() == 0) {
    return false;
  }
  std::size_t unsent_bytes = 0;
  for (const FlightBlock& block : stream.blocks | std::views::drop(stream.count_sent_blocks())) {
    unsent_bytes += block.records.bytes.size();
    if (unsent_bytes >= min_pipelined_bytes) {
      return false;
    }
  }
  return true;
}

void KeyStreams::schedule_stream(const Stream& stream) {
  if (stream.primary != NodeId::none && stream.count_sent_blocks() < stream.blocks.size() &&
      !awaits_receipt(stream)) {
    unsent_partitions_[stream.primary].insert(stream.id.partition);
  }
}

void KeyStreams::copy_blocks() {
  for (auto& [partition, stream] : streams_) {
    for (FlightBlock& block : stream.blocks) {
      block.records.bytes = SharedBytes::retain_range(block.records.bytes.get_view());
    }
  }
}

void KeyStreams::clear() {
  streams_.clear();
  unsent_partitions_.clear();
}

void KeyStreams::poll(const std::set<NodeId>& paused_nodes) {
  for (auto entry = unsent_partitions_.begin();
       entry != unsent_partitions_.end() && !budget_.is_exhausted(context_);) {
    if (paused_nodes.contains(entry->first) || !messenger_.has_indirect_capacity(entry->first)) {
      ++entry;
      continue;
    }
    send_blocks(entry->first);
    entry = entry->second.empty() ? unsent_partitions_.erase(entry) : entry;
  }
  if (context_.is_due(probe_check_time_)) {
    send_probes();
    probe_check_time_ = context_.schedule_after(context_.get_settings().get_retry_interval() / 4);
  }
}

/// Sends the blocks of the oldest flights first, since a checkpoint waits for all earlier records (R42).
void KeyStreams::send_blocks(NodeId primary) {
  struct Cursor {
    Stream* stream;
    std::size_t index;
    RecordBlocks blocks;

    [[nodiscard]] std::uint64_t get_flight_id() const {
      return index < stream->blocks.size() ? stream->blocks[index].flight_id : UINT64_MAX;
    }
  };
  std::set<ShardId>& partitions = unsent_partitions_.at(primary);
  std::vector<Cursor> cursors;
  for (const ShardId partition : partitions) {
    Stream& stream = streams_.at(partition);
    cursors.push_back({.stream = &stream, .index = stream.count_sent_blocks()});
  }
  std::size_t byte_count = 0;
  while (byte_count < message_bytes) {
    Cursor& oldest = *std::ranges::min_element(cursors, {}, &Cursor::get_flight_id);
    if (oldest.get_flight_id() == UINT64_MAX) {
      break;
    }
    byte_count += oldest.blocks.emplace_back(oldest.stream->blocks[oldest.index++].records).bytes.size();
  }
  KeyData data;
  for (auto& [stream, index, blocks] : cursors) {
    if (index == stream->blocks.size()) {
      partitions.erase(stream->id.partition);
    }
    if (!blocks.empty()) {
      const StreamPosition position = stream->window.record_send(context_, blocks.size());
      data.batches.push_back({.stream = stream->id, .position = position, .blocks = std::move(blocks)});
    }
  }
  budget_.add_bytes(primary == context_.get_self() ? 0 : byte_count);
  send_data(primary, std::move(data));
}

void KeyStreams::send_probes() {
  std::map<NodeId, KeyData> probes;
  for (auto& [partition, stream] : streams_) {
    if (stream.count_sent_blocks() > 0 &&
        stream.window.is_commit_probe_due(context_, messenger_.get_flow_control(),
                                          messenger_.choose_first_hop(stream.primary))) {
      probes[stream.primary].batches.push_back(
          {.stream = stream.id, .position = stream.window.record_send(context_, 0)});
    }
  }
  for (auto& [primary, data] : probes) {
    send_data(primary, std::move(data));
  }
}

void KeyStreams::send_data(NodeId primary, KeyData data) {
  if (primary == context_.get_self()) {
    deliver_locally_(std::move(data));
  } else {
    messenger_.send_indirectly(primary, data);
  }
}

void KeyStreams::on_key_receipt(const Sender& /*sender*/, const KeyReceipt& message) {
  for (const auto& [id, receipt] : message.receipts) {
    if (const auto entry = streams_.find(id.partition); entry != streams_.end() && entry->second.id == id) {
      record_receipt(entry->second, receipt);
    } else {
      context_.trace_branch("outdated_key_receipt_ignored");
    }
  }
}

void KeyStreams::record_receipt(Stream& stream, const StreamReceipt& receipt) {
  const std::uint64_t previous_count = stream.window.get_acknowledged();
  check_invariant(receipt.received <= previous_count + stream.blocks.size(),
                  "a receipt counts only sent blocks");
  stream.window.record_receipt(context_, receipt);
  const auto end =
      stream.blocks.begin() + static_cast<std::ptrdiff_t>(stream.window.get_acknowledged() - previous_count);
  std::for_each(stream.blocks.begin(), end, std::ref(on_acknowledgement_));
  stream.blocks.erase(stream.blocks.begin(), end);
  schedule_stream(stream);
}

}  // namespace lifeline::detail
