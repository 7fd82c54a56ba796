#include "tasks/solution_log.hpp"

#include <map>
#include <utility>

#include "lifeline/detail/codec.hpp"
#include "tasks/task_payload.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

using Block = SolutionLog::Block;

Block remove_first_block(std::deque<Block>& blocks) {
  check_invariant(!blocks.empty(), "a command names only blocks of solutions that its shard holds");
  Block block = std::move(blocks.front());
  blocks.pop_front();
  return block;
}

}  // namespace

void SolutionLog::add_blocks(std::vector<SharedBytes> blocks) {
  for (SharedBytes& lines : blocks) {
    add_block({.lines = std::move(lines)});
  }
}

void SolutionLog::add_block(Block block) {
  if (block.source == ShardId::none) {
    unsent_size_ += block.lines.size();
    unsent_blocks_.push_back(std::move(block));
  } else {
    unwritten_blocks_.push_back(std::move(block));
  }
}

void SolutionLog::apply_command(const SolutionCommand& command, ChannelWriter& channels) {
  for (std::uint32_t index = 0; index < command.sent_block_count; ++index) {
    const Block block = remove_first_block(unsent_blocks_);
    unsent_size_ -= block.lines.size();
    counters_.in_transit_size += block.lines.size();
    channels.send_payload(root_shard, SharedBytes(encode(TaskPayload(SolutionLines{block.lines}))));
  }
  std::map<ShardId, std::uint64_t> written_sizes;
  for (std::uint32_t index = 0; index < command.written_block_count; ++index) {
    const Block block = remove_first_block(unwritten_blocks_);
    counters_.written_size += block.lines.size();
    written_sizes[block.source] += block.lines.size();
  }
  for (const auto& [source, size] : written_sizes) {
    channels.send_payload(source, SharedBytes(encode(TaskPayload(SolutionReceipt{size}))));
  }
  counters_.file_run_number = std::max(counters_.file_run_number, command.run_number);
  if (command.digest) {
    check_invariant(command.digest->size == counters_.written_size, "the digest covers the written blocks");
    counters_.digest = command.digest;
  }
}

void SolutionLog::receive_lines(ShardId source, SolutionLines block) {
  add_block({.source = source, .lines = std::move(block.lines)});
}

void SolutionLog::receive_receipt(SolutionReceipt receipt) {
  check_invariant(receipt.written_size <= counters_.in_transit_size, "only lines that were sent are written");
  counters_.in_transit_size -= receipt.written_size;
}

std::vector<SolutionLog::Piece> SolutionLog::list_pieces() const {
  std::vector<Piece> pieces{{.counters = counters_}};
  std::size_t size = 0;
  for (const auto* blocks : {&unsent_blocks_, &unwritten_blocks_}) {
    for (const Block& block : *blocks) {
      if (size >= piece_bytes) {
        pieces.push_back({.counters = counters_});
        size = 0;
      }
      size += pieces.back().blocks.emplace_back(block).lines.size();
    }
  }
  return pieces;
}

void SolutionLog::restore_piece(Piece piece) {
  counters_ = piece.counters;
  for (Block& block : piece.blocks) {
    add_block(std::move(block));
  }
}

}  // namespace lifeline::detail
