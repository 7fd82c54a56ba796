// The replicated path of emitted solutions to the solution file (journal/solution-stream.md).
//
// A block of lines commits in a task shard together with the tasks that emitted it, and travels over a
// channel to the root shard. The root shard's log gives it an offset in the file. Its primary writes
// committed blocks only, so a write that a successor repeats stores the same bytes at the same offset.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "replication/shard_machine.hpp"
#include "wire/solution_digest.hpp"

namespace lifeline::detail {

/// The decisions of a primary about its SolutionLog.
struct SolutionCommand {
  std::uint32_t sent_block_count = 0;     ///< Blocks to send to the root shard.
  std::uint32_t written_block_count = 0;  ///< Blocks that are durable in the file of `run_number`.
  std::uint32_t run_number = 0;           ///< 0 unless a write has completed.
  std::optional<SolutionDigest> digest;   ///< Of the file after that write.
};

/// The payload that carries a block to the root shard.
struct SolutionLines {
  SharedBytes lines;
};

/// The payload that tells a shard how many more of its bytes are written.
struct SolutionReceipt {
  std::uint64_t written_size = 0;
};

/// The part of a task shard's state that concerns solutions.
class SolutionLog {
 public:
  struct Block {
    ShardId source = ShardId::none;  ///< `none` while the block is unsent.
    SharedBytes lines;
  };

  struct Counters {
    std::uint64_t in_transit_size = 0;     ///< Sent by this shard, and not yet known to be written.
    std::uint64_t written_size = 0;        ///< Root shard only.
    std::uint32_t file_run_number = 0;     ///< Root shard only: the run whose file holds those bytes, or 0.
    std::optional<SolutionDigest> digest;  ///< Of those bytes; see WrittenSolutions.

    friend bool operator==(const Counters&, const Counters&) = default;
  };

  /// A part of a capture.
  struct Piece {
    Counters counters;
    std::vector<Block> blocks;
  };

  void add_blocks(std::vector<SharedBytes> blocks);
  void apply_command(const SolutionCommand& command, ChannelWriter& channels);

  void receive_lines(ShardId source, SolutionLines block);
  void receive_receipt(SolutionReceipt receipt);

  [[nodiscard]] std::vector<Piece> list_pieces() const;
  void restore_piece(Piece piece);

  [[nodiscard]] const std::deque<Block>& get_unsent_blocks() const { return unsent_blocks_; }
  [[nodiscard]] const std::deque<Block>& get_unwritten_blocks() const { return unwritten_blocks_; }
  [[nodiscard]] std::uint64_t get_unsent_size() const { return unsent_size_; }
  [[nodiscard]] const Counters& get_counters() const { return counters_; }

  /// Whether every solution of this shard is in the file.
  [[nodiscard]] bool is_drained() const { return unsent_blocks_.empty() && counters_.in_transit_size == 0; }

 private:
  void add_block(Block block);

  std::deque<Block> unsent_blocks_;
  std::deque<Block> unwritten_blocks_;  ///< Root shard only. The first belongs at offset `written_size`.
  std::uint64_t unsent_size_ = 0;
  Counters counters_;
};

}  // namespace lifeline::detail
