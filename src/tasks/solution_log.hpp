// The replicated path of emitted solutions to the solution file (journal/solution-stream.md).
//
// A block of lines commits in a task shard together with the tasks that emitted it, and travels over a
// channel to the root shard. The root shard's log gives it an offset in the file. Its primary writes
// committed blocks only, so a write that a successor repeats stores the same bytes at the same offset.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "replication/shard_machine.hpp"

namespace lifeline::detail {

/// The decisions of a primary about its SolutionLog.
struct SolutionCommand {
  std::uint32_t sent_block_count = 0;     ///< Blocks to send to the root shard.
  std::uint32_t written_block_count = 0;  ///< Blocks that are durable in the file of `run_number`.
  std::uint32_t run_number = 0;           ///< 0 unless a write has completed.
};

/// The part of a task shard's state that concerns solutions.
class SolutionLog {
 public:
  struct Block {
    ShardId source = ShardId::none;  ///< `none` while the block is unsent.
    SharedBytes lines;
  };

  struct Counters {
    std::uint64_t in_transit_size = 0;  ///< Sent by this shard, and not yet known to be written.
    std::uint64_t written_size = 0;     ///< Root shard only.
    std::uint32_t file_run_number = 0;  ///< Root shard only: the run whose file holds those bytes, or 0.

    friend bool operator==(const Counters&, const Counters&) = default;
  };

  void add_blocks(std::vector<SharedBytes> blocks);
  void apply_command(const SolutionCommand& command, ChannelWriter& channels);

  /// A payload or a piece of a capture belongs to this class if it starts with an empty list of chunks.
  [[nodiscard]] static bool is_own_encoding(BytesView bytes);
  void apply_delivery(ShardId source, BytesView payload);

  /// Has no piece if no solution file is in use.
  [[nodiscard]] std::unique_ptr<StateCapture> capture_state() const;
  void restore_piece(BytesView piece);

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
