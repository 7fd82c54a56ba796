#include "tasks/solution_log.hpp"

#include <map>
#include <utility>

#include "lifeline/detail/codec.hpp"
#include "tasks/workers.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

using Block = SolutionLog::Block;

/// Carries a block to the root shard, or tells its source how many bytes were written.
struct SolutionPayload {
  std::vector<Chunk> no_chunks;
  SharedBytes lines;
  std::uint64_t written_size = 0;
};

struct SolutionPiece {
  std::vector<Chunk> no_chunks;
  SolutionLog::Counters counters;
  std::vector<Block> blocks;
};

Block remove_first_block(std::deque<Block>& blocks) {
  check_invariant(!blocks.empty(), "a command names only blocks of solutions that its shard holds");
  Block block = std::move(blocks.front());
  blocks.pop_front();
  return block;
}

class SolutionCapture final : public CopyableCapture<SolutionCapture> {
 public:
  SolutionCapture(SolutionLog::Counters counters, std::deque<Block> blocks)
      : counters_(counters), blocks_(std::move(blocks)), has_piece_(counters != SolutionLog::Counters{}) {}

  std::optional<Bytes> read_piece() override {
    if (!std::exchange(has_piece_, false) && blocks_.empty()) {
      return std::nullopt;
    }
    SolutionPiece piece{.counters = counters_};
    for (std::size_t size = 0; size < piece_bytes && !blocks_.empty();) {
      size += piece.blocks.emplace_back(remove_first_block(blocks_)).lines.size();
    }
    return encode(piece);
  }

 private:
  SolutionLog::Counters counters_;
  std::deque<Block> blocks_;
  bool has_piece_;
};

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
    channels.send_payload(root_shard, SharedBytes(encode(SolutionPayload{.lines = block.lines})));
  }
  std::map<ShardId, std::uint64_t> written_sizes;
  for (std::uint32_t index = 0; index < command.written_block_count; ++index) {
    const Block block = remove_first_block(unwritten_blocks_);
    counters_.written_size += block.lines.size();
    written_sizes[block.source] += block.lines.size();
  }
  for (const auto& [source, size] : written_sizes) {
    channels.send_payload(source, SharedBytes(encode(SolutionPayload{.written_size = size})));
  }
  counters_.file_run_number = std::max(counters_.file_run_number, command.run_number);
}

bool SolutionLog::is_own_encoding(BytesView bytes) {
  return Decoder(bytes).read_length() == 0;
}

void SolutionLog::apply_delivery(ShardId source, BytesView payload) {
  auto message = decode<SolutionPayload>(payload);
  counters_.in_transit_size -= message.written_size;
  if (message.written_size == 0) {
    add_block({.source = source, .lines = std::move(message.lines)});
  }
}

std::unique_ptr<StateCapture> SolutionLog::capture_state() const {
  std::deque<Block> blocks = unsent_blocks_;
  blocks.insert(blocks.end(), unwritten_blocks_.begin(), unwritten_blocks_.end());
  return std::make_unique<SolutionCapture>(counters_, std::move(blocks));
}

void SolutionLog::restore_piece(BytesView piece) {
  auto restored = decode<SolutionPiece>(piece);
  counters_ = restored.counters;
  for (Block& block : restored.blocks) {
    add_block(std::move(block));
  }
}

}  // namespace lifeline::detail
