#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "tasks/solution_layout.hpp"

namespace lifeline::detail {

/// A shard's side of its exchange with the root shard.
struct SolutionExchange {
  SolutionGrant grant;  ///< The latest one.
  std::uint64_t range_size = 0;
  std::optional<std::uint64_t> requested_size;
};

/// All of a SolutionLog but its lines.
struct SolutionHeader {
  SolutionExchange exchange;
  SolutionLayout layout;
};

/// The part of a task shard's state that concerns solutions (solution_messages.hpp). Its blocks of lines are,
/// in this order, those of its range, those of its unanswered request, and the waiting ones.
class SolutionLog {
 public:
  /// A part of a capture.
  struct Piece {
    std::optional<SolutionHeader> header;
    std::vector<SharedBytes> blocks;
  };

  void add_blocks(std::vector<SharedBytes> blocks);
  void apply_command(const SolutionCommand& command, ChannelWriter& channels);

  void receive_request(ShardId source, const SolutionRequest& request) {
    layout_.requests.emplace_back(source, request);
  }
  void receive_grant(const SolutionGrant& grant);

  [[nodiscard]] std::vector<Piece> list_pieces() const;
  void restore_piece(Piece piece);

  /// Empty except in the root shard.
  [[nodiscard]] const SolutionLayout& get_layout() const { return layout_; }

  [[nodiscard]] std::uint64_t get_waiting_size() const {
    return size_ - exchange_.range_size - exchange_.requested_size.value_or(0);
  }

  /// Whether the shard has neither a range nor an unanswered request.
  [[nodiscard]] bool is_idle() const { return exchange_.range_size == 0 && !exchange_.requested_size; }

  /// Returns the write for which run `run_number` has no receipt yet, if any.
  [[nodiscard]] std::optional<SolutionWrite> find_write(std::uint32_t run_number) const;

  /// Whether the root shard counts every line of this shard as durable, and no shard waits for this one.
  [[nodiscard]] bool is_drained() const { return size_ == 0 && layout_.requests.empty(); }

 private:
  std::deque<SharedBytes> blocks_;
  std::uint64_t size_ = 0;  ///< Of `blocks_`.
  SolutionExchange exchange_;
  SolutionLayout layout_;
};

}  // namespace lifeline::detail
