#include "keys/partition_server.hpp"

namespace lifeline::detail {
namespace {

/// While this many insertions are not committed, blocks accumulate, and then share one insertion and one
/// entry.
constexpr std::size_t max_open_insertion_count = 2;
constexpr std::size_t max_insertion_bytes = 4 * piece_bytes;
/// Other strands get their turns in between.
constexpr std::ptrdiff_t blocks_per_restoration = 32;

}  // namespace

PartitionServer::PartitionServer(MemberContext& context, Primary& primary, CommitHandler on_commit)
    : context_(context),
      primary_(primary),
      on_commit_(std::move(on_commit)),
      stream_id_(get_key_stream_id(context.get_view(), primary.get_config().id)),
      strand_(context.get_environment().get_executor()) {}

PartitionServer::~PartitionServer() {
  if (index_ && !(strand_.is_idle() && index_->is_small())) {
    strand_.get_executor().dispose_value(std::move(index_));
  }
}

bool PartitionServer::is_current(const View& view) const {
  return get_key_stream_id(view, stream_id_.partition) == stream_id_;
}

void PartitionServer::receive_batch(KeyBatch batch, const std::shared_ptr<MessageProgress>& progress) {
  Stream& stream = streams_[progress->sender];
  const StreamReceipt receipt =
      receive_items(batch.position, batch.blocks, stream.received_count, [&](RecordBlock block) {
        ++progress->open_block_count;
        open_bytes_ += block.bytes.size();
        queued_blocks_.emplace_back(std::move(block), progress);
      });
  stream.is_receipt_due |= std::exchange(stream.received_count, receipt.received) == receipt.received;
  stream.receipt.attempt = receipt.attempt;
  stream.receipt.has_gap = receipt.has_gap;
}

std::optional<KeyStreamReceipt> PartitionServer::take_receipt(NodeId sender) {
  const auto entry = streams_.find(sender);
  if (entry == streams_.end() || !std::exchange(entry->second.is_receipt_due, false)) {
    return std::nullopt;
  }
  return KeyStreamReceipt{.stream = stream_id_, .receipt = entry->second.receipt};
}

void PartitionServer::remove_departed_senders(const View& view) {
  std::erase_if(streams_, [&](const auto& entry) { return view.find_member(entry.first) == nullptr; });
}

// R46: the winners that are found after a seal are dropped with this server, and their senders repeat them.
bool PartitionServer::can_append() const {
  return primary_.is_serving() && !primary_.is_congested();
}

bool PartitionServer::poll(bool may_insert) {
  if (!can_append()) {
    process_commits();
    return false;
  }
  if (!index_ && get_key_machine(primary_).has_unfiltered_keys()) {
    if (primary_.is_fully_committed()) {
      context_.trace_branch("split_keys_filtered");
      submit_command({});
    }
    process_commits();
    return false;
  }
  if (!index_) {
    restore_index();
  }
  strand_.run_completions();
  process_commits();
  bool has_started = false;
  while (may_insert && !queued_blocks_.empty() && open_insertion_count_ < max_open_insertion_count) {
    start_insertion();
    process_commits();
    has_started = true;
  }
  return has_started;
}

// R45: the primary has adopted the longest log, so the index has every key that any replica can commit.
void PartitionServer::restore_index() {
  index_ = std::make_shared<KeyIndex>();
  const KeyMachine& machine = get_key_machine(primary_);
  if (machine.get_content_bytes() == 0) {
    return;
  }
  if (machine.get_summary().phase_index != stream_id_.phase_index) {
    return submit_command({});  // Frees the keys of the earlier phase.
  }
  context_.trace_branch("key_index_restored");
  const RecordBlocks blocks = machine.list_blocks();
  strand_.post_operation([index = index_, blocks] { index->reserve_blocks(blocks); });
  for (auto first = blocks.begin(); first != blocks.end();) {
    const auto last = first + std::min(blocks_per_restoration, blocks.end() - first);
    strand_.post_operation(
        [index = index_, part = RecordBlocks(first, last)] { index->insert_blocks(part); });
    first = last;
  }
}

void PartitionServer::start_insertion() {
  const auto insertion = std::make_shared<Insertion>();
  for (; !queued_blocks_.empty() && insertion->byte_count < max_insertion_bytes; queued_blocks_.pop_front()) {
    auto& [block, batch] = queued_blocks_.front();
    insertion->byte_count += block.bytes.size();
    insertion->blocks.push_back(std::move(block));
    insertion->batches.push_back(std::move(batch));
  }
  ++open_insertion_count_;
  auto insert_blocks = [index = index_, insertion] {
    insertion->blocks = index->insert_blocks(insertion->blocks);
  };
  if (posted_insertion_count_ == 0 && strand_.is_idle() &&
      index_->is_quick_insertion(insertion->byte_count)) {
    insert_blocks();
    return append_winners(insertion);
  }
  ++posted_insertion_count_;
  strand_.post_operation(std::move(insert_blocks), insertion->byte_count, [this, insertion] {
    --posted_insertion_count_;
    append_winners(insertion);
  });
}

void PartitionServer::append_winners(std::shared_ptr<Insertion> insertion) {
  if (!insertion->blocks.empty()) {
    submit_command({.winners = std::exchange(insertion->blocks, {})});
  } else if (!primary_.is_fully_committed()) {
    context_.trace_branch("duplicate_key_awaits_commit");
  }
  open_entries_.push_back(
      {.index = primary_.get_replica().get_last_index(), .insertion = std::move(insertion)});
}

void PartitionServer::process_commits() {
  const LogIndex commit_index = primary_.get_replica().get_commit_index();
  for (; !open_entries_.empty() && open_entries_.front().index <= commit_index; open_entries_.pop_front()) {
    const OpenEntry& entry = open_entries_.front();
    uncommitted_chunk_count_ -= entry.chunk_count;
    if (entry.insertion) {
      --open_insertion_count_;
      open_bytes_ -= entry.insertion->byte_count;
      for (const std::shared_ptr<MessageProgress>& batch : entry.insertion->batches) {
        if (const auto stream = streams_.find(batch->sender); stream != streams_.end()) {
          ++stream->second.receipt.received;
          stream->second.is_receipt_due = true;
        }
        if (--batch->open_block_count == 0) {
          on_commit_(*batch);
        }
      }
    }
  }
}

bool PartitionServer::can_release(std::size_t max_outbox_size) const {
  if (!can_append() || get_key_machine(primary_).get_pending_records().is_empty()) {
    return false;
  }
  std::size_t outbox_size = 0;
  for (const auto& [target, outbox] : primary_.get_replica().get_channels().outboxes) {
    outbox_size += outbox.size();
  }
  return outbox_size < max_outbox_size;
}

std::size_t PartitionServer::release_tasks(ShardId target, std::size_t max_chunk_count) {
  const std::deque<RecordBlock>& blocks = get_key_machine(primary_).get_pending_records().get_blocks();
  std::size_t chunk_count = 0;
  for (std::size_t size = 0; chunk_count < std::min(max_chunk_count, blocks.size()) && size < piece_bytes;) {
    size += blocks[chunk_count++].bytes.size();
  }
  // The origins of the workers' chunks are random, and that of a root chunk is 0.
  submit_command({.release = TaskRelease{.target = target,
                                         .chunk_origin = std::uint64_t{to_number(stream_id_.partition)} + 1,
                                         .block_count = chunk_count}});
  open_entries_.push_back({.index = primary_.get_replica().get_last_index(), .chunk_count = chunk_count});
  uncommitted_chunk_count_ += chunk_count;
  return chunk_count;
}

void PartitionServer::drop_pending_tasks() {
  if (can_append() && !get_key_machine(primary_).get_pending_records().is_empty()) {
    context_.trace_branch("keyed_tasks_dropped");
    submit_command({.drops_pending_tasks = true});
  }
}

void PartitionServer::submit_command(KeyCommand command) {
  command.phase_index = stream_id_.phase_index;
  Bytes bytes;
  std::size_t max_size = sizeof(KeyCommand);
  for (const RecordBlock& block : command.winners) {
    max_size += 1 + max_length_size + (block.bytes.size() < min_zero_copy_size ? block.bytes.size() : 0);
  }
  bytes.reserve(max_size);
  Splices splices;
  Encoder(bytes, &splices).write(command);
  primary_.submit_command({SharedBytes(std::move(bytes)), std::move(splices)}, Urgency::immediate);
}

bool PartitionServer::is_idle() const {
  return open_bytes_ == 0 && primary_.is_fully_committed() &&
         get_key_machine(primary_).get_pending_records().is_empty() &&
         primary_.get_replica().get_channels().outboxes.empty();
}

}  // namespace lifeline::detail
