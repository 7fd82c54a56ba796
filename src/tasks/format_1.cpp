// A task shard of format version 1, in the notation of docs/snapshot-format.md.
//
// Records of a task shard, in order:
// - One: The phase of the partial result; the count of started phases; the counters of `WorkStatistics`
//   without `output_wait_worker_ns`; the counts, then the hashes, of sent and received transfers; the count
//   of staged parts; the partial result's size; its first 256 KiB (bytes); a sequence of deferred updates.
// - Until the result is complete: Its next 256 KiB, without a count.
// - One for each staged part: A list of chunks, a fragment of a result (bytes), and whether it is the last
//   fragment (8). These belong to an incomplete checkpoint, and never take effect.
// - Any number: A list of chunks that is not empty.
// - Any number, with `--solutions`: An empty list; the bytes in transit; the bytes written; the run whose
//   partial file holds those (32); a list of: source shard (32, all ones if unsent), lines (bytes).
#include "tasks/format_1.hpp"

#include "lifeline/detail/codec.hpp"
#include "replication/replica.hpp"
#include "tasks/task_payload.hpp"

namespace lifeline::detail {
namespace {

struct Version1Statistics {
  std::uint64_t task_count, granted_ns, busy_ns, last_task_unix_time_ns, joining_ns, waiting_ns,
      object_wait_ns, publishing_ns, leaving_ns, publication_count;
};

WorkStatistics convert_statistics(const Version1Statistics& statistics) {
  return {.task_count = statistics.task_count,
          .granted_worker_ns = statistics.granted_ns,
          .busy_worker_ns = statistics.busy_ns,
          .last_task_unix_time_ns = statistics.last_task_unix_time_ns,
          .joining_worker_ns = statistics.joining_ns,
          .waiting_worker_ns = statistics.waiting_ns,
          .object_wait_worker_ns = statistics.object_wait_ns,
          .publishing_worker_ns = statistics.publishing_ns,
          .leaving_worker_ns = statistics.leaving_ns,
          .publication_count = statistics.publication_count};
}

/// The start of the first record, whose rest holds the deferred updates.
struct Version1Header {
  std::uint64_t result_phase_index = 0;
  std::uint64_t started_phase_count = 0;
  Version1Statistics statistics{};
  TransferCounters counters;
  std::uint64_t staged_part_count = 0;
  std::uint64_t result_size = 0;
  SharedBytes result_prefix;
};

/// A payload or record concerns solutions if it starts with an empty list of chunks.
bool is_solution_encoding(BytesView bytes) {
  return Decoder(bytes).read_length() == 0;
}

struct Version1SolutionPayload {
  std::vector<Chunk> no_chunks;
  SharedBytes lines;
  std::uint64_t written_size = 0;
};

struct Version1SolutionRecord {
  std::vector<Chunk> no_chunks;
  std::uint64_t in_transit_size = 0;
  std::uint64_t written_size = 0;
  std::uint32_t file_run_number = 0;
  std::vector<std::pair<ShardId, SharedBytes>> blocks;
};

TaskPiece convert_record(BytesView record) {
  if (!is_solution_encoding(record)) {
    return decode<std::vector<Chunk>>(record);
  }
  // The root shard holds the unwritten lines of all shards, which become its own.
  const auto solutions = decode<Version1SolutionRecord>(record);
  const auto blocks = std::views::values(solutions.blocks);
  const SolutionLayout layout{.run_number = solutions.file_run_number,
                              .assigned_size = solutions.written_size,
                              .min_file_size = solutions.written_size};
  return SolutionLog::Piece{.header = SolutionHeader{.layout = layout},
                            .blocks = {blocks.begin(), blocks.end()}};
}

Bytes convert_payload(BytesView payload) {
  if (!is_solution_encoding(payload)) {
    return encode(TaskPayload(decode<std::vector<Chunk>>(payload)));
  }
  // A receipt has no lines, and so no effect.
  return encode(TaskPayload(SolutionLines{decode<Version1SolutionPayload>(payload).lines}));
}

Bytes convert_channel_record(BytesView record, const std::vector<ShardKind>& shard_kinds,
                             BatchConverter convert_batch) {
  auto [last_index, channels] = decode<std::pair<LogIndex, ChannelState>>(record);
  for (auto& [target, outbox] : channels.outboxes) {
    for (OutboxItem& item : outbox) {
      const BatchConverter convert =
          shard_kinds.at(to_number(target)) == ShardKind::tasks ? convert_payload : convert_batch;
      item.payload = SharedBytes(convert(join_splices(item.payload).get_view()));
    }
  }
  return encode(last_index, channels);
}

}  // namespace

std::vector<Bytes> upgrade_task_shard(std::vector<Bytes> records, const std::vector<ShardKind>& shard_kinds,
                                      BatchConverter convert_batch) {
  std::size_t record_index = 0;
  // Each record is freed once it is converted, so that a large shard is not in memory twice.
  const auto take_record = [&] {
    if (record_index == records.size()) {
      throw DecodeError("a task shard has fewer records than its header states");
    }
    return std::move(records[record_index++]);
  };
  std::vector<Bytes> pieces{convert_channel_record(take_record(), shard_kinds, convert_batch)};
  const Bytes first_record = take_record();
  Decoder decoder(first_record);
  const auto header = decoder.read<Version1Header>();
  pieces.push_back(encode(TaskPiece(
      TaskSummary{header.started_phase_count, {convert_statistics(header.statistics), header.counters}})));
  pieces.push_back(encode(TaskPiece(DeferredBatch{SharedBytes(convert_batch(decoder.get_remainder()))})));
  ResultFragment fragment{.phase_index = header.result_phase_index};
  for (std::uint64_t size = 0; !fragment.is_last; ++fragment.index) {
    fragment.bytes = fragment.index == 0 ? header.result_prefix : SharedBytes(take_record());
    size += fragment.bytes.size();
    fragment.is_last = size >= header.result_size;
    pieces.push_back(encode(TaskPiece(ReceivedFragment{.fragment = fragment})));
  }
  for (std::uint64_t index = 0; index < header.staged_part_count; ++index) {
    take_record();  // It belongs to a checkpoint that no later run completes.
  }
  while (record_index < records.size()) {
    pieces.push_back(encode(convert_record(take_record())));
  }
  return pieces;
}

}  // namespace lifeline::detail
